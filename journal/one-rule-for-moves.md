# One rule says when blocks move

2027-01-05. This page replaces the rules, but not the mechanisms, of [moving blocks](moving-blocks.md), [slow machines](slow-machines.md) and
[stragglers](stragglers.md), and the measuring of speeds in [roles count as work](roles-count-as-work.md).

## The problem, and how we knew
Three classes each measured how slow a machine is, and a fourth chose among them. One timed iterations, one timed the stretch between two checkpoints, and one read
the operating system's figures. They had three waits (2 s, 0.2 s, and the price of a replay), four thresholds of slowness, and a check of their own guesses.

The one that served the census needed a commit before it knew anything, and then another at which to move. In [four runs on 256 machines](full-size-on-256.md) it moved blocks
once, and that run was the slowest.

## What the machines are really like
We had assumed that the machines differ in speed by a factor of two, and meant to time each with a short calibration as it joins. The logs of those four runs say otherwise.
These are the seconds of the first, and the others are alike.

| percentile of the 256 machines | 10 | 50 | 90 | 98 |
| --- | --- | --- | --- | --- |
| in the job's own code | 7.3 | 8.1 | 9.2 | 10.2 |
| in the kernel, for the job | 2.3 | 2.7 | 3.2 | 3.8 |
| all else, such as the network's tunnel | 2.6 | 3.5 | 5.3 | 7.7 |

The job's own time varies by an eighth either way. A machine's time in one run correlates with its time in the next by only 0.4 to 0.6, so even a perfect measurement
would predict less than half of the variance. What makes a machine late is mostly its traffic. So we built no calibration ([a trial](spare-machines.md#the-options) agreed), and **ignore any difference of speed below 1.4.**

## The rule
*An uneven load is believed once it has lost the job as much time as a replay would take. It is then remedied, if that will be repaid.*

- **One measure of speed.** A machine is slow if the best iteration of its fastest worker takes 1.4 times as long as an average one on the usual machine. That is known after three
  iterations, which in the census is a quarter of the first window.
- **The loss** is the share of time that a better placement would save, less the noise. A large imbalance is thus believed in half a second, and a slight one after several.
  A machine without blocks needs no waiting, unless the gain rests on another's being slow.
- **The remedy** is a move at a commit. Only a machine that the operating system shows to be starved is evicted and replayed, as before.
- **No machine counts as more than four times as slow.** Hot blocks can make their machine seem to have any speed. With this limit it keeps some blocks, and is timed again,
  which replaces the check of whether the cost had followed the blocks.

`SpeedMeter`, `Rebalancer` and `StragglerDetector` are gone, with the node's count of busy time and one timeout.

The shorter wait might have moved blocks for nothing in the drills FINE and hot moving, as [earlier thresholds did](moving-blocks.md#when-to-move). In three runs of each, on 4 machines of 2 workers on a busy
shared host, no block moved. We did not time the drills again.

## Wrong guesses
We first waited until the loss equalled the whole price of the move, which is the classic rule for renting or buying. In the simulator, a job of twelve windows with a machine
of half speed then never moved (`Story.BlocksLeaveASlowMachineBetweenWindows`): when it had lost three commits' time, too little was left to gain.

We also expected the timings to serve where workers share a core, since they count each other's time on every machine alike. With 16 workers on a core, [they do not](spare-machines.md#the-options):
the best iteration of a machine's fastest worker takes only 0.35 to 0.85 of the usual average.

## What it gives up
With many workers on each core, a slow processor is therefore found only if it is several times as slow. The speed meter could have found it, at the second commit. A starved machine is found as before.
A machine that is less than 1.4 times as slow keeps a full share, and a faster one gets no more. A job whose windows have no loop inside is timed only after three windows.
