# Restored states wait for the worker

**The problem.** A reviewer's reading found one queue without a bound. In a recovery, a node fetches the saved states of its
workers' new blocks. It passed each to its worker as soon as it had fetched it, and a worker reads nothing while it is in a
callback. So a node could come to hold all of its machine's state.

| option | why not, or what it costs |
| --- | --- |
| The worker asks for a few blocks at a time | It does not know their sizes. And the coordinator pauses a job by what nodes say that they need, which must be everything. |
| A transfer waits until the worker has taken its blobs | One transfer serves all of a machine's workers, so one busy worker would hold up the rest. |
| **The node fetches a window ahead of each worker**, which says what it has taken | One more message for every 8 MiB. Chosen; the other two were not built. |

The window is 64 MiB, so that fetching still goes on behind a long callback. The bookmark (a commit's
place in the plan, and its merged values) does not wait for it.

**Measured** on a busy shared host: a drill of 256 blocks of 4 MB on two machines was resumed, and its workers were stopped for 1.3 s
as the first states arrived. The nodes' peak memory, in two runs each, was 453 to 492 MiB before and 60 to 64 MiB after.

**What failed.** The first tries showed no difference at all, with 53 to 61 MiB before the change: with callbacks of 0.1 s a
worker keeps up with the disk, and stopping it a fixed time after a rollback seems to have missed the restore.

The simulator gives a quarter of its seeds a window of 1 or 200 bytes, and `checkers/restores.cpp` holds the node to it.
