# Mercator's projection and UTM were refused, unless they were in CF's own words

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that reads a `grid_mapping`](the-grid-mapping-of-eastward-velocities-is-not-read.md), which brought it.

**How it showed.** Eastward velocities whose catalog had been right were refused, on `Mercator` with a capital, on `universal_transverse_mercator` or `oblique_stereographic`, and on Mercator's or UTM as WKT.
A Dataset raised TypeError or ValueError if its `grid_mapping`, or an attribute of that, was of a kind that NetCDF cannot hold.

**Cause.** Those names were not known. The copy of a Dataset took those attributes as they were.

**Fix.** The names are known, in any case, and a zone of UTM is judged as a transverse Mercator. The copy has the name as text, and leaves out such attributes.

**Test.** `test_census_datasets.py::test_so_is_one_in_other_words_than_those_of_cf`, `test_a_projection_may_have_attributes_that_no_file_could`

**Cost.** None.
