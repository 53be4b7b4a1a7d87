# A Zarr filter with big-endian numbers is refused as an unknown codec

Group: input. Kind: lesser fault. Rank: 3. State: fixed.

**Found by.** An independent check of Zarr's filters.

**How it showed.** `bw.open` said that an array "uses the unknown codec 'delta'". It reads the same array if that is little-endian.

**Cause.** The filters are built only for little-endian types.

**Fix.** Bytes are swapped around the filter. `delta` may also narrow its type or be in Fortran order, and `fixedscaleoffset` may widen its type.

**Test.** `test_zarr_filters.py`
