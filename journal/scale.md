# 65,536 blocks on 256 machines

2027-01-04

> **Older figures.** The catalog's [way out](output.md), the [detection of deaths](failure-detection.md) and [the start](joining-through-peers.md) have all been replaced since.
> [A later page](full-size-on-256.md) has the full size.

## The problem
Our users' run has 65,536 blocks on 4,096 processes, and one host cannot show what goes wrong at that size. So we ran it on
separate machines, in three series, and after each we removed [what was in the way](#what-was-in-the-way).

## How we measured
**The machines** were virtual machines of one core and 4 GiB, with 16 workers each, and three more for etcd, with client
certificates. Their traffic goes through tunnels that use the same core. Their processors differ by up to a factor of two, and the
same run varies by a second or more. Each machine has 256 blocks and 1 GiB of synthetic input, which it makes itself, so **nothing
here measures reading**. The scripts are in [bench/scale](../bench/scale/README.md), and every recorded run is in [`scale.csv`](../bench/figures/scale.csv), where the last series is the
batches whose names begin with z. Each size had one run first, to open the tunnels (the batches "warm", which took 9.5 s and 81 ms
on 256 machines).

**The times** run from the start of the last machine until the catalog is on disk. A death is a `SIGSTOP` of a node and its
workers, so no connection closes, and each such run logged its replay. What a death adds is the worst such run minus the
*quickest* undisturbed one. The time of a merge is that of a run of 40 merges, divided by 40, so it includes opening the
connections and an empty exchange for each merge. `auto` chose the schedule 1024,64 for the census (1024,8,8 in two runs), and
4,64,16,16 for the drill.

**The answers were checked.** All 16 catalogs from 256 machines (2,813,256 eddies, 388 MB) had the same SHA-256 as in the earlier
series, and so did a catalog from another decomposition. Ten of its 64 snapshots (0, 1, 15, 16, 31, 32, 46, 47, 62 and 63) passed
`reference/census.py`, in pairs so that their tracks were checked too. Every drill gave the answer of `reference/drill.py`.

## The results
This is the last series, at 3a004fc, with default options. Every timed run is shown. On 64 machines the census took 4.4, 4.5 and
4.9 s. The *root* is the block at which merges end. A later change to TCP's timeouts (29d42fe) was not run on 256 machines.

| at 256 machines | target | runs | verdict |
| --- | --- | --- | --- |
| census of 275 GB | 30 s | 7.9, 8.1, **9.8** s | met |
| against 16 machines (2.8, 3.1, 3.6 s) | 1.5 times | **2.7** times, by the worst or by the medians | **missed** |
| the coordinator's machine dies in round 7 | adds 5 s | 10.0, 10.9, **11.5** s | met: 3.7 s |
| the root's machine dies in the final merge, in round 8 | adds 5 s | 8.4, 8.4, **9.7** s | met: 1.8 s |
| the same, in round 10 | adds 5 s | 8.7, 8.9, **10.3** s | met: 2.4 s |
| it dies as it saves its rows of the catalog | adds 5 s | 8.5, 9.2, **10.2** s | met: 2.3 s |
| merge of 65,536 values of 64 B, with its broadcast | 100 ms | 49, 52, **88** ms | met; **missed** in the series before |
| 16 machines are cut off for 30 s after a commit | finishes | without them, in 23.2 s | met, in one run |
| the same, and they hold each other's replicas | pauses, then finishes | paused for 1,368 blocks; done in 53.4 s | met, in one run; see below |
| undisturbed runs | no false eviction | none | met |

![The census on 16, 64 and 256 machines](../docs/scaling.png)

**Cutting off a rack.** In the first of those two drills we cut off m16 to m31, and in the second m16 to m23 together with m80 to
m87. In the first series we had worked out the second case's 1,368 blocks by hand, and the blocks that the job named agreed. This
time we compared only their number. The job went on when the partition healed, and ended 13 s later. But **17 machines were
evicted at that moment, four of them outside the rack**. All came back within 1.2 s.

We first guessed that the links had not all healed at once. A later record from 16 machines shows a simpler cause. A worker's
report of a broken connection stands until one of the two machines is evicted, and it takes effect as soon as the coordinator
hears from both. So when a partition that had paused the job heals, one end of every broken connection is evicted. That costs a
replay of those machines' blocks.

### Why 256 machines take 2.7 times as long as 16
| seconds, in the median run | 16 | 256 | why |
| --- | --- | --- | --- |
| until all machines have joined | 0.1 | 0.6 | We did not find the cause. It is neither etcd's processors nor placing the blocks. |
| until the last rows of the catalog are made | 2.8 | 5.7 | The slowest machine sets the pace. It used 1.9 and 3.5 s of processor time, where the median machine used 1.7 and 1.9. |
| fetching what is left of the catalog | under 0.1 | 0.1 | |
| printing it | 0.1 | 1.8 | One core prints 388 MB of text. That took 1.0 and 1.6 s in the other runs. |

Even if the catalog cost nothing, the ratio would be 2.2. We attribute what the processors do not explain to the tunnels, and to
the hosts that these machines share, but we did not prove that.

### The earlier series
**Seconds cannot be compared between series.** The median machine used about 1.9 s of processor time for a census in the first and
the last series, and 3 s in the second.

| at 256 machines | batches | census, s | times as long as on 16 | with a death, s | merge, ms |
| --- | --- | --- | --- | --- | --- |
| first: the catalog is merged | g, h, r | 8.4 to 8.9 | 2.8 | 9.9 to 15.9; 4 of 12 added over 5 | 48 to 65 |
| second: that program again | o, p | 15.4, 15.7 | 3.1 | | |
| second: it is [gathered](gather.md) (bd5cc95), `auto` | s to y | 11.9 to 16.0; 14.4 and 18.7 beside a failing machine | 2.7 | 16.3, 17.1, **36.0** | 93 to 157 |
| the same, `--schedule 4,64,16,16` | v, w, y | 11.4 to 12.6, and 24.9 after a pause | 2.4 | 11.8 to 16.5 | |

The death of the machine that prints the catalog was tried only in these series. It added 2.3 and 3.9 s, comparing worst runs. On
16 machines (batch f), the drill and the census also gave the right answers through a partition, through one machine's loss of
power, through the loss of power of all machines including etcd, and when a machine was destroyed.

## What was in the way
| the obstacle | how it showed | what removed it | afterwards |
| --- | --- | --- | --- |
| Every node tried to write the job's first record, and a compare-and-swap that loses is still a write to etcd. | Starting took 3 to 6 s, and 250 writes had an unknown outcome. | A node reads the ledger first. | 1.5 to 1.9 s |
| Each machine made two TLS handshakes with etcd, which were given up after 0.3 s and begun again. | Nodes started up to 1.4 s late. | A new machine's launcher does not ask the ledger, and a first read may take 1 s. | 0.4 to 0.8 s |
| A worker in the catalog's merge outgrew its replay log of 32 MB. | There was a rollback in place of a replay. | A host's workers share one pool of memory for their logs. | It has not happened since. |
| The second holder of the result waited 10 s for a first holder that was dead. | We saw it by reading the code. | The first holder keeps writing the coordinator's status, and the second takes over after 2 s without it. | That death adds 2 s. |
| The catalog was merged, replicated and printed on one machine, one step after another. | That took 4.1 of 8.9 s, and a death then added up to 7 s. | The catalog is [gathered](gather.md). | 1.1 to 1.9 s |
| `auto` counted the machines that a group's leader hears from, and not its connections, so 4,096 workers connected to one. | Runs were slower, and one death was followed by four more evictions (the run of 36 s, beside a failing machine). | A group has at most 64 workers. | There was no such eviction in 12 deaths. |
| Three machines had no working links to some others. Each eviction scattered blocks over 255 machines, and so brought them into contact with the bad machine again. | Runs took 26 s, and one reached the script's limit of 40 s after 23 evictions (batch d). | Lost blocks go to 32 machines, and the machine that is cut off from the most others is evicted first. | There were 1 to 3 evictions, but the faults were not alike. |

A link that took over 3.5 s to open was counted as a partition. We made two further changes on arithmetic alone, and never timed
them by themselves. A launcher now gets the ledger's records from its node, and different machines begin by asking different
members of etcd.

## 256 local machines on one host
These are runs of `tests/soak/one_host_scale.sh`, on 32 cores that other work kept busy.

| | seconds | takeovers | recovery | transfer timeouts | missed ledger deadlines |
| --- | --- | --- | --- | --- | --- |
| at first | 70 | 1 | rollback | 1,621 | 38 |
| replay logs share a pool | 90 | 0 | replay | 694 | 0 |
| a transfer waits longer if its only source was lately slow | 67 | 0 | replay | 119 | 99 |

No machine was evicted for being slow. The replay logs had overflowed because hot blocks send fifty times as much as others, while
each worker had an equal share of 4 MB. The pool can still run out when commits fall far behind: in the last run, 99 workers
dropped their logs. We attribute the other figures to the single disk, which takes 4 GB in each commit and also holds the ledger,
but we did not prove that. The takeover of the coordinator's role did not happen again, although **we did nothing that would
prevent it**. The kernel has two thirds of the processor time. In a run on 32 local machines, 30% of all processor time went into
providing fresh pages.

## The full 3 TB, and the series on 64 machines
This was added on 2027-01-05, in place of an estimate. The input is `--synthetic 1024,42,2400,3600 --seed 91 --smooth 8`, in 65,536 blocks, so again nothing here measures
reading. Both catalogs had 39,558,295 eddies in 5.7 GB, with a SHA-256 that begins `fdb36a60f52be31e`, and snapshots 700 and 701 of each passed `reference/census.py`.

| seconds from the start until | the analysis is done | the catalog is written | the last machine exits |
| --- | --- | --- | --- |
| 256 machines of 4 cores, at 19c4ca3; two runs | 9.7, 8.5 | 34.4, 29.8 | 48.3, 45.0 |
| 64 machines of one core, with the changes up to e9cc3d1; one run | 130.2 | 133.6 | 133.9 |

The estimate for 256 machines of one core had been 68 s of analysis and 30 s for the catalog. The analysis is now about twice as quick as that, and the catalog of all but the last window
leaves meanwhile.

The other runs on 16 and 64 machines are in [`scale-output.csv`](../bench/figures/scale-output.csv). They are described with [the output](output.md#on-separate-machines),
[stragglers](stragglers.md), [repeated deaths](repeated-deaths.md), and [the rehearsal for 1,000 machines](large-jobs.md), which also explains the slow join and the evictions when a
partition heals. Those pages name each change as it was finally committed; most runs were made before it was merged with other work of the same hour.
