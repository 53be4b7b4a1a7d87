# After `ds.uo * ds.mask`, the census turned velocities twice, or took centimetres for metres

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients.

**How it showed.** Eastward velocities on a curvilinear grid were multiplied by a mask of ones. The census gave 117 eddies for 125, with status 0. For a file in cm/s, `min_w` was 10^4 times too large.

**Cause.** xarray drops the attributes in which the factors differ, here `standard_name` and `units`, and the census took silence for the grid's directions and for metres.

**Fix.** A field that lacks one of those is refused, with the remedy, if the variable of that name in a file that the Dataset remembers is eastward, or in centimetres that would have been converted.

**Test.** `test_census_datasets.py::test_a_product_that_has_dropped_an_attribute_that_matters_is_refused`

**Review.** A reviewer multiplied eight layouts by a mask with other attributes, among them real POP output in cm/s. This check refused only those that an earlier build got wrong.

**Cost.** A script that has itself turned or converted such a field, and dropped the attribute, must now say so. A Dataset that remembers no file, or whose field was renamed too, is taken as it is.
