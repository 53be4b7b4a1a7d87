# Under Slurm, a resume lost what `finish` had printed

Group: scripts. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** The first call had been stopped in a later job, or could not write its output. The resume exited 0, and the answer was in neither output nor in the logs.

**Cause.** Only one step of the last call is relayed, and a machine that takes a saved result does not run `finish`.

**Fix.** Under Slurm, what `finish` prints is saved with the result, and each machine that takes the result prints it.

**Test.** `test_slurm.py::test_an_answer_that_could_not_be_relayed_is_printed_by_the_resume`, and `test_several_jobs.py::test_a_resume_under_slurm_prints_what_finish_printed_for_earlier_jobs`

**Review.** A reviewer had `finish` print 1 MB with zero bytes and start a child that prints, between lines of the script's own. The resume gave all of it once, in order.

**Cost.** That text is kept in memory and in the shared directory. A process that `finish` leaves running can print no more.
