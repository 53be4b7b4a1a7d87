# A job that failed left new labels beside the old catalog

Group: output. Kind: lost data. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The disk was full for the catalog, but the labels had been replaced.

**Cause.** Each output was finished and renamed before the next.

**Fix.** All are sealed before any is published.

**Test.** `test_publishing.py::test_a_job_that_cannot_write_one_output_replaces_none`, `Planted.publishing-one-output-before-the-next-is-sealed`

**Review.** A reviewer ran several jobs at once to the same paths, which [mixed their outputs](two-jobs-mix-their-outputs.md).

**Cost.** None.
