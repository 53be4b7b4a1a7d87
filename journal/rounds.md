# Rounds: one shape for everything, and no byte credits

**Problem.** Exchanges, merge levels and loops all have to be committed, replayed and moved. If each
had its own protocol, each would need its own recovery, and the rare combinations (a death in level
3 of a merge during a commit) would be the ones that break.

**Choice.** The protocol knows one kind of round: local work, then send, then wait for a known
number of letters, then receive. A `Pattern` says who writes to whom. A worker's `Itinerary` unrolls
the plan into these rounds, so a block's whole position is one number. Commits and replay never ask
what a round is for. The one special case is handing a merged value back, below.

## Bounding memory

With no barrier, a fast block could send many rounds ahead of a slow one, whose worker would have to
keep it all.

| option | for | against |
| --- | --- | --- |
| byte credits between workers, with an exception for the receiver's oldest round (the first plan) | a source in a one-way graph can run far ahead | a second protocol, with its own state to rebuild in every epoch, and a deadlock argument to keep true |
| **close every link in both directions in every round**: partners always send each other a letter, if only an empty one | no protocol at all: a block cannot be more than one round ahead of a partner, so a link holds at most two letters | a one-way link costs an empty letter back |

We took the second, on argument and without building the first. Grids have two-way links anyway, so
the main job pays nothing. It also gives exactly the slack that we wanted: a block d links from a
slow one gets d rounds ahead.

## Handing a value back

Later steps may read a merge's result, so every worker needs it. Sending it down the merge tree
block by block would have needed no new code, but a worker with many runs of blocks would get the
same value many times. So values go down a tree of workers instead (`BroadcastTree`: one relay on each
machine, a fan-out from the cost model, large values in chunks), and each worker *asks* the one
above it. Pushing would save one small message, but after a failure somebody would have to work out
who had missed what; with asking, everyone simply asks again. The request goes out while the merge
is still climbing, so it adds no latency. A merge that is the last step is not handed back at all,
which kept the census's catalog off the network while that was [still a merge](gather.md).

## Quiet loops

A quiet loop exchanges until no block has anything to send, and all blocks must leave it in the same
iteration. The first plan had counts of messages climb a tree while blocks run on, with each
iteration waiting for the verdict on the one a fixed number before it. That is a third kind of
traffic that commits and replay must capture in flight. Instead `exchange_until_quiet` is written on
the public steps: four exchanges, then an ordinary merge of "was anyone woken". The price is a
barrier in every fifth round and up to three empty rounds at the end. Blocks that received nothing
are not called in either design.

The four exchanges were at first an inner loop, so callbacks saw the iterations 0, 1, 2, 3 over and over,
which a reviewer noticed. Now there is one loop, and the merge is under a condition. A counter in each
block's state would also have served, but then every commit would send the sleeping blocks again.

## Agreeing on an `auto` schedule

The number of rounds in a merge depends on its schedule (its group sizes), and the schedule on
measurements, which differ from run to run. Sending the choice along with a merged value would make
that value differ in a replay, and look like a callback that is not deterministic. So the first
worker to reach a merge reports a sample, the coordinator chooses by [a cost
model](merge-cost-model.md), and the choice goes into the ledger for good. This puts the coordinator
on the path of one round for each merge in the plan (not each time that it runs): one swap of the
ledger, overlapped with the wait for slower workers.
