# An edit to an installed package was judged by its time

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the fixes of [the third search](../reviews/third-search-of-identity.md).

**How it showed.** A file was edited before the job, and the package was installed again before the resume; or an older file was moved into its place. The resume used both, with status 0. And an unchanged job was refused after a file had been patched again in the same way, as conda does.

**Cause.** [The fix for edits](resume-misses-a-packages-table-or-an-edit-in-place.md) asked only whether one was later than the launch.

**Fix.** Each launch notes the contents of the files that are newer than the record and differ from it. A file that is older than the record is still taken to be what pip installed.
The record of a distribution with a dot in its name no longer counts by the files that say how it was installed, which was found by reading.

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`, `test_resuming.py::test_an_unchanged_job_passes_with_the_users_word`

**Cost.** Each launch asks for the time of every file of the loaded packages, and not only a resume. It reads those that are newer than the record, as in a copied environment.
