# The maps that a field names were passed over

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check.

**How it showed.** MOM5's eddies lay over a degree from their places if the grid file had other names for its dimensions.

**Cause.** A map counted only if it had the field's dimensions, and in a single file only if it was bent.

**Fix.** Named maps are matched by their shape too, and are [used if any cell lies elsewhere](../the-maps-that-a-field-names.md) than the axes say.

**Test.** `test_census_named_maps.py::test_maps_that_put_the_cells_elsewhere_are_used`
