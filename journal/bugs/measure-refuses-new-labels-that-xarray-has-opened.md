# `measure` refuses new labels that xarray has opened

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The reproducer of an earlier bug, run again after [the rule for replaced stores](../replaced-stores.md) was built. It was never released.

**How it showed.** A script ran a census with `labels=`, and gave `xr.open_zarr("labels.zarr").eddy` to `bw.measure`. That was refused, since the array "no longer has its coordinate 'j'", against promise 208.

**Cause.** `measure` itself drops the labels' coordinates, to line them up with the fields. The store was compared only after that.

**Fix.** It compares the labels as they were given, which leaves a stamp.

**Test.** `test_new_labels_are_measured_as_xarray_has_opened_them`.
