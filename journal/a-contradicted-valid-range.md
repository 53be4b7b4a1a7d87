# A valid range that the data contradicts

## The problem
66255f74 took every value outside `valid_range` as missing, as CF and netCDF4 do ([what is missing](what-is-missing.md)). xarray ignores a range when it reads, and keeps the first file's when it joins.
HYCOM's files each state their own extremes. An independent check of outputs joined two such days, and the census of the joined file had 6 of 12 eddies, with status 0.

## The options
| option | why, or why not |
| --- | --- |
| Mask, as before | It is quietly wrong for joined files |
| Ignore the range, as xarray does | It is quietly wrong for a file that marks its land with -9999 and a range alone |
| Warn | That was tried before 66255f74. A warning in a long job's log mends nothing |
| Guess from how far the value lies outside | Any threshold is wrong for some file |
| **Refuse, and offer both readings** | Chosen. A file whose range is true needs nothing, and any other needs one option |

## How it stays cheap
The kernels already compared each cell with the range. They now also collect the lanes that are outside and hold no fill, which takes two operations on masks, and return one flag for a row.
Only a flagged row is looked at again, and only then are the mask and the positions consulted. A file without a range has kernels without any of this.

These are the user seconds of a census of 40 by 1,024 by 2,048 cells on one process: the least, the median and the greatest of seven alternating runs. The host was heavily loaded, so the differences are within the noise.

| stored as | range | 66255f74 | with the check |
| --- | --- | --- | --- |
| float32 | none | 0.165, 0.216, 0.255 | 0.179, 0.201, 0.228 |
| float32 | true | 0.142, 0.207, 0.244 | 0.164, 0.205, 0.262 |
| int16 | none | 0.156, 0.163, 0.199 | 0.162, 0.191, 0.229 |
| int16 | true | 0.208, 0.238, 0.250 | 0.194, 0.223, 0.256 |
| uint16, which has no kernel of its own | none | 0.169, 0.187, 0.205 | 0.168, 0.184, 0.221 |
| uint16 | true | 0.195, 0.209, 0.224 | 0.199, 0.236, 0.263 |

A file whose masked land lies outside its range takes the slow path in each row that has land. That was not timed, and `--apply-valid-range` avoids it.

## Details
- `--apply-valid-range` is not among the settings that an append compares. A job that succeeds without it gives the same result with it, and a record of 66255f74 can so be extended.
- `bw.census` of a Dataset looks in its files for land that xarray has given a value. A first version opened those with the range ignored, which would have dropped that refusal. It applies the range.
