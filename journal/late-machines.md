# Beginning with the machines that are there

2027-01-08

## The problem
Spot machines arrive one by one. A census for 64 machines that began on 2 gave no work to any of 14 that came a second later. Dealing segments cured that for a job that slides, but not for the others:

- A job that goes by windows moved blocks only by speeds that it had measured between two checkpoints, and those may be a minute apart.
- A job without a loop never moved any, since costs are measured by the iteration.
- The start waited until nobody had come for 10 s, so a machine every 7 s put it off until the last.

## The choice
What an idle machine would gain needs no measured speeds. The coordinator compares the present placement with a new one, and takes the time that is left from the job's progress so far.
It leaves out the window or round that is under way, since blocks move only at its end. The move must repay its commit, as any other must.

A closed job starts at most 10 s after its first machine. If it slides and nine in ten are there, it waits only 2 s for the next. A job that is not closed waits as before, because a machine that comes after its start may run no callback.

In the simulator, 2 of 8 machines begin, and the others come a second later. With all 8 from the start each job takes 6.5 s, and on 2 it would take about 26 s.

| job | simulated seconds |
| --- | --- |
| 40 windows | 8.1 |
| a loop of 200 exchanges, which moved blocks before too | 8.8 |
| 200 steps without a loop | 8.0 |

## What failed
The job without a loop first took 25.5 s. It stopped for seven checkpoints, and each found that "no move would even out the load", because all its blocks had a cost of zero. Blocks without costs are now placed anew.

With 40 rounds the loop took 13 s. Some blocks had run ten rounds ahead, and the checkpoint had to wait for the rest, on two machines. We left that: it is the price of rounds without barriers.

Starting at once, with whoever is there, was not built. In an ordinary launch each of a thousand machines would then begin an epoch, and the smaller side of a partition could finish before the larger had shown itself.
