# The roofline of a round: compiled links, and cores that are shared

2027-01-08

## The problem, and how we knew
[Two](worker-speed.md) [attempts](all-reduce.md) at tuning had left tiny blocks at twice MPI's time, and small merges in shared memory at three to six times, once the time to start is taken from both sides.
Jobs that shared a host also polled against each other, so that 24 small ones took six times as long together as in turn.

**Tiny blocks gained about a fifth, and jobs that share cores gained a factor of four. All five targets against MPI were missed.**

## The roofline
These machines have no hardware counters, so Callgrind counted the instructions. Cycles are estimates, at 2.5 instructions each.

| | instructions before | now | the floor |
| --- | --- | --- | --- |
| a tiny block's round, with 5.25 messages | 6,570 | 5,630, without most of the prefetching | the drill's own 3,100, or 1,250 cycles |
| of that, the engine for each message inside a worker | about 420 | about 200 | about 40, or 16 cycles, to hand over a pointer and count it |
| a small frame through shared memory | about 2,000 | the same | two cache lines that change cores |

A tiny block also touches 3.5 kB in each round, and a worker's 4,096 blocks do not fit into its caches. MPI reads its bytes in order, so the processor fetches them ahead. Ours lie behind three pointers.
With 100 blocks, which stay in the cache, one worker took 1.4 times MPI's time, and with 4,096 it took 2.4 times.

A worker needs a `sendmsg` and a `recvmsg` for each peer on another machine, and no other system call. It also makes an `epoll_wait` for each slice of 0.4 ms and for each step of a spin.
In MERGE on one machine of 16 workers, the root's worker sends or receives 53 frames in each iteration, and runs about 140,000 instructions. That alone is about the 14 us that MPI needs for all of it.

## The choice
- **Links are compiled** for each worker and epoch. A message between two of its blocks goes straight to its place, which is written without being read. Everything that a replay may have to verify still goes through the `Router`.
- **Short turns are lined up three blocks ahead,** and their memory is prefetched one pointer at a time. That includes the vectors in a block's state, which are guessed from its words.
- **A block keeps its small buffers through a merge,** so that they can be prefetched too.
- **Past rounds are forgotten,** and unrolled again for a replay. Keeping them took about 2 kB of fresh memory in each iteration.
- **A worker stops polling** while other processes take more than a 32nd of its time from its spins, and it yields after 20 us where it did after 100.

We did not make the blocks of a round advance as one batch. Its order, one round at a time, lost a fifth in the trial below, and one hot block would stall its whole worker.

## Each change by itself
abb28b7f has a switch for each option. The first table is from a busy host, in processor seconds for one worker. All contenders shared one core at the same time, so they met the same noise. Each figure is the mean of four cores.

| | 4,096 tiny blocks, 500 rounds | 4 blocks, 200,000 merges |
| --- | --- | --- |
| MPI | 1.15 | 0.40 |
| before, bad99fff | 2.57 | 1.56 |
| **all changes** | 1.93 | 1.09 |
| compiled links, with no prefetching at all | 2.84 | |
| without prefetching the state's vectors | 2.13 | |
| without keeping buffers | 2.02 | |
| keeping past rounds | | 1.49 |

With 100 blocks, where nothing is prefetched, compiled links took 1.35 s against 1.54 s.

Twelve jobs of 1,000 small merges ran at once on four cores of that busy host. They took 3.74 and 3.67 s before, and 0.98 and 0.97 s with the change to polling alone. In turn they took 8.8 and 10.1 s before, and 2.9 and 3.0 s after, since other programs also wanted those cores.

The rest is from an idle host of 32 AMD EPYC cores, with 16 workers. Figures are seconds from launch to exit, as the median (and the worst) of three alternating runs, with every answer compared.
MPI's leave out its start, and ours include 0.06 to 0.08 s. [round-roofline.csv](../bench/engine/round-roofline.csv) has every run. Runs of one contender differ by up to 40%, so small differences mean nothing.

| | MPI | before | abb28b7f | ratio without the start, before and after | target |
| --- | --- | --- | --- | --- | --- |
| FINE | 2.61 (2.65) | 5.18 (5.88) | 4.24 (5.33) | 1.95, 1.59 | 1.0 |
| FINE for 200 rounds | 0.96 (1.04) | 1.67 (1.84) | 1.74 (1.78) | 1.65, 1.72 | |
| HEAVY for 80 rounds | 2.30 (3.15) | 2.66 (3.04) | 2.78 (2.86) | 1.12, 1.17 | 0.9 |
| hot moving | 6.68 (6.72) | 3.11 (3.58) | 3.83 (3.85) | 0.45, 0.56 | 0.3 |
| MERGE | 1.19 (1.24) | 1.73 (1.74) | 1.61 (1.75) | 1.38, 1.28 | 0.9 |
| MERGE on one machine, with frames sent as before | 0.14 (0.16) | 0.54 (0.56) | 0.52 (0.54) | 3.4, 3.2 | 2 |

**Hot moving was slower in this series, and we do not know why.** On four workers it took 0.72 s (0.81) before and 0.75 s (0.81) after, and on one worker 0.40 processor seconds with both.
On another idle host we then timed bad99fff and 709142af in turn, eight times each. They took 3.64 s (2.97 to 4.50) and 3.83 s (3.56 to 4.18), and with fixed hot blocks 4.15 and 4.21 s. So the loss of a quarter was mostly noise, and one of 5% is not ruled out.
We did not time 16 workers again after removing the options that lost. FINE's gain did not show in the shorter run either.

| option | load | with | without | |
| --- | --- | --- | --- | --- |
| lining up and prefetching | FINE for 200 rounds | 1.74 (1.78) | 2.07 (2.18) | kept |
| prefetching the state's vectors | the same | 1.74 | 1.81 (1.89) | kept, for its gain on one worker |
| keeping buffers | the same | 1.74 | 1.72 (1.92) | the same |
| one round at a time | the same | 2.10 (2.17) | 1.74 | lost |
| slices of 70 us; of 150; of 1,000 | the same | 1.97; 1.80; 1.81 | 1.74 | no gain |
| a thread that faults in the log's next pages | the same | 1.74 | 1.75 (1.82) | removed |
| the replay log, to see its cost | the same | 1.74 | 1.58 (1.71) | |
| forgetting past rounds | MERGE on one machine | 0.63 (0.65) | 0.66 (0.76) | kept |
| looking at quiet sockets only every 20 us | the same | 0.63 | 0.57 (0.59) | removed |
| publishing all rings' frames together | the same | 0.63 | 0.52 (0.56) | removed |
| serializing straight into the ring | the same | 0.52 (0.56) | 0.52 (0.54) | removed |
| the schedules 64; 4,4,4; and 16,4, for 4,16 | the same | 0.65; 0.66; 0.68 | 0.63 | no gain |

## Wrong guesses
- **We took the root's instructions for the limit of MERGE.** Cheaper frames gained nothing, and an iteration takes 46 us, three times what those instructions explain. The rest may be cache lines that move between distant cores, which we did not measure.
- **Fewer system calls made it slower.** Perhaps a worker that polls more quickly takes a ring's header from its writer more often.
- **Fresh pages were 8% of FINE's profile on the busy host,** but faulting them in on a spare core gained nothing on the idle one.
- **We thought that prefetching a null pointer was free.** One such instruction had a fifth of the samples of all prefetching.

## What is left
A merge costs a tiny block as much as two or three exchanges, since it takes two more turns with a cold cache. Folding a worker's values as they are made would save one of them.
In each small merge, every worker still asks for the result with a frame of its own, and gets it in another. One place in shared memory that all of them read would save 29 of the root's 53 frames.
Two thirds of the profile of hot moving are the drill's own loops.
