# Several jobs on one path

2027-01-09

## The problem
Independent checks of 66255f74 lost confirmed output in four ways: [a resume](bugs/a-resume-puts-an-old-catalog-over-a-newer-one.md), [two appends](bugs/two-appends-of-one-day-both-succeed.md),
[a stalled rename](bugs/a-stalled-append-replaces-a-later-census.md) and [a restarted pool](bugs/a-restarted-pool-replaces-a-later-output.md). A job replaced any output with an intact seal, and three special rules made exceptions:
one for scripts, one for appends, and one for a census that an append had extended. We chose by reasoning, and measured no speeds.

## The rule
A job replaces what it found as it began, or what it has made itself. `EditionLog` keeps both in registers beside the ledger. That costs two durable writes for a job with outputs.

| where to keep what was found | verdict |
| --- | --- |
| In the process | A resume would find the later job's output, and take that for its starting point. |
| In the job's directory | A new machine of a fleet or a pool has none. |
| In the staging area | It lies on the right storage by itself, but goes when the job ends, and a resume comes after that. |
| In the ledger's record | It needs no request, but cannot hold the findings of machines with disks of their own. |
| **In registers** | Chosen. The first finding at each site counts. A site is a URL, or a folder's inode, with the host's name unless the folder is on a network file system. |

A job has begun once a launcher has seen its first record, and has noted its finding. One that dies sooner has done no work, and its resume counts as a new job.
Machines that share a folder through FUSE count as separate sites, and at first a new one [added a finding of its own](bugs/a-new-host-replaces-a-later-output-on-fuse.md).

| how to stop that | verdict |
| --- | --- |
| Count FUSE as a network file system | Its inodes need not be equal on two hosts, and a folder that is made anew is a new site anywhere. |
| Compare the output's time with the job's start | It trusts two clocks. |
| **Let only the job's founders add findings** | Chosen. They are the members of the first record with blocks that a launcher sees, and each had looked before it became one. A later machine cannot prove that what it finds is older than the job, so it keeps that. |

| how to name an edition | verdict |
| --- | --- |
| By its note | That was the bug. A note with the input's digest would still trust a size and a time. |
| By its sizes and times, or its ETag | A draft in a bucket has no ETag until it is published, and the writer may die before it has noted that. |
| **By its seal** | Chosen. It is known beforehand in every format, and replacing an equal output loses nothing, so the same append may still run twice at once. |

An edition can come back, if a later job writes the same bytes. So once a job is published, what it found no longer counts.

## In a folder
Every writer marks its attempt, withdraws the marked drafts of other jobs, checks, and renames. A lock would not do, since a stalled owner outlives any timeout. Two writers may withdraw each other, so each tries again, up to eight times.
A job reserves all of its outputs in this way before it publishes the first.

## Zarr in a bucket
A killed writer leaves a store [unsettled](seals.md#settled-stores) on a server without conditions on copies. A record cannot move to another path, so appends needed a way on.

| option | verdict |
| --- | --- |
| Let the marker expire | No time is known after which a server drops a request. |
| Conditional PUTs | All bytes pass through the writer. And a kept chunk has the same ETag under the same key in every second store, so a stalled writer's tombstone would still land on it. |
| An upload for every object | It can be aborted. But its ETag is no hash of the bytes, so every check of the seal would download the store. |
| **Uploads, and plain copies of the kept chunks** | Chosen. A late copy of a kept chunk lands on the same bytes, or on a tombstone. There no reader sees it, though the store then counts as edited until it is deleted. |

The marker of such an append still stops a job that does not keep those chunks.

## The dates of a record
A digest of all times cannot check files that cover only the last weeks, and a list outgrows the 1,500 bytes that a CSV in a bucket has for its note. The note has runs of equal steps, as many as fit.
The catalog's rows give the other dates, which serves the notes of 66255f74 too. A snapshot that is in neither [is read again](bugs/a-late-snapshot-passes-for-one-without-eddies.md).
