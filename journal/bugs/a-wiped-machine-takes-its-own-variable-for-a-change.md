# A wiped machine takes its own value of a variable for a change

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The reviewer who made [the audit of 0.1.0](../reviews/audit-of-0.1.0.md), in the random trials with seeds 600105 and 600110. [An earlier check](../reviews/promises-seventh-check.md) had seen it once.

**How it showed.** The callbacks of a Python job read a variable of which each machine has its own value. A machine came back with an empty disk as the job ended, or after that, and exited with 2:
"the environment variable AUDIT_MACHINE has changed since the job began". Nothing had changed, and promise 71 says that the other machines exit with 0. Another machine gave the right answer.

**Cause.** [A fix](wiped-stores-pass-a-changed-variable-or-a-programs-last-job.md) brought it, and names it as its cost: a member's new store must have a value that the job's notes show.

**Attempts.** None. To undo that fix would bring back a wrong answer. The ledger could keep each member's own value, so that a wiped machine is compared with itself.

**Fix.** [Saved work now belongs to one launch](../launches.md): variables are no longer compared. Any machine of a later launch is refused unless the job is closed, and the refusal names `--unchanged`.

**Test.** `test_identity.py::test_no_machine_of_a_new_launch_uses_the_saved_work`.
