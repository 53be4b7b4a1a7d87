# A resume missed a file that had appeared, or that a callback had opened for reading and writing

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer of the fingerprint's fixes, by changing files between a stop and a resume.

**How it showed.** The resume mixed old and new, with status 0, after a change to a file that a callback reads by `np.memmap(path)` or `sqlite3`. So it did after a file had appeared that a callback had failed to open,
such as a chunk of Zarr that was all fill, or that matches its `glob` in the working directory.

**Cause.** Whatever was opened with leave to write was taken for output. Nothing was noted of an absent file. Listings of the working directory are passed over, since logs pile up there.

**Fix.** A file that is opened for both is output only if it has changed by the time a state is saved. An absent file is noted, and so are the matches of a pattern in a folder whose listing is not. Neither counts if callbacks write into that folder.

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`, and the case "a mapped file" of `test_resuming_after_changes.py::test_a_change_to_the_fingerprint_is_refused_whatever_the_user_says`, `test_resuming_after_changes.py::test_what_the_digest_cannot_see_into_keeps_a_job_open`. Against false refusals, `test_resuming.py::test_an_unchanged_job_passes_with_the_users_word`.

**Review.** A reviewer found that [a database's URI](resume-misses-a-database-that-is-opened-by-a-uri.md) was missed, and that a new folder for `glob('days_*/1')` [still is](resume-mixes-what-a-callback-looks-up.md).

**Cost.** A resume needs `--unchanged` if a worker keeps such a file open, and first writes to it in a later round.
