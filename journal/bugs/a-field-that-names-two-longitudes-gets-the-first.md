# A field that named two longitudes got the first

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients.

**How it showed.** POP's velocities were written by xarray after arithmetic, with `coordinates = "TLAT TLONG ULAT ULONG"`. The census took `TLONG`, so every eddy was half a cell off.

**Cause.** `own_coordinates` takes the first map that a field names.

**Fix.** Such a field is refused, with the remedy `--x` and `--y` (`check_one_longitude`). It is spared if the two agree in their middle row, or if the name of the first says that it is right, as `ULONG` does.

**Test.** `test_census_datasets.py::test_nor_for_one_that_xarray_has_written_with_both` and `test_two_longitudes_do_no_harm_if_they_agree_or_the_first_is_known_to_be_right`

**Review.** A reviewer compared files, stores and slices laid out as POP, and maps under other names, with an earlier build. POP kept its catalogs. `lonu` before `lont` is now refused, as said below, and [so was a map in radians](a-map-in-radians-is-refused-as-a-second-longitude.md).

**Cost.** That refusal, also where the first was right under a name that does not say so.
