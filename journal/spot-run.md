# A small copy of the 32-year run, and what it showed

2027-01-08.

## The problem
The target is a census of 11,688 daily files on 64 spot machines of 8 cores, in 1.25 times its floor and with 1.1 times its bytes. Notices, going back and the lasting copy had each been tested on windows
of a fraction of a second. In that run the store is the limit, and **a window takes 12 s,** most of it waiting.

`bench/years.py` keeps that proportion: 16 machines of one worker, 23 files for each, and a store that needs 300 s for them, with 30 to 100 ms for a request. Four machines get notice at 75 s. Two, with the coordinator,
fall silent at 150 s, and the rest at 225 s. Twelve new ones come at 285 s. The ledger, the lasting copy and the Parquet catalog are in a bucket. The floor is measured, by `download_floor`.

## Every run
All ran on four cores of a host whose 32 cores had a load of 30 to 200. Each row is one run, so the difference between rows 3 and 4 is not established. Every catalog had the values of an undisturbed census on one machine.

| run | a day's cells; a worker's memory | seconds; floor | times the floor | times the bytes | seconds lost to the start; notices; burst; new fleet and end | a commit's seconds: median; worst |
| --- | --- | --- | --- | --- | --- | --- |
| 1. short, before | 7 x 1023 x 4320; 300 MB | 153.6; 115.9 | **1.33** | 1.064 | 9.2; 5.4; 8.0; 31.1 | 0.6; 1.8 |
| 2. full, before | 14 x 2041 x 4320; 2 GB | 441.2; 360.1 | 1.23 | **1.102** | 13.1; 7.8; 6.5; 55.4 | 1.2; 10.8 |
| 3. full, before | 28 x 1023 x 4320; 1 GB | 401.8; 360.1 | 1.12 | 1.068 | 8.1; 1.8; 3.2; 29.4 | 2.0; 6.1 |
| 4. full, with both changes | the same | 395.0; 360.1 | 1.10 | 1.054 | 6.9; 3.4; 1.8; 23.8 | 0.2; 7.1 |
| 5. short, with both changes | 7 x 1023 x 4320; 1 GB | 123.6; 100.1 | 1.24 | **1.113** | 4.8; 1.9; 1.8; 15.6 | 0.2; 1.4 |

- Run 1 had too little memory to read ahead, which was our mistake: a batch does not shrink with the number of levels. Its floor was measured on starved cores too. Against the store's rate it took 1.54.
- Run 2 needed about 13 GB, so the benchmark now has half the surface. That shape is also easier, since a machine that goes has read less ahead. Run 2 was not repeated after the changes.
- Run 4 was of a build whose command and unrelated algorithms were not optimized. It made 24,571 requests of 2.4 MB on average for the input, where the floor made 16,560, and 22,896 for the ledger, the copy and the catalog.
- Losing every machine lost one commit in runs 2 and 3, which was 0.7 s and under 0.1 s old, and none in the others. In the first four, the new fleet had its work 6 to 7 s after it was started.

## A notice could lose computed windows
A machine could get rid of a window only by a commit, and that needs every earlier window. Some of those had just been taken from the queues of the leavers, and lay two turns, or 26 s, ahead.
In run 2 three of the four leavers ran out of time and were evicted with their windows. The benchmark called that sound, since it counted only rollbacks. In run 3 the turns happened to fall well.

| option | verdict |
| --- | --- |
| a longer grace | The cloud sets it, and one slow window outlasts any |
| let leavers work off their queues | That takes two turns too |
| commit windows beyond a gap | A commit would no longer be one seam and one carry |
| **donate the computed window to a machine that stays** | chosen. It is one more kind of value in the exchange of seams, and acceptance does not change |

Only the last was built. The dealer remembers nothing of a donation: an attempt has a donor for as long as a leaver reports that segment as computed. The donor first compares its input, since no commit will ask it to.
By itself, in the story `AMachineWithNoticeDonatesWhatItCannotCommit`, it brings the windows loaded from 371 down to the record's 320. In run 4 five windows were donated, and all four leavers were gone in 9 s.
Of 8,000 simulated seeds with notices, 720 dealt a donation, and none failed. A window that a team has shared, or whose steps have written pieces, is not donated.

## A commit waited for every reader's batch
Each machine that has worked on a prefix must run a short task for its commit, and joins and folds are short tasks too. They run between callbacks, and the census's read step blocked for a whole batch.
In run 2 a checkpoint of 31 more days had been open for 7 s when the burst came.

| option | verdict |
| --- | --- |
| skip the comparison for input in a store | Joins and folds would still wait |
| a spare worker for short tasks | It costs a process on each machine |
| run short tasks inside the reader's wait | Callbacks would be entered inside callbacks |
| **put the read step off while its chunks are on their way** | chosen: `Job::read(work, awaits_input)` |

The median commit fell from 2.0 s to 0.2 s, to which donations add nothing. The worst did not fall. We suppose that it met a chunk for which the cache had no room, as such a read still blocks.

It costs nothing that we could measure where the processor is the limit. These are the seconds for 40 days of run 2's shape at 1,000 MB/s on one machine, taken alternately. The first series has the half-optimized build, which looked like a loss of 10% until it was built properly.

| build | first series | second series |
| --- | --- | --- |
| before, always optimized | 10.9, 9.8, 9.8 | 13.2, 11.8, 12.0 |
| after | 11.0, 10.7, 11.4 | 11.4, 12.1, 11.0 |
| after, but the step is never put off | | 11.0, 12.7, 12.1 |
| after, with huge pages made before the request, as until 3c7af03a | 12.0, 16.4, 11.0 | |
| after, with huge pages made at the first byte | 10.7, 11.3, 10.5 | 11.5, 12.7, 10.6 |

We had suspected 3c7af03a of a loss of 8% on this input. Undoing it gained nothing, and the last row is within the noise, so neither was kept.

## A wrong lead
A census of 512 snapshots with `--window 32` on 16 machines makes no commit. It has one window for each machine, and all were accepted within the last 0.7 s of 12, so there never was a prefix to save. With `--window 8` it makes three.

## What is left
- **For up to a minute after a loss, the commit lags by 30 windows more than usual.** In run 4 it stood at 98 days at 120 s, and at 127 three seconds later. Had all machines gone then, the bytes would have been about 1.13.
  A lost window goes ahead of its new machine's queue, so both are late. We also suspect that the chunks read ahead for the displaced window leave the other no room to read ahead. Neither is traced.
- The ranges average 2.4 MB, and 5 MB are wanted. Each file needs several small requests for its header and index.
- Publishing takes 3 s after the last window, and so does the start.
- In run 1 the machine that wrote the catalog ran short of memory, and spilled states.
