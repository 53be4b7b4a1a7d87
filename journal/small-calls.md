# A call on a small input

2027-01-08

## The problem
On 6 MB a call of the library took 0.4 to 1.0 s, where xarray and SciPy take 0.02 to 0.15. It also printed three or four lines, one of them about copies, and left a
folder. The target was at most 50 ms more than the peer. **It is missed.** [small_calls.py](../bench/small_calls.py) is the benchmark.

But for [the last section](#on-an-idle-host), all figures are from four cores of a shared virtual machine whose load was 30 to 180, so they are high and uneven.

## Where the time went
This is a time mean of an array in memory, from `strace -f -tt` and cProfile. It took 209 ms, and 564 ms of processor time.

| part | ms | |
| --- | --- | --- |
| hashing code | 22 | It read this package's 125 modules again, and looked at 1,600 loaded ones. |
| the rest of the fingerprint | 11 | |
| the job's directory | 8 | |
| forking the node | 14 | This is `copy_page_range`, for an interpreter that has imported xarray. |
| forking four workers | 60 | They are forked in turn, and the job begins after the last. |
| two records in the ledger | 12 | |
| **the work** | **10** | |
| saving the result, and its record | 8 | |
| ending the processes | 41 | The node died, then its workers, and then the sweeper. Each frees its pages about as slowly as it got them. |
| OpenBLAS | about 300 of processor time | Setting its limit after a fork starts its threads again, which then spin. |
| inspecting a file | 40 to 50 more | This is one more fork and exit, or two for NetCDF-4. |
| versions of packages | 58 more, in the first call | It parsed the RECORD of every installed distribution. |

## What changed
The five rows took turns, three times, at a load of about 140. Each figure is the median, or for processor time the mean, of five such time means.

| | ms | ms of processor time |
| --- | --- | --- |
| before | 279, 285, 288 | 406, 437, 441 |
| the same, with no pool of OpenBLAS (`OPENBLAS_NUM_THREADS=1`) | 233, 240, 296 | 208, 211, 215 |
| that, with one worker | 152, 205, 229 | 105, 138, 157 |
| now, but with four workers | 175, 250, 280 | 161, 191, 214 |
| **now** | 145, 178, 195 | 87, 117, 127 |

- OpenBLAS's limit is set through its variable, which starts no threads. NumPy 2.5's copy hides that variable, so there only a call with one worker is spared: 92 ms of processor time, against 282 with four.
- The node, the workers and the sweeper are killed at once. This package is hashed once, and only modules that may lie beside the script are looked at. Together these are the
  difference between the third row and the last, which the noise does not let us divide.
- Only the records of the packages that a job uses are parsed: 15 ms for 42, in the first call.
- `apply` takes fewer blocks for a small field, and the check of the depth tries a strip before a line that is much of the field. These two were not timed apart.

[All 27 cases](../bench/small_calls_runs.txt) still miss the target. Input in files gained least, and `map_overlap` of Zarr not at all, but the host was twice as busy in the later run.
A store that is newer than the process is inspected twice, which is one more fork.

The number of workers is the root of the work over the cost of a fork, since that minimises their sum. The work is a rough cost for each cell, and is estimated only up to
2^24 cells, for local input that passes through no function of the analyst's. A slice counts as the whole of its files, since a time series may lie in every chunk.
Any other call gets a worker for each core, or for each block if those are fewer. The blocks do not depend on the estimate, so no bit of an answer does.

A call says nothing for its first second, unless something goes wrong. Its directory goes when the program has ended well, which is when its stores already went,
so a script that is stopped resumes as before.

## Options that were not taken
These were weighed, and not built.

| option | why not |
| --- | --- |
| Run a small call in the script's own process | It is the only way to the target, since two forks in turn and one exit are most of 50 ms here. But it is a second engine, in which a crash or a hang of a function takes the notebook with it, and a function's side effects show. |
| Time the analyst's function on a sample, and choose the workers by that | The sample may be land, and a dear function would then get one core. |
| Keep workers from one call to the next | They would have the script's variables as of the first call. |
| Return before the killed processes are gone | They still hold the script's open files, with HDF5's locks. |
| Inspect a file in the script | The check for replaced files asks which descriptors the script holds, and the engine's own would satisfy it. A header that hangs could not be interrupted either. |
| Leave out the syncs | A script may be resumed after a loss of power. They cost about 10 ms on a quiet disk. A call with an output has 93, and on a busy disk each took up to 7 ms. |

## Wrong guesses
- We expected polls and sleeps. The only one on the path doubled its pause while it waited for the inspecting child to die.
- Killing all processes at once first gained nothing, since finding them read all of `/proc`, at 7 ms a time on that host. The launcher adopts orphans, so it now walks only its own descendants.
- We took `apply`'s time for xarray's overhead on many blocks. More of it was the check of the depth: a "thin" line of made-up values was whole along each axis that the blocks did
  not divide, so every worker ran the function on an array as large as the field.

## On an idle host
`bench/small_calls.py --repeats 5` ran three times at 62d58c67, on a fresh virtual machine of 32 AMD EPYC cores that ran nothing else. Each figure is one run's median, in milliseconds, and every answer agreed with the peer's.
Our limit of 60 s cut each run off. So `top` of Zarr has one run, and `label`, `apply`, `compute` and `map_overlap` of Zarr have none.

| call | input | Blockwork | its slowest single call | peer |
| --- | --- | --- | --- | --- |
| `mean` | memory | 87, 78, 94 | 107 | 15, 12, 17 |
| `climatology` | memory | 89, 88, 105 | 111 | 35, 32, 41 |
| `quantile` | memory | 130, 106, 125 | 140 | 18, 20, 18 |
| `histogram` | memory | 111, 100, 105 | 125 | 17, 14, 17 |
| `top` | memory | 106, 88, 104 | 118 | 10, 8, 9 |
| `label` | memory | 103, 92, 107 | 112 | 79, 82, 110 |
| `apply` | memory | 663, 430, 547 | 681 | 8, 6, 5 |
| `compute` | memory | 197, 170, 185 | 218 | 100, 78, 95 |
| `map_overlap` | memory | 748, 621, 659 | 856 | 127, 126, 130 |
| `mean` | NetCDF | 197, 203, 193 | 217 | 23, 24, 20 |
| `climatology` | NetCDF | 221, 238, 218 | 275 | 33, 50, 40 |
| `quantile` | NetCDF | 234, 274, 229 | 311 | 34, 44, 29 |
| `histogram` | NetCDF | 259, 285, 238 | 300 | 28, 26, 27 |
| `top` | NetCDF | 272, 314, 245 | 325 | 23, 16, 22 |
| `label` | NetCDF | 295, 308, 260 | 329 | 107, 106, 83 |
| `apply` | NetCDF | 1154, 1101, 1078 | 1401 | 35, 39, 42 |
| `compute` | NetCDF | 379, 349, 382 | 430 | 101, 110, 114 |
| `map_overlap` | NetCDF | 1407, 1348, 1367 | 1665 | 129, 131, 142 |
| `mean` | Zarr | 329, 343, 356 | 409 | 90, 88, 67 |
| `climatology` | Zarr | 300, 336, 371 | 409 | 117, 120, 120 |
| `quantile` | Zarr | 315, 376, 423 | 438 | 84, 91, 101 |
| `histogram` | Zarr | 301, 294, 364 | 379 | 89, 97, 90 |
| `top` | Zarr | 331 | 363 | 89 |

- **Of the 23 cases, 22 miss the target in every run.** Only `label` in memory meets it. So the busy host was not the cause of the miss.
- The other calls that run no function of the analyst's take about 55 to 110 ms more than the peer in memory, and 170 to 290 ms more on files, by the medians.
- **`apply` and `map_overlap` are by far the worst:** about 0.5 s more in memory, and 1.1 to 1.2 s more on NetCDF. They get a worker for each core or block, and this host has 32 cores, so we suspect the forks. [A later profile](fixed-costs.md) also found two leaks.
