# `--share-with` opened a job to all whom a default ACL names

Group: security. Kind: security. Rank: 3. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** In a project's folder with a default ACL, an account outside the chosen group read `job.json`, the ledger and the logs.

**Cause.** With an ACL, the group's bits of a mode are its mask. Setting them brought every inherited entry to life.

**Fix.** A directory loses its POSIX ACLs as it is shared, while it is still empty.

**Test.** `test_security.py::test_sharing_with_a_group_lets_in_nobody_whom_a_default_acl_names`

**Review.** A reviewer read the change and ran the first script again, which passes. By reading, an empty directory loses its ACLs even if the group is then refused.

**Cost.** None. The ACLs of NFS version 4 are not touched.
