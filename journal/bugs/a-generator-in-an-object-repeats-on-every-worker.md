# A generator in `self.rng` gives every worker the same numbers

Group: library. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The four members of an ensemble had one value.

**Cause.** Only the generators that a callback named directly were seeded.

**Fix.** All that callbacks can reach are, except in graphs of Dask. From a list with one for each block, a block still loads its own unchanged.

**Test.** `test_sharing.py::test_a_generator_inside_an_object_is_seeded_too`

**Cost.** Each generator adds some 20 microseconds to every callback.
