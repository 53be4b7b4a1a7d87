# `bw.census` failed under `--check`

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes for output.

**How it showed.** With `check=True`, or in a script that was run with `--check`, it was refused: its directory "already holds a job".

**Cause.** The script tells the census's process which directory to use, and every trial of the check took that one in place of its own.

**Fix.** A trial is none of the program's jobs, and keeps its own directory.

**Test.** `test_resuming_scripts.py::test_a_census_that_passes_the_check_gives_its_catalog`

**Review.** A reviewer read the change and ran the first script again, which passes.

**Cost.** None.
