# A notice empties a machine, and the record says when it may go

2027-01-08.

## The problem, and how we knew
Spot fleets and preemptible queues take many machines together, with SIGTERM some 30 s before. At 7dd1fa42 a launcher that got SIGTERM asked for one more commit, and exited when it saw one.
No planner knew who was leaving. An independent check gave SIGTERM to two of eight machines that held each other's replicas. Both said "after saving" and were gone in 0.2 s, and the job paused for good.

## The choice
A node says in each heartbeat that it is leaving, and for how long it has been. The coordinator remembers nothing of that, so its successor carries on. Existing mechanisms do the emptying.

| what | how it leaves |
| --- | --- |
| blocks | by a move at an urgent commit, as off a slow machine |
| segments | those that are only queued are dealt again. Those that are begun are finished, and commits follow each other until they cover them |
| replicas of shards | by repair, which counts only holders that stay |
| replicas of logs and stripes, and with them the writer's role | a machine that leaves is no target while two stay, so it is not chosen |
| the coordinator's role | last of all, by a record that names the successor |
| a relay's role | with the epoch that evicts it |

There are two verdicts, and both are compare-and-swaps (`departures.cpp`). `Member::has_left` means that the job goes on, and gives status 0. `Record::may_stop` means that nothing more can be saved, and gives status 1.

## The options
We built one design. The others were rejected by reasoning, and have no figures.

- **The launcher decides, from the holders that the record lists.** It cannot know that the other holder is leaving too, which is the very bug.
- **The verdict comes in a reply.** A coordinator that has been replaced could let a machine go on which its successor counts. And when all leave, the coordinator may be gone before its replies are out.
- **Evict at once, and replay.** That is what a death costs. It remains the fallback after three quarters of the grace, so that a long round does not cost the replicas too.
- **Hand the coordinator's role over first.** That shortens the harm of a notice that is cut short. But notices to all come one by one, and the role would visit every machine, dropping a checkpoint each time.
- **A default grace of 25 s.** Promise 60 already gave a stopped job 20 s. One setting now serves both, and 10 s of a notice of 30 s remain for whatever relays the signal.

## What failed, and wrong guesses
- **"One more commit" is not enough when all leave.** A commit that is under way at the notice may be of a much earlier round, and in a job that slides it leaves out finished segments beyond a gap.
  Each node now notes what it had finished, and asks for commits until one covers that. The planted bug `notice-stop-after-any-commit` is the old rule.
- **`--commit 2` outlasted the grace** in seed 49000006812 of the first version. Windows up to the 90th were being computed while commits of two windows each took about 0.4 s. `--commit N` no longer holds the prefix back while a machine is leaving.
- **The writer changed hands every few commits** in that same trace. When all leave, the log's replicas should return to the machines that have the log. We took that from the heartbeats, which are briefly one commit behind. It now comes from the record.
- **A node that had left went on telling its workers of new epochs,** in which they had no place. An assertion caught that in 13 of the first 168 seeds.

## What is left
- The first of many notices looks like the only one. So no machine is let go in its first second. If notices to all are spread over longer, the early ones exit with 0, and a last machine that is alone cannot commit.
- Only a job's launcher heeds a notice. Between the jobs of a script, SIGTERM ends a machine as it did before.
