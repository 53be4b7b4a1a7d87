# Review: an interim audit of the new data path

2027-01-05

## The problem

In one day Blockwork gained TLS, quarantine, windows, merges along axes, a shared chunk cache, model grids, labels and streamed
output. None of it had run on separate machines. A reviewer who wrote none of it ran it on 16 virtual machines of two cores, with three
more for etcd and one that only watched. Each had two workers for a job, and its own copy of the input. Their traffic goes through
tunnels that use their cores, so compare the times only with each other.

This is not the round's final audit. The code kept changing, so each result names its commit. **Two of the three series failed.**

## What was found

1. **A wrong CSV with exit status 0** (c50c22e). In one job, both replicas wrote a raw Zstandard frame in place of two rows. The writer took a
   piece for uncompressed if it was as long as its text, and 46 bytes had compressed to exactly 46. That branch came in add8794, to time a rival, and
   6abc6e1 removed it. The audit was not repeated after that. Only tables with very small pieces could meet it, which is why no census did.
2. **A holder of the result exited with status 0 without writing it again** (2dfc2fb). The command of a finished job was repeated on its
   second holder, which was paused for 15 s as it began. It then named itself as a machine on which the same command writes the output again.
   Nothing was lost. By our reading, `read_earlier_launches` treats a first read that times out as a job that has not ended.
   17ba10f makes it wait for the ledger; the audit was not repeated after that.
3. **Healthy machines were evicted with no fault** (2dfc2fb, in code that 19c4ca3 has too). At least 12 of 26 windowed jobs had a
   machine "cut off from another" while no fault was in force, mostly after about 4 s. `PathWatch` polls the kernel, and counted
   each poll that found a packet in flight, without asking whether an acknowledgement had come since the poll before. With windows
   of 0.27 s and a poll every 0.25 s, a busy worker polled just after each send. Loopback acknowledges at once, so no test on one
   host saw it. 7959014 fixes it: with no faults, one of four jobs had such an eviction on 0a0df51, and none of six on c50c22e.
   The third series had none that a fault did not explain. The audit's checker did not find this, since an eviction costs only
   time.
4. **Short censuses are slower than at 19c4ca3**; see the timings.

Three smaller things were seen on the way. A machine whose blocks are hot because they *wait*, as those of the audit's own job do,
can be taken for a slow machine and evicted (`move-by-replay`, three times in six jobs without faults). During a replay, a machine
inflated 54 to 85 chunks where it otherwise inflates 32. Under `blockwork node`, the counts of input in `--json` are those of one
machine.

## The series

The audit's own job, the [recording job](../../tests/audit/README.md), has a second plan now, with windows, three merges along
axes, an exchange and two steps that write a table. A third of these jobs are not deterministic, so a row that survives from
discarded work would show. Beside them ran censuses of deflated files, in twelve windows with blocks that split the chunks, half
of them on a curvilinear C-grid with labels. The second series is the earlier audit's, with its workload unchanged. A *lane* is a
sequence of jobs of one kind, and a series runs several lanes side by side. The records of the series are large, and were not kept
in `bench/`.

| | first | second | third |
| --- | --- | --- | --- |
| commit | 2dfc2fb | 2dfc2fb | c50c22e |
| lanes | windows, files | cells, bulk | windows, files |
| recording jobs, censuses, drills | 26, 103, 0 | 10, 226, 57 | 15, 50, 0 |
| callbacks recorded | 1,112,570 | 487,447 | 626,856 |
| **faults** | **145** | **137** | **96** |
| deaths: a kill, a hang, or two at once | 29 | 26 | 24 |
| pauses | 10 | 12 | 11 |
| a worker killed or stopped | 14 | 13 | 11 |
| lost links: one way, both ways, or between workers | 38 | 31 | 24 |
| partitions into two sides | 9 | 12 | 3 |
| a disk that is empty, old, corrupt or gone | 38 | 39 | 21 |
| power lost: one machine, all, or etcd | 6 | 4 | 2 |
| a slow disk | 1 | 0 | 0 |
| of these, while blocks moved | 31 | 37 | 26 |
| of these, aimed at the output's writer | 10 | 0 | 6 |
| longest stall, and wait for status (s) | 17.3, 1.5 | 22.0, 1.5 | 13.0, 1.5 |
| the checker's verdict | passed | **failed**: finding 2 | **failed**: finding 1, and under 100 faults |

In the last part of the second series, every link was capped at 100 Mbit/s. In the first, the machine that only watched lacked the
input files for three minutes, so about 45 censuses were seen only by the statuses that the other machines asked for.

Three more jobs on c50c22e were made to end badly. With a damaged chunk on every machine, all 16 exited with status 2 and left no file. With damage on one
machine only, the job recovered once and wrote the right catalog. With 12 machines killed, the job paused and no machine had a catalog; when they
returned it wrote the right one and removed its temporary files.

## The promises

| promise | from | verdict |
| --- | --- | --- |
| A merge takes every block once and in order | promises 1 | kept |
| A committed round has two replicas, survives one failure, and is not run again; a bad disk's replicas do not count | promises 2 | kept |
| Either of two machines can write the result again | promises | **broken once**: finding 2 |
| A block gets exactly the messages of its round | promises 3 | kept |
| A job without some blocks pauses, names them, and gives no partial answer | promises 4 | kept, in 49 pauses |
| Status answers within 2 s, and no process outlives its launcher | command line | kept |
| A block keeps its state and gets each window's cells once; the last window may be empty | windows | kept |
| A merge along axes gives each group its own blocks once and in order, to all or to the first | windows | kept |
| Windows, decompositions and faults change no byte of the catalog | windows | kept: on each commit an input gave one catalog, which passed the reference. The model grid's last digits differ between the two commits |
| A table has each row once, in order, whatever fails | output | **broken once**: finding 1. No fault lost, repeated or moved a row |
| A file has its name only when it is whole and the job is done, and outlasts a loss of power | output | kept |
| A job that ends well removes its temporary files | output | kept: none was left on any machine |
| Labels give each cell's eddy | model grids | kept: 226 files had the same values, which passed the reference. Their bytes differ |
| A damaged file gives status 2, one line and no output; one machine's bad copy does not fail the job | datasets | kept, in one trial each |
| Each chunk is inflated once, however the blocks split it | datasets | the one machine that reports its counts inflated its sixteenth |
| A machine that keeps losing its workers is quarantined | bad machines | seen 48 times; the lengths were not checked |
| Only a fault gets a machine evicted | implied | **broken**: finding 3, since fixed |

## Timings

Seconds from the last machine's launch to the catalog, as the range of three runs. The two versions alternated, but for the column add8794, which ran earlier
(19c4ca3 was then 10 to 20% faster than here). The death is a hang, in round 2, or in round 20 for `deflated-window-2`.
[`timings-windows.csv`](../../bench/scale/timings-windows.csv) has all 98 runs: the batches `old*` and `earlier*` are of 19c4ca3,
`later*` and `huge*` of 0a0df51, and the rest of add8794. [`loads.py`](../../bench/scale/loads.py) has the commands.

| load | input | 19c4ca3 | add8794 | 0a0df51 | with a death: 19c4ca3 | 0a0df51 |
| --- | --- | --- | --- | --- | --- | --- |
| `census` | 17 GB, made up | 1.25 to 1.34 | 1.91 to 2.42 | 1.60 to 1.76 | 2.26 to 2.39 | 2.90 to 3.08 |
| `default` | the same, default options | | 1.38 to 1.48 | 1.41 to 1.48 | | |
| `default-long` | 44 GB, made up | 1.73 to 2.13 | 3.53 to 3.65 | 2.96 to 3.02 | 2.52 to 2.73 | 3.24 to 3.33 |
| `deflated-across` | 4.3 GB, deflated | 1.02 to 1.16 | 1.00 to 1.13 | 1.24 to 1.37 | | |
| `deflated-window-2` | the same, fetched between machines | | 2.40 to 2.88 | 2.68 to 3.25 | | 5.30 to 5.46 |
| `model` | 1.1 GB, deflated C-grid | | 0.73 to 0.92 | | | |
| `model-labels` | the same, with labels | | 1.69 to 1.76 | | | |
| `drill` | | | 2.17 to 2.25 | | | |
| `huge`, one run each | 743 GB, made up | | | 49.5 | | 54.8, in round 280 |

None of the 71 undisturbed runs had an eviction or a quarantine. From the last piece of the result to the catalog took at most
0.2 s (0.55 s for `huge`), and the last machine exited about 0.1 s later. On `default-long`, a machine's processor time is 3.6 s
against 2.2 s at 19c4ca3; we did not find out why. With files, the job begins after 0.4 s against 0.15 s.

Every load gave the same bytes on every commit and with every death. The drills and `model` passed the reference whole, and `default-long` and the deflated
loads in two snapshots. `census`, `default` and `huge` were compared only with other runs.

## Not checked

- Any commit after c50c22e, and so the fixes of findings 1 and 2, until [the repeat](#the-repeat-after-the-fixes) below.
- Zarr, as input or output; NetCDF tables; `write_field` except for the labels; a shared file system; Python; Slurm.
- Spilling, a lack of memory, a full disk, hung or crashing callbacks, and input that changes during a run.
- The promises about other accounts and the network. TLS carried all traffic, but nobody attacked it.
- Real models' files, more than 16 machines, and how much work a failure loses in a job with windows.

## The repeat after the fixes

Another reviewer, who wrote none of the code, ran each series once more on **165842d**, with the same checker, the seeds of the two series that had
failed (5 and 2), and 16 new machines of the same size. Faults are drawn from the seed and the clock, so they were not the same faults.
**The checker passed both series.**

| | new lanes | old lanes |
| --- | --- | --- |
| recording jobs, censuses, drills | 21, 81, 0 | 10, 180, 45 |
| callbacks recorded | 899,073 | 465,666 |
| **faults** | **158** | **117** |
| of these, while blocks moved | 55 | 27 |
| of these, aimed at the output's writer | 7 | 0 |
| of these, a loss of power | 4 | 4 |
| longest stall, and wait for status (s) | 15.7, 1.5 | 19.6, 1.5 |
| the checker's verdict | passed | passed |

Each of the three inputs gave one catalog, which passed the reference. All 121 files of labels had the same values, which passed
too. In the old lanes, every link was capped at 100 Mbit/s for 96 s, and for most of the run some machines were also converting
the first series' labels.

Findings 1 and 2 did not recur. Each had appeared only once, so their regression tests are better evidence of the fixes than this is.

**Healthy machines are still evicted, though no longer as cut off.** Six windowed jobs without faults had no eviction for a
partition or for missed heartbeats (finding 3). But 33 evictions in the three runs were for slowness (`move-by-replay`), and 28 of
them named a machine other than the one that the job had made slow: 7 in the new lanes, 20 in the old, and 1 without faults. That
kind of eviction did not exist when the old lanes last ran. We take it for the case noted above, of hot blocks that wait, and did
not confirm that. It changed no answer, and the checker does not look for it.

The timings are in seconds, taken as above. The versions alternated, three runs each. The table has every run; they are not in `timings-windows.csv`.

| load | 19c4ca3 | 165842d | with a death: 19c4ca3 | 165842d |
| --- | --- | --- | --- | --- |
| `default-long` | 1.97, 1.71, 1.72 | 1.94, 1.99, 1.91 | 2.93, 2.65, 2.52 | 2.42, 2.43, 2.50 |
| `huge`, one run each | | 34.3 | | 42.7, in round 280 |

Undisturbed, `default-long` is still 13% slower than at 19c4ca3 by the medians, and with a death it is 8% faster. Each load gave
the same bytes in every run as in the earlier audit, and no undisturbed run had an eviction. The catalog of `huge` has still not
been compared with the reference.

The repeat did not check any later commit, the three jobs that were made to end badly, the other loads' timings, or the rest of the list above.

## A second check, after the coordinator and the worker were split up

Since 165842d, the coordinator and the worker have been split up, the workers of one machine talk through shared memory, small merges in loops may take
swap rounds, checkpoints are taken during replays and inside windows, stragglers are detected differently, and the output's replicas are kept through a takeover.
A third reviewer, who wrote none of the code, ran each series once on **143c5e4**, with the checker unchanged, the seeds 5 and 2, and
16 machines of the same size. Each machine had two workers for a job, so every job used shared memory. **The checker passed both series.**

| | windows, files | cells, bulk | drills of 32 blocks | drills of 16 blocks |
| --- | --- | --- | --- | --- |
| round trip (ms) | about 2 | about 2 | 10, then 80, then 30 | 30 |
| recording jobs, censuses, drills | 27, 104, 0 | 13, 425, 106 | 0, 0, 32 | 0, 0, 64 |
| of these, with swap rounds | 0 | 0 | 0 | 42 |
| callbacks recorded | 1,122,339 | 584,480 | | |
| **faults** | **169** | **139** | **120** | **116** |
| deaths: a kill, a hang, or two at once | 35 | 21 | 23 | 17 |
| pauses | 18 | 16 | 13 | 15 |
| a worker killed or stopped | 14 | 15 | 5 | 11 |
| lost links: one way, both ways, or between workers | 57 | 37 | 26 | 24 |
| partitions into two sides | 9 | 3 | 13 | 6 |
| a disk that is empty, old, corrupt or gone | 32 | 43 | 40 | 41 |
| power lost: one machine, all, or etcd | 4 | 4 | 0 | 2 |
| of these, while blocks moved | 58 | 35 | 0 | 0 |
| of these, aimed at the output's writer | 11 | 0 | 0 | 0 |
| replays, rollbacks, pauses | 68, 83, 13 | 49, 74, 5 | 43, 50, 11 | 54, 42, 4 |
| longest stall, and wait for status (s) | 11.7, 1.5 | 9.4, 1.5 | 9.3, 1.4 | 17.7, 1.4 |
| the checker's verdict | passed | passed | no breach | no breach |

**Swap rounds needed a lane of their own.** The cost model chose them for no job of the two series, so the lane `drills` was added. Each of the last
two columns is the sum of three series of that lane, which ran side by side. The checker found no breach in any, but passed none, since each had fewer than
100 faults and moved no blocks. Their two losses of power are one loss on all machines, which met two running jobs. The stall of 17.7 s was a partition of 15 s.

Our first guess at the load was wrong: with 32 blocks, the model kept the tree even at 30 ms. With 16 blocks, it chose one swap round of 16 in 42 jobs. After that
choice, 26 of them recovered from a fault, with 18 replays and 28 rollbacks, and every answer was the reference's. No job took two swap rounds in one merge, or a swap round after a level of the tree.

A first look at the first series showed breaches in one job. The copy of one machine's record had been cut short, as the tool that unpacked it reported.
With the whole copy they were gone. No series was run again.

### What the check covers

| promise | from | verdict |
| --- | --- | --- |
| A merge, a scan or a gathered list takes every block once and in order | promises 1 | kept. With swap rounds, only the drill's answer shows it |
| Floating-point sums follow one fixed tree, and loops and conditions follow merged values | design | kept, without swap rounds |
| A committed round survives one failure, is never taken back and is not run again, also after a loss of power | promises 2 | kept |
| A machine with an old, empty or corrupt disk restores no wrong state, and its status takes nothing back | promises | kept |
| Input that is not re-readable is saved before round 1, and other input is never shown as a commit | design | kept |
| Two machines can give the result again, or the job says that only one can | promises | kept |
| A block gets exactly the messages of its round, and a quiet loop calls only blocks that received some | promises 3 | kept |
| A callback that is not deterministic causes a rollback, and no mixed answer | promises | kept. Replay noticed a difference in four jobs, all of that kind |
| A job without some blocks pauses, names them, goes on by itself, and gives no partial answer | promises 4 | kept, in 33 pauses |
| Once faults end the job finishes, no fault crashes a process, and status answers within 2 s | promises | kept |
| Each window's cells come once, and a merge along axes takes its own group in order | windows | kept |
| A CSV table has each row once and in order, whatever fails, the writer and the coordinator included | output | kept. Each of the three inputs of the census gave one catalog, which passed the reference |
| A NetCDF field has each cell's value | output | kept: 156 files of labels had the same values, which passed the reference |
| A file has its name only when it is whole and the job is done, and outlasts a loss of power | output | kept |
| A job that ends well removes its temporary files | output | kept: a search of every machine after each of the two series found none |
| Only a fault gets a machine evicted | implied | not checked by the checker. No machine was evicted for slowness, against 33 before, and no replay or rollback came over 20 s after a fault. But faults were seldom that far apart, and no series ran without them |

### What it does not cover

- Any later commit. aedf8a4, which came soon after, changes how the coordinator tells the output's replicas their ranks.
- That a checkpoint taken *during a replay* is right is covered only as far as chance had one restored. Nothing counted those, or the takeovers that fell while output was being written.
- From the design: that there is no barrier and nothing is all-to-all, the bounds on memory, the cost of `--commit auto`, that unchanged state is not sent again,
  that replay runs only the lost blocks, that a pause names *exactly* the missing blocks, and that a slow machine sheds its blocks within a second.
- From the promises: full links (none was capped this time), black holes, a partition from the ledger, full and slow disks, spilling and a lack of memory, callbacks that hang or crash,
  the lengths of quarantines, SIGTERM, clocks that jump, damaged or changed input, refusals, shared file systems, the directory ledger, and everything about other accounts.
- From the output: Zarr, NetCDF tables, fields along a loop, a folder that all machines see, no room for the file, and the replacing of an earlier file.
- Python, Slurm, real models' files, more than two workers on a machine, more than 16 machines, and speed.

[The audit's page](audit-on-separate-machines.md#promised-but-left-to-other-tests) and [the promises](../../docs/promises.md) name the tests for most of these.

## A third check, after detection, the election, joining, placement and publishing were redesigned

A reviewer who wrote none of the code checked **75ec6d93** on one host, in network namespaces, with the checker unchanged since 8436f47. All runs
shared eight cores of a busy host, often two runs at a time. **No promise was broken. One run failed, because the tests could not inject one of their faults.**

| | single jobs | series: cells, bulk | series: windows, files | output campaign |
| --- | --- | --- | --- | --- |
| seeds | 0 to 9, and 13 | 1 | 5 | 1 to 57 |
| recording jobs, censuses, drills | 8, 3, 0 | 7, 274, 68 | 13, 146, 0 | 57 that write a table and a field |
| callbacks recorded | 1,068,238 | 325,978 | 568,029 | |
| **faults** | **174** | **149** | **120** | **523** |
| deaths: a kill, a hang, or two at once | 27 | 32 | 29 | 60 |
| a machine or its node pauses | 10 | 17 | 11 | 48 |
| a worker killed or stopped | 12 | 15 | 14 | 44 |
| partitions of every kind, and resets | 63 | 43 | 25 | 145 |
| a disk that is empty, old, corrupt or gone | 43 | 37 | 36 | 52 |
| everything killed | 9 | 5 | 5 | 15 |
| an etcd member or the quorum lost | 10 | 0 | 0 | 84 |
| a full or slow disk, or a clock that jumps | 0 | 0 | 0 | 75 |
| of these, while blocks moved | 31 | 74 | 38 | not counted |
| replays, rollbacks, pauses | 53, 69, 15 | 57, 82, 12 | 54, 107, 4 | 174, 110, 13 |
| takeovers | 54 | 45 | 38 | 113 |
| longest stall, and wait for status (s) | | 24.9, 1.5 | 19.7, 1.5 | |
| verdict | passed | passed | passed | passed, with the injector repaired |

The checker still rejects all 63 doctored records, each for the right reason. The timed form of `test_limits.py` passed, three tests at a time.

### Two defects of the tests

1. **The first run of the output campaign failed: 12 of 27 jobs, after 179 faults.** Since 17ebd8b2 a partition also matched UDP, and `nft` refuses to reset
   that. All 12 ended there, before their answers could be checked; the other 15 were right. `faults.sh` draws the same fault, and no test of `make test` did.
2. **The series' partitions dropped only TCP**, so the new probes passed through them. That holds for both series above. The single jobs and the campaign cut UDP too.

8b8c81ae repairs both. The reviewer, who did not write it, found it as strict, and ran the campaign once with it, from the same first seed and with the same
programs. That is the last column. No series has run with the second repair.

### Where the runs departed from the recipe

- The first single jobs began before `libshim.so` was built. So nothing held back the census of seed 3, which ended before any fault. Seed 13, of the same kind, was added.
- The files of the second series were smaller than usual (8,4,256,512), and were deflated with Python, since the host lacks `nccopy`.
- Its checker would have taken too long over 178 files of labels, and was stopped after the jobs had ended. It was run again on the same record, and asked the
  reference once for each distinct set of values, of which there was one. The exit statuses of the lanes' own scripts were lost by that.
- `campaign.py --output`, which is all that `faults_output.sh` runs, was called from a script that kept the folders of good jobs, so that their leftovers could be counted.

### The verdicts

| promise | from | verdict |
| --- | --- | --- |
| Killing, pausing, cutting off or restarting a machine may cost time, never a right answer | README, promises | kept |
| A merge takes every block once and in order, and floating-point sums follow one fixed tree | promises 1, design | kept |
| What is confirmed as saved is never lost: a commit survives one failure, is never taken back, and is not run again | promises 2 | kept, but no unsynced write was dropped |
| A machine with an old, empty or corrupt disk catches up before it answers | design, promises | kept: it restored no wrong state, and its status took nothing back |
| It also catches up before it votes | design | seen only by the outcome: no takeover lost a commit. No etcd member came back with a bad disk |
| A block gets exactly the messages of its round | promises 3 | kept |
| A job without some blocks pauses, names them, goes on by itself, and gives no partial answer | promises 4 | kept, in 31 recorded pauses |
| Input that is not re-readable is saved before round 1, and other input is never shown as a commit | design | kept |
| Two machines can give the result again, or the job says that only one can | design, promises | kept |
| A callback that is not deterministic gives no mixed answer | promises | kept |
| Once faults end the job finishes, no fault crashes a process, and status answers within 2 s | promises | kept |
| Output is complete or absent | promises | kept. The series saw CSV tables and NetCDF labels as they appeared. The campaign read CSV, NetCDF and Zarr, in shared and separate folders, but only at the end |
| A job that ends well removes its staging area | output | kept: **no `.blockwork-*` was left by the 72 good jobs** of the two campaigns. The series' disks were not searched |

### What it does not cover

- Any later commit. 11f13224 already changes `src/api/run.cpp` and the writers of output.
- Separate machines, a real loss of power, and more than eight machines. So nothing that begins only at a larger size was run, such as a third replica of the output.
- Whether a healthy machine was evicted, how soon a death is noticed, and which side of a partition goes on. No series ran without faults.
- Object stores, as input, output or ledger; faults of the directory ledger; Python; Slurm; real models' files; and speed.
- Black holes, spilling, callbacks that hang or crash, quarantines, damaged input, refusals, other accounts, and the design's bounds on cost and traffic.
