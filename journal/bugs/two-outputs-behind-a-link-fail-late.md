# Two outputs that are one file fail only after the job has run

Group: output. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, in [the third search of output](../reviews/third-search-of-output.md).

**How it showed.** One table's path was a link to the other's. The job ran, and failed with "File exists".

**Cause.** Only the texts of the paths were compared.

**Fix.** The files behind them are compared before the job starts.

**Test.** `test_outputs.py::test_two_outputs_that_are_one_file_are_refused_before_the_job_starts`

**Review.** A reviewer tried eight pairs of paths, with links, `..` and final slashes. Only the two that were one file are newly refused.

**Cost.** None.
