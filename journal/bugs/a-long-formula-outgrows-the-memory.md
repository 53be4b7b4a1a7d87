# A long lazy formula takes several times `--memory`

Group: library. Kind: crash. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** `bw.label` of a polynomial of 40 terms took 1.5 GB under `--memory 600M`.

**Cause.** Every intermediate array was kept until the last was done.

**Fix.** Each is dropped after its last use, and the tallest operand is evaluated first.

**Test.** `test_fields.py::test_a_long_formula_holds_few_arrays_at_once`

**Cost.** None.
