# Review: what tripped a first user

2027-01-04

## What was done
Those who wrote Blockwork could not see what would trip an analyst. So a reviewer who had read only the README and `docs/`
installed Blockwork and wrote two new jobs. One, in C++ with its own CMake project, followed drifters that move between blocks.
The other, in Python, computed the distance from the coast in a real altimetry file, and wrote it to Zarr.

Both jobs ran as first written. Both matched a serial calculation, after `kill -9` of the coordinator's machine, and also after
Ctrl-C and `resume`. The reviewer then made about 40 mistakes on purpose.

## Bugs
| what was seen | the cause |
| --- | --- |
| `--check` failed the correct Python job, with `bad_function_call`. | Python's `merge_arrays` and `scatter_arrays` could not separate the floating-point numbers of their values, as `--check` needs. No test had run them under `--check`. |
| `merge(value, sum)` failed with `std::bad_cast`. | An exception from a built-in function has no traceback, which broke the code that reports it. |

## Mistakes that gave no error
These matter most. A mistake that is made in the same way every time is deterministic, so `--check` cannot see it.

| the mistake | what it did | now |
| --- | --- | --- |
| `each([](Tile tile) {...})` | It changed a copy of the state. | It does not compile. |
| `[](double a, double b) { a += b; }` as `combine` | It kept only the earlier value. | It does not compile. |
| An `Array` was indexed from 0, or with too few axes. | It wrote elsewhere, or crashed. | It is reported, under `-DBLOCKWORK_CHECK_BOUNDS`. |
| `job.repeat(3)` without `with` | It ran the steps once. | It is refused. |
| `swap_ghosts` with no ghost layer | It did nothing. | It is refused, in Python. |
| `block.read(integers, fill=np.nan)` | It filled with garbage, after a warning from NumPy. | It is refused. |
| `--machine 3` | It ran on one machine. | It gives only a warning, since the option may be the program's own. |
| `--help`, in C++ | It ran the job. | It lists the run options. |

Bounds are not checked by default, because indexing is the inner loop of every stencil. We did not measure what checking would cost.

## Messages and documents
Some mistakes gave compiler errors of up to 168 lines. These now begin with the remedy, for a callback's parameters, a merge's
functions, `swap_ghosts` of a vector, and a missing `-std=c++20`. In Python, the message now says what is wrong for a misspelt
field, a state that `each` replaced by accident, a `combine` that returns nothing, and `load(dataset)`. The documents did not
explain `CMAKE_PREFIX_PATH`, how to write a CMake project, how to limit the cores that the build uses, or what the progress lines
mean.

## The persistence example
`--check` reported that the merge of `examples/persistence.cpp` is not associative. Its list is now sorted, and its bound on a
tree's size is checked in `prune` and no longer carried in the value. Joins of equal height are ordered by the edge of the grid
that they came from, because the order of such ties decides which nodes of the tree are kept.

## What was left as it was
- A `combine` of `int` for values of `double` truncates them, as C++ does anywhere. If a callback has `auto` parameters, a copy of
  the state is noticed only in the likely forms.
- A pointer or a C array in the state, `exchange` without `<Message>`, and a `load` of the wrong type still give long errors.
- A script that never calls `run` ends with no message. Each run without `--dir` leaves a directory behind.
- `status` of a finished job shows its machines as alive. The last progress line once said round 194, for a job that ended in round 203.
- `write_zarr` cannot set attributes such as units. There is no `blockwork --version`.

Since then `--version` has been added, and `status` shows the machines of a finished job as "ended". A `combine` of `int` for
values of `double` no longer compiles: see [quiet-mistakes](../quiet-mistakes.md).
