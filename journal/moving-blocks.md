# Moving blocks: rarely, and by a whole commit

**Problem.** Blocks that stay *hot* (much more costly than the rest), a slow machine and a machine
that joins late all leave some workers waiting for others. A move cures that, but stops the job for
a commit.

## Why a whole commit
A move is a commit at which all blocks wait, and an epoch that restores a few of them elsewhere.
Handing over only those few would copy far less. But a recovery by replay needs a log of the letters
that the lost blocks were sent. Letters within a machine are not logged, since its blocks are lost
together. Once a block has left, its old neighbors have no log of what they told it since the last
commit, so the next death would cost a rollback. A commit makes every log start afresh, and needs no
new protocol. This was reasoned, not built.

## When
Each worker times its blocks for each lap (iteration) of a loop, and reports the least of its last
six figures, so a spot that moves is not chased. The machines are those of
[worker-speed](worker-speed.md). FINE is [a drill](../bench/README.md#the-drills) of 65,536 equal
blocks, and in "hot moving" other blocks are hot in each round; neither gains by a move.

| move when the busiest worker's time, over the best that could be reached, is | what happened |
| --- | --- |
| over 1.2 (6a18595) | FINE, whose load is even, often moved about 2,000 blocks: 14.4-21.8 s against 13.3-14.4. Hot moving sometimes moved 100 to 150 |
| over 1.4 for 2 s, or over 2.5 at once (4876249) | FINE never moved. Hot moving moved 331 blocks in one of three runs, the first on a fresh machine: 7.5 s against 4.4 |
| **over 1.4 for 2 s** | no move in three runs of each of the four drills at c0543b9 |

A machine with no blocks gets a share without that wait. In every case the time saved in the laps
left must be three times the price of a commit, and each try doubles that bar. So an imbalance of
under 1.4, or in a job of a few seconds, is left alone.

## What a move gains
Less than we expected. With 4 runs of consecutive blocks for each worker, all of the drill's fixed
hot blocks are on one worker. At cb5cb32 the move was decided after 1.3 to 1.5 s, moved 57 to 69
blocks, and the job took 5.9 to 6.3 s (the baseline, with no moves, 7.7 to 8.5). But the cut fell at
round 40 to 50, because blocks far from the heat had run ahead, and its commit came 1.4 to 1.7 s
later. Deciding sooner would not cure that. A better first [placement](placement.md) did: 4.7 to
6.3 s with no move.

`tests/cluster/test_moves.py` shows each of the three causes on real processes, and an even load
that stays put.
