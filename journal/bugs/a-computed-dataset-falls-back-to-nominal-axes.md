# After arithmetic or a renaming, the census took nominal axes, or another field's map, for the grid

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer of the clients.

**How it showed.** A Dataset of MOM5 has nominal 1-D axes beside its true maps. After `ds.u * 2` or `ds.rename(geolon_c="lon", geolat_c="lat")` it was read as rectilinear: 125 eddies for 118, with status 0. With `ULONG` renamed, POP's got `TLONG`.

**Cause.** Only a field's `coordinates` says which maps are its own. Arithmetic drops that, and `rename` leaves the old names.

**Fix.** Such a field is refused, with the remedy `x=` and `y=`, if 1-D axes in degrees were chosen though a map on its axes is bent; or if its names are stale and it has two longitudes (`_refuse_lost_maps`).

**Test.** `test_census_datasets.py::test_nominal_axes_are_not_taken_for_the_grid_once_a_field_has_lost_its_maps` and `test_nor_is_another_fields_map_taken_for_one_that_was_renamed`

**Review.** A reviewer loaded, computed, masked, renamed, cut and rewrote Datasets laid out as MOM5, MOM6, ROMS, CMIP and a regular product, and real ones of POP and NEMO, and compared with an earlier build. That showed [one false refusal](a-known-grid-is-refused-once-nav-lon-is-dropped.md). [A file written from such a field](a-field-that-names-two-longitudes-gets-the-first.md) and [a renamed C-grid](renamed-maps-of-a-c-grid-are-passed-over.md) were still wrong. All three are fixed.

**Cost.** Those refusals.
