# `bw.census` without `output` saved when it was stopped, and then deleted what it had saved

Group: scripts. Kind: lost data. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** It named a resume of a directory that was gone. With `--dir`, the resume failed.

**Cause.** The job and its catalog lay in a temporary folder.

**Fix.** In a script the census is one of the program's jobs, and such a catalog lies in its directory.

**Test.** `test_stopping_scripts.py::test_a_census_saves_when_it_is_stopped_and_keeps_what_it_has_saved`

**Cost.** A script's census leaves a directory, as its other jobs do.
