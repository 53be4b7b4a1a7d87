# A machine took an old index from the ledger, and paused where it should have been refused

Group: identity. Kind: hang. Rank: 3. State: fixed.

**Found by.** The last check of the promises (53, 88 and 92), in the story `changed_input`.

**How it showed.** A census with `--peers` was stopped, its input was overwritten with the old size and time, and it was resumed within a minute.
The peers were refused. The other machines were accepted, and paused for the peers' blocks.
Where they held every block, they ran the job to its end, and the check before the output refused them. No wrong answer was seen.

**Cause.** That of [the bug with a finished job](finished-job-is-judged-by-an-old-index.md). A machine that a peer had served has left no count of its launches, so it took the first launch's index, with the old stamps.

**Fix.** With `--peers`, a machine whose directory already holds a job shares nothing through the ledger. It asks a peer, or inspects the input itself.
A machine with an empty directory can still take an index that is under a minute old. Then the workers and the check before the output find the change.

**Test.** `test_peers.py::test_nor_one_from_before_the_job_was_stopped`

**Review.** A reviewer saw the test fail without the fix, at its last line, and the story that showed the bug pass with it.
An unchanged job gave the right sum when it was resumed with its peer, without it, and with one store wiped. No large input was tried.

**Cost.** On a resume, each peer opens every file, where the peers used to divide them. `blockwork slurm` names peers by itself. The time was not measured.
