# `apply` weighted the mean of a box by gaps outside it

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** Tried as a new user would. It broke promises 96 and 218.

**How it showed.** `bw.apply(lambda s: s.sel(lat=slice(20, 40)).mean("time"), sst, whole="lat", combine="mean")` gave 15.78 for 15.5, since two days had ice far from the box.

**Cause.** A block's weight counted all cells along a dimension whose length the function had changed. The check of the weights splits a block in two, so it saw nothing if the gaps changed only between blocks. Large maps have a block for each snapshot. A mean of zonal means was wrong in the same way.

**Fix.** If the function has changed the length or the labels of a dimension, nothing says which cells a result stems from. The call is then refused unless the gaps stay put, in which case that does not matter. Our first fix matched the cells by their labels. An independent check then got errors of 1 K from `assign_coords(lon=(lon + 180) % 360)`, where the same labels mean other cells. Each block also checks the weights across its end, wherever the gaps change there. So a mean that is not plain is refused, whatever the blocks.

**Test.** `test_apply_means.py`

**Cost.** With `"mean"`, each block reads two more layers of cells along each merged dimension, and calls the function three more times on them if their gaps differ. For blocks of one snapshot, that triples the reading. A sum and a count cost nothing more.

**Later.** This check went with [`"mean"` itself](../means-and-units.md#means). The tests now show that a sum and a count give the right answer.
