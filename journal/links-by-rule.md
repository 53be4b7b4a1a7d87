# Links as rules

2027-01-08

## The problem, and how we knew
Each exchange had a table of every block's targets and partners, which every machine built and hashed for the fingerprint. One idle machine of 256 held 360 MB before a census of a million blocks began.
Since the census [slides](sliding-census.md), that very command needs 18 MB. But any job with a million blocks in one window still paid.

## The options
| option | verdict |
| --- | --- |
| `targets` computes a vector on each call | Not built. It is public and gives a span, so a program that keeps that span would be left with a dangling one, and still compile. |
| One table for a snapshot, repeated along time | Not built. It does nothing for one large snapshot. |
| Rules, which are run once over all blocks for the fingerprint | Not built. It saves the memory, but not the time at the start. |
| **Rules that name themselves, with rows made on first use** | Chosen. |

A rule gives a block's targets, its sources unless the links are mutual, and an identity for the fingerprint. Rows are made 16 blocks at a time, and are then kept, so spans stay valid.
Adjacent blocks, ghosts, the census's ghosts across a fold, all exchanges of labelling, and the merge tree are rules now. The links between collectors are sorted pairs, so they grow with the snapshots.
A function of the analyst's own is still run over all blocks, since only that can find the sources. So are the links to an output's shared chunks or tiles.

A rule whose sources disagreed with its targets would hang a job. So the unit tests compare each rule with the table that its targets imply, in every labelling test and on random grids and folds.

The placement counts the links that each candidate would cut, which would have filled every row on the coordinator. From 131,072 blocks on, it counts those of 65,536 blocks.

## Measured
These are single runs on a busy shared host, of one machine of 256 with one worker, before the job begins. `bench/run.py idle` repeats them.

| a million blocks | bad99fff | now |
| --- | --- | --- |
| the drill, 64 x 128 x 128 | 80 MB, 0.36 processor seconds | 18 MB, 0.05 |
| a census of one snapshot, 1024 x 1024 | 216 MB, 0.93 | 22 MB, 0.07 |
| a census of 16,384 snapshots in one window | 341 MB, 1.04 | 33 MB, 0.12 |

**The cost.** Workers used to share their launcher's tables, and each now makes its own rows, while the coordinator makes some again. That shows most with few machines.
On 2 machines of 2 workers, a census of 65,536 tiny blocks at first took 3.3 processor seconds for 2.8. Its ghosts' rule ran twice even without a fold. With that mended, a profile had 2.6 s for 2.7.
The drill's million blocks took 7.4 s for 8.4. The answers and catalogs were the same.

Each exchange still has half a byte for every block, as an index of its rows.
