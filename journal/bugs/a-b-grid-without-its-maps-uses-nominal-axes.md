# A B-grid without its grid file was put on its nominal axes

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check.

**How it showed.** Velocities that named `geolon_c` and `geolat_c`, which no file had, got a catalog on their 1-D axes, without a word.

**Cause.** Names that led to no variable were skipped.

**Fix.** Such a field is [refused](../the-maps-that-a-field-names.md#maps-that-are-not-there) until it gets its grid file, or `--x` and `--y`.

**Test.** `test_census_named_maps.py::test_maps_that_are_named_but_not_to_be_had_are_refused`
