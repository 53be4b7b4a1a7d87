# A job for one machine never committed again once it had moved to another

Group: commits. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of the operator's tools (promise 250).

**How it showed.** Slurm requeued a job of one node on another node. It went on from the lasting copy, but saved nothing more, so each later preemption lost a whole allocation.

**Cause.** A commit could have one replica only if the job had one member, and the dead first node stays a member.

**Fix.** A machine with `--machines 1` may commit alone, unless that would replace a commit which was made with two replicas.

**Test.** `test_lasting.py::test_a_job_for_one_machine_keeps_saving_on_each_new_one`.

**Cost.** None is known. One machine that goes on from a commit of several still saves nothing until a second comes.
