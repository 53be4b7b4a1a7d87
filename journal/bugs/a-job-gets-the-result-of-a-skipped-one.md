# A resume gives a job the result of one that the script has skipped

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** A script entered each year's folder, and skipped finished years. After a true `--unchanged` the totals were 4, 4, 12 in place of 4, 8, 12. So it went with files of one name, size and time in several folders.

**Cause.** The jobs had one fingerprint, since neither the working directory nor the folder of an input counted. The second file passed for the first, restored from a backup.

**Fix.** Jobs of the analyst's code are told apart by [their call sites](../call-sites.md), which include the folder that the script has entered. At first that folder was [in the fingerprint](a-script-that-enters-a-new-folder-is-not-resumed.md). A resume on one host also compares each variable of the environment that the script has set and the code names. At first separate machines compared those variables too, but each of them may have its own. A file does not pass for a restored one while the first is still in its place. Such a resume is refused, and a run in a new directory loses nothing.

**Test.** `test_resuming_series.py::test_a_job_is_not_given_the_result_of_one_that_the_script_skips`.

**Cost.** None.
