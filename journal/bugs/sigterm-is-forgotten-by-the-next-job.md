# A signal to stop was forgotten if the job ended before it had saved

Group: scripts. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The script went on to its next job, which neither saved nor stopped.

**Cause.** Each job began its own count of signals.

**Fix.** The count lasts. A program that was asked to stop begins no other job, and names its resume.

**Test.** `test_stopping_scripts.py::test_a_signal_is_not_forgotten_when_its_job_ends_first`

**Cost.** A script that catches the `JobFailed` of a stop cannot run another job.
