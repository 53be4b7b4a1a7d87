# One state machine for a series of jobs

8 January 2027.

## The problem, and how we knew
A program of several jobs had a protocol of its own, outside the simulator. A lease said which machine ran the program on, but the files `continued`, `ended`, `failed` and
`seen-by-NAME` said what had come of that, and any machine could write or delete them at any time. Reading the code showed two races. A leader that had been replaced could still
end the program, while its successor was writing the same files. And a resume deleted `ended` with no compare-and-swap. [A pool](pool.md) needed the same three things again:
to submit a job, to await it, and to end.

## The options
| option | why not |
| --- | --- |
| a scheduler, which clients connect to | It can die, needs a port and keys, and code would travel over our connections. |
| one log for the whole session | A resumed program asks about job 7 of 1,000, and would read everything before it. |
| registers for each job (chosen) | |

We built only the last, so the others have no figures.

## The choice
Each job has a register for its verdict, and one [lease](one-lease.md) for what follows it. To submit the next job, to end, to reopen and to take the lead all write that lease's next register.
So one compare-and-swap decides between any two of them. `Client` and `Agent` drive this for a pool, and `Lead` for a program, whose leader is the session's client.

- A pool's client holds no lease, so nothing waits for a dead one. A proposal that got no answer may still land, so the client cannot withdraw until that register is known.
- A replaced leader may still submit, since every machine comes to the same next job. It may not end the session.
- A pool's machines watch each other in a ring, one seat each. With all watching all, 1,000 machines would make four million reads a second.
- `LeaderGuard` runs in a signal handler, and cannot decode a register. So the last byte of each step is the state after it, which the simulator checks.

Two small worlds run this code, with processes that stall or die before any call, and writes that land late. 100,000 seeds pass, and each of 11 planted bugs is caught.

## What failed, and our wrong guesses
- The first checker said that a program which kills its leaders is tried on at most three machines. Ten of 10,000 seeds tried a fourth. A machine that has missed the job cannot tell
  a leader that was killed from one that the user stopped, and counts only those after its arrival. The old code did the same, so we corrected the checker.
- The followers' signs that they are catching up lay in the lease's folder. When the lease moved, nothing made that folder any more, and a sign that cannot be written is dropped in silence.
  A test on real processes caught it; the simulator has no folders.
- We hoped to halve the launcher. It has grown instead, to about 12,300 lines with the pool. Little of it was the leaders' protocol. Most is about outputs that are gone, renamed or written again, and jobs that a
  script skips, which are all documented. The files that hold those facts (`serial-*`, `wrote-*`, `outputs-on-*`, `inodes`, `begun`, `unsaved`) and the saved results are still files, and their code is still outside the simulator.
