# What a second reader found in the census's input

## Differential tests
A reviewer read the definition against the code, and ran about 470 random cases against the reference:
one to three files of five formats, with u and v each of its own type, byte order, chunks, filters
(deflate, shuffle, szip, checksums), fill, `missing_value` and packing; user blocks; partly written
variables; packed and integer coordinates; poles; and the extreme options. zstd was not tried, for want
of its plug-in. Seven cases differed, all with a partly written variable and unlimited axes.

| found | now |
| --- | --- |
| NetCDF 4.9.0 misreads a variable that stops short of its axes, if an inner one is unlimited | refused; one that is only short of records is left to the library |
| With fill turned off, a chunk that was never written kept the cells of the chunk read before it | it is land (the reference reads stale memory) |
| An area outside float32's range became 0 or infinite | it travels as a double: 4 more bytes a row |
| A regional grid stored as (longitude, latitude) was taken at its word | refused, if both units say so |

Left as they were: a longitude that jumps at the date line is refused, as it neither rises nor falls.
A `missing_value` that an integer type cannot hold, such as NaN or 1e20, marks nothing. In the
reference that cast is undefined, and making some valid number land would be the worse mistake.

## Many daily files
For 200 copies of a day of satellite data (deflated int32, default options, busy shared host),
inflating is 29% of the processor time, and no other function is over 7%. What stood out was serial:
the launcher opened every file in turn before any worker began. HDF5 allows no threads, so shares of
the files now go to up to 16 child processes. A share that fails is done again in the launcher, so the
complaint is always about the first bad file. Buffers for chunks are also no longer zeroed (4%).

| three runs each, seconds | before | after |
| --- | --- | --- |
| inspecting | 0.32, 0.30, 0.41 | 0.09, 0.09, 0.08 |
| the whole job, 8 workers | 2.56, 2.79, 2.67 | 2.32, 2.39, 2.14 |

## The catalog's schedule
Only collectors hold rows, so the sample for `auto` saw values of one byte. Fixing a schedule in the
census would have thrown away what is measured of the network. So `MergeHints::list_bytes` replaces
the sample, with a guess of a byte for 32 cells, and the cost model chooses. Between stand-ins it picks
one level or two, by the probe's figures; we did not time it over a real network.
