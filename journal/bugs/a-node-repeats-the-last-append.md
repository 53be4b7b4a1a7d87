# Under `blockwork node`, an append with nothing new computes the last one again

Group: output. Kind: lesser fault. Rank: 3. State: fixed.

**Found by.** Building `--append`.

**How it showed.** A catalog had all three snapshots, and a node said "appending 1 to the catalog's 2 snapshots". If the last append began the catalog, the whole record is computed again.

**Cause.** The node cannot tell itself from a late machine of that append.

**Fix.** A job keeps what it planned from beside its ledger, so a machine need not guess: see [finished appends](../finished-appends.md).

**Cost.** One more durable write for each append, and on separate machines up to two reads of the ledger for each job that is still to come.

**Test.** `test_resuming_appends.py::test_a_node_appends_nothing_if_nothing_is_new`.
