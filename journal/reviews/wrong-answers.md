# Review: a search for quiet wrong answers around the Python API

2027-01-05

A quiet wrong answer is status 0 with a result other than the one that the documents promise. A reviewer who had written none of the code
searched for them at 800a265, for about a quarter of an hour, on a busy host. **The search found 13, counted by cause.** Eleven are fixed, one
is fixed in part, and one remains. None came from the random programs, and none lay in an algorithm. All came from cases that were written
by hand after reading `python/blockwork`, and concern what an array means: its coordinates, its attributes, and where its values came from.

## What was tried
The random fields had 1 to 4 axes of 1 to 11 cells; floats, signed and unsigned integers and booleans, in both byte orders; NaN, infinities
and -0; and rising or falling coordinates, with dates of NumPy or cftime. They lay in memory, in NetCDF 3 or 4, in several files with different
packing, or in Zarr 2 or 3, also sharded or in Fortran order, with and without Dask. Each then went through a chain drawn from about 50 lazy
operations, such as strides, fancy indices, `roll`, `shift`, `concat`, `where`, `pad` and `rolling`.

| search | compared with | cases | wrong |
| --- | --- | --- | --- |
| boxes read from such fields | xarray's `compute` | 12,633 | 0 |
| `label`, `persistence`, `reduce` (11 forms of `by`), `quantile`, `histogram`, `top` and `map_overlap`, with random blocks, seams and outputs | NumPy, SciPy, xarray, and the tests' serial merge tree | 5,085 | 0 |
| those steps in a `Job`, windows, `merge_along`, ghosts, tables, and fields written in loops; a quarter were set to kill a machine | the same | 187 | 0 |
| `advect` on a plane and a sphere, with falling, uneven and periodic axes, and backward | Runge-Kutta over SciPy's interpolation | 122 | 0 |
| cases written by hand: attributes, coordinates, resumes, and Datasets for the census | xarray, or a fresh run | about 100 | 13 causes |

The counts include about 120 cases that were refused with a clear reason, such as complex numbers for NetCDF. The search's own comparison
flagged 38 others that were right: 35 arrays of objects, in which NaN differs from itself, and three counts of an empty group, which are 0
here and NaN in xarray. The random `advect` cases ran after the fixes below, and the others before them.
After the fixes, 622 new cases of the second and third kinds had no wrong answer.

## The wrong answers
| | what happened | now |
| --- | --- | --- |
| 1 | A resume gave the earlier answer although the slice, formula or operand of a lazy field had changed, say through a settings file. A call of the library has no `add_to_fingerprint`. | The fingerprint covers them, apart from the gap below. |
| 2 | So did a resume whose field had been loaded from a file and then changed in memory. | Every array in memory has a checksum. |
| 3 | So did a resume of `reduce` with other groups of the same number. | The groups have a checksum. |
| 4 | A step of a `Job` matched a broadcast field by position, although its latitudes were reversed. A region at 0 degrees got the area of 20. | It is refused, as a field with all dimensions was. |
| 5 | `job.reduce` did the same with `by`, if the cells were in the state. | It is refused. |
| 6 | `job.advect` on a grid of (time, lon, lat) took latitude for x. | It is refused. |
| 7 | With times in "days", `advect` read `duration=1` as a day, but as a second if the flow had only one snapshot. | It is a day in both. |
| 8 | Labels and counts kept the field's `units="days since 2000"`, or its `_Encoding`, so xarray read them back as dates or objects. | They drop those attributes. |
| 9 | A coordinate of categories or objects that were numbers was written as text. | It is written as numbers. |
| 10 | `bw.census` read the files of a Dataset whose `missing_value` or `scale_factor` had been corrected before `decode_cf`: 11 eddies for 206. | It copies such a Dataset. |
| 11 | It also kept the files' dates if a Dataset's times had been changed after its first file. | It compares the times of every file. |
| 12 | `_Unsigned` was ignored, so large values wrapped around: 135 eddies for 11. | The census heeds it in a Dataset, and `bw.open` refuses. See below for the rest. |
| 13 | A NetCDF file that was replaced after xarray had opened it is read anew, but decoded by the old attributes. | **Not fixed.** |

One loud failure is fixed too: `reduce` by bins of a coordinate with a `_FillValue` attribute failed to write NetCDF, and wrote Zarr that
xarray could not open. The tests are `test_coordinates.py`, `test_census_datasets.py` and `test_a_resume_is_refused_only_if_a_field_has_changed`.

Dask's own names for its arrays would have been a shorter fix for the first. Some of them are random, however, and the machines of a job
would then refuse each other. So the fingerprint is taken from our translation of the graph. Two processes gave equal ones for 200 random fields.

## What remains
Two of these were narrowed after the review. A replaced NetCDF file is now refused if its packing differs from that of the file which xarray still has open.
`Variable::read` refuses to unpack a variable that is marked `_Unsigned`, and the census of such a file warns, since its definition fixes the catalog.

- **A replaced file (13).** xarray keeps the old file open, while our reader opens the path. xarray makes the same mistake with Zarr. We found no
  sure way to tell which file a variable came from. Open a file again after it has been replaced. *It is [now refused](../one-route.md#replaced-files).*

  ```python
  sst = xr.open_dataset("sst.nc").sst      # packed with scale_factor=0.01; its maximum is 1
  os.replace("repacked.nc", "sst.nc")      # the same values, with scale_factor=0.001
  bw.quantile(sst, 1)                      # 9.97, while sst.max() is still 1
  ```
- **`_Unsigned` in a file that the census or a C++ program reads (12).** [The census's definition](../../docs/spec/census.md#input) and its reference
  ignore that attribute, so the reader does too. Write `u` with `dtype="i2", _Unsigned="true"`, and `bw.census(path)` differs from
  `bw.census(xr.open_dataset(path))`, which is right. The definition should change first. *It since has, and [the reader heeds the attribute](../joining-files.md).*
- **The fingerprint** is closed since. It [now covers](../fingerprint.md) the slices and functions of a graph that is left to Dask, and the variables
  that a callback uses, such as a threshold in the function of `map_overlap`. That page says what it still cannot see.
- **Small losses in outputs.** An integer attribute beyond 2^53 is rounded, a list of words as an attribute becomes one text, and so does a
  coordinate of bytes or of times with a zone. They are not counted above, and have since been fixed (`test_replacing.py`).
- **Not searched:** the commands other than `resume`, the C++ API, Slurm, and the census's own files, which [an earlier review](census-input.md) covered.
