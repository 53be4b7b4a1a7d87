# A lag of a recent file's field is refused if the script no longer holds the field

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** A function opened a store that was newer than the process, and returned only `sst[1:].assign_coords(time=sst.time[:-1])`. The call refused that as replaced.

**Cause.** Its cells, dates and encoding are just those of `sst[1:]` after a rolling forecast has moved on by a day, which would give a wrong answer.

**Fix.** The store's dates are compared with [those that xarray loaded from it](moved-dates-escape-a-graph-that-dask-computes.md), and not with the script's.

**Test.** `test_moved_coordinates.py::test_the_refusal_names_that_remedy_and_an_older_store_needs_none`

**Cost.** That of the other fix.
