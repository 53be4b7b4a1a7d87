# The 32 years at full size

## The questions, written before the runs
[The small copy](spot-run.md) had 368 files, 16 workers and a store of 190 MB/s, all on one host. One host cannot inflate 25 GB/s, nor hold 512 workers' windows.

1. What can one server send, and one machine of 8 cores receive, through these machines' tunnels? That decides how many servers and levels the run can have. Three machines answer it.
2. Do the scripts work on separate machines, and does a machine of 16 GB keep up with days of 50 levels? Eight machines and two servers answer it.
3. With all 11,688 files on 64 machines, through all losses, is the census within 1.25 times its floor and 1.1 times its bytes? What do the start, the commits, the lasting copy and
   the publishing of some hundred million rows cost at that size, and is every row right?
4. Added after the first run on eight machines: if a machine's workers share each window, is less fetched twice, and what does that cost on 8 idle cores? Does the new join publish in seconds?

## The setting
The machines are virtual, and their traffic goes through tunnels that use their own cores. **A machine of 8 cores received 320 to 420 MB/s,** with 2 to 4 cores busy, and one of 2 cores sent up to 550.
The 40 machines that are left after the burst could thus never take the 25 GB/s of the target. So we kept the whole input, and held the store to 12 GB/s.
That makes the floor 622 s where the target has 345, **which halves the weight of every fixed cost.**

- The input is 11,688 files of 50 x 2041 x 4320 cells in deflated int16 chunks of (1,7,341,720), or 6.74 TB. Three synthetic days repeat under rising dates, but every file is fetched and computed.
- 32 servers of 2 cores each send 375 MB/s, after 30 to 100 ms for a request, and at most 80 MB/s on a connection. The ledger, the lasting copy and the catalog pass through them to MinIO, on 8 more machines of 3 cores.
- The 64 machines have 8 workers and `--memory 12000M`, which is the default of a machine with 16 GB. They had 32 GB, and used 6.3 at most. The new fleet has new names and empty stores, on hosts of the first.
- The floor is measured on the same machines, on a tenth of the files. We take the rate of the seconds in which all of them were at work, so that no slow machine lengthens it.
- Because the days repeat, an undisturbed census of four days on one machine implies every value of every row, the tracks too. All three catalogs were compared with that, whole.
  The check rejected a catalog with one value changed, for each of the 16 columns, and one with a row too many or too few. Those four days were not put to the reference.

## Every run
Each is one run. The first two have an eighth of the machines and of the store's rate, and 400 days.

| run | commit | workers that share a day | seconds to the catalog; to the last exit; floor | times the floor | times the bytes | seconds lost to the start; notices; burst; new fleet and end |
| --- | --- | --- | --- | --- | --- | --- |
| 1. 8 machines | 802f63dd | 1 | 408; 411; 214 | **1.92** | **1.279** | 4.8; 6.0; 13.2; 173.9 |
| 2. 8 machines | cb6e8209, with that one change | 8 | 243; 245; 214 | 1.15 | 1.040 | 4.9; 2.6; 2.6; 21.4 |
| 3. **64 machines, all files** | 805d9e02 | 2 | 705; 752; 622 | **1.21** | **1.047** | 13.9; 4.4; 18.6; 93.8 |

Run 3 meets both targets. It fetched 7,058 GB in 1,057,437 ranges of 6.7 MB, or 1,800 a second, and made 1,357 listings. The ledger, the lasting copy and the catalog took 117,693 more requests, with 108 GB.
The catalog has 509,514,984 rows in 18.6 GB. The median commit took 0.8 s, and the worst 6.5. All 16 machines with notice were gone within 15.4 s, and lost no computed window. Losing every machine lost no commit.
[The records](../bench/scale/timings-years.csv) have each ten seconds of each run.

**At 25 GB/s the target is not shown.** It would leave 86 s above the floor. Run 3 needed 83 s until the catalog was there, and 131 s until the last machine had gone.

## What the first run showed
**Publishing 631 MB took 128 s.** The store joined the pieces by copying, which the one server of our tests does quickly, and four servers of MinIO with one core each did not. Run 2 has the join in which the fleet sends the parts,
and servers of two cores. It published in 2.7 s, and run 3 published 30 times as much in 5.3 s.

**The commit lagged by 80 to 130 days behind the downloads of 8 machines.** Each of a machine's 8 workers had a day of its own, so a day took 25 s, and the next 8 were being read ahead. Our small copy had one worker on each machine, and could not show that.
By proportion, 64 machines would have fetched 8 to 11% of the input twice. So a machine's workers should share a day. These are the seconds of one machine with 8 cores, which also ran the server, taken alternately.

| workers that share a day | 48 days, as fast as the cores allow | 48 days at 600 MB/s | 64 days, on another machine and an earlier build |
| --- | --- | --- | --- |
| 1 | 27.8, 29.3, 29.7 | 49.4 | 35.6, 37.2 |
| **2** | 29.8, 30.1, 30.1 | 48.8 | |
| 4 | 31.7, 31.8, 31.5 | 49.0 | |
| 8 | | | 55.7, 55.4 |

Sharing costs nothing where the store is the limit, and eight sharers cut the lag to 12 days. But they are half as slow again where the cores are the limit, at much the same processor time. We suspect that few workers then fetch, each within its own share of the requests.
We chose pairs, for 3%: workers share a window that comes from a store until each has at most 2^28 of its cells. It would be better to widen a window only while its workers wait for input. The dealer would then have to learn each machine's width, and we did not build that.

**The scripts had a fault too.** Connections stayed with the server that they had first drawn, so one of four servers ran at half its rate for a minute. A busy server now closes some connections. Runs 1 and 2 thus differ in the join and in this, besides the sharing. Only the sharing bears on the bytes.

## What the full run waits for
For about 500 of its seconds it waits for the store alone, with 3 of each machine's 8 cores busy. This is where the other 131 s above the floor went.

| seconds | for what | what would come next |
| --- | --- | --- |
| 47 | After publishing, two machines stay until the pieces have been deleted. The other 46 had gone. | Delete many objects in one request. |
| 26 | Each fleet needs 12 to 14 s to begin. Every machine lists the 11,688 files, and its node starts only after 5 to 12 s. | Let one machine list, and begin with those that are there. |
| 26 | 545 days are fetched twice: 370 when every machine went, and the others after the notices and the burst. | Wider windows, as above. |
| 16 | The last windows drain for 10 s, and publishing takes 6. | The same. |
| 16 | The store idles, mostly after the burst. 40 machines then need 300 MB/s each, and three of them were evicted. | See below. |

Two things went wrong, at a cost in time only. Neither is traced.

- **Four healthy machines were evicted for a slow link,** which was rated at 3 to 5 MB/s while it was full of input. All joined again within 17 s. The check of a link should count the input too.
- **The ledger stopped answering twice, on and off, for 40 s and for 70 s.** Both times a new writer was having all earlier rows joined again, in the store that also holds the ledger.
  That caused seven needless takeovers, and the commit fell behind by as many as 950 days. The workers went on, but had all machines gone just then, 8% of the input would have been lost in place of 3%.

## Wrong guesses
- That a machine with more cores has a faster link here.
- That a run with one worker on each machine keeps the proportions of one with eight.
- Our first comparison of the sharing found no difference, because both builds were the same file.
- The message of 805d9e02 gives the lag as 13 to 20 days for each machine. That counted days that had been fetched twice, and it is 10 to 16.
