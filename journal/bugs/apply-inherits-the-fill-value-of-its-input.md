# `apply` inherits the fill value of its input

Group: library. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of the calls on xarray.

**How it showed.** With a variable of `bw.open` whose `_FillValue` was 0, each count of 0 read back as NaN, although the returned array was right. With 1e20 or NaN, a job that wrote a count failed at its end.

**Cause.** `Variable.attrs` kept the fill value of cells that it had masked already.

**Fix.** It leaves out what describes stored numbers unless it gives those. A fill value that a result's type cannot hold is not written. See [the design](../encoding-outputs.md).

**Test.** `test_encodings.py::test_a_count_does_not_inherit_the_fill_value_of_its_input`
