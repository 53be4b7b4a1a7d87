# An edited output is lost if its next writer dies before it has kept it

Group: output. Kind: lost data. Rank: 3. State: open.

**Found by.** A reviewer of [the fix for edits during `finish`](edit-during-finish-is-replaced-later.md), by reading, and then by killing the writer. [Lending outputs to `finish`](finish-that-adds-to-the-output-fails-the-job.md) brought it.

**How it showed.** A job died in `finish`, and the user added a variable to its output. The resume was killed just after the new file had taken the name. A second resume ended with status 0, and no file had the variable.

**Cause.** The exchange of names puts the edited output into the writer's attempt. It becomes `displaced-*` only after `spare_if_unchecked` has read all of it, and a successor erases the attempt without a look.
By reading, it is also lost if the writer is fenced in that time, if that rename fails, or if the file system has neither an exchange nor hard links.

**Attempts.** None yet. The check already knows that a lent output has changed, so the writer could keep it before the exchange.

**To avoid it.** Edit a copy of an output under another name, if its job has a `finish` that is running or has died.

**Test.** `test_publishing.py::test_nor_is_it_lost_if_the_next_writer_dies_before_it_has_kept_that_version`, which is expected to fail.
