# The labels of one day were given the date of another

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of outputs, on 66255f74.

**How it showed.** `open_labels` returned the eddies of 1 January with the date of a `like` of 30 January.

**Cause.** A scalar coordinate was not compared.

**Fix.** A scalar time or depth is compared as an axis of one cell. So it also picks its own snapshot or level out of several.

**Test.** `test_census_times.py::test_labels_are_not_given_another_date_or_depth`
