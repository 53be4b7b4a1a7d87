# Blocks add to one object of the script, so the answer depends on the workers

Group: library. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** It happened if the state had once held an enum, if the object could be called, if it lay behind 256 references or in an array of objects, or if `send` had put it there.

**Cause.** Only the start of a state was searched, only after some callbacks, and only the number of shared objects was compared.

**Fix.** The whole state is searched after every callback. What is saved by name is remembered as such, and only code is skipped.

**Test.** `test_sharing.py::test_an_array_that_many_blocks_take_becomes_each_ones_own`, `test_no_callback_can_leave_a_shared_array`

**Cost.** Each callback takes time in proportion to the number of Python objects in its state. The cells of an array of numbers do not count.
