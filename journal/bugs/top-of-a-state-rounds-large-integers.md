# `job.top` of an array in the state rounds integers beyond 2^53

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A developer of the fixes for the library.

**How it showed.** It gave values that no cell held.

**Cause.** The type of such cells is not known when the step is declared, so what a double lacks of them was dropped.

**Fix.** The values are integers if floats would round them.

**Test.** `test_masks.py::test_the_top_of_a_state_keeps_its_large_integers`

**Cost.** None.
