# A setting was missed because a part of its name seemed to describe the machine

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in [the third search](../reviews/third-search-of-identity.md).

**How it showed.** A package read `SEA_TEMP_DIR`, `TIDE_DATA_PATH`, `GHOST_WIDTH` or `OCEAN_COLOR` from the environment, or the script assigned to `physics.Z_SCORES` or `physics.TEMP_DIR`. That was changed. The resume used both values, with status 0.

**Cause.** Names were passed over if they held such letters as PATH, HOST, COLOR, TERM or "cores" anywhere.

**Fix.** Only whole words match. PATH, HOME, HOST, TERM, COLOR and TEMP match only in the usual names of the login's variables.

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`

**Review.** A reviewer resumed under the variables of another login and allocation. [`NCPUS` was refused](what-decides-nothing-refuses-a-resume.md), which is fixed.

**Cost.** A package's own `*_TEMP_DIR` that is another in each launch has to be named in `leave_out_of_fingerprint`.
