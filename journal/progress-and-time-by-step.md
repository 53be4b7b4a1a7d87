# The progress bar, and where a job's time went

2027-01-05

## The problem, and how we knew
A new user's job showed "round 0" for nine tenths of its run. Most analyses read and compute in their first round, and the only
measure of progress was the last round that every block had finished. In a notebook there was no bar at all, and an interrupt
did not reach the caller until the job had saved its work.

The report could not say why a job was slow, and its one sum was wrong: 16 s for each worker in a job of 14 s. It added up the
costs of the blocks that a machine held at the end, including the time that those blocks had used on a machine that died.

## The options
These were weighed by argument, and only the last was built.

| option | why not, or why |
| --- | --- |
| Put finer progress into the heartbeats, and let the coordinator add it up. | It would cover all hosts, but it changes the protocol for a display, and a worker sends nothing during a callback. |
| Read a clock around every callback, read and wait. | A round of small blocks has several such changes for each block, and the FINE drill is already slower than MPI. The time of a worker that is killed inside a callback would be lost. |
| **Let each worker show what it is doing in shared memory, and let the launcher sample that.** | A change of activity is one relaxed store. Each sample is charged with all the time since the last, so the sums equal the job's time by construction, through deaths too. |

## The choice
`ActivitySampler` looks every 3 ms at first, and less often as the job goes on, down to every 50 ms. A step that is much
shorter than that in total may be missed. The same shared memory holds each worker's count of finished blocks, which the bar
adds up. A launcher sees only the workers of its own host, so on a cluster the bar is a sample, while the report joins the
profiles of all hosts.

In a notebook the launcher calls back into Python a few times a second, which draws the bar and checks for an interrupt. The
bar is plain HTML, since widgets are often missing on a cluster's Jupyter. An interrupt there ends the job without saving,
since nothing could resume it.

## Wrong guesses
- We first let workers publish their counts after each turn. A worker whose first callback was long then had no blocks at all,
  and the bar jumped to 95% when the only worker that had reported was done. Workers now publish before their first callback.
- A dead worker goes on showing its last activity until it has missed four beats. In a census of 1.9 s the killed machine
  therefore appeared as the busiest, at 1.64 s against 1.1 s. Samples since a worker's last beat are now taken back.
- The time of dead workers was charged to the step in which they had died, so a merge appeared to take 2.9 s of 10 s, half of
  it for that reason. It now has a row of its own.
- The memory in the report is what the limit is checked against, which is an upper bound. A Python job with 192 MB of input
  showed 1.8 GB on each machine, as pages that forked workers share count for each of them while the limit is far away. An exact
  figure needs a walk of each process's pages, so we kept the bound and the page calls it one.
