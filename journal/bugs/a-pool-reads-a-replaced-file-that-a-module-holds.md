# A pool read the new file, if a module held the old one open

Group: identity. Kind: wrong answer. Rank: 4. State: fixed.

**Found by.** Trying [the comparison of modules](../module-state.md#comparing-all-and-sending-nothing) on a module that opens a grid. It broke promises 148 and 149.

**How it showed.** A module opened `grid.nc` as it was imported, and the file was then replaced. A job that reached the grid only by `getattr` got the new file's value on a pool, with status 0, although the client held the old one open.

**Cause.** Only the arrays that travelled with the job were checked. A machine opens a module's own files by itself.

**Fix.** The client checks each open file and memory map in a module's variables. One that has been replaced counts as a difference, and reloading the module is the remedy.

**Test.** `test_modules_on_a_pool.py::test_a_grid_that_was_replaced_after_the_import_is_refused`.
