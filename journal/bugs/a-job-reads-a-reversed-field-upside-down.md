# A job pairs the north of one field with the south of another

Group: library. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** It was not refused if one file held the reversed coordinate as float32, or if the variables came from `bw.open`.

**Cause.** A job compared only xarray's indexes, and exactly. The calls of the library had code of their own.

**Fix.** Both use one comparison. A job also refuses a reversed coordinate that is rounded differently, or staggered.

**Test.** `test_dimensions.py::test_a_reversed_field_is_refused_however_its_coordinate_is_stored`

**Cost.** The coordinates of variables of `bw.open` are read once before the job.
