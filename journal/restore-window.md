# Restored states wait for the worker

2027-01-04

## The problem
A reviewer who read the code found one queue without a bound. In a recovery, a node fetches the saved states of the blocks that its
workers are taking over. It passed each state to its worker as soon as it had fetched it, but a worker reads nothing while it is inside a
callback. So the node could come to hold all of its machine's state in memory.

## The options
Only the last was built.

| option | why not, or what it costs |
| --- | --- |
| The worker asks for a few blocks at a time. | The worker does not know their sizes. Also, the coordinator decides whether to pause a job from what the nodes say that they need, so a node must name everything at once. |
| A transfer waits until the worker has taken its states. | One transfer serves all of a machine's workers, so one busy worker would hold up the rest. |
| **The node fetches only a fixed number of bytes ahead of each worker**, and the worker reports what it has taken. | It costs one more message for every 8 MiB. |

## The choice
The node fetches up to 64 MiB ahead, which is enough for fetching to go on during a long callback. The plan state (the commit's position in
the plan, and its merged values) is exempt from this limit.

We measured it on a busy shared host. A drill of 256 blocks of 4 MB on two machines was resumed, and its workers were stopped for 1.3 s just
as the first states arrived. In two runs of each version, the nodes' peak memory was 453 to 492 MiB before the change, and 60 to 64 MiB after it.

The simulator gives a quarter of its seeds a limit of 1 or 200 bytes, and `checkers/restores.cpp` checks that the node keeps to it.

## Wrong guesses
Our first attempts to show the problem found no difference at all: the nodes used 53 to 61 MiB even before the change. With callbacks of 0.1 s a
worker keeps up with the disk, and stopping it at a fixed time after a rollback seems to have missed the moment of restoring.
