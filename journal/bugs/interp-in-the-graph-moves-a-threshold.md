# A float32 field with an `interp` anywhere in its graph was compared as float64

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** `bw.label(sst.where(depth.interp_like(sst) > 200), above=28.1)` gave 2,175 cells for 1,855. It came with [an earlier fix](interp-of-float32-is-refused.md).

**Cause.** The type was guessed from the name of any layer of the graph.

**Fix.** The first chunk of such a field is computed, and its type is taken, as Dask does for its own result.

**Test.** `test_masks.py::test_but_floats_are_compared_as_floats_though_their_graph_has_an_interpolation`

**Review.** The reviewer's first case passes. `rolling` after `interp` was right. `shift`, `pad` and `concat` were [refused](a-shifted-interpolation-is-refused.md).

**Cost.** The script computes one chunk of a float32 field whose graph has an interpolation.
