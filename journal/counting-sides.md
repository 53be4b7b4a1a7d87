# Counting the sides of a partition

2027-01-08

## The problem
Beyond 16 machines, a side of a partition could win the coordinator's role in two ways: with more of a fixed sample of 16 members, or by a count of that sample and up to 16 outsiders.
Each could overturn the other. In the simulator, [three sides moved the role up to 84 times](bugs/the-role-keeps-moving-among-three-large-sides.md), and [13 machines finished while 14 waited](bugs/the-smaller-side-keeps-the-role-in-a-large-job.md).

## Options
| option | result |
| --- | --- |
| rules for when the sample may be used | four were tried earlier, and are on those two pages. None brought the role to rest |
| a larger sample, or more outsiders | not built. It moves the limit, and each outsider costs a change of the record and about 9 s |
| ask every member | chosen |

The sample was there to spare a large job a thousand connections from each node that misses its coordinator. But that worry confused who asks with who is asked.
The record has every member's address already. Only the sample and the outsiders challenge, so at most 32 nodes ask. They ask only if the answers could win, that is, if the coordinator hears fewer than half.
A machine that is cut off from a healthy job therefore dials nobody, and the winner needs those connections anyway.

## The choice
There is one measure, the size of a side, so the role passes only to a larger side, or to one that has the replicas which the larger lacks.
A new coordinator has heard only part of its side at first. The record therefore keeps the votes by which it won, and challengers go by those for as long as a side may take to gather.
The status no longer counts the sample, and the exception for the first coordinator in a row is gone.

Both expected failures passed at once. In 12 random partitions of 18 to 48 machines into 2 to 5 sides, a largest side went on each time, after fewer takeovers than there were sides.
We did not try the count without the recorded votes, so we do not know how much those add. No real nodes beyond 16 were cut off.

## What is left
Machines that are not members yet can be counted only as outsiders, of which there are still at most 16. That concerns a partition before the job has begun.
