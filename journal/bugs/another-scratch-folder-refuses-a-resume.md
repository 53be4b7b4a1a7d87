# A resume was refused because its scratch folder had another name

Group: identity. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of [the wider watch on what callbacks look up](resume-mixes-what-a-callback-looks-up.md), which brought it.

**How it showed.** Unchanged jobs were refused with status 2, and had been resumed before. One drew figures, with a new `MPLCONFIGDIR` in each launch. One checked that `$TMPDIR` exists, and one had
another program read a file that was copied there, where the batch system gives each launch its own. One wrote a namelist into a `TemporaryDirectory`, with that folder's name in it.

**Cause.** These names were compared as if they were input.

**Fix.** The variables that name a folder for caches or temporary files describe the login. If the last launch's `TMPDIR` is gone, what was in it is compared with what is in the new one.
A temporary file is compared without the name of its folder.

**Test.** `test_resuming.py::test_an_unchanged_job_passes_with_the_users_word`, `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`

**Review.** A reviewer gave a package its input by `SEA_TEMP_DIR`, and [this fix hid the change](a-setting-is-missed-for-a-part-of-its-name.md). After that was mended, 24 unchanged jobs were resumed with another `TMPDIR`, `MPLCONFIGDIR`, `NUMBA_CACHE_DIR` and `PATH`.

**Cost.** None. A copy of over 1 MB still needs `--unchanged`, as anywhere else.
