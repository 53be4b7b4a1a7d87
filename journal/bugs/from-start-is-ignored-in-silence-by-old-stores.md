# Stores from before a `--from-start` ignored the next one in silence

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A developer, following a reviewer's lead.

**How it showed.** All stores were restored to before a `--from-start`, and `--jobs-dir` was kept. Each machine was given the option, and none computed anything or said that it had ignored it.

**Cause.** Such a machine looks like one that comes late to the start in `--jobs-dir`, which it must join. But only one that found the program running said so.

**Fix.** It says so too, as [the guide](../../docs/paused.md#nothing-is-running) promises.

**Test.** `test_from_start.py::test_stores_from_before_a_start_from_the_start_say_that_they_ignore_the_option`

**Cost.** None.
