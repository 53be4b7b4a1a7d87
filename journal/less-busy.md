# Less fresh memory and less traffic for each snapshot

2027-01-05

## The problem, and how we knew
The census on separate machines [takes as long as its busiest machine is busy](spare-machines.md), so we profiled one of 32 machines of one core with 16 workers. Of its 10 s for four snapshots, 1.3 s
prepared fresh pages, and about 1 s went to the network's tunnel and to TLS. It received 93 MB, although no snapshot was cut.

## What we changed
**No huge pages in a job with windows** (b2f95ede). Every timeline had a stall of 0.7 to 0.9 s after round 15. A worker [moves a small heap to huge pages](worker-speed.md) after 16 rounds, which was meant
to leave out the census, when that had 9 rounds. It now has 200, and each of 16 workers has a small heap. So the machine copied nearly all of its memory into pages that the host had yet to supply.

**Runs are packed against the row before** (7f96baa5). To follow tracks, each block sends all of its runs of cores to the block with the next snapshot: 5.1 million for a snapshot, at over 3 bytes each.
A run mostly lies within a few cells of one in the row before, and then takes one byte. The mean is now 1.27 bytes. The tracks that a collector sends to up to 7 others in each round of pointer jumping
took 8 bytes for a region, and now take 1.3 for one that still points to an ancestor.

## The figures
These are 130 snapshots in five windows on the 32 machines, with one run for each figure ([raw figures](../bench/figures/scale-spare-machines.csv), batches e and f). We did not time the two changes apart.

| seconds | before (aab2a50e) | after (7f96baa5) |
| --- | --- | --- |
| until the analysis is done: undisturbed; through a death in round 5 | 17.4; 18.2 | 15.9; 15.9 |
| the median machine is busy | 12.9; 14.2 | 12.1; 12.0 |
| of which the job's processes are in the kernel | 1.9; 2.1 | 1.5; 1.4 |

A machine now receives 39 MB for five snapshots.

## What gained nothing
- **Time slices of 30 ms** for workers that share a core (9f04d99e). They won three pairs of runs by 0.5 to 0.8 s, and then lost two pairs in the opposite order by 0.1 and 0.6 s. We removed them.
- **Batches of 2 levels** touch a third less memory, but took 22.0 s against 20.3 and 20.9.

## What is left
**Sixteen workers on one core cost a fifth.** At 83457a6a, 128 snapshots took 16.4 to 17.5 s with 16 workers on each machine, 15.4 s with 4, and 13.4 and 13.7 s with one, which is the default for one core.
Part of that was the huge pages: now 130 snapshots take 16.2 s with 16 workers, and 14.4 s with 4. We did not leave workers without blocks, since a user who asks for more workers than cores may have callbacks that wait.

The rest of the profile is spread out. Smoothing takes 17% of the busy time, making up the ocean 10%, labelling the runs 6%, and the first touch of memory 5%.
