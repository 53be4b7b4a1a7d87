# A resume ignores the groups of `reduce`, and other cells that the script reads

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of Python's calls. It breaks promise 92.

**How it showed.** A map of basins was corrected between a kill and the resume, and `bw.reduce(by=basins)` returned the old means. A loop that skipped a finished map gave the next one its means.

**Cause.** The fingerprint covered the cells of an argument only if the blocks read them, or if they were in memory and had at most one dimension. The script reads small groups itself, so they counted only by their shape.

**Fix.** Each cell's group is part of the reduction's identity. We then varied a numeric argument of 28 calls, in memory, in a file and under Dask. That showed the same mistake for a bound of `label` and a `start` of `advect` that are still in a file, and for the coordinates that are written with a lone number. The check then found it for lazy `bins` and `q`, and for the gaps in time at which `link` stops. All of those count now, and so do the gaps and holes of `label` and `persistence`.

**Test.** `test_closed_calls.py::test_the_cells_that_the_script_reads_of_an_argument_count`.

**Cost.** A checksum of the groups.
