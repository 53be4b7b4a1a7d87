# `--from-start` mixed old and new beside a running machine that had never read the changed file

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, on three nodes, of which one had a new disk or had been away. It is the rest of [an earlier bug](an-ignored-from-start-mixes-old-and-new.md).

**How it showed.** A file was changed. That machine went on with the old commit. The others were given `--from-start`, found the job running, ignored the option, and served their replicas. The answer had both versions, with status 0.

**Cause.** They deleted their notes uncompared, on the guess that a machine at work has either started again or compared its own. One without such notes has done neither. They also withdrew all reports of a change, and heeded none.

**Fix.** A machine that ignores the option drops its notes only if nothing is saved, or if the registers `from-start-*` show that another has obeyed it since this one left. Otherwise the launch is a plain resume: it is refused for a change, and tells the others.
Once all have stopped, `--from-start` acts.

**Test.** `test_resuming_on_nodes.py::test_a_machine_that_returns_with_another_value_neither_uses_it_nor_stops_the_job`, and the one after it.

**Review.** A reviewer ran both cases again. With a new disk all three machines are refused; with one that had been away the answer is right.
But `from-start-*` [proved too little](from-start-mixes-old-and-new-if-the-first-launcher-dies.md), so the machine now reads `started-over-*`.

**Cost.** A late machine reads those registers. If it has lost its copies of the record, it cannot tell what it has missed, and is refused for a change although the others have started again.
