# 65,536 blocks on 256 machines

**Problem.** The consortium's run has 65,536 blocks on 4,096 processes, and one host cannot show what goes wrong at that size.
So we ran it on separate machines, in three series, each time removing [what was in the way](#what-was-in-the-way).
The *root* is the block at which merges end, and a machine's *pieces* are its rows of the catalog.

This is the last series, at 3a004fc, with default options. Every timed run is shown; on 64 machines the census took 4.4, 4.5 and 4.9 s.

| at 256 machines | target | runs | verdict |
| --- | --- | --- | --- |
| census of 275 GB | 30 s | 7.9, 8.1, **9.8** s | met |
| against 16 machines (2.8, 3.1, 3.6 s) | 1.5 times | **2.7** times, by the worst or by the medians | **missed** |
| the coordinator's machine dies in round 7 | adds 5 s | 10.0, 10.9, **11.5** s | met: 3.7 s |
| the root's machine dies in the final merge, in round 8 | adds 5 s | 8.4, 8.4, **9.7** s | met: 1.8 s |
| the same, in round 10 | adds 5 s | 8.7, 8.9, **10.3** s | met: 2.4 s |
| it dies as it saves its pieces | adds 5 s | 8.5, 9.2, **10.2** s | met: 2.3 s |
| merge of 65,536 values of 64 B, handed back | 100 ms | 49, 52, **88** ms | met; **missed** in the series before |
| 16 machines are cut off for 30 s after a commit | finishes | without them, in 23.2 s | met, in one run |
| the same, and they hold each other's copies | pauses, then finishes | paused for 1,368 blocks; done in 53.4 s | met, in one run; see "the rack" |
| undisturbed runs | no false eviction | none | met |

![The census on 16, 64 and 256 machines](../docs/scaling.png)

**The machines.** Virtual machines of one core and 4 GiB, 16 workers each, and three more for etcd with client
certificates. Their traffic goes through tunnels that use the same core. Processors differ by up to a factor of two,
and the same run varies by a second or more. Each machine has 256 blocks and 1 GiB of synthetic input, which it makes
itself: **nothing here measures reading**. The scripts and every recorded run are in [bench/scale](../bench/scale); this series is
the batches that begin with z. Each size had one run first, to open the tunnels (batches "warm": 9.5 s and 81 ms on 256).
A later change to TCP's timeouts (29d42fe) was not run on 256 machines.

**The figures** run from the last machine's start to the catalog on disk. A death is `SIGSTOP` of a node and its workers, so no
connection closes, and each run logged its replay. What it adds is the worst such run less the *quickest* undisturbed one.
The merge's figure is the time of a run of 40 merges, divided by 40, with its first connections and an empty exchange for each.
`auto` chose 1024,64 for the census (1024,8,8 in two runs) and 4,64,16,16 for the drill.

**Answers.** All 16 catalogs of 256 machines (2,813,256 eddies, 388 MB) had the SHA-256 of the earlier series, which another cut into
blocks also gave. Ten of its 64 snapshots (0, 1, 15, 16, 31, 32, 46, 47, 62 and 63) passed `reference/census.py`, in pairs with their tracks.
Every drill gave the answer of `reference/drill.py`.

**The rack.** The drill had m16 to m31 cut off, and then m16 to m23 with m80 to m87. In the first series we worked out the second case's
1,368 blocks by hand, and the names agreed; this time only the count was compared. It went on as the cut healed, and ended 13 s later.
But **17 machines were evicted then, four of them outside the rack**. All came back within 1.2 s. We first guessed that the links had not all healed at once.
A later record from 16 machines shows a simpler cause: a worker's complaint of a broken connection stands until one of the two machines is evicted, and it
counts as soon as the coordinator hears both. So when a cut heals that had paused the job, one end of every broken connection goes. That costs a replay of their blocks.

## Why 256 machines take 2.7 times as long as 16
| seconds, the median run | 16 | 256 | |
| --- | --- | --- | --- |
| until all have joined | 0.1 | 0.6 | not etcd's processors, nor placing the blocks; the cause was not found |
| until the last piece of the catalog is made | 2.8 | 5.7 | the slowest machine sets the pace: 1.9 and 3.5 s of processor, where the median one has 1.7 and 1.9 |
| fetching what is left of it | under 0.1 | 0.1 | |
| printing it | 0.1 | 1.8 | 388 MB of text from one core; 1.0 and 1.6 s in the other runs |

Even a catalog that cost nothing would leave 2.2 times. We take what the processors do not explain to be the tunnels and the
hosts that these machines share, but did not prove it.

## The earlier series
**Seconds cannot be compared between series.** A census took the median machine about 1.9 s of processor in the first and the last, and 3 in the second.

| at 256 machines | batches | census, s | times as long as on 16 | through a death, s | merge, ms |
| --- | --- | --- | --- | --- | --- |
| first: the catalog is merged | g, h, r | 8.4 to 8.9 | 2.8 | 9.9 to 15.9; 4 of 12 added over 5 | 48 to 65 |
| second: that program again | o, p | 15.4, 15.7 | 3.1 | | |
| second: it is [gathered](gather.md) (bd5cc95), `auto` | s to y | 11.9 to 16.0; 14.4 and 18.7 beside a failing machine | 2.7 | 16.3, 17.1, **36.0** | 93 to 157 |
| the same, `--schedule 4,64,16,16` | v, w, y | 11.4 to 12.6, and 24.9 after a pause | 2.4 | 11.8 to 16.5 | |

The writer's death as it prints was tried only in these series: it added 2.3 and 3.9 s, worst to worst. On 16 machines (batch f) the drill and the census also stayed right through
a partition, one machine's loss of power, that of all with etcd, and a machine destroyed.

## What was in the way
| | how it showed | what removed it | after |
| --- | --- | --- | --- |
| Every node tried to write the job's first record. A swap that loses is still a write to etcd | 3 to 6 s to start, 250 swaps of unknown outcome | read first | 1.5 to 1.9 s |
| Two TLS handshakes for each machine, given up after 0.3 s and begun again | nodes started up to 1.4 s late | a new machine's launcher does not ask; a first read may take 1 s | 0.4 to 0.8 s |
| A worker in the catalog's merge outgrew its 32 MB replay log | a rollback in place of a replay | a host's workers share one pool | none since |
| The second holder of the result waited 10 s for a dead first | by reading the code | the first keeps the pulse going; 2 s without it are enough | adds 2 s |
| The catalog was merged, copied and printed on one machine, one after another | 4.1 of 8.9 s, and a death there added up to 7 | it is [gathered](gather.md) | 1.1 to 1.9 s |
| `auto` counted the machines that a leader hears, not the connections, so 4,096 workers dialled one | slower runs, and four more evictions after a death (the 36 s, beside a failing machine) | at most 64 workers in a group | no such eviction in 12 deaths |
| Three machines lacked links to some others. Each eviction scattered blocks over 255 machines, which met the bad one again | runs of 26 s; one met the script's limit of 40 s, after 23 evictions (batch d) | lost blocks go to 32 machines, and the one cut off from the most goes first | 1 to 3 evictions, but the faults were not alike |

A link that took over 3.5 s to open was counted as a cut. Two changes were made on arithmetic alone, and never timed by themselves: a launcher
gets records from its node, and machines start at different members of etcd.

## 256 stand-ins on one host
`tests/soak/one_host_scale.sh`, on 32 cores that other work kept busy.

| | seconds | takeovers | recovery | transfer timeouts | missed ledger deadlines |
| --- | --- | --- | --- | --- | --- |
| at first | 70 | 1 | rollback | 1,621 | 38 |
| replay logs share a pool | 90 | 0 | replay | 694 | 0 |
| a sole source that was lately slow is given longer | 67 | 0 | replay | 119 | 99 |

Nobody was evicted for being slow. The logs overflowed because hot blocks send fifty times as much, against an even
share of 4 MB. The pool can still run out when commits fall far behind: 99 workers gave up their logs in the last run.
The rest we put down to one disk that takes 4 GB in each commit and holds the ledger too, but did not prove it. The
takeover did not come again, and **nothing was done that would prevent it**. Two thirds of the processor time is the
kernel's; in a run on 32 stand-ins, 30% of all of it went into making fresh pages.

## The full 3 TB run: an estimate, not a measurement
It has 10.8 times the cells of the census of 275 GB above, and we assume as many times the eddies: 1 GB packed and 4 GB of text.
A real ocean may have several times more, and the last two steps grow with them. Analysis is scaled from 6.3 s, the median time from
the start to the last piece, and divided by the cores, which is generous for 16 and takes no credit for the making of the input.
Printing on one core is scaled from 1.6 s; on 16 the disk sets the pace. No step is assumed to overlap another, though most of the fetching did.

| seconds | 256 of 1 core | 1,000 of 1 core | 256 of 16 cores | 1,000 of 16 cores |
| --- | --- | --- | --- | --- |
| assumed network and local disk | as measured, 75 MB/s | the same | 1 GB/s | the same |
| assumed storage, in all | 20 GB/s | the same | 100 GB/s | the same |
| start | 1 | 2 | 1 | 2 |
| reading | 155 (the links' limit) | 150 | 30 | 30 |
| analysis | 68 | 17 | 4 | 1 |
| fetching the catalog | 13 | 13 | 1 | 1 |
| printing it | 17 | 17 | 4 | 4 |
| **in all** | **about 250** | **about 200** | **about 40** | **about 40** |

A death would add its 2 s of silence, and a replay, or at worst the printing again. Storage decides the time,
and beyond 256 machines more of them buy little. On 256, a machine has 11.6 GB of input, so we expect 4 GiB not to be enough.
