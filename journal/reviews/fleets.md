# Notices, the lasting copy and going back, checked together

2027-01-08

This is an independent check by a model that wrote none of that code, so its verdicts are model-labelled. It ran on four cores of a host whose load was 50 to 170.

**No job gave a wrong answer.** It found one loss of saved work and two broken promises, and all three are fixed.

## What is promised, and what was seen

| promise | number | how it was tried | verdict |
| --- | --- | --- | --- |
| Machines with notice exit with 0, and their disks are then not needed | 60, 70 | 52 random notices, 17 of them cut short | kept |
| If all have notice, their last commit gets a lasting copy | 60 | 14 turnovers with notice | kept |
| Status 0 never stands for an absent answer | 70 | machines leave one by one, also under Slurm; a script's result is withdrawn | kept |
| Any new fleet goes on from the lasting copy | 34 | 38 random turnovers, 9 of them in an outage of the place | **broken by A**, and now kept |
| A job goes back only after a pause and 20 s of silence, and never for one machine | 27, 57 | 19 redos in the records, and the simulator | **broken by C**, and now kept |
| No output mixes two histories | 22, 27, 76 | 12 trials with dice: a reinstated commit, holders of a result that wake, and a publisher that stalls after its first output. Each had CSV with NetCDF in stripes, or Parquet with Zarr, in a folder or a bucket | kept |
| `--append` gives the outputs of a whole run | 93 | the same 12 trials | kept |
| New machines need the analyst's word for code of their own | 61, 92 | a copy that lags, a finished job's copy, orphaned stores, and machines that only hold replicas | kept |
| Changed input is refused | 88 | one file, many files and a Zarr store were changed between two fleets; the last two also in a bucket | kept |
| A sweep removes only its own objects | 11 | a folder and a prefix with a user's files and another job's copy | kept |
| A slow link costs only time | 53 | 125 links of 2 Mbit/s | **broken by B**, and now kept |
| The largest side of a partition goes on | 39 | 23 splits, judged only by the answer | not checked for large jobs |
| Late machines are given work | 35 | they came in many trials, which judged only the answer | not checked |

## What was fixed

**A. An outage of the lasting place cost its copy.** A new fleet that could not read the place for 20 s went back to its input, and the next sweep deleted the copy.

| option | why it was taken or not |
| --- | --- |
| wait for as long as the place does not answer | A place that is gone for good would hang a job that nobody attends. And a folder that is not mounted does answer: it says that the objects are absent |
| go back as before, but keep the copy and return to it | **Taken.** It treats the copy as absent holders are treated, and needs no guess about the cause |
| read every byte before returning | One machine would read all of the output. A check of names and sizes is cheap, but passes a flipped bit, so the job returns twice at most |

**B. Seams clogged a slow link.** A seam that was overdue was sent again, although it was only queued behind others. With seed 530016 a job made no commit for 150 s.
Two machines, one of them on 2 Mbit/s, showed the cause: after 98 s the link had carried 24 MB, and nothing was committed. Now only the name of an overdue seam is sent. It arrives after the seam, unless that was lost.
That job now ends within 50 s, and moves 12 MB. Each version ran once.

**C. A new fleet went back up to 4 s too soon.** It counted the old fleet's silence wrongly in two ways, which seeds 15037911196 and 25037910890 of the simulator showed.

## What ran

| what | first seed | trials | faults | outcome |
| --- | --- | --- | --- | --- |
| `promises.sh`, with the faults of fleets | 530000 | 19 | 403 | B |
| the trial that showed B, after its fix; it drew other faults | 530016 | 1 | 21 | passes |
| the faults of fleets, with dice | 531000 | 30 | 160 | passes |
| all faults, on 3 to 17 machines | 532000 | 19 | 196 | passes |
| the faults of fleets, after the last merge | 533000 | 16 | 201 | **one verdict against promise 39**, see below |
| `fleets.sh` | | 41 | | passes |
| the simulator, with lasting copies, bursts and notices, before B and C | 15037900000, and others | 21,500 | | three failed by C, and one is listed below |
| the simulator, after all fixes | 15038900000, and others | 18,000 | | one failed, and is listed below |

The checker rejected every doctored record, among them three new kinds: a copy that is forgotten after an outage, machines that leave before their copy is made, and one that leaves without notice.

## What is left

- In trial 533009 the checker says that a machine finished alone against a larger side. Two of the three others had been stopped for 5 s by then, so no side was larger. The checker does not allow for that, and was left as it is.
- With seed 49731002035 a notice costs a recovery. A team with two leaving machines works on a window of 10 s that outlasts their grace.
- With seed 25038900552 a second replica of the output is not whole within the checker's limit. That seed fetches one blob at a time, and had fetched 718, each once.
- These follow from reading alone. A lone new machine commits nothing. A job returns to its copy, but not to orphaned stores that come into sight later. A machine with notice does not hand over a commit that is set aside.

## A last reading

`test_holders_that_return_before_they_are_overtaken_bring_their_commit_back` failed twice, because the lone machine finished before the test had woken the holders. That is right of the machine.
The test paced it by its sends, of which one machine needs almost none. It now paces its callbacks, with the same assertions. Another model found it as strict, and likewise the edits to the simulator's checkers.

That model also read the fixes that only their authors had seen, and ran nothing. It found two narrow risks:

- A pool compared a held file only by its size and time of modification. It now compares the time of change too, and the test keeps the old time.
- A resume looks for an appended catalog only as it starts, and takes one that it cannot read for not appended. That is a known issue.
