# A resume published what had been computed while chunks were missing

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Chunks were purged in mid-run, and the job rightly gave status 2. After they had been restored, a resume wrote the catalog with the holes.

**Cause.** The outcome was recorded before the last check, and restoring the files put their stamps back.

**Fix.** A missing chunk now fails its block, so nothing is computed from it. A stamp can no longer be put back, and is part of the fingerprint in the ledger, so a resume after any change is refused. Copies and objects, whose stamps can return, are checked at every read.

**Test.** `test_missing_input.py::test_a_resume_does_not_publish_what_was_read_while_the_input_was_damaged`

**Cost.** A job whose input was restored or staged again must be started anew, unless each machine has its own copy.
