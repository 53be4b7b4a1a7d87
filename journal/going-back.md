# Computing lost blocks again

2027-01-08

## The problem
Two copies survive one death. Spot fleets lose many machines at once: by our placement rule, losing 5% of 1,000 pauses 98% of jobs that save every block. The job then waited for a person, whose only remedy was to load the input again.

## The choice
With `--on-loss redo` the job pauses, names the blocks, and after a bounded time goes back by itself.

**One change of the record does it all.** It begins an epoch that restores every block, sets the commit to the lasting one or to none, and raises the number of the lineage. `blockwork restart` and `--from-start` end in the same change.
We expected to have to fence each kind of state by the lineage, and needed none of that:

| state | why two histories cannot meet in it |
| --- | --- |
| blocks, envelopes, merged values, accepted segments | a rollback drops them all, and each carries its epoch |
| the output log and its stripes | a commit names their heads, and replicas go back to those in each generation |
| the writer's draft | it is compared with the log piece by piece, kept while they agree, and begun again once they differ |
| pieces beside the output | a log names them by hash |
| holders that wake | only what the commit names counts, and their workers were evicted |
| marks | the beginning of a lineage counts as a save, so a ledger that has lost it is refused |

**Holders that are cut off must be able to object.** Nothing showed the coordinator that a holder still lived behind a partition. Such a node now raises a counter in the record every 4 s, unless another has.
A register beside the record would be cheaper, but a redo could then be decided in ignorance of it. A change of the record makes that compare-and-swap fail.

**The old commit is set aside, and can be taken up again.** At first we meant only to keep its replicas, but replicas that nothing can use are no safety. So their holders verify and report them, and if every part is there while the job is still behind, it jumps forward, in another lineage.
That turns the commonest mistake, a holder that is 10 s too late, from the loss of all work into the loss of those seconds. Meanwhile no staged piece is removed, since nobody may be able to read the old log.

**The wait** is 20 s, or a tenth of what the redo would take on the machines that are left. So the first machine back after a loss of power does not throw away what a thousand have done.
A fleet that has turned over need not wait 20 s again: the status carries the time of day, and one that is older than the new coordinator's process shows that no holder has reached the ledger since.
That counts only toward a lasting copy, where a wrong clock costs seconds.

**A result that is lost before it is published** is declared void by any launcher, as the result of a single holder already could be on a resume. The commit stays, and the coordinator decides about that.
A holder that leaves with an error of its own, such as a full disk, leaves word of it. Otherwise each pair of machines in turn would compute the result again, and meet the same error.

## A lost stripe
A census on 1,000 machines has 32 stripes, and each has pieces from all over the record. Without a lasting copy, no earlier commit is whole if one is gone. These chances are computed, for the loss of a random 5%:

| option | jobs that go back to their input | what it costs every run |
| --- | --- | --- |
| two holders | 8% | |
| keep older commits too | 8%, since each of them needs every stripe | their edges |
| compute only the lost windows, and compare their hashes | next to none if callbacks are deterministic, but 8% still pause for 20 s | each segment's carry must be saved in another stripe, since a window cannot be finished without it |
| trust the writer's draft | fewer, if the writer keeps up | later commits would rest on one copy |
| a spare third holder | 0.4% | each machine sends its pieces three times, and not twice |

We built only the last, from 64 machines on. A commit still waits for two holders. Its cost was not measured at that size.
Computing only the lost windows would do less again when all three are lost, but it needs a dealer whose table has holes, and a second way to build a stripe.

The edge of a commit had two holders as well, and would have been the next most likely loss, at 0.25%. It is now copied to the three replicas of the main log, without which it is of no use anyway.

## What the simulator found
Bursts kill, wipe or stall all holders of some part of the commit, and the next fault is aimed at the pause, the redo or the return. Eight planted bugs show that its checks can fail.
Its first failures were all in the checkers. One took a shard that the new lineage had made again, byte for byte, and then replaced, for a replica of the old commit.
