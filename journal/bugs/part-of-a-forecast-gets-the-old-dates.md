# A part of a forecast that had moved on got the new cells under the old dates

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the library's fixes.

**How it showed.** After `(sst - 273.15)[:3]` was opened, its store was replaced by a run that began 12 hours later, or on 1 March in place of 1 February. `bw.reduce` returned the new cells under the old dates.

**Cause.** [The excuse for regridded fields](coarsen-or-reindex-is-refused-as-replaced.md) took any dates within a step of the store's for the script's own, unless they were as many as the store's. February is shorter than March.

**Fix.** Dates that begin before the store's, and are no finer, are not excused. The unchanged field among the script's objects still excuses them.

**Test.** `test_moved_coordinates.py::test_new_cells_never_get_old_dates`

**Cost.** A `reindex` to such dates is refused if the store is newer than the process and the script no longer holds the opened field; `.drop_encoding()` avoids that. Old dates that all lie within the new store's range [still passed](old-dates-within-a-new-stores-range-pass.md).
