# A new store waited for ever for an earlier version's ledger in etcd or a bucket

Group: scripts. Kind: hang. Rank: 3. State: fixed.

**Found by.** It was left by [the fix for a directory](upgraded-node-waits-for-ever-for-its-ledger.md).

**How it showed.** `blockwork node` said "the ledger does not answer; waiting for it".

**Cause.** A value with the earlier checksum counted as damaged, and so as no answer.

**Fix.** Before a machine with a new store agrees on resources or joins, it reads the ledger's record, or else the first register of resources. It refuses, with status 2, if that has the earlier checksum.

**Test.** `test_node.py::test_so_is_its_ledger_in_etcd_or_a_bucket`

**Review.** A reviewer had a build of c3405da leave a finished drill, a finished census and a stopped drill in a real etcd. Each was refused with status 2.
New jobs ran in the same etcd, one of them though it was paused for the first 8 s. A bucket was not tried with that build.

**Cost.** One more connection and up to two small reads for each new machine that no peer serves. A ledger that is down at that moment may still be waited for.
