# A resume missed a file that had appeared, or that a callback had opened for reading and writing

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer of the fingerprint's fixes, by changing files between a stop and a resume.

**How it showed.** The resume mixed old and new, with status 0, after a change to a file that a callback reads by `np.memmap(path)` or `sqlite3`. So it did after a file had appeared that a callback had failed to open,
such as a chunk of Zarr that was all fill, or that matches its `glob` in the working directory.

**Cause.** Whatever was opened with leave to write was taken for output. Nothing was noted of an absent file. Listings of the working directory are passed over, since logs pile up there.

**Fix.** A file that is opened for both is output only if it has changed by the time a state is saved. An absent file is noted, and so are the matches of a pattern in a folder whose listing is not. Neither counts if callbacks write into that folder.

**Test.** `test_resuming.py::test_a_file_that_has_appeared_counts`, `test_a_database_that_a_callback_opens_counts`, and the case "a mapped file" of `test_a_change_is_refused_and_the_commit_is_kept`. Against false refusals, `test_what_callbacks_look_for_and_then_write_is_no_change`.

**Review.** A reviewer found that [a database's URI](resume-misses-a-database-that-is-opened-by-a-uri.md) was missed, and that a new folder for `glob('days_*/1')` [still is](resume-mixes-what-a-callback-looks-up.md).

**Cost.** A resume needs `--unchanged` if a worker keeps such a file open, and first writes to it in a later round.
