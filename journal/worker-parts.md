# Splitting the worker into parts

2027-01-05

## The problem, and how we knew

A maintainer who read the code counted 33 data members and 56 methods in `Worker`. They were spread over five small files, each of
which reached all of the members, so the files looked like modules and were not. The state of a checkpoint was implied by five
members and that of a replay by four. Nothing but the whole worker could be tested.

The worker is also the hot path. A small block's turn takes less than a microsecond, so the split could not add indirection there.

## The options

These were weighed by reading, and only the last was built. A refactoring has one measurement, which is that nothing changes.

| option | why not |
| --- | --- |
| Parts behind interfaces, so that each can be tested against fakes | It puts several virtual calls into every turn. The real parts are cheap enough to use in tests. |
| Each part keeps its own table of what it knows about blocks | A turn would touch one cache line in each table. [Cache misses](worker-speed.md) are what a turn mostly costs. |
| **Concrete classes that hold references to the few parts that they need, and one `LocalBlock` whose fields each belong to one part** | chosen (239ffc1) |

## The choice

[Their folder's page](../src/protocol/worker/README.md) lists the parts. `Worker` went from 1,100 lines to about 160. Four things
differ from the maintainer's sketch.

- **There is a `BlockRunner`.** The sketch had `Worker` route events and `RoundExecutor` touch nothing but one block. Something must
  still take a block through a round, asking the checkpoint, the scheduler and the router in turn. That class has no state.
- **Parts are grouped by how long they live.** A rollback throws away the round sequence, the replay log, the broadcast values and any
  failure. They are the members of `Execution`, so that is one assignment, and nothing can be forgotten.
- **`Replay` has two enums, and not one.** The sketch had `logging`, `verifying`, `log_dropped` and `invalid` as four states. But a log can
  outgrow its budget while a replay is being verified, and the verification must go on.
- **There is no `pin(block)`.** `BlockState::get()` already reads a spilled state back, at the only place where a callback needs it.

A block's `queued` and `parked` stayed two flags, because both are true when an envelope wakes a block that waits at a checkpoint.

## That nothing changed

`simulate` now prints a digest of a whole campaign (daf3888). It is the same at daf3888 and at 239ffc1 for the first 2,000 seeds of each of
the six kinds of scenario. All planted bugs were still caught.

These are seconds on a busy shared host (load 50), in alternating runs: the median, and the range.

| | runs | daf3888 | 239ffc1 |
| --- | --- | --- | --- |
| 4,096 of FINE's blocks on one worker, 300 rounds | 9 | 1.04 (0.89 to 1.55) | 0.97 (0.88 to 1.55) |
| FINE for 200 rounds, on 4 machines of 4 workers | 5 | 3.02 (1.96 to 4.19) | 3.04 (1.96 to 3.56) |
| the processor time of that | 5 | 21.6 | 21.6 |

## What failed

We asserted that a worker's committed round never falls. Sixteen of 12,000 seeds broke that at once: `blockwork restart` drops the
commit, and the workers that are alive carry on into the new epoch. The assertion now allows a fall together with a new epoch.

## A bug that turned up on the way

A test of `--memory` once saw a machine use 138 MB of the 112 that it had. We first suspected the new [rings](shared-memory.md), but
the memory was one worker's own. A worker that finds nothing to spill rests for 30 times as long as the search took. Just after a rollback
it has nothing to spill, and on a busy host giving back its old pages took long enough for a rest in which it loaded all its blocks.
The rest now ends as soon as more memory must be freed (2886cbf). The job went over its limit in 2 runs of 25 before, and in none of 80 after.
With sockets in place of the rings it did so in none of 25, so the rings may have made it more likely.
