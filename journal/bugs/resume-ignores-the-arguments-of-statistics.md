# A resume gave the answer for the earlier quantile, bins or units

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** After `q`, the bins, `k` or the units of a velocity had changed in a settings file, the resume gave the old answer.

**Cause.** Each step had to remember to add its arguments to the fingerprint, and these did not. In C++ none did.

**Fix.** In Python every public step and call is wrapped, and its arguments are taken from its signature. In C++ each algorithm calls `Plan::describe`.

**Test.** `test_fingerprint.py::test_every_argument_of_every_step_counts`, `test_every_argument_of_every_step_has_a_case`, `FingerprintTest.EveryArgumentOfTheLibraryCounts`

**Cost.** None.
