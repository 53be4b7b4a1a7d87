# Short rounds: an all-reduce, and staying awake

2027-01-05

## The problem, and how we knew
The drill MERGE has an exchange and a merge of 64 bytes in each of 10,000 iterations. On 4 machines of 4 workers it took 2.3 times as long
as MPI over TCP, and on one machine of 16 workers 3.2 times as long as MPI over shared memory. The targets were 1.2 and 1.5.
[Shared memory](shared-memory.md) between the workers of a machine came first. This page is about what followed.

Unless we say otherwise, figures are seconds from launch to exit on an idle host of 32 AMD EPYC cores. Series A (676229c) has single runs,
which differ by 15% among themselves. Series B (56d93b5) has the median and the worst of three alternating runs. Both commits
have a switch for each option, and [`drill-trials.csv`](../bench/figures/drill-trials.csv) has every run. [Against MPI](against-mpi.md) has the final figures.

## The options
**Swap rounds.** A merge went up a tree, and its result was broadcast, which is two trips over the network. In a swap round every member
of a group sends its value to all the others, and each folds them. They fold the same values along the same fixed binary tree as a leader would,
so the bits are the same. Only one block for each machine need take part, and it gives the result to the other workers through shared memory.
A swap round is a round like any other, so checkpoints and replay cover it. The one change to the protocol is that a result has
several sources, and is confirmed again if its own source is restored.

**Polling for longer.** A worker polled for 0.1 ms before it slept, and for longer only if it had just had much work. An iteration of MERGE
takes about 0.2 ms and has next to no work, so most workers slept in most iterations. Now each short sleep doubles the time for polling, up to 0.8 ms,
and each long one halves it. A long callback or a saved state resets it, since waking up costs little beside those.

| MERGE, series B | 4 machines of 4 | 1 machine of 16 |
| --- | --- | --- |
| MPI | 1.86 (1.93) | 0.64 (0.64) |
| the tree, with the old polling | 3.26, in series A | 0.54 (0.65) |
| swap rounds, with the old polling | 2.78 (2.99) | 0.82 (0.84) |
| the tree, polling for longer | 2.06 (2.06) | **0.53 (0.60)** |
| swap rounds, polling for longer | **1.90 (2.27)** | 0.82 (0.84) |
| the same, swapping inside each machine too | 2.24 (2.33) | |
| the same as in bold, and OpenSSL keeps its buffers | 1.86 (1.91) | |
| the same as in bold, with no replay log | 1.62 (1.79) | |
| the same as in bold, with no encryption | 1.62 (1.72) | |

## The choice
Workers poll for longer. The [cost model](merge-cost-model.md) may end a merge with swap rounds if its value has at most 4 KiB, it stands in a
loop, and the job has several machines and no windows. A single merge would not pay for opening the connections.

The merge must also be known to be *pure*. Several blocks compute the result, and with a `combine` that is not deterministic they would
disagree, which nothing would notice. Elsewhere such a callback costs only a rollback. We considered confirming each result with the root,
which would bring back the messages that we had saved, and comparing a running hash at each checkpoint, which could only fail a job
that used to work. Neither was built. Standard operators on numbers count as pure, and any other merge needs a hint, which the drill gives.

The simulator's merges give that hint too, and `make test` requires that some seeds recover after swap rounds were chosen. Two planted bugs, a
fold in the wrong order and a trusted value from a lost source, must be caught.

## On 32 separate machines
These were virtual machines of one core with one block each, as [before](merge-cost-model.md#on-32-separate-machines). Their traffic goes through tunnels that
use the same core, and their speeds vary by up to a factor of two. The code was that of f14f969, and `merge_bench` checked every answer. The figures are ms for
one merge of 64 bytes, as the median (and the worst) of three runs ([raw figures](../bench/figures/all-reduce-on-separate-machines.csv)).

| network | the best tree | `auto` | its choice |
| --- | --- | --- | --- |
| plain, with a round trip of about 2 ms | 6.7 (6.8) | 6.0 (6.8) | 8,4, both swapped |
| 20 ms added each way | 47.2 (47.5) | 25.7 (26.0) | 32, swapped |

So swap rounds nearly halve a merge where latency is all of its cost. On the plain network their gain is hardly more than the noise: in one run, `auto` was 14% behind its
own schedule given as a fixed one.

## Wrong guesses
- **We expected the all-reduce to matter most.** On one host it gains 8%, which is within the noise, and polling gains 32%. We found the
  sleeping only from the scheduler's share of a profile.
- **We expected swap rounds to help inside a machine.** They take half as long again. A trip through shared memory costs less than the further messages.
- **The model first chose two swap rounds of 2 for four machines.** That took 2.94 and 3.56 s, against 2.39 s for one of 4. Each round now also pays for its latest member.
- **Longer polling first made a busy host worse.** At a load of 90, 2,000 iterations on 2 machines of 2 workers took 3.6 to 3.8 s, where they had taken 1.5
  to 1.7 s. A worker was holding the core that its partner needed. After the first 0.1 ms it now yields in each turn of its loop, and they take 1.2 to 1.9 s.
