# The 3 TB on 256 and 481 machines, but not on 1,000

## The questions, written before the runs
The sliding census has met at most [256 separate machines](sliding-on-256-machines.md), and its dealer, its writer and its way into a bucket have all changed since.
The targets name 256 and 1,000 machines, and on one host neither a link nor a first packet costs anything.

1. Is the CSV there after 15 s on 256 machines, and how does that compare with version 0.1.0 on the very same machines?
2. Is it there after 15 s on 1,000, and is a Parquet file in a store of several servers there after 8 s?
3. On 1,000, what does it cost if the coordinator, the writer or a twentieth of all machines die, and is the catalog still right?
4. What does each run wait for? Every machine samples its processor and its link twice a second.

Added after the runs on 256: no cluster of more than 500 machines was available. So we put questions 2 to 4 to 500, with the ledger and the store among them.
**So this version has not run on 1,000 separate machines.**

## Every run
Commit 8a484968, on virtual machines with one core and four workers each, three more for etcd, and 16 of 8 cores for MinIO. Their traffic goes through tunnels that use their own cores, and their speeds vary.
Each row is one run, in this order, and its times are seconds from the start of the last machine's command. Every death was silent, and struck during the analysis. [The records](../bench/scale/timings-full.csv) have more columns.

A trivial census to Parquet came first at each size, and took 4.7 and 4.3 s. It loaded the program and opened the paths to the store. Runs followed each other closely, so some paths were still warm.

| machines | build | catalog | what dies, and when | the job begins | the analysis is done | the catalog is there | the last machine has gone | the median machine's processor time |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 256 | this | CSV | m7, 3 s | 0.7 | 12.5 | **18.1** | 18.6 | 8.4 |
| | 0.1.0 | CSV | m7, 3 s | 0.8 | 29.7 | 57.8 | 59.3 | 14.1 |
| | this | CSV | m7, 3 s | 1.0 | 12.2 | **17.3** | 17.5 | 8.0 |
| | 0.1.0 | CSV | m7, 3 s | 0.9 | 29.0 | 56.3 | 57.4 | 13.9 |
| | this | CSV | m7, 3 s | 0.9 | 12.1 | **18.0** | 18.3 | 8.1 |
| | 0.1.0 | CSV | m7, 3 s | 0.9 | 28.6 | 61.0 | 62.1 | 14.0 |
| | this | Parquet | m7, 3 s | 1.5 | 15.4 | 18.4 | 21.4 | 8.3 |
| 481 | this | CSV | m7, 3 s | 0.7 | 8.2 | **19.0** | 19.6 | 4.8 |
| | this | Parquet | m7, 4 s | 1.5 | 10.4 | **13.6** | 17.4 | 4.9 |
| | this | CSV | m7, 3 s | 0.7 | 9.0 | **18.2** | 18.5 | 4.6 |
| | this | Parquet | m7, 4 s | 1.3 | 11.7 | **47.4** | two were ended at the script's limit of 50 | 5.0 |
| | this | CSV | m7, 3 s | 1.0 | 8.2 | **19.4** | 19.9 | 4.6 |
| | this | Parquet | m7, 4 s | 1.3 | 10.8 | **13.6** | 16.9 | 4.6 |
| | this | CSV | the coordinator, 4 s | 1.0 | 9.0 | 18.0 | 18.3 | 4.5 |
| | this | CSV | the writer, 5 s | 0.9 | 8.8 | 29.4 | 29.8 | 4.7 |
| | this | CSV | 25 at random, with the coordinator, 5 s | 1.2 | 10.5 | 20.8 | 23.3 | 4.7 |
| | 0.1.0 | CSV | m7, 3 s | 1.3 | 20.3 | 93.1 | 95.5 | 9.5 |

**Every catalog was right.** Each CSV had the known digest, `fdb36a60f52be31e`, and so had each Parquet file once DuckDB had printed it as a CSV.
Snapshots 700 and 701 of the first catalog are those of `reference/census.py`: 76,001 eddies in 40,132 tracks. No run had a rollback, and no healthy machine had to join again.

## The answers
1. **No: 18.0 s, where 15 were wanted.** That is 3.2 times as fast as version 0.1.0. It is no better than [the 17.8 s of 9b558fe6](sliding-on-256-machines.md), but these machines were slower:
   version 0.1.0 needed a third more processor time on them than on those. We did not run 9b558fe6 here, so what the changes since then gain is not measured.
2. **Not on 481: 19.0 s to the CSV, and 13.6 s to Parquet, with one run of 47.** The CSV comes 4.9 times as soon as that of version 0.1.0. It gains nothing from more machines, so we expect 1,000 to miss 15 s too.
   They would save Parquet about 2.5 s of computing, which would not bring it to 8 s either.
3. The coordinator's death costs nothing that shows, and a twentieth's about 2 s. The run in which the writer died took 10 s more, but not mainly for that reason.
   Its successor was chosen after 1.5 s, and then its host withheld 11.3 s of its core, where other writers lost 2 to 3.

## What the CSV waits for
**It waits for the first rows until about 6 s, and then for the writer's one core.** From then on that core is never idle. It takes in 1.2 GB, and the other machines have long finished.

| the writer's seconds, in three runs | 256 machines | 481 machines |
| --- | --- | --- |
| in user mode, with the tunnel's process | 4.4 to 5.2 | 5.4 to 6.0 |
| in the kernel | 4.4 to 5.2 | 4.5 to 5.5 |
| withheld by the host | 1.7 to 2.2 | 2.0 to 3.2 |

All three runs of a size had the same machine as their writer, so the two columns may only compare two machines. The first needed 4.2 s just to receive as many bytes, and 3.3 s to write and sync the file.
So the writer is within 1.7 times of what its machine allows, and there is more to gain at the start.

The first windows are accepted after 3.2 to 3.9 s. But the prefix then stayed among the first ten windows until 5 to 7 s. That is where m7's first window should lie, which would make our death close to the worst one.
What would come next is to make the first windows short or to run them twice, so that rows flow from 2 s on. With the same writer that would give 13 to 15 s.

## What Parquet waits for
These are the seconds of the last such run. The store's 128 cores were busy for 230 s in all, and the writer's for 2.7.

| until | for what | what would come next |
| --- | --- | --- |
| 1.3 | the start, which the requests to the bucket lengthen by 0.6 s | make them while the first window is computed |
| 6 | two turns of computing, with 99% of the machines busy | more machines |
| 10.8 | the last windows. From 8 s on, at most 1% of the machines are busy. With a CSV this ends 2 s sooner, of which 0.6 s is the start | trace it. We suppose that pieces are made and stored only once the prefix has reached them, nearly all at once |
| 13.6 | the last parts, the footer and the completion of the upload | fewer requests in series |

**In the run of 47 s, the writer made most of the file's parts by itself.** It received 1.8 GB and sent 1.6, on a full core from about 16 s on, while the fleet and the store idled.
That is [the fallback for errands](parts-by-errand.md) that fail or stay unanswered. No event says why it was taken, and the store logged no error, so we do not know the cause.
One guess is that many errands failed at once, since a node that has failed one is asked for no more. The fallback should be noted in the log, and the writer should try the fleet again.

Over a whole run, the busiest member of etcd used a third to a half of its one core, at both sizes. The coordinator used up to about half of its own.

## Beside the first working version
153a436 has no windows, so this is a 64th of the job: `--synthetic 16,42,2400,3600 --seed 91 --smooth 8 --blocks 16,1,8,8`, or 46 GB. It ran as 4 local machines of 2 workers,
on one of the store's machines while the store had next to nothing to do. The builds took turns. All found the same 514,973 eddies, with the same ids, tracks and numbers of cells.

| seconds | 153a436 | 0.1.0 | 8a484968 | times as fast as 153a436 |
| --- | --- | --- | --- | --- |
| undisturbed | 14.8, 12.2, 13.7 | 6.9, 7.0, 7.5 | 5.1, 4.6, 5.3 | 2.7 |
| with `--freeze m1@1` | 15.3, 17.1, 15.5 | 9.3, 9.4, 8.4 | 6.3, 6.3, 5.5 | 2.5 |

## Wrong guesses
- That nearly twice the machines would bring the CSV somewhat sooner. The rows begin hardly earlier, and the writer is no faster.
- That an early death is as good as any for a measurement. One in the first turn seems to hold up all of the output.
