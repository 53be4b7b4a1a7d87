# An edited output is lost if its next writer dies before it has kept it

Group: output. Kind: lost data. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for edits during `finish`](edit-during-finish-is-replaced-later.md), by reading, and then by killing the writer. [Lending outputs to `finish`](finish-that-adds-to-the-output-fails-the-job.md) brought it.

**How it showed.** A job died in `finish`, and the user added a variable to its output. The resume was killed just after the new file had taken the name. A second resume ended with status 0, and no file had the variable.

**Cause.** The exchange of names puts the edited output into the writer's attempt. It becomes `displaced-*` only after `spare_if_unchecked` has read all of it, and a successor erases the attempt without a look.
By reading, it is also lost if the writer is fenced in that time, if that rename fails, or if the file system has neither an exchange nor hard links.

**Fix.** Before the exchange, the writer leaves a note in its attempt of what may be deleted: its draft, and the output that it has found intact. Whoever empties an attempt first keeps all else as `displaced-*`, and leaves the attempt if that fails.
That also covers a writer that is fenced, and a file that was saved in the last moment. An output that is known to have changed is kept without being read again.

**Test.** `test_publishing.py::test_nor_is_it_lost_if_the_next_writer_dies_before_it_has_kept_that_version`

**Review.** A reviewer killed and paused a writer that had the earlier output in its attempt, and nothing was kept needlessly. But a resume [deleted that output too early](death-while-the-name-is-vacant-loses-the-earlier-output.md), and [the name of a kept version](kept-version-matches-the-pattern-of-the-outputs.md) misled later jobs. Both were mended.

**Cost.** One more sync of a folder for each output. After a death in that instant, the edited version lies in the staging area until the job is resumed.
