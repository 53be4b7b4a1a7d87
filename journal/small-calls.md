# A call on a small input

2027-01-08

## The problem
On 6 MB a call of the library took 0.4 to 1.0 s, where xarray and SciPy take 0.02 to 0.15. It also printed three or four lines, one of them about copies, and left a
folder. The target was at most 50 ms more than the peer. **It is missed.** [small_calls.py](../bench/small_calls.py) is the benchmark.

All figures are from four cores of a shared virtual machine whose load was 30 to 180, so they are high and uneven. They have not been repeated on an idle host.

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
