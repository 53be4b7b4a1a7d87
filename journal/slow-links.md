# A slow link or disk is found by a trial, and costs its machine all work

2027-01-08. This page adds to [roles count as work](roles-count-as-work.md).

## The problem, and how we knew
At 7dd1fa42 only processor time was measured. An independent check put one of eight machines on a link of 20 Mbit/s. A census took 35 s with that machine, and 12 s without it.
The machine computes as fast as any, so it is dealt a full share. But every later segment waits for its seams, and every commit for its pieces, or for its replica of the output.

## Finding the machine
We built the third of these. The others were rejected by reasoning.

- **Time the transfers that the job makes.** A transfer is slow at both of its ends, and a sound replica that takes in the whole output looks slow too.
- **Have all machines time their links all the time.** A healthy job would pay for that, and open connections that it never needs.
- **Suspect, probe, and then compare.** A node whose link has been busy for 0.2 s and has moved under 10 MB/s asks one peer for 512 KB. If that is slow too, it asks for a trial, in which all machines take the best of three such probes from different peers at once.
  All bytes that arrive during a probe count, so a fast link that is full passes. A machine is slow if most are four times as fast. A disk is treated alike, with a small synced write as its probe.

The verdict is an incident in `Standings`, like starvation. The dealer, the placement and the choice of replicas already go by those.

## What each step gained
`census --synthetic 128,10,2400,3600 --smooth 8 --blocks 128,1,8,8`, with a token bucket of 20 Mbit/s each way. The eight nodes shared four cores of a busy host.
That flatters the result a little, since the others use the processor time that the slow machine gives up. All catalogs that were compared were the same.

| single runs, in seconds | the slow machine keeps a replica | it is the coordinator | without it |
| --- | --- | --- | --- |
| it gets no more work or roles | 17.4 | 28.0 | 12.4 |
| it is also evicted, and its segments are computed again | 12.0 | | 11.1 and 13.3 |

`bench/run.py slow-link` then gave these medians of three alternating runs, with the worst in brackets.

| the slow machine | seconds | times as long as without it, at 12.63 (12.92) |
| --- | --- | --- |
| has no role | 12.08 (12.70) | 0.96 |
| keeps a replica of the output | 12.48 (13.32) | 0.99 |
| is the coordinator | 13.76 (13.84) | 1.09 |

## The wrong guesses
We thought that it would be enough to deal the machine nothing more. The verdict came 2.7 s into the job, but transfers went on timing out for 5 to 23 s after it, while the seams and pieces that it had already made crossed its link.
Computing its five or six windows again takes under a second on seven machines.

We also ranked a slow machine for replicas with one whose disk keeps failing. A nearly full disk then took each fetch from the slow one before that was through, and a commit needed minutes.
The story `Progress.ANearlyFullDiskDoesNotTakeAFetchFromASlowOne` caught it. A slow machine now keeps a fetch that it has begun, and ranks above a failing one.

## What is left
- A new coordinator knows no standings. After a slow one has handed over, it takes a second trial, of 0.75 s, to find that machine again.
- A link that is slow only outward is not noticed, and neither is one above 80 Mbit/s among much faster ones.
- A slow relay keeps that role, which follows from its id and carries only heartbeats and records.
- A slow disk has been tried only in the simulator.
