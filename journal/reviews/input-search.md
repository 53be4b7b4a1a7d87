# Review: a second search for wrong answers on the input side

2027-01-05

A reviewer who had written none of the code searched 1bf2ad7 through the public interface, just after the defects of the outside trials had been fixed.
Nothing was fixed until the search was over. **Counted by cause, it found 23 quiet wrong answers, 1 hang, 6 false refusals and 1 crash.**

Of the outside trials' 12 reproducers for input and Python, 11 passed. The other failed only because a catalog did not yet record its settings.

## What was tried
| search | compared with | cases | wrong answers |
| --- | --- | --- | --- |
| HDF5 files with random chunk indexes, filters, holes and resizes, of up to 150,000 chunks | h5py | 516 | none wrong; 86 refused, all filtered and in the format of HDF5 2.0, which our HDF5 cannot open |
| random boxes and steps of 17 models' Datasets | the reference, on files cut with netCDF4 | 103 | none wrong; 27 refused with a remedy |
| 15 models, reversed, transposed, renamed, computed, concatenated and written again | the eddies of their files | 459 | 3 causes |
| series of files and masks that were written by hand | what the files say of themselves | 109 | 12 causes, one of them shared with the row above |
| resumes after a setting or a file had changed | a fresh run | 38 | 6 causes |
| functions for `map_overlap` | the function on the whole field | 57 | 1 cause |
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
| crash | A chain of 20,000 objects in a callback raised `RecursionError`. |

Not counted, since they are meant and say what to do: a file that holds other variables for other dates; `1` against `psu`; an `int32` whose fill value xarray cannot match.
Nor is what xarray itself joins without a word, such as files in m/s and cm/s: the Dataset then holds those numbers.
A second crash, which we first counted, was in the search's own comparison.

## What was done
A first pass fixed 19 of the wrong answers, the hang, the crash and five refusals. A second took up 2, 6, 13 and 22. A third took up what those had left. Each fix has a test, and the limits of each are [below](#what-remains).

- **Which file plays which part (1).** The fingerprint had the sizes and times of all files, sorted by path, and the formula without its files. Each array now
  counts by the name, size and time of its files where it stands. Its folder still does not count, since each machine may have a copy.
- **The check of `map_overlap` (21, refusal 1).** No fixed share of the values tells rounding from a lack of depth: density varies by 1e-4 of itself, and a high-pass filter
  in float32 rounds by more than 1e-4 of its result. So where two blocks differ at all, the check changes the last bit of the input, and allows 30 times what that does.
  Each worker also checks its first block whose result varies. That adds one check to each worker, where three workers had one before.
- **Datasets (17, 18).** Arithmetic drops a field's source, but its coordinates keep theirs. Three cells of the coordinates are looked up in that file, which shows a reversal
  or a transposition whatever the steps and names. Whether xarray masks the land is seen by reading one plane with both readers. We refuse, and do not
  turn the velocities, since the script may have done so.
- **The order of a dict (2).** A dict that is built from a set has another order in each interpreter, and nothing in the dict shows how it was built. Counting every order would make
  machines refuse each other, and counting none missed a changed settings file. So the order counts where the analyst's code can see it, and not in a dict that a function only looks keys up in.
  The same reading of the function's code tells a Zarr array that is assigned to from one that is merely open for writing, as `zarr.open` leaves it.
- **The seed of a `RandomState` (6).** We first believed that it does not remember whether it was seeded. It does: seeding drops the `SeedSequence` that the system drew. Its state then counts.
- **Coordinates of text (13)** get a digest when the header is read. Zarr's many encodings of text are not decoded: the stored chunks are compared, which can only err toward a refusal.
- **Large maps**, which were known to be compared by a sample. The first pass compared them whole up to 256 MiB over all files, and a deflated chunk by the checksum at its end.
  The second removed that limit, since beyond it the answer could be quietly wrong. The price, which we have not timed, is that 1,024 uncompressed files with POP's four maps
  read 283 GB before the job starts. The third pass [moved that into the job's own reads](../joining-files.md#whole-maps-without-reading-them-first).
- **HDF5 2.0.** Its filtered files were called damaged. They are still not read by an older HDF5, but the refusal now names the format and the remedy.
- **Remote input** that its own library reads, also known. The check of all chunks is now the plan's last step, after a merge, so it comes before any output is published and needs nothing new in the
  protocol. The header that the script saw is compared with the one that a fresh process sees, which opens each remote file once more.

The third pass turned the fingerprint's rule around, so that [all counts which is not shown not to matter](../fingerprint.md#generators-writable-arrays-and-order), and took up two more:

- **A remote Zarr store that was packed anew (22).** We had listed this only for `.values`. The test showed that a job too gave 238 for 119: it listed the chunks as it began, but kept the metadata from `bw.open`.
  The documents from which an array was described are now among the inputs that a job checks, and a read outside a job asks for them again, at one request for a consolidated store.
- **Datasets without sources, and files that xarray wrote (18).** We had said that these leave no trace. Most do. On a C-grid `u` and `v` have different coasts, in a pattern that no other grid has; NEMO's names survive a merge;
  and packed land is one value with a sharp edge. The recognition of grids looks for these, so the command and the library refuse them too. We do not infer the stagger, since the merge may have kept either field's coordinates.
  We first refused every file with `u`, `v` and `nav_lon` on the same axes, but one of our own tests has such a file, and the definition says that it is on the cells.
  `bw.open` returns no Dataset of xarray, so it has nowhere to put a mark that would travel.

## What remains
These can still give a wrong answer with status 0. The guides say so where an analyst would meet them.

| | why |
| --- | --- |
| a resume after a change to a seed of NumPy from 2<sup>64</sup> up, to a generator that was `jumped` or given a `state`, or to a seed of `random` of over 2 kB, if the change is outside the script and its arguments | It cannot be told from a seed of the system's, and refusing those would cost every unseeded script its machines. |
| a resume after a change to another library's object, such as a fitted model; to the environment; or to a file that a callback opens itself and that is not declared | [The fingerprint cannot see them](../fingerprint.md#what-it-cannot-see). `add_to_fingerprint` covers them. |
| an array on disk that a callback updates in place through an object or a helper's argument | Only assignments to a variable are seen. It counts as input, so a resume is refused; but a replay within a job that does not watch its input applies the update twice. |
| a merged C-grid with no coast in its first plane, and no name of NEMO's (in a file, none but `nav_lon` or `glamt`); land that has become 0, or was smoothed into the sea | [The same numbers are a valid input](../../docs/model-grids.md#from-python). |
| a file with `u` and `v` on the same 1-D axes that were staggered; a file, not of ROMS, whose land holds a value | The definition takes such files as they are. |
| a remote file or store with the same header and new cells, since it was opened | The answer is that for the new cells, as xarray's is. |

These are refused although they may be right. Each message gives the remedy.

| | why |
| --- | --- |
| the resume of a script that was started by hand, if a set decided the order of a dict or a graph | Its `PYTHONHASHSEED` was random, and cannot be given to the resume. |
| a Dataset from an unconsolidated Zarr store that a callback passes on or loops over | Zarr lists its arrays in another order each time. |
| an unseeded `random.Random()` that both the script and its callbacks draw from | After a draw it looks like a seeded one. |
| velocities that were put on NEMO's cells, and kept its names | They look like merged files. |
| refusal 6, for a file that is newer than the process | That cannot be told from a replacement. |
