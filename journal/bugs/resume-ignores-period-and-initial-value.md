# A resume ignored a new period of `every`, or a new initial value of `scan`

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** After either had changed, the resume gave the old answer.

**Cause.** A step's description named only some of its fields.

**Fix.** Each description binds all the fields of its step, so a new one does not compile until it is described. Callbacks count by their types.

**Test.** `FingerprintTest.EveryArgumentOfAStepCounts`, `test_fingerprint.py::test_every_argument_of_every_step_counts`

**Cost.** None.
