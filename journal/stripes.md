# An output that no machine stores whole

2027-01-08

## The problem, and how we knew
On 997 machines the analysis of 3 TB took 8 s. Bringing its 1.5 GB of packed rows to the log's replicas then took 30 s, where the link needs 6, and the writer's processes were busy for only 8.
With the coordinator's death the catalog had not come after 115 s. Even a trivial census there was computed after 1.6 s, published after 7.9 and gone after 10.7.

Three replicas each asked every machine for its pieces, and each stored and synced all of them.

**We did not run on separate machines again.** The figures below are from the simulator, and from [network namespaces](../bench/scale/rehearse.py) on four cores of a host whose load was 70 to 130.
Each is of one run, unless several are given. They show what waits for what, and say little about speed.

## What we found
| cause | evidence |
| --- | --- |
| A replica pays for every peer. | In the simulator, with the measured costs of those machines, the writer's node had 996 peers and needed 2.8 s of its core, for pieces of 8 bytes. |
| **A new coordinator could take the role from the writer.** | It replied before it had had a heartbeat. The node took that reply for the end of its role, said so, and another machine was chosen and began again. The first test of a writer under a new coordinator met this. Such a reply is now ignored. |
| Onlookers all turned to the ledger as the job ended. | Read from the code. Each needs a new TLS connection, which costs a member of etcd 3 to 7 ms, just when the publisher must claim its role. They then polled every 2 s. |
| The fetching waited for the disk. | Read from the code. A piece left the window only once it was stored, and the store's one thread also syncs, on the disk that takes the CSV. |

So **the 30 s are not fully explained.** On 48 machines with cold paths, the old code kept the link full and had no timeouts. On 192 it did not end within 400 s, but it overloaded the host, so that shows nothing.
The design removes all four causes without our knowing their shares.

## The options
| option | verdict |
| --- | --- |
| Each maker and a partner keep its pieces, and relays pass them on. | Not built. A commit would name a thousand logs, and each dead maker's would need a new pair for good. The relays would be a second mechanism, with failures of their own. |
| Relays feed two replicas that still store everything. | Not built. It bounds the peers, but the writer still stores and syncs all that it prints. |
| **The pairs are the relays.** | Chosen. |

The machines form about √N groups. Each group's pieces are a log of the old kind, a *stripe*, which two machines replicate with the old code. The main log takes its lists from the stripes,
and the writer's launcher takes the bytes from them. So on 1,000 machines a holder hears from 32 makers, the writer from 64 holders, and the way around a dead relay is its twin.
Repairs, damage and pauses work for a stripe as they did for the whole log. The record names 32 more heads, however large the output is.

The main log's replicas keep the first 64 MB themselves. A commit then names no stripe, and the stripes are only relays. So a small output, or one whose pieces are only receipts for a bucket,
depends on no more machines than before, and either holder can still write it alone. Below 16 machines the tree has one level, which is the old arrangement.

## What each change gives
| change | before | after |
| --- | --- | --- |
| the tree: seconds from a small result to its outcome, on 1,000 simulated machines. The flat run opened no connections early | 2.25 | 0.35 |
| the writer's peers in that run; its node's seconds | 996; 2.8 | 66; 0.5 |
| the same seconds on 48 machines in namespaces, where the second hop is a loss | 0.03 | 0.09 |
| the word of the publication spreads over the relay tree: seconds until 1,000 simulated nodes have it | up to 2, by polling | under 0.1 |
| stripes: MB that the busiest machine but the writer receives, of 410, among 56 | 420 | 82, mostly the first 64 |
| the writer stores nothing: seconds of its launcher and node, for 1.5 GB of CSV on 16 machines. The census had also begun to slide | 3.4 | 2.7 |
| every 8th segment names the 8 before it, and so on: round trips in which a new replica learns 11,688 segments | 11,688 | at most 30 |
| the log grows past an open checkpoint: MB that reached the writer during a first commit of 5 to 8 s, with cold paths | about 5 | about 25 and 40, in two runs |

With links of 200 Mbit/s, the writer received 22 to 25 MB of a possible 25 in each second once rows were waiting beyond the first 64 MB. During those it got about half of that,
while the analysis was often not ahead of it and three replicas drew on the same holders.

| 48 machines, 206 MB of rows, cold paths, 200 Mbit/s; seconds | the analysis is done | the catalog is there | all have exited |
| --- | --- | --- | --- |
| before, by windows | 17.8 | 23.4 | 24.2 |
| stripes, by windows | 18.9 | **27.1** | 27.8 |
| stripes, and the census slides; three runs | 22.1, 23.5, 23.7 | 28.9, 25.4, 28.6 | 29.3, 25.9, 29.1 |
| the same, a few changes later | 17.9 | 24.5 | 25.1 |
| warm paths: before | 11.5 | 20.0 | 20.9 |
| warm paths: as it is now, just afterwards | 9.4 | 15.4 | 15.8 |

**With cold paths the catalog came no sooner at that size.** The link is the limit in both. The old replica fetched pieces in any order as they were made, and a writer that stores nothing can take only those whose turn has come.
So a job whose rows all belong to its last round loses that overlap.

A trivial census on 16 machines took 0.26, 0.19 and 0.32 s from its result to the last exit before, and 0.20, 0.24 and 0.32 s after.

## How it was tested
The simulator ran 32,000 seeds with stripes on the finished code, for jobs that slide and others, and catches seven planted bugs. `tests/cluster/test_stripes.py` has the faults on real processes.
The tests of outputs, disks and Slurm also pass with every piece in a stripe, but for those in which a holder must write the output again alone.

## What it costs
- A large output can be written again only if one holder of each stripe is resumed too.
- A job has √N more pairs of machines whose loss together pauses it.
- The writer's launcher needs a port. If `--ports` has none to spare, it takes one from the workers when they are done.

## Wrong guesses
- Groups of consecutive machines. Those also make consecutive pieces, so the writer would draw on one holder at a time. We changed that by reasoning, and did not time it apart.
- A piece was asked of the other holder after 250 ms if little else was on its way. On the narrow link that sent 10 to 20% of the bytes twice. Now it is that quick only if nothing at all arrives, and in the last run no byte came twice.
- A shortcut for keeping a stripe's replicas could choose one machine twice, and the job then never ended. The simulator found it in the first 2,500 seeds.

## What is left
- **Memory still grows with the number of pieces,** by the 56 bytes of a name in each replica of the main log and twice that in the writer's launcher, and by a few hundred for each window.
  A stripe's holders pay the old 140 bytes, for their share. For censuses of 0.4 and 1.5 GB the writer's node reached 38 and 43 MB, and its launcher 67 and 63.
- A replica goes over its whole index at each commit.
- After the outcome nobody replaces a holder that dies. One death is survived, and two of one pair need a resume with either.
- The writer still reads the whole file back before it publishes.
