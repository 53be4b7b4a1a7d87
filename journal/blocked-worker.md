# A worker that is blocked outside any callback

2027-01-05

> **Replaced in part.** `WorkerWatchdog` is now [part of `WorkerWatch`](standing.md).

## The problem, and how we knew

One run of the test suite failed in `test_refusals.py`. All three machines had been killed just after a commit and
started again, one of them with an empty disk. The job then stayed in the state `recovering` until the test gave up
after 120 s. Every machine was alive, no block was missing, and no callback was running.

The logs of that run showed an ordinary rollback and then nothing. The profiles showed more: eleven blocks had never been
restored, and they were exactly the blocks of the first worker of one machine. That worker had not even handled its
first message.

A node forks its workers, and by then it has other threads. One of them, which accepts connections, starts just before the
first fork. The test preloads a library that wraps `epoll_wait` and looks up the real function on its first call, in the
initializer of a static variable. If the fork falls inside that initializer, the child inherits the variable's lock without
the thread that holds it, and waits in its own first `epoll_wait` for ever. Profilers and I/O tracers that clusters
preload are written in the same way, so we did not treat this as a flaw of the test.

We reproduced it with 4-machine drills of one round, twelve at a time, on a busy shared host. A copy of the preloaded
library recorded how far the initializer had come at each fork.

| code | first forks | before the initializer | inside it | after it | jobs that stalled |
| --- | --- | --- | --- | --- | --- |
| 70262b2 | 17,132 | 2,072 | 2 | 15,058 | 2 |
| with the fix | 16,149 | 0 | 0 | 16,149 | 0 |

In both stalled jobs a debugger showed a worker in `__cxa_guard_acquire`, called from `epoll_wait`.

The race was the smaller of two faults. The larger was that **nothing noticed the worker**. A node judged its workers by a
heartbeat that a separate thread increments, and that thread was running. The hang detector times only callbacks. The
worker's connections were open, and its acceptor thread even completed handshakes. Any deadlock in the library, or a read
from a dead file system outside a callback, would have stalled a job in the same way.

## The options

These were decided by argument; only the chosen ones were built.

| option | for | against |
| --- | --- | --- |
| Change the test's library to look up its functions when it is loaded | one line | It hides both faults. |
| **Poll once on the node's main thread before the acceptor's thread starts** | It removes this race. | It does not remove others of the kind. |
| **A watchdog in the node for the workers' main threads** | It bounds the cost of every such stall, whatever the cause. | A stall still costs 30 s. |
| Fork workers from a helper process that has no threads | It removes all inherited locks. | Sockets and shared memory would have to be passed to the helper, and it does nothing for other deadlocks. |
| Let the hang detector time the library's code like a callback | no new part | It judges against peers and needs a second machine, so a job on one machine would still stall. |

## The choice

We did both. A worker counts the turns of its event loop in memory that it shares with its node, and an idle worker turns four
times a second. If one turn lasts over a second, the node asks the kernel whether the main thread has used processor
time or is waiting for a processor, so that a starved or spilling worker counts as active. `WorkerWatchdog` replaces the workers
of a machine when one of them has been outside any callback and inactive for 30 s, or for twice `--failure-timeout` if that is longer.
A worker that spins for ever in the library's own code counts as active, and is still not noticed.

`test_fork_hazards.py` forces the race, and separately blocks one worker. Both tests hung before the fix.

## Why the simulator could not find it

The simulator runs the protocol and replaces the processes beneath it, so it has no forks and no locks. It could have found the
missing detection, but it assumed what we had assumed: every fault that stopped a simulated worker either happened inside a callback or
was reported to its node. Now the decision is part of the protocol, every fiftieth seed deadlocks a worker without
telling anyone, and the planted bug `never-replace-a-blocked-worker` shows that the liveness checker catches the old behavior.

## Wrong guesses

- We first suspected the restoring of blocks, since the test's distinctive feature is an empty disk. The disk, the commit and the
  restart had nothing to do with it. Any start of a node under that library had the same chance, about 1 in 9,000 on a busy host.
- Crowding the jobs onto four cores, our usual way to provoke a race, gave no stall in 4,802 jobs. The two threads have to run at the same
  moment, which is likelier with many cores.
