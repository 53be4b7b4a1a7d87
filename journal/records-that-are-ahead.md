# Records that are ahead of their script

2027-01-09

## The problem
A resume runs a script from its first line, and passes the calls that have finished. [It may pass an append](finished-appends.md) that later ones have followed. The code after that call then
[reads the longer record](bugs/a-resumed-script-reads-ahead-in-a-record-of-compute.md), and gives a wrong answer with status 0. We measured no speeds.

| way | verdict |
| --- | --- |
| Watch the files, by inotify or by Python's audit hooks | The first sees no bucket, and the second no library in C. |
| Compare times of access | Mounts may keep none, and the append reads the record itself. |
| Put the shorter record back while the script catches up | That cuts a confirmed record back for all its readers, and for good if the resume dies. |
| Refuse when the script comes to the later append | By then it has printed its wrong numbers. It also refuses the scripts that have read nothing. |
| Refuse the earlier append, unless the analyst gives a word for just this | Built, as `--any-length`, and taken out. It was sound on one host, on separate machines and under Slurm. But it refused every loop of appends, also one that follows the guides, and a requeue has nobody to give the word. |
| Have `bw.open` and `open_labels` show the shorter record | Not built. The job on it would still match no saved one, and `tracks` reads its catalog in C++. |
| Refuse whatever Blockwork is asked to open or read there | Chosen at first. It left the script's own code open. |
| **Refuse the append that finds its part, unless its call has `exist_ok`** | Chosen now. The word stands in the code, so a requeue has it. |

## The rule now
An append that finds its part already there is refused, unless it has `exist_ok=True` or `--exist-ok`. Nothing asks whether the process is a resume. It is a run option, so that it changes no fingerprint, and a refused resume goes on with `blockwork resume DIR --exist-ok`.

| case | without the word |
| --- | --- |
| `compute` or a census with nothing new | refused |
| a census in a script, or under `blockwork slurm`, whose job has published all of its outputs | refused |
| a plain census in a script, which an append has followed | refused once the finished job has found its outputs extended |
| any finished job whose output this process has opened through Blockwork, or read in a job | refused |
| any job but an append that writes such a path, once the process has skipped a finished job | refused. A call that reads the replaced file matches a later job, and so skips the one that replaced it. Our first version missed this. |
| an append that has published only some of its outputs | completed |
| the command by itself, resumed or on a node that returns; a call on a pool that finds its own job | passed, since no script runs around it |

This deleted `_ahead.py` and `_arrays_ahead.py`, and the engine's questions whether a later append may exist or one has been missed. It ended two needless refusals.
It costs the word in every loop of appends that is to be resumed, and in a periodic job that may find nothing new. A machine that falls behind by a whole append is refused without it, and the others go on.
We first meant to compare an output's stamp before and after a job, to tell whether that had been passed. But a job may write the same bytes again, so the launcher asks its ledger instead.
[One case remains](bugs/own-code-reads-a-file-that-a-later-job-has-replaced.md), which no system can see.

## The rule before that
From an append that finds its record longer, until one that reaches the end, no call of Blockwork opens that record or takes a lazy array of it. The exception is what the append has returned, which ends with its own part.

The census knows from its note that it has been followed. `compute` sees that the record goes on beyond its part, which any script may find if it is run again.
So it heeds that only in a resume, after a requeue, on a machine that is started after the first job, or if a job of this very program has noted an append to it.
At first it asked only whether the process was a resume. An independent check showed that this refused a record which had not changed, and missed a machine that was merely slow.
Going by the noted appends alone then gave [two wrong answers](bugs/calls-read-ahead-in-a-record-of-compute.md). So it asked both, at the cost of [a needless refusal](bugs/a-resume-that-repeats-an-early-part-is-refused.md).

## Machines that fall behind
A machine can also fall behind after its call has returned, since the others do not wait for it. It notices that at the job which has replaced the output, and
[leaves the program](bugs/a-stalled-machine-reads-the-output-of-a-later-job.md) before it can become the leader.
It does so too if it would [jump over that job](bugs/a-stalled-machine-jumps-to-a-later-job.md). `session/reused_paths.cpp` has these rules.
