# A `--share-with` that was refused had removed the directory's ACL

Group: security. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, in [the third search of security](../reviews/third-search-of-security.md).

**How it showed.** An account named a group of which it was no member. The job was refused, but its empty `--dir` had lost its default ACL.

**Cause.** The ACLs were removed before the change of group, which is what fails.

**Fix.** They are removed after it, and still before the mode lets the group in.

**Test.** `test_security.py::test_sharing_that_is_refused_leaves_the_directory_its_acl`

**Cost.** None.
