# A writer with a folder of its own cannot rejoin its script if it was killed just after it had published

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** [The fifth check of the promises](../reviews/promises-fifth-check.md), as finding A (promises 35, 55 and 71).

**How it showed.** A machine was stopped just after it had published an output on its own disk. The second holder published on another disk, and the script went on.
The same command on the first machine then exited with 1: the file "is no longer what this call wrote". Nothing had replaced it. The others finished rightly, and nothing was lost.

**Cause.** By reading: `JobSequence::check_published` passes a file only if it is the ledger's publication, or this process's own. After a restart, nothing says that this machine published it in an attempt which the ledger never recorded.
It is what [the fix for a writer that stalls](a-stalled-writer-takes-its-own-file-for-anothers.md) left.

**Fix.** Before it publishes, a holder notes the summary of each sealed draft in its store, with the run and the epoch. A later launch takes a file that matches such a note for its own.
It is still refused, and rightly, if the other holder's `finish` has added to the output: this file lacks that.

**Test.** `test_between_jobs.py::test_so_does_one_that_is_killed_and_started_again`, and the next for the files that must be refused.

**Review.** A reviewer killed a writer of two outputs after the first rename, and after the second, and started it again, alone or with the other machine. All four scripts ended rightly. The killed writer's disk kept its staging areas, and after the first rename it had only that output.

**Cost.** Under `--jobs-dir` and Slurm, a job that writes to a folder syncs one more small file, `noted-drafts`.
