# A resume published a table with its columns swapped

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** After the columns or the format of an output had changed, the resume wrote the saved pieces under the new header, with status 0.

**Cause.** The fingerprint had only the number of outputs.

**Fix.** `Output::description` is pure virtual, and gives the format, columns, variables, chunks and coordinates. Each step that writes says to which output.

**Test.** `FingerprintTest.EveryPartOfAnOutputCounts`, `test_fingerprint.py::test_every_argument_of_every_step_counts`

**Cost.** A program that derives from `Output` must add that method.
