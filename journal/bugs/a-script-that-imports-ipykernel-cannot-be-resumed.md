# A script that imports `ipykernel` could not be resumed

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, as a lead of [the third search](../reviews/third-search-of-identity.md).

**How it showed.** `blockwork resume` said that the job was not started from a command line. Libraries of plots and widgets may import that module unasked.

**Cause.** Any process that had imported it was taken for a notebook, whose command line is not meant for the job.

**Fix.** It asks whether a kernel is running, as the progress bar does.

**Test.** `test_resuming.py::test_a_script_that_imports_the_kernel_of_notebooks_is_no_notebook`.

**Review.** A reviewer saw the test fail with the old condition, and the tests that use a real kernel pass with the new.

**Cost.** None.
