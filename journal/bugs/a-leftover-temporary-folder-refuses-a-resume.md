# What a callback had left in its temporary folder refused a resume

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the bound on the notes](notes-grow-with-each-temporary-file.md), which brought it.

**How it showed.** A callback tried to open a cache in a folder from `tempfile.mkdtemp`, and then wrote it. The folder was still there at the resume, which was refused: "the absent file ... has changed".

**Cause.** The file was noted as absent, and no longer as written.

**Fix.** Nothing is noted as absent in a folder that the worker itself has had from `tempfile`. No other launch looks there.

**Test.** `test_resuming.py::test_an_unchanged_job_passes_with_the_users_word`

**Review.** A reviewer had callbacks copy, link and compile in temporary folders. [Removing one hid changed input](removing-a-temporary-folder-hides-changed-input.md), and [links in one were misjudged](input-behind-a-temporary-link-is-missed.md). Neither came of this fix.

**Cost.** None.
