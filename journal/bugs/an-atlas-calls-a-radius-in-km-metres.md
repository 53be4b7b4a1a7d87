# An atlas for py-eddy-tracker calls a radius in km metres

Group: output. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of outputs.

**How it showed.** The radius of a NetCDF catalog had been converted to km, with its `units`. `tracks --format py-eddy-tracker` wrote 61 km as 61 m.

**Cause.** That format states metres and square metres, and copied both columns without a look at their units.

**Fix.** It converts them, and refuses units that it does not know. The CF format keeps each column's own units.

**Test.** `test_tracks_of_saved_catalogs.py::test_an_atlas_has_metres_whatever_the_catalog_has`.

**Cost.** Two multiplications for each eddy.
