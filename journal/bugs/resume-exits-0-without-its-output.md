# A resume exited 0 although a finished job's output was gone

Group: scripts. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** Under Slurm, a catalog was deleted while the script was stopped. The resume did not write it again.

**Cause.** [The saved result was trusted](resume-between-jobs-reads-another-runs-output.md), and the check of earlier jobs passed an absent file.

**Fix.** One of the result's holders writes it again, under a lease, while the others wait. If none has begun in 30 s, they fail and name the file. A machine that finds others at work further on leaves the file alone.

**Test.** `test_between_jobs.py::test_a_resume_writes_a_finished_jobs_output_again_if_it_is_gone`

**Review.** A reviewer deleted one of a job's two outputs, while a later job on two nodes read the other. The resume went on from the later job's commit.

**Cost.** A resume without the holders' stores now fails if an output is gone, even one that the script deleted itself. A later job that read the file is refused, as on one computer, since the new file is another input.
