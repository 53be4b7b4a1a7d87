# A pool refuses a waiting call if a hard link to a loaded library is made or removed

Group: identity. Kind: lesser fault. Rank: 3. State: open.

**Found by.** Two of our tests, while an environment that shared its files with theirs was being deleted.

**How it showed.** The call is refused since the library "has changed since this process loaded it". conda makes such links for every environment.

**Cause.** The machines compare the time of the file's last change of status with the one that the client saw, and a link changes that.

**Attempts.** None yet. Without that time, a library that is replaced by one of the same size and date would pass.

**Test.** `test_moved_on_a_pool.py::test_a_new_link_to_a_library_does_not_matter`, which is expected to fail.

**To avoid it.** Make the call again.
