# Committing when a machine dies every ten seconds

2027-01-05

> **Older figures.** The rule still holds, and [a later run](full-size-on-256.md#on-64-machines) came nearer to the target.

## The problem
We ran a census of two minutes on 64 separate machines of one core, and stopped another machine every 10 s. The third was the coordinator and the sixth the
output's writer, and none came back. The target was 1.3 times the undisturbed time. **The job made no commit in 190 s.** So every replay began at the input, and each was longer than the last.

A window takes 5 to 9 s there, and its checkpoint is committed 2 to 5 s after its end, since the replicas must first fetch its rows. A death drops the open checkpoint. No
new one was asked for until the replay was over, and by then some blocks had begun the next window. So the new checkpoint was at the end of that one, which the next death came before.

## The options
Each row is one run, and includes the changes above it. The batches are in [the raw figures](../bench/figures/scale-output.csv), except the first, which we stopped.

| change | workers of a machine | snapshots | what happened |
| --- | --- | --- | --- |
| none | 4 | 1,600 | No commit until a rollback happened to come, after 190 s. |
| Ask during the replay. Roll back if a replay has outlasted three deaths and has taken as long as the work since the commit (d2567f1). | 4 | 1,600 | The first commit came after 190 s (batch m). The survivors had always just passed the window's end when they were asked. |
| none | 1 | 1,600 | Commits came up to 50 s apart, and the job had not ended after 200 s (batch p). |
| **While failures recur, take the checkpoint inside a window, as soon as Young's interval says that one is well overdue** (8e17a5d). | 1 | 1,408 | 8 commits, and the catalog after 196.8 s, through 20 deaths (batch s). |

Undisturbed, the last job took 131.8 s, and its 8.4 GB of catalog had the same hash. That is **1.49 times as long, so the target is missed**. We ran each only once.

## Why it is still missed
By arithmetic, most of it is not the replays. The job ends with 44 machines of 64, which alone makes it about 1.18 times as long. And all blocks wait for a dead machine's at the end of each window, so noticing 19 deaths
costs up to 1.5 s each, or another 0.2.

Commits are also still up to 37 s apart. Letting a checkpoint outlive an epoch would cure that, but it changes the rule that a generation has one checkpoint and one placement, so we did not try it.
A likely smaller cause is that the wait for the output's replicas is taken for the cost of saving the blocks, which makes checkpoints seem dear.

## Wrong guesses
- **That the job was stuck at round 64.** The log stops naming rounds there.
- **That asking earlier would be enough.** A block that does not collect a snapshot needs nothing from a dead machine until the next window, so it is already there.
