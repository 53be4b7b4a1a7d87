# `census --map` ran code from a file in the working directory

Group: security. Kind: security. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Debian 12's matplotlib evaluated a line of `./matplotlibrc`.

**Cause.** The child that draws the map kept the working directory.

**Fix.** It runs in `/`.

**Test.** `test_census_map.py::test_no_settings_are_taken_from_the_working_directory`

**Review.** A reviewer traced a census with a map and NetCDF outputs. It ran nothing from the working directory, but the writer of NetCDF still reads `.ncrc` there.

**Cost.** None.
