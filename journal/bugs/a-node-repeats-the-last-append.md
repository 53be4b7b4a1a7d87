# Under `blockwork node`, an append with nothing new computes the last one again

Group: output. Kind: lesser fault. Rank: 3. State: open.

**Found by.** Building `--append`.

**How it showed.** A catalog had all three snapshots, and a node said "appending 1 to the catalog's 2 snapshots". If the last append began the catalog, the whole record is computed again.

**Cause.** The node cannot tell itself from a late machine of that append.

**To avoid it.** Append only when there are new files.

**Test.** `test_known_issues_in_python.py::test_a_node_appends_nothing_if_nothing_is_new`, which is expected to fail.
