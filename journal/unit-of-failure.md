# The unit of failure is a machine's life

**Problem.** A worker can die alone, a machine can die whole, and a connection can break between two
that are both alive. Each could lose letters (the messages between blocks) in a different way, and
need a recovery of its own.

**Options.**

1. *Each worker is a member.* A worker's death replays only its own blocks. But then letters between
   the workers of one machine must be logged too, and with placement by machine those are most of
   all letters. The ledger would track 4,096 incarnations, and a broken connection would need
   sequence numbers, acknowledgements and resending.
2. *A machine's workers live and die together.* If one dies, stops or loses a connection, the node
   restarts them all under a new random name, a *life*. A life is admitted at most once.

**Choice.** The second. A lone worker's death then costs as much as a machine's, which we have to make
cheap anyway. In return:

- Only letters that cross machines are logged or digested.
- There are no acknowledgements between workers. A connection either delivers in order or reports
  that it broke, and then one of its two ends is evicted and comes straight back as a newcomer. Its
  replay makes good whatever was lost. A gap can only stall a block, since it waits for an exact count.
- Returning from a pause, a cut, a crash or a reboot is one case, not four.

## Epochs fence blocks, not connections

Each recovery begins a new *epoch*, and letters that were sent before it must not do harm after it.
The first plan dropped all letters in flight at a new epoch, and had each link compare its last
closed round and resend. Instead we stamp each run of blocks in the placement with the epoch in
which it was last restored, and drop a letter only if its sender or receiver has been restored since
it was sent. Letters between survivors just arrive. A rollback is the case in which every run is
stamped, so it and replay share all their code except the log. A worker that misses an epoch needs
no catching up either: it compares the stamps with the last epoch that it knew.

## A star for reports, a tree for records

Nodes talk straight to the coordinator, and workers to their node. At 1,000 machines that is 5,000
small reports a second. A deeper tree would have needed a way around a dead node inside it, which is
exactly when it matters. Reports and directives carry whole state, so a lost one needs no resending
and a new coordinator needs no handover.

At first the records of the ledger went the same way. That was a wrong guess: a record grows with the
job, and the coordinator sent it once for each machine ([simulator.md](simulator.md#at-full-scale)).
Records now go down a tree of nodes. The way around a dead node is the star: the coordinator tells
directly any node whose reports show that it is still behind.
