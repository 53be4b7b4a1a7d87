# Dates that moved between `Job.like` and `run` were missed

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of [the fix that notes a store's coordinates](moved-dates-escape-a-graph-that-dask-computes.md), which brought it.

**How it showed.** A forecast's cells and dates were rewritten in place after `Job.like`. The job gave the new cells under the old dates, with status 0. Before that fix it was refused.

**Cause.** The coordinates were compared only the first time that a job met an array.

**Fix.** They are compared again as each run begins. A coordinate counts as recently written by its chunks too, and not only by their folders.

**Test.** `test_moved_coordinates.py::test_so_are_dates_that_move_in_place_once_the_job_has_been_made`

**Review.** A reviewer moved a store's dates by an hour, in place, between two jobs of one script. The second was refused, with four kinds of decoding. Left alone, both ran.

**Cost.** The coordinates of a recent or remote file are read once more, as they were before that fix.
