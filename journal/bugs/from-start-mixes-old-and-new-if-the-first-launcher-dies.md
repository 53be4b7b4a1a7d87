# `--from-start` mixed old and new if the first launcher died just before it could obey

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer, in the code of [an earlier fix](from-start-beside-a-machine-without-notes-mixes-old-and-new.md).

**How it showed.** One machine was away, and a file that only it had read was changed. Another was given `--from-start`, and died after writing `from-start-*`, but before changing the record; the test puts that state together from copies.
The first was then given `--from-start` too. It ignored the option, dropped its notes, and finished from the old commit with status 0.

**Cause.** That register says only that a launcher meant to start again.

**Fix.** The notes are dropped only if [`started-over-*`](notes-of-dropped-work-stop-a-sound-job.md) says that it has done so.

**Test.** `test_resuming_on_nodes.py::test_a_change_that_one_machine_had_read_is_right_or_refused_on_each`.

**Review.** A reviewer started a job over twice on one machine, and killed it. The machine that had been away was then given `--from-start`: it was not refused for its old notes, and gave the right answer.

**Cost.** If the launcher dies just after it has changed the record, a late machine can be refused for a change that no longer matters.
