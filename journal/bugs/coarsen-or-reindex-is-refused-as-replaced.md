# A field after `coarsen`, `reindex` or a lag was refused as replaced

Group: input. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** If its file was newer than the process, 27 of 246 expressions were refused, though nothing had been replaced. It came with the fix for [new cells under old dates](new-cells-get-the-old-dates.md).

**Cause.** A coordinate that had an encoding was taken to come from the file unchanged, but xarray keeps the encoding through all of these.

**Fix.** A coordinate that differs is excused if the script still holds an array from the same opening that has the file's whole coordinate, which shows that the file's has not changed.
It is also excused if cells were picked or computed, and its new values are finer than the file's or lie within a cell of their range. [One form was still refused](a-lag-of-a-forgotten-field-is-refused-as-replaced.md).

**Test.** `test_moved_coordinates.py::test_a_notebook_may_write_a_store_and_open_it_and_analyse_it`

**Review.** A reviewer moved stores on by a month, a day and half a day. [A part of the old run passed](part-of-a-forecast-gets-the-old-dates.md), which is fixed.

**Cost.** Before it refuses, it looks through the process's objects once. A replaced file whose coordinate has moved by less than a cell now passes under picked or computed cells, unless those are dates, and are a whole axis or begin before the file's.
