# What an idle machine costs

2027-01-08

## The problem, and how we knew
A machine with no blocks took 1.1% of a core. The target was 0.3%, with failures detected no later. `bench/idle.py` starts 16 machines for a job of one block, which commits every 2 s.
The time was spread over about 220 wakes a second, and no function had much of it. On these virtual machines a wake costs 25 to 150 µs, so 0.3% allows about 60 of them.

| thread | wakes a second | percent of a core |
| --- | --- | --- |
| the node: 40 ticks, 40 probes passed on to it, and heartbeats | 100 | 0.47 |
| the node's thread for probes | 43 | 0.11 |
| the launcher, which measures memory and reads the ledger | 22 | 0.23 |
| the launcher's profiler, in a young job | 38 | 0.13 |
| one worker | 13 | 0.12 |

## The changes
- **Probes wait for the next tick**, with their times of arrival, since verdicts are made at ticks. The node's wakes fell from 99 to 60 a second, but its time did not: 0.51% and 0.53%. The next change depends on this one.
- **A quiet node rests.** It ticks to send its probes, and 25 ms later to see that all were answered. If so, it sleeps until the next probe or heartbeat is due, or until a message other than a reply comes.
  An unanswered probe is therefore repeated and judged at the same ticks as before. The simulator runs the same rule. We did not time this change by itself.
- **The launcher measures memory every 500 ms**, and not every 100, while that is unchanged and under a quarter of the limit. Its main thread fell from 0.23% to 0.14%.
- **The profiler's interval grows to 250 ms**, and not to 50. It reaches that after 50 s, by when it has about 1,000 samples. That saves 16 wakes a second, or about 0.06%.

Those figures are from a busy shared host. An idle one ran 7dd1fa42 and 71b941f8 in turn: 1.21, 1.29 and 1.40% became 0.88, 0.93 and 1.01%. **The target is missed.**

With 8 machines on the busy host, a stopped idle machine was evicted after 1.43 to 1.49 s at bad99fff, and 1.41 to 1.47 s now. A stopped coordinator was replaced after 1.44 to 1.49 s, and 1.42 to 1.53 s now. Each had three runs.

## What we did not build
- Ticking only every 100 ms would halve the remaining ticks, but a lost probe would then be repeated twice before a verdict, and not five times.
- If a neighbor's probe counted as its answer, there would be half as many datagrams. But the answers are what shows that this machine's own packets arrive.
- A worker without blocks wakes eight times a second to show that it is not blocked.

Probes every 100 ms and heartbeats every 200 ms need about 55 wakes a second by themselves. So the target needs rarer probes, or nothing else at all.

## Wrong guesses
We expected the time to follow the number of wakes. But a wake soon after another is cheap, probably because the caches are still warm, and those were the first that we removed.
At first a node rested only after a second of quiet, and we never saw it do so, since each commit stirs it for a while. A machine without blocks now waits for only one interval of its probes.
