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
