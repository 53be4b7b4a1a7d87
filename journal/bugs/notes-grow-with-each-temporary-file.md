# A job's notes grew with each temporary file of its callbacks

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Superseded.** The code that this page describes has been deleted, since [saved work now belongs to one launch](../launches.md).

**Found by.** A reviewer of [the wider watch on what callbacks look up](resume-mixes-what-a-callback-looks-up.md), which brought it.

**How it showed.** After 20,480 temporary files, `noted-dependencies` had 3.5 MB, and not 2 KB as before. It had no bound, and each resume reads all of it.

**Cause.** Each random name was noted as written, and as a series of its own.

**Fix.** The names that Python's `tempfile` or the `mktemp` command makes in one folder are one series.

**Test.** `test_the_notes_do_not_grow_with_the_temporary_files_of_callbacks` (deleted with the watchers, which it tested)

**Review.** A reviewer put input beside temporary files, and left some behind. The fix [hid a change to numbered input](a-temporary-file-hides-a-change-to-numbered-input.md), and [refused a resume for a leftover](a-leftover-temporary-folder-refuses-a-resume.md). Both are fixed.

**Cost.** None. A program that draws names in a way of its own still leaves a note for each.
