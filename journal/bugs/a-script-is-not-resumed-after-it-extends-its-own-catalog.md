# A script that writes a catalog and then appends to it cannot be resumed

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** Building `--append`. It breaks promise 55.

**How it showed.** The resume stopped at the first call, with "eddies.csv is kept: append=True has extended it". Nothing was lost.

**Cause.** A resume of an earlier job must not cut an extended output back, and that rule makes no exception for a later job of the same script.

**Fix.** A job keeps what it planned from, and an output that appends have extended still counts as its own: see [finished appends](../finished-appends.md).

**Cost.** One more durable write for each append, and on separate machines up to two reads of the ledger for each job that is still to come.

**Test.** `test_resuming_appends.py::test_a_script_is_resumed_although_it_has_extended_its_own_catalog`, and those that follow it.
