# A sliding job took 800 MB under `--memory 300M`

Group: base. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of the promises. It broke promise 99.

**How it showed.** One early window of a thousand took 8 s to load. The node kept all that the other three workers computed meanwhile.

**Cause.** There were two. The limits on waiting windows, and on the seams kept for a recovery, were fixed at 256 MB for each worker and each node.
And a segment was cut by time alone. All of its windows stay in memory until it is accepted, and the lowest segment ignores the limit so that the job always goes on.
With only the limits mended, the first case took 150 MB, but quick windows of 6 MB still took 321 MB.

**Fix.** `fit_in_memory` derives the limits in `Settings` from `--memory`, in one place. Waiting windows get an eighth of it, or a third of what the program, its running blocks and their results leave if that is less. Seams get half as much, and output in flight a thirty-second.
A machine reports the most that a window has held, and the dealer cuts its segments to half of the room.

The first budget forgot the results of running tasks, which reach the node even if it is full. The second case then took 295 to 318 MB, of which the node had 121 to 141.
A smaller budget alone left it at 279 to 310 MB. So a window now counts against the limit from when it is begun, and a machine with very large seams may compute fewer windows at a time than it has workers.

Holding the lowest segment back would not do: a finished window keeps its state until the segment is accepted, in case it must be finished again with another carry.

**Test.** `test_sliding_memory.py`, which has a case for each cause. With all fixes the second took 268 to 291 MB of 300, on a machine where other programs shared its libraries' pages.
For a while we gave that case `--memory 330M`, which was wrong. The rest had [two further causes](a-small-seam-keeps-its-whole-window.md), and the case is as it first was again. It takes about 210 MB.

**Cost.** With less than 2 GB for each worker, a machine runs less far ahead of a slow window. With less than 4 GB in all, it keeps fewer seams, so a death may cause a rollback where it did not. A heartbeat has one more number.
