# A running pool of another version is not refused

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of upgrades. It breaks promises 234 and 263.

**How it showed.** `blockwork pool` joined a running pool of 66255f74, and printed `ready`. Its machines could not read the running job, which was lost once the old ones were stopped. A client got only a message about bytes.

**Cause.** A pool's directory had no version.

**Fix.** It has a file with a hash of the fields that clients and machines exchange. While machines of another format are present, new machines and clients are refused. Once they have left, the directory is taken over.

**Test.** `test_upgrades.py::test_a_pool_of_another_version_is_refused_until_it_has_stopped`.

**Cost.** If a pool of another version was killed, the new one first watches its machines for 2 s. The first version of this fix refused such a directory for good, as an independent review found.
