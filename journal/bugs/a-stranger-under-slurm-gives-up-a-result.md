# Under Slurm, a node that never had the job could give up its result

Group: scripts. Kind: hang. Rank: 3. State: fixed.

**Found by.** A run of `make test`, in which the test below failed once.

**How it showed.** A finished job was resumed on a node that had taken no part, while the result's only holder was gone. The call should have said at once where to resume.
Instead the node waited for the holder, declared the result void, and paused for replicas that it never had. The commit was kept.

**Cause.** `blockwork slurm` tells its machines that none of them can go on, but did so only 100 ms after it had started them. A machine looks for that word once, before it enters the job.

**Fix.** On a resume the word is given before any machine starts (`Allocation::run`).

**Test.** `test_slurm.py::test_a_resume_without_the_only_holder_goes_on_from_the_commit`. It does not force the race, which takes a command that is held up for a moment.

**Cost.** None.
