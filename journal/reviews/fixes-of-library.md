# A test of the library's fixes

By a reviewer who wrote none of them, at 237ef286. Seven bugs were found; three had come with the fixes.

| Bug | Kind | Came with a fix |
| --- | --- | --- |
| [A part of a forecast gets the old dates](../bugs/part-of-a-forecast-gets-the-old-dates.md) | wrong answer | yes |
| [`interp` of float32 is refused](../bugs/interp-of-float32-is-refused.md) | broken promise | yes |
| [The rounding of weights is taken for too little depth](../bugs/depth-check-refuses-the-rounding-of-weights.md) | broken promise | yes |
| [Generators in a table repeat](../bugs/generators-in-a-table-repeat.md) | wrong answer | no |
| [Blocks share a view of an `array.array`](../bugs/blocks-share-a-view-of-a-standard-array.md) | wrong answer | no |
| [Blocks share an array from DLPack](../bugs/blocks-share-an-array-from-dlpack.md) | wrong answer | no |
| [A masked table crashes `run`](../bugs/masked-table-crashes-run.md) | crash | no |

**Reproducers.** All 29 of the group pass, and so do 15 of the 16 from the reviewer of the clients. The other wants NaN as the count of an empty group.
I agree that 0 is right, as [the library's page](../../docs/library.md) says. Five of the newest test functions were run on c3405da, and all 17 of their cases failed there.

**Changed tests.** None is weaker.

- `serialize_test.cpp`: a null pointer to `const int` is written, since one to `int` no longer compiles. The assertion is the same.
- `labelling_reference.py`: stricter, as it wants the exact extremes of large integers.
- `audit_job.cpp`, `merge_job.cpp`: each clears `gather_reads_merges`, which keeps the overlap that it tested before.
- `test_object_stores.py`: other cells in the first upload, and the same assertions.

**Leads.**

- Those two jobs therefore put no faults on a gather that waits for the last merge, which is now the usual plan.
- A DataArray in a state is matched by its names, but by reading not by its coordinates, so one that a callback has sorted may be written reversed. It was, and [is fixed](../bugs/a-sorted-tile-is-written-upside-down.md).
- The types that C++ refuses to save, and the units of `advect`, were only read. One `advect` on real altimetry was unchanged.

**Later leads, and what came of them.**

| Lead | Outcome |
| --- | --- |
| Random numbers in `combine` are not seeded. | [Fixed](../bugs/random-numbers-in-combine-differ-between-runs.md), and so are [merges of arrays](../bugs/random-numbers-in-a-merge-of-arrays-differ-between-runs.md). |
| NumPy's global generator gets a seed of 32 bits. | [Fixed](../bugs/two-of-many-blocks-draw-the-same-numbers.md). |
| `advect` takes radians for degrees. | [Fixed](../bugs/advect-takes-radians-for-degrees.md). |
| The coordinates of fields in C++ are not compared. | [Fixed](../bugs/cpp-fields-are-matched-upside-down.md), for reversed and transposed ones. |
| A `const Array` from a callback dangles. | [Fixed](../bugs/a-const-array-from-a-callback-dangles.md). |
| A lazy `idxmax("time").dt.dayofyear` is refused. | No bug. Without land it is right. With land, xarray declares int64 and computes NaN, which c3405da, by reading, cast to an integer. The refusal names the remedy. |
| `interp(...).persist()` of float32 is refused. | No bug. It declares float32 and holds float64, which c3405da, by reading, rounded in silence. The refusal names the remedy. |
| No test puts faults on a gather that waits for the last merge. | No bug seen: 18 runs on three machines, each with a death set for one of rounds 1 to 5, gave the right list. |
