# A pool refuses a waiting call if a hard link to a loaded library is made or removed

Group: identity. Kind: lesser fault. Rank: 3. State: fixed.

**Found by.** Two of our tests, while an environment that shared its files with theirs was being deleted.

**How it showed.** The call is refused since the library "has changed since this process loaded it". conda makes such links for every environment.

**Cause.** The machines compare the time of the file's last change of status with the one that the client saw, and a link changes that.

**Fix.** A library with the same size and date also passes if it has the same inode. A file that replaces it has another, since the client still maps the first. Where each host numbers the inodes differently, the call is refused as before.

**Test.** `test_moved_on_a_pool.py::test_a_new_link_to_a_library_does_not_matter`.
