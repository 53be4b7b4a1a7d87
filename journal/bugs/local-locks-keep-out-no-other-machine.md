# Locks that hold only within a machine let two processes into one store

Group: commits. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** Trying [exception D10](../exceptions.md). It breaks promises 49 and 118.

**How it showed.** Under a preloaded library that grants every lock, as Lustre's `localflock` does on another machine, a second node started on a store that was in use. No real mount was tried.

**Cause.** A lease took the lock's place only if locking failed. We had thought that such a mount cannot be told from a sound one, but its options say so.

**Fix.** The lease is also taken if the mount has `localflock`, or NFS's `local_lock=all` or `local_lock=posix`, which is how Linux shows `nolock`.

**Cost.** Each lock reads the table of mounts. On such a mount, a resume on another machine waits up to 8 s for a dead holder's lease.

**Test.** `test_shared_file_systems.py::test_without_locks_a_second_node_on_a_store_is_refused_until_the_first_has_died`.
