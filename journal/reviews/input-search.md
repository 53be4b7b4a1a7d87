# Review: a second search for wrong answers on the input side

2027-01-05

A reviewer who had written none of the code searched 1bf2ad7 through the public interface, just after the defects of the outside trials had been fixed.
Nothing was fixed until the search was over. **Counted by cause, it found 23 quiet wrong answers, 1 hang, 6 false refusals and 2 crashes.**

Of the outside trials' 12 reproducers for input and Python, 11 passed. The other failed only because a catalog did not yet record its settings.

## What was tried
| search | compared with | cases | outcome |
| --- | --- | --- | --- |
| HDF5 files with random chunk indexes, filters, holes and resizes, of up to 150,000 chunks | h5py | 516 | none wrong; 86 refused, all filtered and in the format of HDF5 2.0, which our HDF5 cannot open |
| random boxes and steps of 17 models' Datasets | the reference, on files cut with netCDF4 | 103 | none wrong; 27 refused with a remedy |
| 15 models, reversed, transposed, renamed, computed, concatenated and written again | the eddies of their files | about 400 | 3 causes |
| series of files and masks that were written by hand | what the files say of themselves | about 110 | 12 causes |
| resumes after a setting or a file had changed | a fresh run | 38 | 6 causes |
| functions for `map_overlap` | the function on the whole field | 57 | 2 causes |
| files that were replaced, or only seemed so; odd variables in callbacks | xarray | 38 | 2 causes |

As in [the first search](wrong-answers.md), the random inputs found no wrong answer, and the bytes were always read rightly. All came from reading a guess and writing its counterexample.

## Wrong answers with status 0
| | what happened |
| --- | --- |
| 1 | A resume did not notice which file played which part: `b - a` gave the answer of `a - b`, and files in another order that of the first order. |
| 2 | Nor the order of a dict, or of a Dataset's variables. |
| 3 | Nor the options of a `bw.ModelGrid`, or the coordinates of a `bw.CurvilinearGrid`. |
| 4 | Nor a change to the file of a `netCDF4.Dataset` or `h5py.File` that a callback reads. |
| 5 | Nor a function's attribute, a module that it imports itself, or a setting that it finds by `getattr`. |
| 6 | Nor a `ConfigParser`, a DataArray's name, units or `valid_range`, or the seed of a `RandomState`. |
| 7 | The census took a `--mask` that was reversed, transposed, of another region, on reversed levels, or that had times for levels. |
| 8 | It paired `u` at the surface with `v` at 500 m, if the depths were scalars. |
| 9 | It took axes stored as (x, y) or (lon, lat) for (y, x), unless their units said east and north; and a transposed `v` on a square grid. |
| 10 | It converted `u` from cm/s and left `v` in mm/s, or without units. |
| 11 | A later file in the other hemisphere was joined if its coordinates had other names. |
| 12 | So was one at another level, if the scalar was named `z` or was a pressure. |
| 13 | So was one whose coordinate of text was in another order. |
| 14 | Dates that fell went unnoticed in a coordinate named `t`, `date`, `valid_time` or `time_counter`. |
| 15 | Two later files were never compared where the first file's map was blank. |
| 16 | `mW` and `MW` were the same units. |
| 17 | A Dataset on a curvilinear grid that was reversed or transposed gave 32 eddies for 8, or all with the wrong rotation, since `u` no longer pointed toward rising columns. |
| 18 | Arithmetic on a Dataset lost land that xarray does not mask (3 eddies for 26), or the stagger of merged files. |
| 19 | A Dataset lost what its files were refused for: maps that differ from one snapshot to the next, and dates that fall in a coordinate beside the axis. |
| 20 | The library matched variables of `bw.open` by position, although their latitudes were reversed or their dates differed. |
| 21 | The check of `map_overlap` missed errors below 1e-4 of the largest value, which is 0.1 kg/m³ of density; and all errors if its three blocks were land. |
| 22 | A Zarr store that was written again after `bw.open` was unpacked by its old scale: 238 for 119. |
| 23 | A file that was moved aside while xarray held both it and its successor was read anew, if three rows agreed. |

## Hangs, false refusals and crashes
| | what happened |
| --- | --- |
| hang | The fingerprint took exponential time for tuples that share their parts. |
| refusal 1 | `map_overlap` refused filters by running sums and by FFT, whose rounding is large beside their result. |
| refusal 2 | Forecasts of one run "repeated" their date, since the time of the run was taken for that of the snapshot. |
| refusal 3 | `ms-1` and `m s^{-1}` were other units than `m/s`. |
| refusal 4 | Maps of longitudes that differ by 360, and depths that move with the surface in files of one snapshot, were other coordinates. |
| refusal 5 | `bw.open(files)["lat"]` "repeated" its dates if `u` and `v` had files of their own. |
| refusal 6 | A file "was replaced" if the script had opened it raw and corrected its attributes. |
| crash 1 | The census of NEMO's merged files raised a bare `ValueError` after `squeeze()`. |
| crash 2 | A chain of 20,000 objects in a callback raised `RecursionError`. |

Not counted, since they are meant and say what to do: a file that holds other variables for other dates; `1` against `psu`; an `int32` whose fill value xarray cannot match.
Nor is what xarray itself joins without a word, such as files in m/s and cm/s: the Dataset then holds those numbers.
