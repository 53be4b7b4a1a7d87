# A masked array of 64-bit integers is rounded, even if nothing is masked

Group: library. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Eight times in nanoseconds, as netCDF4 had returned them, became one, in tables, fields and `block.read`.

**Cause.** Every masked array was converted to floats, without a check.

**Fix.** Integers that would be rounded keep their type if no cell is masked. They are refused if one is, or if a step has to choose the type before it has seen them.

**Test.** `test_masks.py::test_large_integers_are_exact_or_refused`

**Cost.** A new refusal.
