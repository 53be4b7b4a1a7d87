# A search for wrong answers in apply, compute, reduce, measure and link

2027-01-05

A reviewer who had written none of it read the Python side of these calls and the C++ of `link`, as of 1e723e85 and its successors. The reviewer then compared
their answers with xarray's, or with a serial program: values, dimensions, coordinates and types, and for `apply` and `compute` the written file too.

## What was tried
| calls, about | what |
| --- | --- |
| 160 | `apply`: functions that are right, and the mistakes that an analyst would make; halos, `combine`, dates and types, into memory, NetCDF and Zarr |
| 200 | `reduce` and `compute`: groups, weights, infinities, Datasets, packed and unsigned values, calendars and odd chunks |
| 96 of each | `link` and `measure` on random shapes, blocks, gaps and types, with labels above 2^60. An eighth were on three machines, with `kill` |
| 80 | `compute`, `apply` and `reduce` on seven real files, half of them on three machines, with `kill` and 300 MB |
| 4 | Rechunking, a median, time series and lazy groups of 288 MB, with `memory="330M"` and a death |
| 17 | A resume after the function, the fields, their coordinates, the weights or the file had changed |

There was no hang, no lost output, and no wrong answer from a death. `link` and `measure` had no defect. Nothing ran under Slurm or on separate machines.

## What was found and fixed
Seven kinds of quiet wrong answer, and one crash. Each has a test in `test_apply.py`, `test_reduce.py` or `test_several_jobs.py`.

| kind | defect | remedy |
| --- | --- | --- |
| values | Without `whole="time"`, anomalies by day of the year were all 0, and a running mean of 365 days was all NaN. The spot check compared a block with a part of it, and both were equally wrong | The trial also tests a long, thin line along each dimension, with made-up values where it is land. Where whole maps make that costly, it dates two maps four years apart |
| values | `interpolate_na` left a gap at a block's end, unless a tested block happened to have one there | The line is given a gap |
| values | With `output`, numbers whose units were "days since 2000" came back from `reduce` as 9.5e17, and from `apply` as dates | All three calls open their output as `compute` did |
| values | A resume gave the old answer after an attribute that the function used had changed | Units and numeric attributes are in the fingerprint |
| values | Likewise after two variables of a Dataset had swapped names | So are the names |
| dimensions | With `combine`, a divided dimension that the function had renamed, and that had no labels, was summed across blocks | Only a dimension with labels may differ from the trial's |
| type | A Python number among the fields made float32 into float64 | The function gets the number itself |
| crash | `reduce` raised ValueError if the weights had a dimension of which the field had a scalar coordinate | The dimension's coordinate is used |

## What is left
These can still differ from xarray with status 0:
- The spot check proves nothing. It misses a reach that is longer than a block and is no climatology, such as `shift(time=365)`, if the dimensions in `whole` have
  over 1,024 cells. It missed the greatest of daily means with `combine="max"`. It allows a merge the rounding of a sum in float32, up to 1e-3.
  It used to allow that much for any number of terms, which hid a mean of means in kelvin; it may still do so where a sample adds up thousands of cells.
- The result's attributes are those of the trial, even if the function makes them from its block. Attributes of text, other than units, are not in the fingerprint.
- `combine="sum"` takes NaN as absent, so it loses the NaN that +inf and -inf in two blocks make.
- In a periodic halo the longitude goes on past its end, so a function that multiplies by it and then shifts sees -22.5 where `roll` gives 337.5.
- `reduce` follows xarray without flox where the two differ, as in the order of two groups. Where groups vary along a kept dimension, which only flox can do, the
  sum of an empty group is 0, and flox gives NaN. The count of an empty group is 0, where xarray gives NaN.
- A file holds bins as text, and float16 as float32. A coordinate with a space in its name is read back as a variable.

These are refused with a message, though an analyst might expect them to work: `apply` on five dimensions; cftime dates as the values of an `output`; and an `output`
with a `combine` whose labels differ between blocks, as in sums by year.
