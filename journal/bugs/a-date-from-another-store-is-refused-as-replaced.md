# A variable that had got a date from another store was refused as replaced

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients.

**How it showed.** A recent grid store had a `time` of its own, as NEMO's mesh does. Its cell areas were assigned to one day of a run, and `bw.reduce` of them was refused.

**Cause.** The day's date was compared with the grid's `time`, although the areas do not lie along that.

**Fix.** A stored coordinate counts only if it lies along dimensions of the stored variables.

**Test.** `test_moved_coordinates.py::test_a_date_from_another_store_is_not_compared_with_its_namesake`

**Cost.** None. A namesake that is stored as a scalar is still compared.
