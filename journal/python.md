# The Python layer

**Problem.** Analysts write Python. Their jobs should run on the same engine at little extra cost,
from a script or a notebook, and be as right through a death as a C++ job is. Each section below is
one choice.

Unless said, figures are from a 32-core host that was shared and busy (load 30 to 90). Python 3.11, NumPy 2.4.

## What it costs

The aim: a NumPy stencil on 1 MB blocks costs at most 10% more than in a bare loop. So a block's state
stays a live Python object, pickled only for a commit, and `swap_ghosts` is the C++ swap pointed at
the arrays' memory. Processor time for one block of 512 x 512 float32 in one round:

| | µs |
| --- | --- |
| the five-point stencil | 777 |
| four edges copied by NumPy slices, as in the bare loop | 6 |
| `swap_ghosts` and an empty `each` | 24 |
| four edges sent through the general `exchange`, and not stored | 73 |

The last row is why ghosts have their own path: written in Python on top of `exchange`, they would
use up the whole allowance.

`bench/python_stencil.py` times all of `run` on one worker against the bare loop, in turns:

| load | pairs | job, median | bare loop | |
| --- | --- | --- | --- | --- |
| 31 to 42 | 5 | 8.78 s | 8.42 s | +4.3% |
| 75 to 88 | 7 | 9.89 s | 8.96 s | +10.4%, a miss |
| 57 to 68 | 5 | 9.62 s | 9.89 s | -2.7% |

The bare loop alone ranged from 7.5 to 10.9 s, so these say little.
The benchmark therefore also times the stencil inside the job. In the last series, all the
rest (launch, load, ghost copies and the library) came to 7.8% of that, and 11.1% at worst. The bare loop
pays for the load and the copies too. After the first series, both sides were given an allocator that
keeps freed memory, so that page faults on temporaries cannot hide our cost.

**On an idle host the aim is missed** (12d327c; the machine is B of [results](results.md)). In three pairs
the job took 4.30 s (worst 4.90) and the bare loop 3.68 s (worst 4.91): +16.9%. The time outside the
stencil was 13.7% of the time inside it, and 14.4% at worst. The stencil is about twice as fast there,
so the same overhead weighs more; we have not profiled it. On an idle Intel host (3b19ade) it was later
met, at +5.6%.

65,536 tiny blocks, ten swaps and a killed machine took 2.6 s on eight workers.

## Forking an interpreter

The launcher forks nodes, and a node forks workers, at any later time. Three ways were weighed, and
only the last was built.

- **Hold the GIL for the whole run.** A notebook drains standard error on a Python thread, so it
  would show no progress, and could block the job once the pipe was full.
- **`os.fork` a launcher, and wait for it.** Signals, the result and the count of launches that
  `resume` relies on would all need relaying, and `--json` would say "done" before the output was written.
- **Take the GIL only around the forks of the nodes** (`Plan::around_forks`). A node runs no Python, so
  it stays frozen just after `PyOS_BeforeFork`, and each worker it makes calls `PyOS_AfterFork_Child`.
  A Jupyter kernel showed progress, prints and tracebacks with this, through a killed machine.

Forked processes share the offset of an open file, so readers that seek and then read would get each
other's bytes, and no error. Clearing xarray's cache of files would mend xarray alone. Instead each
worker opens every read-only file again under the same descriptor, which serves any library.
C++ jobs had the same trouble, so the runtime now does this for both (`unshare_file_offsets`).

BLAS is limited to one thread in the launcher, and the workers inherit that. The limit was first lifted
right after the forks. The job then used 1 to 2 s more processor time than wall time, probably from
OpenBLAS's new threads spinning, so it is now lifted when the run ends (not timed again).

## Pickling

The first plan was protocol 5 with out-of-band buffers and nothing else. It has two faults.

- **Equal values give different bytes.** Pickle refers back to objects it has seen, and a restored
  state has its own copies of strings and dtypes. `[state, {"cells": array}]` pickled differently
  before and after a restore, and replay compares messages by their bytes. So every such replay would
  turn into a rollback. `Pickler.fast` would mend that, but it breaks cycles and silently separates
  shared objects.
- **An array and its view come back as two arrays.** `tile.inner = tile.heat[1:-1, 1:-1]` is natural
  NumPy, and would give a wrong answer only in the run in which a machine died.

So `python/blockwork/_pickling.py` takes arrays, strings and sets out through `persistent_id`, and
saves overlapping arrays of a state as one span. Arrays are still copied once in each direction. The
price falls on values made of many small objects:

| to pickle, µs | plain | ours |
| --- | --- | --- |
| an edge of 514 floats | 3.9 | 3.6 |
| a 1 MB array, without the copy | 3.8 | 3.6 |
| 10,000 small dicts | 1,061 | 4,978 |

Equal tuples and bytes can still differ by identity, which costs a rollback and never an answer.

A freshly loaded state is passed through the same pickling. It costs one copy, reports an unpicklable
state at once, and stops `whole[block.bounds]` from being a view that changes the input of a replay.

## Input that is no xarray variable

`job.load(array)` declares its array re-readable, but a reviewer found that only xarray's and Zarr's files
were watched. A resume after the script's input had changed was not refused. The files behind `netCDF4`
variables and memory maps are now watched too, and an array in memory adds its CRC-32 to the fingerprint.
The price is one pass over it at each launch, and that machines whose processors compute it differently in the
last bit are refused. `rereadable=True` opts out.

## Zarr

Zarr's chunks are equal and blocks are not. Letting neighbors update a shared chunk needs a lock, which
a paused machine would hold; forcing equal blocks changes the analyst's grid. So an exchange brings each
chunk's cells to one writer. Zarr reads a missing chunk as zeros, so the metadata is written last, and
only after every chunk has been found.

A wrong guess: that xarray names each variable's file in `encoding["source"]`. For Zarr it does not, and
a test showed that a change to the input went unnoticed. `_identity.py` now looks inside the lazy
arrays. That leans on xarray's internals, so the test stays to tell us when they change.
