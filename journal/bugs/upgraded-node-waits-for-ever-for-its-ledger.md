# After an upgrade, `blockwork node` waited for ever for a healthy ledger

Group: scripts. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** The nodes of an earlier version were killed, and the same command was given again with the new one. It said "the ledger does not answer; waiting for it". So it did with a new store.

**Cause.** The census asks the ledger for the machines' resources before the launcher looks at the store, and a value with the earlier checksum counted as no answer.

**Fix.** `node` refuses a store of the earlier layout before it starts the program. A ledger in a directory is known by the earlier checksum, and refused too. So is [one in etcd or an object store](earlier-ledger-in-etcd-or-a-bucket-is-waited-for.md).

**Test.** `test_node.py::test_a_job_of_an_earlier_version_is_refused_and_not_waited_for`

**Review.** A reviewer read the change and ran the first script again, which passes. By reading, a damaged `job.json` is not taken for an earlier version's.

**Cost.** Three more small reads as a node starts.
