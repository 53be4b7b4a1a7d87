# `--from-start` dropped a census that had just finished

Group: scripts. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** When its writer died, or took over 10 s to read the catalog, the second holder computed it all again, alone.

**Cause.** That holder launches the census a second time to get the result, and passed `--from-start` again.

**Fix.** The request is cleared at the first launch, and [a start is begun only once](refused-from-start-drops-the-commits.md).

**Test.** `test_from_start.py::test_a_finished_census_is_not_started_again_when_its_writer_dies`

**Cost.** None.
