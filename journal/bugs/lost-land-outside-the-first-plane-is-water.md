# Packed land that xarray has written as a number is water, if it has the shape or the value of water

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** The author of [the fix for land outside the first plane](lost-land-of-later-planes-is-not-looked-for.md), of which it is what remains.

**How it showed.** A packed file without `_FillValue` had one cell of land, and xarray wrote it again as real numbers. The census took -32.767 m/s for water, with status 0.

**Cause.** The new file no longer says which number was the fill. The census knows it only as the least or greatest value, in patches with a sharp edge. It does not know land that fills fewer than eight squares of nine cells in all,
or whose coast is no steeper than the water beside it. Outside the first plane, nor does it know land whose value lies among those of the water, or that a `--mask` says is sea.
A job of one's own over `bw.ModelGrid` is given packed land of later planes as the file has it.

**Attempts.** The workers [now look at every cell](lost-land-of-later-planes-is-not-looked-for.md). No fix is left to try: the same numbers are a valid input, with a spike or an even flow, and a looser guess would end its job.

**Fix.** None is needed for what remains, which is no bug. A file that holds -32.767 m/s in one cell and marks nothing as missing means that speed, and the same bytes cannot need two answers. The checks for patches stay as they were, and the guide says to mask such land with `.where`.

**Test.** `test_census_datasets.py::test_a_lone_cell_that_nothing_marks_means_what_it_says`
