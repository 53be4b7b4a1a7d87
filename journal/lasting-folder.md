# One folder for the lasting copy

2027-01-09

## The problem
A machine on which a shared folder is not mounted can still write beneath the mount point, and gets no error. Every upload made the copy's folder if that was absent. So a missing mount looked like a deleted copy, which must be made again.

Four losses came of that, one after another. The first two were fixed by having the coordinator read what others had uploaded, and by letting more machines try to retrieve. Two stayed open:
[a coordinator without the mount replaced the sound copy](bugs/a-coordinator-without-the-mount-can-spoil-the-lasting-copy.md), and [a late machine with the mount was never asked](bugs/a-late-machine-with-the-mount-is-not-asked-for-the-copy.md).
The simulator had one lasting place that all machines saw, so it could find none of them.

## The choice
A coordinator makes the folder once, with a random number in its name, and the record names it. No upload makes a folder. A machine that finds that name has the same storage as the one that made it, so the question needs no guess.
[The design](../src/protocol/lasting/README.md#a-place-that-is-not-mounted) has the mechanism. Only the chosen options were built.

| question | chosen | rejected, and why |
| --- | --- | --- |
| How does a machine know that it has the mount? | It sees the recorded folder | Another machine checks its uploads: a lone survivor has no other. The type of the file system, or a mount point: a shared folder may be local to the machine that exports it, and a scratch disk is a mount point too |
| Why a random name? | Each attempt to make the folder has its own | The run's id alone. A coordinator without the mount and its successor would each make that name, on two disks, and both would see it |
| When may the folder change? | Only while the record names no copy, nor one that is set aside | Keeping the old copy in the record beside a new one elsewhere. Every later machine would have to choose between them |
| What fixes the first folder? | Two machines see it, or there is only one | Waiting for two always: a job of one machine would have no copy. All machines: one without the mount would stop all copies |
| What if the folder is deleted? | Status names a `mkdir`, and only when no machine sees the folder | Making it again unasked, which is the old fault |
| Who removes old objects, if the coordinator lacks the mount? | It hands its role to a machine that sees the folder | Asking another machine to sweep, and to look for a copy that is set aside. That takes two more kinds of request |
| Where is the number kept? | In the record, for which `votes` moved into the view | The record can have only 24 fields. A prototype hid it among the counters |

## What it costs
Each node makes one `stat` every 2 s, and the first copy waits for one more record and a heartbeat. The read of each upload is gone. A bucket has no folders, and pays nothing.
If the first coordinator lacks the mount, no copy is made until it has it, or another takes over. The job warns of that.

## Wrong guesses
- We took the missing mount for the whole of the second bug. But two machines without keys kept a newcomer out in the same way. So the failures of others never count against a newcomer.
- The prototype left a copy that was set aside to a coordinator without the mount, which could never see it return. That is why the role moves.
- We had nodes look for the stores of absent holders only if some machine lacked the folder. The coordinator's two maps, with and without the newcomers, then disagreed on that, and the job hung before its pause. 2,300 seeds passed, and two tests on real processes found it.
- The limit of three returns to a copy was meant for a flipped bit. It also counted a full disk and a missing mount, and [so deleted a sound copy](bugs/a-third-restart-deletes-a-copy-that-waits-for-room.md).

For [a lone first machine](bugs/a-lone-first-machine-without-the-mount-copies-to-its-own-disk.md) no fix is possible.
