# `run` raised if a callback named a masked array of records

Group: identity. Kind: crash. Rank: 3. State: fixed.

**Found by.** A reviewer of the library's fixes.

**How it showed.** A callback that named such a table, as `np.genfromtxt(names=True, usemask=True)` gives, made `run` raise a TypeError. So it did at c3405da.

**Cause.** The fingerprint called `compressed()`, which NumPy does not have for records.

**Fix.** It takes the mask and the filled records.

**Test.** `test_fingerprint.py::test_a_masked_table_counts_by_its_cells_and_its_mask`

**Cost.** None.
