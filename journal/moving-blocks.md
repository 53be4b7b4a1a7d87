# Blocks move rarely, and as part of a commit

2027-01-04

> **Replaced in part.** The rule for when to move has given way to [one rule for moves](one-rule-for-moves.md).

> **Replaced in part.** [Slow machines](slow-machines.md) are found sooner, and a job with windows is [placed anew by its machines' speeds](roles-count-as-work.md) instead.

## The problem
Three things leave some workers waiting for others: blocks that stay *hot* (much more costly than the rest), a slow machine, and
a machine that joins late. Moving blocks between workers cures that, but it stops the job for the length of a commit. So we had
to decide how to move them, and when a move is worth its cost.

## The options
### How to move
One way is to hand over only the blocks that move, which would copy very little. The other is to take a whole checkpoint, at which
all blocks wait, and then to begin an epoch that restores a few of them elsewhere.

The first way does not fit with replay, which needs a log of the messages that the lost blocks were sent. Messages inside a machine
are not logged, because its blocks are lost together. So once a block has left a machine, its old neighbors have no log of what they
sent it since the last commit, and the next death would cost a rollback. This is an argument; we did not build the first way.

### When to move
Each worker times its blocks in each iteration of a loop, and reports the least of its last six figures, so that a hot spot that
keeps moving is not chased. The *imbalance* is the busiest worker's time, divided by the best time that a move could reach.

We timed three thresholds, on the machines of [worker-speed](worker-speed.md). FINE is [a drill](../bench/README.md#the-drills) of
65,536 equal blocks, and in the drill "hot moving" different blocks are hot in each round. Neither can gain from a move.

| move when the imbalance is | what happened |
| --- | --- |
| over 1.2 (6a18595) | FINE, whose load is even, often moved about 2,000 blocks, and took 14.4-21.8 s against 13.3-14.4 s. Hot moving sometimes moved 100 to 150 blocks. |
| over 1.4 for 2 s, or over 2.5 at once (4876249) | FINE never moved any. Hot moving moved 331 blocks in one of three runs, which was the first run on a fresh machine, and took 7.5 s against 4.4 s. |
| **over 1.4 for 2 s** | There was no move in three runs of each of the four drills, at c0543b9. |

## The choice
A move is a whole commit. That starts every replay log afresh, and needs no new protocol.

Blocks move when the imbalance has been over 1.4 for 2 s. A machine that has no blocks gets a share without that wait. In every case,
the time that the move would save in the remaining iterations must be three times the cost of a commit, and each attempt doubles that
requirement. So a smaller imbalance, or one in a job of a few seconds, is left alone.

`tests/cluster/test_moves.py` shows each of the three causes on real processes, and shows that an even load stays where it is.

## Wrong guesses
A move gains less than we expected. When each worker has 4 ranges of consecutive blocks, all of the drill's fixed hot blocks are on
one worker. At cb5cb32 the move was decided after 1.3 to 1.5 s and moved 57 to 69 blocks. The job took 5.9 to 6.3 s, where the
baseline, which had no moves, took 7.7 to 8.5 s.

But the checkpoint fell at round 40 to 50, because blocks far from the hot spot had run ahead, and it was committed only 1.4 to 1.7 s
after the decision. Deciding sooner would not have cured that. A better initial [placement](placement.md) did: it took 4.7 to 6.3 s
with no move at all.
