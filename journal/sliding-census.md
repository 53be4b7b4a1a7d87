# The census slides, and so does labelling with tracks

2027-01-08.

## The problem
All machines entered and left each window together. On 256 machines the analysis took over twice the median machine's processor time, and a death
every 2.5 s among 12 made a census 2.6 times as long. [Tuning the length of windows](window-length.md) had been tried three times.
The engine can now [slide](../docs/sliding.md). That needs tracks that cross windows which know nothing of each other, and a layout for such windows.

## Tracks across windows
A region's entry is the id of its track, or a pointer to its ancestor in an earlier snapshot. Following pointers is associative.
So one function serves three times: the rounds of a window lead each track back to its first snapshot, the join leads it into the last snapshot
of the window before, and the scan gives the ids there. Labelling inside `each_window` has the same rounds, and differs in a few branches.

| question | choice | why |
| --- | --- | --- |
| what a seam holds | each block's packed runs, and the collector's map from components to regions | Runs that carried their regions would need one more round, back from the collector. |
| a window of one snapshot | the join reads its own runs from its own seam | They are packed and kept once, and unpacked twice. |
| a break in time, or an end of the record | no seam is made | No track crosses there. |
| the scanned value | a plain vector of 64-bit entries | Equal values then have equal bytes, which the dealer's hashes need. It is serialized about ten times for each window. We estimated that packing it would cost 7% of a census of one level, and did not build that. |
| what waits for the carry | finished rows without their tracks | Sums have an area for each level, so they are several times as large. The collector makes the rows. |
| where `--schedule` applies | to a merge of the totals within each window | The merge at the end of the job is gone. |
| land that has become a number | the last window refuses it, from the carry | No catalog is published without that window. |

## The layout
All figures below are from four cores of a host whose load average was between 55 and 110, so wall times are rough.
Processor times are medians of two runs, of user time alone, in seconds, with `--smooth 8`.

| option | load | result |
| --- | --- | --- |
| one worker for each window; four that share it | 8 snapshots of 42 x 2400 x 3600, in 8 x 8 blocks | 5.7 s of wall time; 9.0 s. Both used 10.8 processor seconds |
| the same | 128 snapshots of one level | 2.9 s of wall time; 5.7 s |
| batches of 2^21, 2^23 and 2^25 cells | 32 snapshots of 16 x 1200 x 1800 | 3.57, 3.33 and 3.28 |
| batches of 2^21 and 2^25 cells, which are one level and four | 8 snapshots of 42 x 2400 x 3600 | 9.74 and 9.64 |
| windows of 2^19, 2^21 and 2^23 cells | 8,000 snapshots of 180 x 360 | 3.00, 2.89 and 2.72 |

Workers that share a window wait for each other in every round, which a busy host makes dear. So each has its own for as long as the memory allows.
Then the workers of a machine share one, then machines do, and only then are chunks split. A window has at least 2^21 cells. Four times that would save 6% on
tiny snapshots, but would leave small jobs with too few windows to deal. The layout of a long record no longer depends on the number of machines.

That made the weights of blocks needless, with the sample of the sea that they came from, and also stripes, groups, and every rule that lengthened windows for the number of workers.

Two rules were added after the first version.

- The dealer forms teams of machines only once it has timed a window, so a record of one snapshot began on one machine. With fewer windows than machines, the census now asks for teams from the start.
- Machines that are dealt different windows do not share what they inflate. So the default blocks give every chunk the same number of rows, even the short last one of a file, and no window ends inside a chunk.
  A `--window` or `--blocks` that does end there makes each such machine inflate the chunk.

## Against windows
*Windows* is `each_window` with the same kernels and reader. The release is 7dd1fa42. There are four machines of one worker, and one hangs in round 3.
These are wall seconds: the median of three alternating runs, and the worst.

| load | the release | windows | sliding |
| --- | --- | --- | --- |
| synthetic, 8 x 21 x 2400 x 3600 | 2.96, 3.22 | 1.91, 2.17 | 1.84, 1.92 |
| synthetic, 96 x 1 x 2400 x 3600 | 2.88, 3.13 | 1.80, 1.93 | 1.74, 1.75 |
| deflated slices, 8 x 3 x 2400 x 3600 | 1.97, 2.60 | 1.47, 1.50 | 1.23, 1.76 |
| the same in Zarr | 1.48, 1.83 | 1.09, 1.15 | 1.06, 1.13 |

On two machines of two workers, with no death:

| load | windows | sliding |
| --- | --- | --- |
| deflated slices | 1.29, 1.29 | 1.41, 1.69 |
| Zarr | 1.60, 1.65 | 1.72, 1.80 |
| 200 x 1 x 720 x 1440, plain | 0.78, 0.84 | 0.65, 0.70 |
| the same in two files, in deflated chunks of 37 snapshots | 2.34, 2.43 | 1.68, 1.72 |
| one snapshot of 42 x 2400 x 3600 | 0.93, 1.00 | 0.68, 0.82 |

Sliding lost on the first two of those, where its system time was 0.9 s for 0.6. Each worker has its own chunks in hand, so we think that it touches more fresh memory.

[`bench/sliding.py`](../bench/sliding.py) has the targets. These are single runs on four nodes, with shorter records than it takes by default, so they show only the direction.

| case | windows | sliding |
| --- | --- | --- |
| beside each machine's share as a job of its own | 1.20 times | 1.05 times |
| a silent death and a new machine every 2.5 s | 15.7 s for 12.3 | 9.9 s for 9.6 |
| one machine with three rivals for its core | 15.9 s for 10.8 | 11.0 s for 9.4 |
| until a late machine has worked for 0.2 s | 0.39 s | 0.31 s |
| the longest wait for a commit | 1.00 s | 1.05 s |
| with commits, and with none | 11.3 s, 10.6 s | 8.8 s, 9.1 s |
| one snapshot in 40 is about 45 times as busy: scattered, and all first | 7.7 s, 8.9 s | 7.2 s, 5.5 s |

## Wrong guesses
- We expected the fault tests to need only new round numbers. They hold a job back by rationing what workers send to each other, and a census that slides sends nothing of that kind, so it had ended before the fault.
  They now also ration the results that workers give to their nodes.
- We expected a death always to show in `blocks_moved`. In the demo, idle machines had duplicated all of the dead one's windows before it was evicted. Duplicates now count too.
- The second copy of a commit's seam went to the machine of the next segment, to spare a new connection. In a partition of two halves, one then had both copies of the seam and the other
  both of the rows, and the job stayed paused. That copy now goes halfway round the members, as those of blocks do.

## On an idle host
`bench/sliding.py` ran three times at 213d55a9, on an idle host with 32 virtual cores (Zen 3). Each machine has one core, and a run takes 30 to 40 s.
Every catalog had the bytes of the undisturbed one.

| case | the three runs | target |
| --- | --- | --- |
| 24 machines, beside each one's share as a job of its own | 1.16, 1.10, 1.00 times | 1.1: met in two runs of three. The shares alone took from 33.5 to 38.3 s, so the host's noise is as large as the effect |
| a silent death and a new machine every 2.5 s, among 12 | 1.08, 1.06, 1.09 times | 1.25: met |
| one machine of eight at a quarter of its speed | 1.10, 1.09, 1.06 times | 1.15: met |
| from a late machine's start until it has worked for 0.2 s | 0.28, 0.28, 0.27 s | 1.2 s: met |
| the longest that finished work waits for its commit | 1.35, 1.36, 1.38 s | 5 s: met |

The cost of commits came last, and our time limit cut it off in all three. The rival, windows with spare machines, was never ported, so sliding
has been compared only with plain windows. On 256 machines that rival once took [35 s](full-size-on-256.md), where sliding takes [18](sliding-on-256-machines.md), but with quicker kernels.

## Beside the release
Both builds ran in turn, three times each, on such a host. Every census went through a silent death, and every answer was right.
The 3 TB ran at 32112a3a, with the command of [the last such measurement](after-the-watchers.md#the-full-size), and always had the digest `fdb36a60f52be31e`.
The smaller loads of that page ran at df16dd20, on a host with only AVX2. The gains are those of sliding and of the new kernels together.

| load | 7dd1fa42, seconds | now | times as fast, by the medians |
| --- | --- | --- | --- |
| the 3 TB | 157.4, 142.6, 144.5 | 91.4, 75.3, 77.0 | 1.88, and 1.59 in processor time |
| synthetic | 39.3, 37.8, 39.3 | 24.6, 26.0, 22.1 | 1.59 |
| rows | 6.35, 5.72, 6.02 | 4.04, 4.59, 3.40 | 1.49, where 2.5 was wanted |
| deflated | 4.01, 3.11, 3.06 | 2.34, 2.27, 2.08 | 1.37 |
| zarr | 3.06, 3.09, 2.83 | 2.73, 2.71, 2.41 | 1.13 |
| commits | 17.1, 18.8, 16.0 | 14.0, 16.6, 13.3 | 1.22 |
| tiny | 6.10, 7.01, 4.75 | 5.87, 6.16, 5.72 | 1.04, within the noise; it was 1.14 last time |
| trivial | 0.12, 0.13, 0.10 | 0.09, 0.09, 0.08 | 1.3 |
