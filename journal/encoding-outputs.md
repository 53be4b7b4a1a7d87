# One encoding for every output, and appends that never decode

January 2027.

## The problem

Independent checks of 66255f74 found 13 bugs in what `compute`, `apply` and `map_overlap` wrote. Eight gave a wrong file with status 0. The tests had missed them because they compared the returned array, which was often right.

There were two causes. Nothing said whether a variable held values or stored numbers, so each of three routes to a file had its own list of attributes to drop.
And an append decoded the record, joined it with the new part and encoded both, with five functions that each undid one way in which that round trip changed a value.

## The choice

`encodings_of` decides the type and the attributes of every variable of a Dataset together. A variable with a fill value or a scale among its attributes holds stored numbers, and any other holds values.
An append gives the same function the record, undecoded. It encodes the new part as that is, and compares and joins stored numbers. The only change to earlier numbers is an exact widening.

| question | options | chosen, and why |
| --- | --- | --- |
| A valid range | drop it; check it and refuse; widen it | Values drop it, since xarray leaves it on every result and a refusal would hit ordinary use. Stored numbers keep it and are checked. Widening needs the values before the header is written |
| Dates | xarray's encoder, decoded again and compared; our own count | Our own, in Python's integers. A comparison needs a tolerance for reals, and the encoder changes the units by itself, which a block or a new part must not. xarray still parses the epoch |
| Where the new part is encoded | in a task of Dask; by the block that writes it | By the block. A task of our own would need Dask in the workers, so the job would not resume unasked. The lazy array therefore carries stored numbers and then values, in a type that holds both |
| int64 beside reals or uint64 | a pass of the script over both; a check in each block | In each block. No type holds both, so integers from 2^53 on are refused there, with the remedy |
| NetCDF's default fill | declare another `_FillValue`; refuse | A `_FillValue` makes xarray read all integers as reals, and needs a free number before any is computed. So bytes turn filling off, and wider integers are refused. In reals it is unmasked land, which a `_FillValue` of NaN would turn into currents of 1e37 |
| Whose attributes a record has | the new part's, as in xarray; its own | Its own, since they describe values that were saved. The exception is a range, which a record of 66255f74 may have although its own values exceed it |
| Whether a later part is rounded to the record's type | guess from the type; an attribute of the variable; a setting of the file | A setting, `fixed_types`. The guess rounded 0.4 to a record of counts with a fill value. An attribute would be copied into other outputs, and go stale there |
| An earlier date | append it; sort the record; refuse | Refuse. Sorting would move saved values, and rolling means and tracks are wrong without it |

## What went wrong on the way

- Bounds first chose their type alone. They became reals beside times of integers, and a later part that needed a finer unit could not multiply them exactly. Now the coordinate decides for both.
- Dates that the blocks write first always got NumPy's unit, which overflowed an int32 of seconds that had been asked for.
- The default fill was first refused in every integer. That refused a plain copy of any file with a `crs` that was never written.
- The property test crashed in HDF5 whenever a file with strings was opened and closed beside another handle to it. Plain xarray does so too: see [netcdf-c 2510](https://github.com/Unidata/netcdf-c/issues/2510).
  Closing the result's handle at once, and writing a lone text as characters, each only moved the crash. What stayed is that all of Blockwork's results from one file share one handle, so that it causes no such crash by itself.

## Costs

Integers that go to NetCDF without a `_FillValue` are compared once with the default fill, and stored numbers with their range. An append no longer unpacks and packs the record.
On a loaded machine, in two runs each, appending 80 MB to 80 MB took 0.9 to 1.1 s, against 0.7 to 0.9 s before. Packed, it took 1.3 to 1.6 s, against 1.1 to 1.5 s.
Repeating the append took 1.0 to 1.3 s, against 0.5 s; packed, 1.0 to 1.1 s, against 1.2 to 1.4 s.

## The check

`test_encodings_at_random.py` runs 16 seeds in CI, each with two tests. `ENCODING_FIRST_SEED` and `ENCODING_SEEDS` choose others. The seeds 10000 to 10399 passed before `fixed_types` was added, and 20000 to 20399 after.
