# A `--from-start` that was ignored mixed old and new

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, by giving `--from-start` first to a machine that had been away, after a file had changed.

**How it showed.** That machine ignored the option, and set the stopped job going on its old commit. The others then found it running, and ignored the option too. The answer had both versions, with status 0.

**Cause.** A launcher deleted its dependencies uncompared as soon as it was given the option, before it knew whether that would act.

**Fix.** It deletes them afterwards. If the option was ignored and the job is stopped with a commit, it compares them first, and is refused for a change.

**Test.** `test_resuming_on_nodes.py::test_a_from_start_that_is_ignored_does_not_pass_over_a_change`

**Review.** A reviewer read the change, and ran the script that first showed the bug, which passes.

**Cost.** Such a machine waits once more to see whether the job is running.
