# A death changes the last digits of sums over an array whose axes were moved

Group: library. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Means over time differed by up to 3e-4 K in the blocks that had been restored or spilled.

**Cause.** An array that was in neither C nor Fortran order came back in C order, so NumPy added its cells in another order.

**Fix.** A state's array keeps the order and signs of its strides, where it has gaps, which axes are broadcast, and whether it is writable.

**Test.** `test_pickling.py::test_a_death_changes_no_bit_of_a_state_whose_axes_were_moved`, `test_pickling.py::test_a_restored_array_gives_the_same_bits`

**Cost.** The format of a saved state has changed. A restored array with gaps between its cells takes twice their memory.
