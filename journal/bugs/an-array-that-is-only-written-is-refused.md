# An array on disk whose cells callbacks only write was refused as being read too

Group: identity. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of the fingerprint's fixes, by writing results in other ways than `out[i] = x`.

**How it showed.** `out[i][:] = x`, or `out[i] = x` beside `len(out)`, `out.fill_value` or `out.attrs`, was refused: "the job both reads and assigns to". After `np.add(a, b, out=out[i])` the resume was refused. All had worked before the fix for [input that is open for writing](changed-input-that-is-open-for-writing-is-mixed.md).

**Cause.** Every use that was not on a short list counted as a read of the cells, and `a[i][j] = x` looked like `a[i] += x`.

**Fix.** An augmented assignment, `len` and `out=` have signs of their own in `uses_in_code`, and the list is longer. Attributes that are only read count by their values.

**Test.** `test_fingerprint.py::test_an_array_whose_cells_are_only_assigned_to_is_no_input`

**Cost.** None.
