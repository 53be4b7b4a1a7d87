# `compute` writes the unmasked land of a smaller variable as sea

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of the census and its outputs.

**How it showed.** `bw.compute` copied packed output of ROMS with `h` and `zeta`. The land of `zeta`, which xarray fails to mask, became a plain number. That variable alone was refused.

**Cause.** Only the largest variable, which gives the job its grid, was checked as a field.

**Fix.** Every data variable is checked for unmasked land.

**Test.** `test_stored_numbers_in_calls.py::test_compute_refuses_the_unmasked_land_of_any_variable`.

**Cost.** The check goes by the encoding, so a small variable that is packed in that way is refused even if it has no land. The message names `.drop_encoding()`.
