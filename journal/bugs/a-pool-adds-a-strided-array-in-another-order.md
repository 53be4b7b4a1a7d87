# A pool adds the cells of a strided array in another order

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** Trying the suspected faults that had no test.

**How it showed.** Every second cell of an array in Fortran's order summed to 44779.61 on the client's host, and to 44779.613 on a pool. `ravel("K")` gave other cells.

**Cause.** Pickle makes such a view contiguous, in C's order, and NumPy adds in the order of memory.

**Fix.** A machine lays the cells out in the same order, with a gap of one cell wherever the view had a gap.

**Test.** `test_one_answer.py`, the row "views with gaps".

**Cost.** Such an array is copied once more on a machine, and may take a few times its size there.
