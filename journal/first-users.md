# What tripped a first user

**Problem.** Those who wrote Blockwork could not see what would trip an analyst. So a reviewer who had read only the README and
`docs/` installed Blockwork and wrote two new jobs: drifters that move between blocks (C++, with its own CMake project), and the
distance from the coast in a real altimetry file, written to Zarr (Python). Both ran as first written. Both matched a serial
calculation, after `kill -9` of the coordinator's machine and after Ctrl-C and `resume`. The reviewer then made about 40 mistakes
on purpose.

## Bugs
| seen | cause |
| --- | --- |
| `--check` failed the sound Python job with `bad_function_call` | Python's `merge_arrays` and `spread_arrays` could not take their values apart; no test put them under `--check` |
| `merge(value, sum)` failed with `std::bad_cast` | an exception from a built-in function has no traceback, which broke the report of it |

## Mistakes that passed in silence
These matter most. A mistake that is made the same way every time is deterministic, so `--check` cannot see it.

| mistake | it did | now |
| --- | --- | --- |
| `each([](Tile tile) {...})` | changed a copy | does not compile |
| `[](double a, double b) { a += b; }` as `combine` | kept only the earlier value | does not compile |
| an `Array` indexed from 0, or with too few axes | wrote elsewhere, or crashed | named, under `-DBLOCKWORK_CHECK_BOUNDS` |
| `job.repeat(3)` without `with` | ran the steps once | refused |
| `swap_ghosts` with no ghost layer | nothing | refused, in Python |
| `block.read(integers, fill=np.nan)` | filled with garbage, after NumPy's warning | refused |
| `--machine 3` | ran on one machine | a warning, since the word may be the program's own |
| `--help`, in C++ | ran the job | lists the run options |

Bounds are not checked by default, since indexing is the inner loop of every stencil; the cost was not measured.

## Messages and documents
Compiler errors of up to 168 lines now begin with the remedy, for a callback's parameters, a merge's functions, `swap_ghosts` of a
vector and a missing `-std=c++20`. In Python, a misspelt field, a state that `each` replaced by accident, a `combine` that returns
nothing and `load(dataset)` say what is wrong. The documents lacked `CMAKE_PREFIX_PATH`, a CMake project, how to limit the build's
cores, and what the progress lines mean.

## The persistence example
`--check` called the merge of `examples/persistence.cpp` not associative. Its list is now sorted, and its bound on a tree's size
is checked in `prune` rather than carried in the value. Joins of equal height are ordered by the grid edge that they came from,
since the order of ties decides which nodes stay.

## Left as it is
- A `combine` of `int` for values of `double` truncates them, as C++ does anywhere. A copy is not noticed in every callback that has
  `auto` parameters, only in the likely forms.
- A pointer or a C array in the state, `exchange` without `<Message>` and a `load` of the wrong type still give long errors.
- A script that never calls `run` ends in silence. Each run without `--dir` leaves a directory.
- `status` of a finished job shows its machines as alive. The last progress line once said round 194 of a job that ended in 203.
- `write_zarr` cannot set attributes such as units. There is no `blockwork --version`.

Since then `--version` has been added, and `status` shows the machines of a finished job as "ended".
A `combine` of `int` for values of `double` no longer compiles: see [quiet-mistakes](quiet-mistakes.md).
