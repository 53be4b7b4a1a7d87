# What a file states is used, or the file is refused

2027-01-09

## The problem
An independent check of 05d6177e found four wrong answers in the readers, and all had one form. A file stated something in a way that we did not expect, and the reader
went on with a default: a size of 4 for a shuffle, one of two fill values, no times, a mark of 0. Our tests had written their files with xarray, zarr and netCDF4's HDF5 only.

So we read each reader for other defaults, and wrote [one ocean in about 200 ways](../tests/python/writers.py) with the NetCDF library, NCO, CDO, xarray and zarr.
That test takes about 40 s on four cores. The search and the test together gave five more pages in [the list of bugs](bugs/README.md).

## The choices
| case | options | choice |
| --- | --- | --- |
| an `elementsize` of 0 | the size of a cell; no shuffle; refuse | The NetCDF library means the first, and numcodecs the second. Version 4.10.1 marks each array in its mode `nczarr`, but in its mode `zarr` only the store, with `_NCProperties`. Either mark decides. Without one, it is refused |
| unknown settings of a compressor | refuse; ignore | Ignore. Blosc, zstd, gzip, LZ4 and bzip2 repeat in each chunk what a reader needs, and writers differ in the keys that they add |
| `fill_value` beside `_FillValue` | either one; both; refuse | Both. xarray masks the first and the NetCDF library the second, and `ncks` writes such a store by default. But a `fill_value` of 0 is only Zarr's default there |
| a `fill_value` of 0 on a coordinate | a mark; a number | A number. It is Zarr's default, and CF allows no missing coordinates. As a mark it took the dates from any series that begins at its epoch |
| a `_FillValue` of NaN on packed integers | ignore; mask 0, as for 1e20; refuse | Refuse. `ncpdq` stores that land as 0, and also the water in the middle of the range, so neither reading is right |
| times that are text | parse them; warn; refuse | Refuse a series, with `--ignore-dates` as the remedy. Parsing needs a decoder for each of Zarr's kinds of text, and a warning leaves tracks running across gaps |
| models' spellings of time | teach `format_date`; rewrite them as files are read | Rewrite. xarray can then decode the outputs, and the note of an earlier record keeps its meaning, so that record can still be appended to |
| CDO's absolute times | keep the numbers and convert in each check; convert once | Convert once, in `Series`. Appends, tracks and outputs all do arithmetic on times |

## What was looked at and left
- HDF5's filters either carry their settings in the file's own fields or are refused by number. The fill value of an HDF5 dataset is no mark, as it is none to the NetCDF library.
- The `fill_value` of Zarr 3 is no mark. Every array must have one, and xarray states its mark in an attribute.
- Times in weeks or years give a warning and no dates. Their order and gaps are checked. We tried giving dates, and an earlier record in CSV could then not be appended to.
- A packed column of a table reaches `bw.tracks` as its stored integers, but with its scale, so the output is right.
- The classic format has no settings. Parquet is read only if Blockwork wrote it, and a field of a CSV that is no number is refused.
- The NetCDF library writes the attributes of a Zarr store with six digits. A mark with more no longer matches its land, for that library either, and the census's bound on speeds is what catches it.

## Wrong guesses
- We expected `ncpdq` always to write a scale of NaN for land of NaN. It does so only if the first cell is land. The other case looks sound, and was found only because the test expected a refusal.
- We first filled an absent chunk of NCZarr with NetCDF's default where `fill_value` is null. The library itself reads zeros there.
