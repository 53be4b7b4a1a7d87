# A Zarr filter with big-endian numbers is refused as an unknown codec

Group: input. Kind: lesser fault. Rank: 3. State: open.

**Found by.** An independent check of Zarr's filters.

**How it showed.** `bw.open` said that an array "uses the unknown codec 'delta'". It reads the same array if that is little-endian.

**Cause.** The filters are built only for little-endian types.

**To avoid it.** Store it as little-endian.

**Test.** `test_known_issues_in_python.py::test_a_zarr_filter_with_big_endian_numbers`, which is expected to fail.
