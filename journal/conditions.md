# A condition has one value for the whole job

2027-01-05

## The problem
Every worker evaluated the conditions of `when` and `repeat_while` for itself, on the assumption that they
depend only on merged values. In outside trials a `when` that looked for a file ran on 8 of 12 blocks, with exit status 0,
and a loop until a deadline failed with an error about unexpected messages. Both are reasonable things to write.

## The options
Only the last was built. The others were set aside by argument, so there are no figures for them.

| option | for | against |
| --- | --- | --- |
| Each worker reports its decisions, and the coordinator compares them | It takes no round. | A loop until a deadline is refused, where it could work. Workers that disagree may wait for each other for ever, so reports need a history of decisions, and every commit must wait for the comparison. |
| Send the decision along with the merged value before it | It takes no round in `repeat_while`. | A `when` need not follow a merge, so it would need a second mechanism. |
| **The root block decides, and broadcasts the answer in a round of its own** (c181cec) | Blocks cannot disagree. It uses the tree that broadcasts merged values, which already checks a replayed root against what it said before. | One more round for each decision. |

## The choice
The root block, which is the first in the order of merges, decides for all. If the root's machine dies and the replayed root decides
otherwise, a survivor that holds the first answer declares the replay invalid, and all blocks
roll back to the last commit. A commit holds any decision that has been broadcast and not yet acted on.

## What it costs
The table gives microseconds for each iteration of a Python job of 8 blocks on 4 local machines, in three runs on a busy shared host, at a262ea8.
[costs.py](../bench/api/costs.py) is the job, and [`api-costs.txt`](../bench/figures/api-costs.txt) has the raw figures.

| the loop holds | with no decision | with one |
| --- | --- | --- |
| an exchange, and local work in each tenth iteration | `every`: 59, 64, 96 | `when`: 87, 91, 93 |
| a merge | `repeat`: 101, 106, 110 | `repeat_while`: 182, 185, 188 |

Between separate machines we expect one round trip for each level of the tree; that was not measured. The commonest `when` only
asks for each nth iteration, so `every(n)` was added, which takes no round. The drill and the quiet loop use it, and their rounds
are as before.

## Wrong guesses
A worker that keeps no replay log used to forget every broadcast value but the latest. That was safe because a merge is a barrier.
A decision is not: the root can be hundreds of decisions ahead of another worker, which then asks for one that is gone. Workers now
forget only what came before the last *merged* value. With the old rule, `test_decisions_are_kept_for_a_worker_that_is_far_behind`
had not ended after 40 s.

The simulator's random plans cover decisions under faults, but only conditions that are functions of merged values. Conditions that
differ each time are tested on real processes, with deaths, in `tests/python/test_conditions.py`.
