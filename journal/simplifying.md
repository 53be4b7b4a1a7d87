# Removing mechanisms that newer ones had made needless

2027-01-05

## The problem, and how we knew
`src/` had grown from 31,163 lines to 33,705 while probes, relays and publishing through the ledger were added. We wanted to take 2,000 out again without losing a promise or
slowing the census. So we read the engine through, apart from the failure detection, the balancing and the output's replica, which were being changed at the time. We also searched it for
names that nothing uses, for repeated runs of lines, and for unused includes. **The three searches found nothing worth removing**, so whatever went had to be a mechanism.

**We removed 456 lines, and missed the target.** `libs/base/` grew by 40 lines in exchange.

## What was removed
| mechanism | lines | why it could go |
| --- | --- | --- |
| Saved states went to the node through shared memory (a02a64bb). | 219 | Small states and all pieces of output already took the socket, so there were two ways to do one thing. It saved [about a tenth](#what-two-removals-cost) of the processor time of a job that does little but commit. `Bytes::adopt` went with it, and so did the second class named `StagingArea`. |
| Merges along axes had a tree of their own (87c550f8). | 68 | It was the same tree as that of every merge. A `BlockOrder` may now consist of several groups, so `BlockGroups` is gone too. |
| Each event was listed twice, once with its name (58700d12). | 56 | It is now one constant. |
| The workers of a host shared a pool of memory for their replay logs (af7673f0). | 47 | It is older than `--memory`, whose gauge already drops large logs. The gauge now also has the pool's other rule: a log outgrows its share only while half of the host's memory is free. A worker no longer borrows the share of another. |
| The spill file had its own allocator (0daff75e). | 33 | The chunk cache had the same one, with assertions. It is now in `libs/base/`. |
| There were three ways to draw a random number, and two copies of a sleep that can be stopped (4261e325). | 26 | Each is now once in `libs/base/`, so these lines have moved more than gone. |
| `Transport` was a base class (9e0330ca). | 7 | No caller ever chose between its two kinds, and shared memory had to take arguments that it ignored. |

The simulator's digests are the same before and after, for 5,000 runs with and without windows, output and spilling. It does not run the runtime, so the tests on real processes cover the rest.

**We were wrong to remove the hashing of large blobs in steps, and their freeing on another thread** (3a171a9b, 101 lines), and both are back. We reasoned that
[probes](failure-detection.md) now have a thread of their own, and a block of 1 GiB evicted nobody in three runs. But where a firewall blocks datagrams, the node's own thread answers the probes.
A reviewer ran three machines with one block of 1.5 GB, no datagrams and a failure timeout of 0.25 s, on a host with a load of 40. Healthy machines were lost in three runs of five without the two mechanisms, and in
none of three with them. Such a short timeout stands in for [a larger block](saving.md#why-a-block-of-43-gb-got-live-machines-evicted), which we did not try.

## What two removals cost
We also removed `interleave.cpp` (f607ecd8, 224 lines), which serves only jobs that read no files. These are seconds on an idle host of 32 cores, with 4 machines of 4 workers, as the median (and the worst) of three
alternating runs. *Without* is af7673f0, which has neither mechanism, and *with* is 5b7fb2fe. The answers were the same. [The raw figures](../bench/figures/simplifying.csv) have every run; the host was disturbed in the third pair.

| | with | without | processor time with | without |
| --- | --- | --- | --- | --- |
| hot fixed, 5,26,30 | 5.0 (5.6) | 11.8 (14.6) | 48 | 98 |
| hot fixed, 17,7,32 | 3.8 (5.0) | 10.8 (11.1) | 46 | 65 |
| hot fixed, 22,15,13 | 5.3 (7.0) | 11.2 (15.5) | 56 | 77 |
| hot moving, 13,17,19 | 4.2 (5.0) | 5.4 (6.0) | 56 | 67 |
| 256 states of 1 MiB, `--commit every` | 2.9 (3.5) | 3.2 (3.7) | 12.2 | 13.0 |
| 32 states of 8 MiB, `--commit every` | 3.9 (4.6) | 3.8 (4.8) | 12.3 | 13.8 |
| PLAIN for 50 rounds, `--commit 10` | 2.4 (2.7) | 2.5 (2.8) | 33.7 | 34.5 |
| the census of `--synthetic 64,16,1024,2048`, with commits and a death | 3.2 (3.8) | 3.1 (3.2) | 33.3 | 31.5 |

**We guessed wrong about the interleaving, and put it back** (c01a4722). From [its page](placement-any-shape.md) we expected the hot drills to take up to 1.8 times as long. Hot fixed took 2.1 to 2.8 times as long, which
is all that it had gained over MPI. The shared memory stays out: it cost 219 lines, and no wall time changed by more than the runs differ among themselves.

## What we considered and kept
| candidate | why it stays |
| --- | --- |
| Swap rounds, and the throttling of split merges | The census uses neither, but [the first](all-reduce.md) nearly halves a merge over a long round trip, and [the second](radix-k.md#on-a-slow-link) makes splitting pay on a slow link. |
| Huge pages for a small heap, prefetching, `RankQueue` and `SpinPolicy` | Each gains [a few percent](worker-speed.md) or more on small blocks, where we are already behind MPI. |
| The ledgers in a directory and in an object store, beside their registers | A ledger is a chain of registers, and one class over `Registers` might save 150 lines. But the ledgers find the newest version by listing, let a group read, and empty old records, and safety rests on how they treat NFS. **This is the best candidate that is left**, and needs a fault campaign of its own. |
| `storage::Lease`, beside `RoleLease` | It replaces a file lock, so it must tell at once that a holder on this machine has died. Adding that to `RoleLease` would save only about 40 lines. |
| `BlockRunner`, which only refers to the worker's other parts | [It keeps `Worker` a router of events](worker-parts.md). |
| The node's log on a thread of its own | Probes would go on while a log's disk hangs, but the job would stand still. |
| The census's own choice of blocks, beside `grid_like` | See below. |

`grid_like` knows nothing of the census's batches of levels, so it cuts along depth until a whole block is small. For the 3 TB on 256 machines it chooses 1024,42,4,2, where the measured runs have 1024,1,8,8. For the standard input on
4 machines of 4 workers it chooses 16,16,1,1, where the census takes 16,1,4,1. We did not time those. The census's memory model and windows are fitted to its own blocks, so `grid_like` would first have to learn about batches.
