# An incomplete copy beside a shared store became land

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** With one store on NFS and another staged to local disks, one machine's missing chunks were land.

**Cause.** Whether stores are copies was decided by the first directory alone.

**Fix.** It is decided for each array. The images and overlays of containers, which FUSE serves, count as copies too.

**Test.** `test_missing_input.py::test_a_copy_beside_a_shared_store_is_listed_by_its_own_machine`

**Cost.** None.
