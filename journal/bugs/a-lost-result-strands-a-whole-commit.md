# A result that was lost before it was delivered stranded a commit that was still whole

Group: commits. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A reviewer of promise 3.

**How it showed.** One of two machines rebooted after a commit. The other finished alone, and was lost with its disk before it had delivered the result. The first came back with every block of the commit.
But each command exited with 1, and the only advice was `--from-start`, which would drop the only copy of input that was not re-readable.

**Cause.** A `done` outcome could be cleared only together with the commit.

**Fix.** If the result has one holder, which has been silent for 20 s, `blockwork resume` on another machine declares it void, and the job goes on from its last commit. The messages name that command.
The declaration is an entry in the publisher's chain, as for a lost piece. So a result is either recorded as published or computed again, even if its holder was only stalled.

A result with two holders is not given up. It takes two lost disks to lose it, and after a loss of power the holders are more likely late. Programs of several jobs under `--jobs-dir` were [mended later](a-lost-result-strands-the-commit-of-a-program.md).

**Test.** `test_node.py::test_a_result_that_is_lost_with_its_only_holder_is_computed_again_from_the_commit`, and `Publishing.AHolderThatWasGivenUpOnCannotRecordItsResult` and `NorIsAResultGivenUpThatWasRecordedMeanwhile` in the simulator's stories.

**Review.** A reviewer stalled the only holder of a job with a table, a field and callbacks that are not deterministic, and woke it during and after the other machine's run. It was also killed as its outputs appeared.
The files were always those of one run. But a holder that woke could [remove pieces of the commit](a-holder-that-wakes-removes-the-pieces-of-the-commit.md) or [give a second answer](a-holder-that-wakes-gives-a-withdrawn-result.md),
and [a silent ledger counted as a silent holder](a-silent-ledger-makes-a-resume-give-up-a-result.md). All three are fixed. The case that first showed the bug passes.

**Cost.** If the only holder comes back more than 20 s after another machine is resumed, the work since the last commit is done again. The publisher's entries have one more kind of finding.
