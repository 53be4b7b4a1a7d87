# A machine's workers fail together

2027-01-04

> **Replaced in part.** In a job of more than 32 machines, heartbeats and records now go through [relays](relays.md). The main decision stands.

## The problem
A worker can die alone, a whole machine can die, and a connection can break between two machines that are both alive. Each
of these could lose the messages between blocks in a different way, and so each could need a recovery procedure of its own.
We saw this while designing the protocol, before any of it had run.

## The options
We chose by argument. Only the second option was built, so there are no figures.

1. **Each worker is a member of the job.** When a worker dies, only its own blocks are replayed. But the messages between
   the workers of one machine must then be logged too, and those are most of all messages, because neighboring blocks are
   placed on the same machine. The ledger would have to track 4,096 incarnations, and a broken connection would need
   sequence numbers, acknowledgements and resending.
2. **A machine's workers start and die together.** If one of them dies, stops or loses a connection, the node restarts them
   all under a new random name. We call that set of workers an *incarnation*. An incarnation is admitted to the job at most once.

## The choice
We took the second. The death of a single worker now costs as much as the death of a machine, but we have to make that
cheap anyway. In return we get three simplifications.

- Only the messages that cross between machines are logged or hashed for [replay](replay.md).
- Workers send each other no acknowledgements. A connection either delivers in order or reports that it broke. If it
  breaks, one of its two machines is evicted and at once rejoins as a new member, and the replay of its blocks makes up for
  whatever was lost. A missing message can only stall a block, because each block waits for an exact number of envelopes.
- A machine that returns from a pause, a partition, a crash or a reboot is handled by one case in the code, and not by four.

### Epochs fence blocks, not connections
Each recovery begins a new *epoch*, and a message that was sent before the recovery must not do harm after it. We stamp each
range of blocks in the placement with the epoch in which it was last restored. An envelope is dropped only if its sender or
its receiver has been restored since it was sent, so envelopes between surviving blocks arrive as usual.

A rollback is simply the case in which every range gets the new stamp, so rollback and replay share all of their code except
the log. A worker that misses an epoch does not need to catch up either. It compares the stamps with the last epoch that it knew.

### Heartbeats go straight to the coordinator
Each node sends its heartbeats directly to the coordinator, and each worker reports to its node. With 1,000 machines the
coordinator receives 5,000 small heartbeats a second. A deeper tree would have needed a way around a dead node inside the
tree, and that is exactly the moment at which heartbeats matter. Heartbeats and their replies carry the sender's whole state,
so a lost one need not be resent, and a new coordinator needs no handover from the old one.

## Wrong guesses
- The first design dropped every envelope in flight at a new epoch, and then had the two ends of each link compare their last
  completed round and resend. The stamps above made all of that unnecessary.
- At first the coordinator also sent each new record of the ledger directly to every node. A record grows with the job, and
  the coordinator sent it once for each machine, so the cost was quadratic ([the figures](simulator.md#at-full-scale)).
  Records now go down a tree of nodes. If a node in the tree is dead, the coordinator sends the record directly to any node
  whose heartbeats show that it is still behind.
