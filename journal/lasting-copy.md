# A copy that outlasts the machines

2027-01-08

## The problem
A commit was on two machines' disks and nowhere else. In published traces of small spot pools, 23 to 72% of the losses take every machine, and such machines have no disk that lasts. The job then had to begin again.

A store could also be reached only through the node of its name. An independent check killed eight machines whose stores lay whole in one shared folder, and started two. The job paused for good. `blockwork slurm` refused such a resume.

## The choice
The holders of a commit upload its new blobs in the background, and the record then names that copy. A shard that no live machine holds is retrieved by one machine, from the copy or from an absent holder's store, and is then a replica like any other.
[The design](../src/protocol/lasting/README.md) has the mechanism. Only the chosen options were built; the figures beside the others are estimates.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Does a commit wait for its copy? | No | A slow or failing bucket would then stall every job |
| What is an object? | Up to 16 MiB of blobs from one uploader | One for each blob. A census of 65,536 blocks has as many pieces, which is 12 s of all the requests that S3 allows a prefix. Mirroring the stores' own packs copies garbage, and all of it twice |
| How is it named? | By the record's version when its copy began, and a random number | By its hash. A state that comes back would get an old name again, which a stalled sweeper may be about to remove |
| Where is the list of objects? | In an index for each shard or log, inside the objects | In the record, which every machine is sent, and which would grow with each copy. One whole index for each copy of a log costs quadratic time: up to 26 MB a copy for a stripe of 32 years |
| Who reads it? | One machine for each shard, and the replicas of each log | Each machine that restores. That is one hop less, but a thousand machines would read the plan state, and the replicas would still have to be made |
| Is the result copied? | No. New machines give up on its holders, and go on from the last copy | That upload would compete with the publisher at the end of every job, to save a few seconds of work in a rare one |
| How is a bucket kept private? | ChaCha20, with a key from the job's secret | A bucket has no modes. A stream cipher allows ranges, and the blobs' hashes already authenticate them |

## What it costs
[`bench/lasting.py`](../bench/lasting.py) ran a census of 384 x 42 x 600 x 900 synthetic cells on four nodes of one core each. The bucket was versitygw on the same cores, with 30 ms for each request.
These are the medians, and the worst, of three alternating runs. Every catalog had the same digest.

| the copy | seconds | processor seconds | copies | the longest from a commit to its copy |
| --- | --- | --- | --- | --- |
| none | 15.6 (21.6) | 51.4 (58.7) | | |
| in a folder | 15.7 (23.8) | 53.7 (60.4) | 16, of 43 MB in all | 0.03 s (0.09) |
| in a bucket | 16.5 (16.8) | 52.8 (53.7) | 12, of 44 MB in all | 0.15 s (0.17) |

The host was busy with compilers, and runs of one kind differ by far more than the kinds do. So the 3 to 5% more processor time is not a figure to rely on; copying and hashing 44 MB should take about 0.1 s.
The target for the lag is 5 s. It holds only while a copy takes under about a second, so not for a job whose states are gigabytes: that is copied as often as its size allows.

In three more runs every machine was destroyed halfway, and four new ones came 20 s later. They had their work 2.3 s after they were started.

In the simulator, a job of 100 machines wrote at most 12 objects for each copy, which is one for each of its ten stripes, the main log and the seam. Nothing was measured on separate machines, or on a real S3.

## What failed, and our wrong guesses
- **A retrieval could go on for ever.** A refusal of a blob does not say who sent it, and every transfer of the node took it for its own. A restore that asked an empty disk for the same manifest, in the same tick, cancelled the retrieval each time.
  About one simulated run in 150 with a turnover met this. A retrieval now fails only by a message of its own.
- **We used the disk's timeout for a place that hangs.** Two machines waited for it in turn, up to four minutes, before the job even paused. It is now 10 s plus time for the bytes, and counts only if none of the machine's retrievals gets an answer.
- **One machine could not go on from three.** Several machines know input on a local disk by its contents, and one by its inode, so the fingerprints differed. Only the test on real processes showed that. The record now says how the job began.
- **A new fleet idled for 10 s,** which is the wait for machines that come back one by one. It is now skipped once `--machines` strangers are there.
- **Random runs did not catch two planted bugs** in nine minutes. One lets the store delete what is being uploaded, and now has a story. The other records a copy of a lineage that was given up. An independent check gave it a story too.
- The independent check's script reads the last word of a commit's line in the log as its round. In a job that slides, that line now ends with machines' names, so we ran it with that parsing corrected.

## The seven loads and the 3 TB afterwards
We wanted to know whether [notices](notices.md), this copy, [redo](going-back.md) and [the atlas](eddy-atlas.md) had slowed a job that asks for none of them. So [the seven loads](after-the-watchers.md#seven-loads) ran beside the release, in turn, three times each.
The host was a fresh virtual machine of 32 AMD EPYC cores, without AVX-512, that ran nothing else. Every census went through a silent death, and every answer was right. Times are in seconds.

| load | 7dd1fa42 | 62d58c67 | times as fast, by the medians | medians of processor time |
| --- | --- | --- | --- | --- |
| synthetic | 37.77, 37.06, 37.71 | 22.29, 21.47, 25.42 | 1.69 | 9.73 and 6.29 ns a cell |
| rows | 6.29, 5.91, 5.76 | 3.39, 3.38, 3.72 | 1.74 | 15.18 and 8.95 ns a cell |
| deflated | 3.84, 3.05, 3.05 | 1.96, 1.88, 1.98 | 1.56 | 36.70 and 22.88 ns a cell |
| zarr | 2.99, 2.76, 2.92 | 2.48, 2.37, 2.41 | 1.21 | 23.93 and 18.61 ns a cell |
| commits | 16.07, 16.81, 16.46 | 12.33, 12.85, 14.65 | 1.28 | 80.2 and 59.9 s |
| tiny | 5.71, 5.73, 5.53 | 5.70, 4.49, 5.58 | 1.02, within the noise | 82.6 and 83.0 s |
| trivial | 0.11, 0.11, 0.11 | 0.09, 0.08, 0.10 | 1.22 | 0.4 and 0.2 s |

These gains are about those [from before the four changes](sliding-census.md#beside-the-release). Rows still miss the 2.5 that was wanted.

[The 3 TB](after-the-watchers.md#the-full-size) took **94.1, 80.3 and 86.4 s** at 62d58c67, with one recovery each time, and always had the digest `fdb36a60f52be31e`.
That median is 12% above the one at 32112a3a, which took 91.4, 75.3 and 77.0 s on another host. No older commit ran the 3 TB here, so we cannot say whether the host or the code is the cause.
The machine's processors waited for their host's for 37, 2 and 19 s in the series that held these runs, which is the order of the three times.

An earlier comparison, on an idle host that was noisy, had a commit from before these changes and one from after them. They too took turns.

| load | 98f2f911 | f2b90012 |
| --- | --- | --- |
| synthetic | 35.3, 34.0, 30.7 | 32.9, 31.0, 32.1 |
| rows | 6.35, 5.89, 5.03 | 5.85, 5.35, 5.03 |
| deflated | 3.44, 2.73, 2.59 | 3.13, 2.47, 2.29 |
| zarr | 4.62, 3.40, 3.12 | 3.95, 3.11, 2.93 |
| commits | 21.7, 17.0, 16.1 | 17.2, 17.1, 17.1 |
| tiny | 11.5, 7.03, 6.71 | 9.17, 6.96, 6.61 |
| trivial | 0.15, 0.09, 0.11 | 0.14, 0.10, 0.09 |

It shows no cost beyond the noise. But the older commit's own runs differ by 15% or more, so a cost of a few percent would not show.

To tell the host from the code, the 3 TB then ran alternately at two commits, on one more idle host. All six catalogs had the known digest. So it has not become slower, and the gain is within the noise.
These runs discarded their progress, so they do not show that the machine froze.

| commit | seconds | user seconds |
| --- | --- | --- |
| 98f2f911 | 93.6, 84.5, 83.0 | 2,468, 2,262, 2,230 |
| 6ddebcf7 | 87.2, 81.8, 80.9 | 2,347, 2,192, 2,169 |
