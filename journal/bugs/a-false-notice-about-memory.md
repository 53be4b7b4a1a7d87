# The census said that it lacked memory, and advised less than it had

Group: progress. Kind: wrong message. Rank: 4. State: fixed.

**Found by.** An independent check.

**How it showed.** With `--memory 8G` and 8 MB of cells, it said that it kept chunks on the disk to fit in memory, and that `--memory 125M` would avoid that.

**Cause.** The notice was given whenever the chosen windows ended inside more chunks than the first ones that were considered. Memory is only one reason for that.

**Fix.** It is given only if whole chunks need more memory than the machine has.

**Test.** `test_memory.py::test_with_ample_memory_nothing_is_said_of_it_although_windows_end_inside_chunks`
