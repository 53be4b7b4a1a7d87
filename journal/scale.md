# 65,536 blocks on 256 machines

**The machines.** Virtual machines of one core and 4 GiB, 16 workers each, and three more for etcd with client
certificates. Their traffic goes through tunnels that use the same core. Processors differ by up to a factor of two,
and the same run varies by a second or more. Each machine has 256 blocks and 1 GiB of synthetic input, which it makes
itself: **nothing here measures reading**. Times run from the last machine's start to the catalog on disk.
The scripts and every recorded run are in [bench/scale](../bench/scale). There were two series, and **their seconds cannot be
compared**: in the second the same work took 1.6 times the processor time, so the older program was run again beside the new.

![The census on 16, 64 and 256 machines](../docs/scaling.png)

# The second series: after the catalog was [gathered](gather.md)
At bd5cc95, in batches s to y; o and p are the older program (b8d941b). etcd had three machines of four cores. The jobs on 16 and 64
ran six at a time, on separate machines of the same 256. "Fixed" is `--schedule 4,64,16,16`, which `auto` used to choose.

| undisturbed, seconds | 16 | 64 | 256 | 256 over 16, worst to worst |
| --- | --- | --- | --- | --- |
| the older program | 4.5, 4.5, 5.0 | 5.9, 6.2, 6.7 | 15.4, 15.7 | 3.1 |
| now, `auto` | 4.6, 4.9, 5.8 | 4.9, 5.3, 5.6 | 11.9, 16.0, 16.0 | 2.7 |
| now, fixed | 4.5, 4.7, 5.2 | 5.5, 5.9, 6.0 | 11.4, 11.9, 12.6 | 2.4 |

Three more runs on 256 are left out of the table, though not of the plot. Two under `auto` took 14.4 and 18.7 s while one machine's tunnels were failing, and it was then replaced.
A fixed one took 24.9 s: it was the first after a pause, and 10.8 s passed before it started. (The 11.9 under `auto` is listed as
`census+m0@10`. That job had only nine rounds, so nobody died, nor in the runs of that name in batches x.)

| at 256 machines | target | runs | |
| --- | --- | --- | --- |
| census | 30 s | above | met |
| against 16 machines | 1.5 times | 2.7, or 2.4 | **missed** |
| fixed: the root's machine dies in the final merge | adds 5 s | 11.8, 12.9, 15.7 s | met: 3.0 s, worst to worst |
| fixed: it dies as it saves its pieces | adds 5 s | 12.4, 14.7, 16.1 s | met: 3.5 s |
| fixed: the coordinator's dies in round 7 | adds 5 s | 13.7, 14.9, 15.4 s | met: 2.8 s |
| fixed: the writer dies as it writes | adds 5 s | 16.5 s | 3.9 s, in one run |
| `auto`: the root's dies as it saves its pieces | adds 5 s | 17.1, **36.0** s | **missed** once, beside the failing machine |
| `auto`: the coordinator's dies | adds 5 s | 16.3 s | one run |
| merge of 64 B, handed back, as below | 100 ms | 93, 95, 122, **139** ms | **missed**; the older program was not run |
| undisturbed runs | no false eviction | none | met |

The two runs of the merge that came first after a long pause took 131 and 157 ms; its best single merges took 19 to 37. The rack was not cut again.

**The tail is half as long, and is no longer why the target is missed.** From the last exchange to the ending took 2.4 and 2.5 s, and
now 0.1 to 0.4 s, presumably since most pieces are fetched while the slowest machines are still at work. Printing took 2.4 and 2.7 s, and now 1.3 to 2.5.
But the last piece is made after 9.7 to 10.5 s, against 4.2 to 4.9 on 16. So even a catalog that cost nothing would leave 2.2 times.
The first round ends after 7 to 10 s, while no machine used much over 5 s of processor in a whole undisturbed run. We take the rest to be
the tunnels and the hosts that these machines share, but did not prove it.

**A death in the tail** costs its 1.5 s of silence, 1.0 to 1.3 s of replay, and 0.2 to 0.5 s to fetch what is new.

**`auto` now chooses very wide groups here:** 16,4096, or 2048,32, or 65536 at once, so that up to 4,096 workers dial one. Its runs
were slower than the fixed ones, but the machines also grew quicker as the series went on, and its last run was as quick. As it stands, `auto` shows no gain in all over the older program. The run of
36 s had 65536: after the death, four more machines were evicted as cut off from another, and came back. The model counted the machines
that a leader hears, and not the connections. `auto` now puts at most 64 workers in a group, and `blockwork plan` gives
4,64,16,16 for this shape, the fixed schedule above. **That change was not run on these machines.**

**Joining** took 0.4 to 0.8 s, as it did with a quarter of the cores for etcd. So etcd's processors are not the limit, and nor is
placing the blocks, which takes 8 ms. The cause was not found.

**Answers.** Every catalog of 256 machines had one SHA-256, that of the first series: from both programs, through every death, and cut
into 32,2,16,24 blocks. Ten snapshots (0, 1, 15, 16, 31, 32, 46, 47, 62 and 63: 441,218 eddies) pass `reference/census.py`, in pairs with their tracks.

# The first series
Batches g, h and r.

## Against the targets, at 256 machines
| what | target | three runs | |
| --- | --- | --- | --- |
| census | 30 s | 8.4, 8.4, **8.9** s | met |
| against 16 machines (2.2, 2.6, 3.2 s) | 1.5 times | **2.8** times, worst to worst; 3.3 by medians | **missed** |
| the root's machine dies in the final merge | adds 5 s | 9.9, 11.0, **15.9** s | **missed** once |
| it dies while saving the result (the worst moment found) | adds 5 s | 11.9, 14.6, **15.8** s | **missed** twice |
| it dies while writing the catalog | adds 5 s | 10.4, 10.6, **11.1** s | met |
| the coordinator's machine dies in round 7 | adds 5 s | 10.7, 12.2, **14.8** s | **missed** once |
| merge of 65,536 values of 64 B, handed back | 100 ms | 48, 61, **65** ms | met |
| 16 machines cut off for 30 s after a commit | finishes or pauses | see below | met |
| undisturbed runs | no false eviction | none while the network was whole | see "bad links" |

A death is `SIGSTOP` of a node and its workers, so no connection closes. Three of the four misses are in the last
runs of the batch, when the machines were slower before any death too (the first round ended at 5 to 7 s, not 4), and
runs just after them, with another schedule, took 9.7 to 10.6 s undisturbed and 17.2 s with the worst death. The fourth met a link that took over 3.5 s to open. The merge's
figure is a run of 40 merges over 40, with its first connections and an empty exchange for each; the slowest
worker's best merge took 14 to 22 ms. The first run after a pause took 7 s to start, we think on idle tunnels.

**Answers.** All the catalogs of one version of the program had one SHA-256: with deaths, with another schedule, and
cut into 32,2,16,24 blocks. They have 2,813,256 eddies in 388 MB. Snapshots 2 and 3 (83,667 eddies) pass
`reference/census.py`; the other 62 were not put to it. Every drill gave the answer of `reference/drill.py`.

**The rack.** With m16 to m31 cut off, the drill finished without them in 18.6 s (19.3 undisturbed). With m0 to m15,
which had the coordinator and the root, in 22.1 s. With m16 to m23 and m80 to m87, which hold each other's copies, it
paused and named 1,368 blocks, exactly those that we worked out by hand, and finished 11 s after the cut healed. In that
last run five machines, one of them outside the rack, were evicted as the cut healed, and came back.

## Why 256 machines take three times as long as 16
| seconds, one typical run | 16 | 256 | |
| --- | --- | --- | --- |
| until all have joined | 0.1 | 0.5 | |
| analysis | 2.2 | 4.3 | the slowest of 256 machines sets the pace; the median one computes for 1.9 s |
| the catalog's merge | under 0.1 | 1.5 | about 90 MB into one machine |
| its second copy | under 0.1 | 1.2 | |
| writing it | 0.1 | 1.4 | 388 MB of text from one core |

The last three grow with the catalog and run on one machine, and alone they exceed the 1.6 s that the target leaves.
We thought that to meet it each collector would have to write its own piece of the output; the second series
shows that even that would not do. Two smaller gains were in sight. `auto` picks deep trees for the
catalog, such as 4,512,2,2,2,2,2, while `--schedule 1024,64` merged it in 0.2 to 0.7 s (batch i). And the output could be
written under a scratch name while the second copy is made.

## What was in the way
| | how it showed | what removed it | after |
| --- | --- | --- | --- |
| Every node tried to found the job. A swap that loses is still a write to etcd | 3 to 6 s to start, 250 swaps of unknown outcome | read first | 1.5 to 1.9 s |
| Two TLS handshakes for each machine, given up after 0.3 s and begun again | nodes started up to 1.4 s late | a new machine's launcher does not ask; a first read may take 1 s | 0.4 to 0.8 s |
| A worker in the catalog's merge outgrew its 32 MB replay log | a rollback in place of a replay | a host's workers share one pool | none since |
| The second holder of the result waited 10 s for a dead first | by reading the code | the first keeps the pulse going; 2 s without it are enough | adds 2 s |

Two changes were made beforehand, on arithmetic alone, and never timed by themselves: a launcher gets records from its
node (256 fetches of 93 kB at the very end), and machines start at different members of etcd.

**Bad links.** Three machines came to lack links to some of the others, as the tunnels' own monitor confirmed.
Every catalog that was written was right, but runs took up to 26 s, and one met the script's limit of 40 s as it wrote
its output, after 23 evictions (batch d). Each eviction scattered 256 blocks over 255 machines, whose new links met the bad
machine again, and of the two ends of a cut the innocent one often went. Now lost blocks go to 32 machines, if those have a
worker for each, and the machine that has been cut off from the most goes first. With one bad machine the next runs had
one to three such evictions (batch e), but the faults were not alike, so that proves little. A link that takes over 3.5 s to open
still counts as a cut.

## Faults on 16 machines
Under the drill (200 rounds, a commit every 10) and the census (a commit every 2), batch f. Every answer was right.
A loss of power dropped unsynced writes.

| | drill | census |
| --- | --- | --- |
| one machine loses power and returns | replay; it rejoins | the same, during the partition |
| the coordinator and others are cut off | takeover and replay | the same |
| all lose power, etcd too, and are started again | goes on from the last commit | the same |
| a machine is destroyed, with both jobs running | replay | replay |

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
It has 10.8 times the cells of the stand-in, and we assume as many times the eddies: 1 GB packed and 4 GB of text.
On one core that is 13 s of fetching and about 15 of printing; on 16, the link and the disk set the pace.
A real ocean may have several times more, and the row for the output grows with them.
Analysis is scaled from the 4.3 s above and divided by the cores, which is generous for 16 and takes no credit for the
making of the input. Reading is assumed not to overlap with it.

| seconds | 256 of 1 core | 1,000 of 1 core | 256 of 16 cores | 1,000 of 16 cores |
| --- | --- | --- | --- | --- |
| assumed network and local disk | as measured, 75 MB/s | the same | 1 GB/s | the same |
| assumed storage, in all | 20 GB/s | the same | 100 GB/s | the same |
| start | 1 | 2 | 1 | 2 |
| reading | 155 (the links' limit) | 150 | 30 | 30 |
| analysis | 46 | 12 | 3 | 1 |
| fetching the catalog, and printing it (merged, it was 44, 44, 9 and 9) | 28 | 28 | 5 | 5 |
| **in all** | **about 230** | **about 190** | **about 40** | **about 40** |

A death would add its 2 s of silence, and a replay, or at worst the printing again. Storage decides the time,
and beyond 256 machines more of them buy little. On 256, a machine has 11.6 GB of input, so we expect 4 GiB not to be enough.
