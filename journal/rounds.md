# One kind of round for everything

2027-01-04

## The problem
Exchanges, the levels of a merge and loops all have to be checkpointed, replayed and moved between machines. If each had its
own protocol, each would need its own recovery, and the rare combinations would be the ones that break, such as a death in
level 3 of a merge during a checkpoint. We saw this while designing the protocol. Every choice on this page was made by
argument, and none of the rivals was built or measured.

## The choice
The protocol knows one kind of round. A block does its local work, sends, waits for a known number of envelopes, and then
receives them. (An envelope holds all of one block's messages to another in that round.) A `Pattern` says who sends to whom.
Each worker's `RoundSequence` unrolls the plan into such rounds, so a block's whole position is one number. The code for
checkpoints and replay never asks what a round is for. The only special case is the broadcast of a merged value.

Four smaller decisions follow from this one.

### Bounding memory
There is no barrier between rounds, so a fast block could send many rounds ahead of a slow one, whose worker would have to
keep all of those messages.

| option | for | against |
| --- | --- | --- |
| Workers grant each other credits in bytes, with an exception for the receiver's oldest round. This was the first design. | In a graph of one-way links, a source can run far ahead. | It is a second protocol. Its state must be rebuilt in every epoch, and we would have to keep proving that it cannot deadlock. |
| **Linked blocks send each other an envelope in both directions in every round, even an empty one.** | It needs no protocol. A block cannot get more than one round ahead of a partner, so a link holds at most two envelopes. | A one-way link costs an empty envelope in the other direction. |

We took the second. The links of a grid go both ways anyway, so the main job pays nothing for it. It also gives exactly the
slack that we wanted: a block that is d links away from a slow block can get d rounds ahead of it.

### Broadcasting a merged value
Later steps may read the result of a merge, so every worker needs it. Sending it down the merge's own tree, block by block,
would have needed no new code, but a worker with many ranges of blocks would receive the same value many times. So values go
down a tree of workers instead (`BroadcastTree`). It has one relay on each machine, takes its fan-out from the cost model, and
sends large values in chunks.

Each worker *asks* the worker above it for the value. Pushing the value would save one small message, but after a failure
somebody would have to work out who had missed what. With requests, every worker simply asks again. The request is sent while
the merge is still going up its tree, so it adds no latency. If a merge is the plan's last step, its value is not broadcast
at all. That kept the census's catalog off the network while the catalog was [still a merge](gather.md).

### Loops that run until they are quiet
`exchange_until_quiet` exchanges until no block has anything to send, and all blocks must leave the loop in the same
iteration. In the first design, counts of messages climbed a tree while the blocks ran on, and each iteration waited for the
decision about the iteration a fixed number before it. That would have been a third kind of traffic, which checkpoints and
replay would have to capture in flight.

Instead the loop is built from the public steps: four exchanges, and then an ordinary merge that asks whether any block
received a message. The price is a barrier in every fifth round, and up to three empty rounds at the end. In both designs, a
block that received nothing is not called.

### Agreeing on an `auto` schedule
The number of rounds in a merge depends on its schedule (its group sizes), and the schedule depends on measurements that differ
from run to run. If the choice were sent along with a merged value, that value would differ in a replay, which would look like
a callback that is not deterministic.

So the first worker to reach a merge reports a sample of its values, the coordinator chooses by [a cost
model](merge-cost-model.md), and the choice is recorded in the ledger for the rest of the job. This puts the coordinator on the
critical path of one round for each merge in the plan, but not each time that the merge runs. The cost is one compare-and-swap
of the ledger, which overlaps with the wait for slower workers.

## Wrong guesses
The four exchanges of a quiet loop were at first an inner loop, so callbacks saw the iteration numbers 0, 1, 2, 3 over and
over. A reviewer noticed this. Now there is a single loop, and the merge is under a condition. A counter in each block's state
would also have worked, but the state of idle blocks would then change in every round, and every checkpoint would send it again.
