# The Python layer

2027-01-04

> **Replaced in part.** Fields are now written by [the library's output](output.md#fields), the fingerprint covers [all that a callback can reach](fingerprint.md),
> and [the launcher limits the threads](threads.md) for both languages.

## The problem
Analysts write Python. Their jobs should run on the same engine at little extra cost, from a script or a notebook, and should be as right after
a machine's death as a C++ job is. Each section below is one decision, with its options and its wrong guesses.

Unless we say otherwise, the figures are from a busy shared host of 32 cores (load 30 to 90), with Python 3.11 and NumPy 2.4.

## Keeping the overhead low
The target is that a NumPy stencil on blocks of 1 MB costs at most 10% more as a job than in a bare loop. So a block's state stays a live Python
object, which is pickled only for a checkpoint, and `swap_ghosts` is the C++ ghost swap, working directly on the arrays' memory. This is the
processor time for one block of 512 x 512 float32 in one round:

| | µs |
| --- | --- |
| the five-point stencil | 777 |
| four edges copied by NumPy slices, as in the bare loop | 6 |
| `swap_ghosts` and an empty `each` | 24 |
| four edges sent through the general `exchange`, and not stored | 73 |

The last row is why ghosts have a path of their own. Written in Python on top of `exchange`, they would use up the whole 10%.

`bench/python_stencil.py` times the whole of `run` on one worker against the bare loop, alternately:

| the host's load | pairs of runs | job, median | bare loop | difference |
| --- | --- | --- | --- | --- |
| 31 to 42 | 5 | 8.78 s | 8.42 s | +4.3% |
| 75 to 88 | 7 | 9.89 s | 8.96 s | +10.4%, a miss |
| 57 to 68 | 5 | 9.62 s | 9.89 s | -2.7% |

The bare loop alone ranged from 7.5 to 10.9 s, so these figures say little. The benchmark therefore also times the stencil inside the job. In the
last series, everything else (the launch, loading, copying ghosts and the library) came to 7.8% of the stencil's time, and to 11.1% at worst. The
bare loop also pays for the loading and the copies. After the first series we gave both sides an allocator that keeps freed memory, so that page
faults on temporary arrays could not hide our cost.

**On an idle host the target was missed** (12d327c, on machine B of [the first results](first-results.md)). In three pairs of runs the job took 4.30 s (worst 4.90)
and the bare loop 3.68 s (worst 4.91), which is +16.9%. The time outside the stencil was 13.7% of the time inside it, and 14.4% at worst. The stencil is
about twice as fast on that host, so the same overhead weighs more; we have not profiled it. On an idle Intel host (3b19ade) the target was later met,
at +5.6%.

A job with 65,536 tiny blocks, ten ghost swaps and a killed machine took 2.6 s on eight workers.

## Forking an interpreter
The launcher forks the nodes, and a node may fork workers at any later time, for example after a failure. We considered three ways to make that safe
for Python, and built only the last.

- **Hold the GIL for the whole run.** A notebook drains standard error on a Python thread, so it would show no progress, and it could block the job once
  the pipe was full.
- **Start a launcher with `os.fork`, and wait for it.** Signals, the result, and the count of launches that `resume` relies on would all have to be relayed
  between the two processes. Also, `--json` would say "done" before the output was written.
- **Take the GIL only around the forks of the nodes** (`Plan::around_forks`). A node runs no Python, so its interpreter stays frozen just after
  `PyOS_BeforeFork`, and each worker that it forks calls `PyOS_AfterFork_Child`. With this, a Jupyter kernel showed progress, prints and tracebacks, also
  when a machine was killed.

Forked processes share the offset of an open file, so readers that seek and then read would get each other's bytes, with no error. Clearing xarray's cache
of open files would fix that for xarray alone. Instead each worker opens every read-only file again under the same descriptor, which works for any library.
C++ jobs had the same trouble, so the runtime now does this for both languages (`unshare_file_offsets`).

BLAS is limited to one thread in the launcher, and the workers inherit that limit. At first we lifted it right after the forks. The job then used 1 to 2 s
more processor time than wall time, probably because OpenBLAS's new threads were spinning. It is now lifted when the run ends; we did not time that again.

## Pickling
The first design was plain pickle, with protocol 5 and out-of-band buffers. It has two faults.

- **Equal values give different bytes.** Pickle refers back to objects that it has already seen, and a restored state has its own copies of strings and
  dtypes. So `[state, {"cells": array}]` pickled differently before and after a restore. Replay compares messages by their bytes, so every such replay would
  turn into a rollback. `Pickler.fast` would fix that, but it fails on cycles and silently separates shared objects.
- **An array and a view of it come back as two arrays.** `tile.inner = tile.heat[1:-1, 1:-1]` is natural NumPy, and it would give a wrong answer only in a
  run in which a machine died.

So `python/blockwork/_pickling.py` takes arrays, strings and sets out of the pickle through `persistent_id`, and saves the overlapping arrays of a state as one
span of memory. Arrays are still copied once in each direction. The price falls on values that are made of many small objects:

| to pickle, µs | plain | ours |
| --- | --- | --- |
| an edge of 514 floats | 3.9 | 3.6 |
| a 1 MB array, without the copy | 3.8 | 3.6 |
| 10,000 small dicts | 1,061 | 4,978 |

Equal tuples and bytes can still pickle differently, depending on whether they are the same object. That can cost a rollback, but never a right answer.

A freshly loaded state is also passed through this pickling, which costs one copy. It reports at once a state that cannot be pickled. It also stops
`whole[block.bounds]` from remaining a view, through which a callback could change the input that a replay would read.

## Input that is not an xarray variable
`job.load(array)` declares that its array can be read again after a failure. But a reviewer found that we watched only the files
behind xarray and Zarr for changes, so a resume was not refused after a script's other input had changed. The files behind
`netCDF4` variables and memory maps are now watched too, and an array in memory adds its CRC-32 to the job's fingerprint. The
price is one pass over that array at each launch, and that machines are refused if their processors compute the array differently
in the last bit. `rereadable=True` opts out.

## Writing Zarr
Zarr's chunks are all of one size, and blocks are not. Letting neighboring blocks update a shared chunk would need a lock, which a
paused machine could hold. Forcing equal blocks would change the analyst's decomposition. So an exchange brings each chunk's cells
to one block, which writes it. Zarr reads a missing chunk as zeros, so the metadata is written last, and only after every chunk
has been found.

**A wrong guess** was that xarray names each variable's file in `encoding["source"]`. For Zarr it does not, and a test showed that a change to the input went
unnoticed. `_identity.py` now looks inside xarray's lazy arrays. That depends on xarray's internals, so we keep the test to tell us when they change.
