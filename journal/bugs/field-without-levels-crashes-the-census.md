# A field without levels crashed the census

Group: input. Kind: crash. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** SIGFPE.

**Cause.** Only rows and columns were tested for being empty.

**Fix.** It is refused.

**Test.** `test_contradictions.py::test_a_field_without_levels_is_refused`

**Cost.** None.
