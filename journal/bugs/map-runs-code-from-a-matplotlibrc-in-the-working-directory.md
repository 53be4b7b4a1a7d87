# `census --map` ran code from a file in the working directory

Group: security. Kind: security. Rank: 1. State: fixed.

**How it showed.** Debian 12's matplotlib evaluated a line of `./matplotlibrc`.

**Cause.** The child that draws the map kept the working directory.

**Fix.** It runs in `/`.

**Test.** `test_census_map.py::test_no_settings_are_taken_from_the_working_directory`

**Cost.** None.
