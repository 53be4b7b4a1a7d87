# A resume gave the answer for the array that was loaded before

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** With `load(array, rereadable=...)`, a resume with other cells gave the old answer.

**Cause.** Only what was declared re-readable was hashed.

**Fix.** The source of `load` is always hashed.

**Test.** `test_fingerprint.py::test_the_loaded_array_counts`

**Cost.** None.
