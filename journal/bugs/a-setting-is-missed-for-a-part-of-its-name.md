# A setting was missed because a part of its name seemed to describe the machine

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in [the third search](../reviews/third-search-of-identity.md).

**How it showed.** A package read `SEA_TEMP_DIR`, `TIDE_DATA_PATH`, `GHOST_WIDTH` or `OCEAN_COLOR` from the environment, or the script assigned to `physics.Z_SCORES` or `physics.TEMP_DIR`. That was changed. The resume used both values, with status 0.

**Cause.** Names were passed over if they held such letters as PATH, HOST, COLOR, TERM or "cores" anywhere.

**Fix.** Only whole words match. PATH, HOME, HOST, TERM, COLOR and TEMP match only in the usual names of the login's variables.

**Test.** In `test_resuming.py`: `test_a_packages_variable_counts_though_its_name_is_like_one_of_the_login`, `test_a_setting_counts_though_its_name_is_like_one_about_the_machine`

**Review.** A reviewer resumed under the variables of another login and allocation. [`NCPUS` was refused](what-decides-nothing-refuses-a-resume.md), which is fixed.

**Cost.** A package's own `*_TEMP_DIR` that is another in each launch has to be named in `leave_out_of_fingerprint`.
