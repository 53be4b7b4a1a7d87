# One route for a Dataset

2027-01-05

## The problem
`bw.census(dataset)` had two routes. A Dataset that was only opened was swapped for its files, and any other was copied as xarray had decoded it.
A reviewer sliced real output, and 56 eddies became 82 in ROMS's, and 1,674 became 2,117 in NEMO's. Both runs ended well. The routes differed twice:

- **Who decodes.** Packed ROMS output has a fill value of 1e37 on shorts, and zeros on land. The census casts that fill to 0. xarray never matches it,
  so land became water that flows at `add_offset`. NetCDF's default fill, and unpacking in float32, differ as well.
- **What a merge keeps.** NEMO's `U` and `V` files each have a `nav_lon`, and their difference is what tells the stagger. `xr.merge` keeps one.

## The options
These were weighed and not timed, since the question was one of answers.

| option | for | against |
| --- | --- | --- |
| Always copy what xarray decoded | one short route | It has the wrong answers every time, and 3 TB cannot be copied. |
| Always go back to the files, and translate slices | no copy | A loaded Dataset has no files left to find. |
| **Describe the Dataset as files again, and recognise the grid from that alone** | It uses only xarray's public `encoding`, which slicing and loading keep. | The coordinates are written once more before every census of a Dataset. |

The description (`_census_copy.py`) packs the values again, and checks that xarray would unpack them to what the Dataset holds, so only the census
decodes. Fields from different files go into different files, each with its own coordinates, cut to the Dataset's box. The census's own rules, now in
`libs/grids`, run on that description before any velocity is copied. Reading in place remains only as a saving: the same rules run on the files, and
if they choose otherwise, the census refuses. What arithmetic has made xarray forget is [asked for](../docs/model-grids.md#from-python).

`tests/python/test_one_route.py` compares catalogs to the bit, for 13 generated and 6 real inputs, in up to ten forms each and for a box of each.

## Wrong guesses, and what a further search found
- We first gave a field that names no coordinates all those of the Dataset. u and v then shared the mesh's `nav_lon`, and lost their stagger again.
  The property test caught it. That is now only a second attempt, for a Dataset that is otherwise refused.
- We took ROMS for the only land that xarray misses. Of 17 further kinds of file, an `int32` with a float32 scale gave 0 eddies for 26 once loaded,
  since xarray rounds before it compares with the fill value. So we now ask xarray to decode the fill value, and see whether it is masked.
- The library's calls give the answer for xarray's values. With such land they first warned, and now refuse.

## What still differs
- Files that are packed differently, each with a float32 scale, lose their later packings when xarray joins them. A slice then has xarray's rounding,
  which may differ from the census's in the last bit.
- `to_netcdf` can change what a file means. It marks only NaN as missing in a variable that relied on NetCDF's default fill, and it loses the
  land of that `int32`. The census of the new file then found no eddies, by its path and as a Dataset alike.
- xarray records no source for a variable of Zarr, so u and v that are merged from two stores are refused, where those of two NetCDF files get their own coordinates back.
  While they are lazy, their arrays name the stores. Once loaded, the encoding still shows that they came from Zarr, and the Dataset names no store that has both.
  That also asks `stagger=` of a B-grid from one store, once it is loaded and the Dataset has forgotten the store.
- A Dataset in memory that has lost every `encoding` leaves no trace of a lost stagger or of packed land. It equals a valid Dataset, so no program could tell.
  A lazy one is traced through its arrays, and a fill value above 1e30 shows in the values.
- Merged files that are written as one have lost v's coordinates. That Dataset is refused if NEMO's two axes of depth betray it. The command, given
  the new file, takes the stagger for `none`, as the definition says, and prints that.

## Versions of xarray, Dask and Zarr
`_versions.py` is the one gate. We ran about 200 tests of input with each set:

| xarray | Dask | Zarr | outcome |
| --- | --- | --- | --- |
| 2026.12.0 | 2027.1.0 | 3.5.0 | see below; these are the newest, and need Python 3.12 |
| 2026.9.0 | 2027.1.0 | 3.1.6 | all pass; the newest for Python 3.11, and so those of `make test` |
| 2026.2.0 | 2026.1.2 | 3.1.6 | all pass |
| 2025.7.1 | 2025.7.0 | 3.1.1 | all but one: two machines differ in the fingerprint of a lazy `interp`, and so refuse each other. The gate has no bearing on that |
| 2025.1.1 | 2025.1.0 | 3.0.1 | the oldest xarray that we allow. Joined files are not recognised, and xarray fails by itself on some transposes. It now takes the public route |

On the public route, that oldest set **hung** on Zarr stores, since Zarr 3.0.1 keeps its event loop across a fork. Zarr 3.0.8 does not, and is now the oldest
that we allow. With it, the tests that failed were those that ask for the direct route or for other versions.

Versions between the first four rows are trusted without a run of their own. The checks that can only refuse a job are not gated, since the public route needs them too.

With the newest set, on conda-forge's Python 3.13, we ran the 3,140 tests of every file that names xarray, Dask or Zarr, but for the site's. Nothing that our reader translates had changed. What failed lay outside the gate:
xarray [now shares open files](bugs/a-result-is-read-from-the-file-that-it-replaced.md), which gave a wrong answer, and [conda's OpenSSL was hidden](bugs/the-import-hides-condas-openssl.md).
One failure is not traced. In `test_label.py::test_an_input_larger_than_memory[time]` the answer is right, but the job spills with 450 MB, and even with 520, where Debian's Python with the older set needs no spill with 420.
The README's example, also stopped and resumed, and the quick start ran on conda-forge's Python 3.15 with the newest set from PyPI, and on its 3.14 with its own xarray 2026.9 and Zarr 3.3.

## Replaced files
xarray does not record which file it opened, or when. A sample of cells alone would miss a small change, and says nothing once xarray has closed the file,
since both readers then see the new one. So `_replaced.py` uses what evidence there is:

| evidence | catches |
| --- | --- |
| the scale, offset and fill values inside xarray's decoders, and the shape | another packing or region, even if xarray has closed the file or opened it again |
| the metadata that Zarr read | the same, and other chunks or codecs |
| xarray holds the file open, but no descriptor of the process has the path's inode | any replacement, even of one cell |
| the process holds both a deleted file of that name and the new one: all cells are compared | the same, in a notebook that has opened the path twice |
| the file changed after the process began: three rows are compared | most files that were overwritten in place, or moved aside and opened again |

A closed file or a store whose successor has the same header leaves no evidence. The answer is then that for the new cells, as xarray's own is.
