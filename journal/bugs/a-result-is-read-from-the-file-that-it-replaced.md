# A result is read from the file that it has replaced

Group: output. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check, which ran the tests with xarray 2026.12.

**How it showed.** A script called `bw.reduce(..., "min", output="out.nc")`, kept the result, and called `bw.reduce(..., "max", output="out.nc")`. The file was right, but the second call returned the minima, with no error.
And once an input file had been replaced, opening it again did not end the refusal that advised just that.

**Cause.** Since 2026.12, xarray gives every read-only Dataset of one NetCDF-4 path the same open file, until the last of them is closed. So a new Dataset may show a file that has long lost that name.
`_versions.py` was no protection, since a result is opened through xarray's public call.

**Fix.** xarray shares a file only under its default lock. `open_afresh` passes another lock object, made of the same two locks. Results, catalogs and the census's looks at a Dataset's files all use it.
The analyst's own second Dataset really has the old cells, so it is still refused, but the message now says to close every Dataset of that file first.

**Test.** `test_replacing.py::test_a_result_is_not_read_from_the_file_that_it_has_replaced`, which can fail only with xarray 2026.12 or later, and so with Python 3.12 or later.

**Cost.** None.
