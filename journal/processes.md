# Launchers, nodes and workers as processes

2027-01-04

> **Replaced in part.** [One watcher](standing.md) now judges whether a worker has stopped, and a worker [inherits nothing live](inheriting.md), not even the offset of a file that is written.

## The problem
A job has a *launcher*, which the user starts, a *node* daemon on each machine, and *workers* under each node. These processes
must start in a fraction of a second, behave the same on local and on real machines, notice a worker that has stopped, and leave
nothing running when the launcher ends.

## The options and the choices
These were decided by argument. Only the result was measured.

**One launcher serves both ways to run.** With `--machines M` it forks M nodes, and under `blockwork node` it forks one. Checks,
progress, signals and writing the output are then the same code in both cases. Because the launcher is a separate process, a
node's heartbeats never wait for a terminal or for the job's `finish` function.

**All processes are in one process group.** A group for each machine would make a machine easy to kill, but Ctrl-Z, or a scheduler
that stops a group, would then miss the workers. Instead every process dies with its parent (`PR_SET_PDEATHSIG`). Nodes write
their workers' pids into shared memory, and the launcher adopts the orphans and waits for them after it has written the output.
Only the members of `--ledger etcd` have groups of their own, because Ctrl-C used to end all three just as the job asked for a
last commit.

**A stopped worker is found by a shared counter.** A thread in each worker increments the counter four times a second. The node
measures how long the counter has stood still, and it counts its own ticks to do so, so that a pause of the whole machine adds
nothing. After 1.5 s it looks in `/proc`. If the thread is stopped, the worker is lost. If it is runnable, it is only waiting for
a core. Where there are more workers than cores, the workers also lower their own priority.

**Workers inject faults themselves.** A test that polls status cannot hit a round that lasts a millisecond. So `--kill m1@5` is
carried out by whichever worker first reaches round 5, before it runs that round. This lets `tests/cluster/test_drill.py` destroy
a machine in each round in turn.

## What was measured
These runs were on a busy shared host of 32 cores.

- We timed `drill --rounds 1` from launch to exit, in 11 runs at a load average of 40. On 1 machine of 32 workers the median was
  0.12 s and the worst 0.22 s. On 4 machines of 4 workers they were 0.07 s and 0.13 s. At a load average of 60, beside a build,
  the first took 0.31 s (worst 0.45) and the second 0.23 s (worst 0.44).
- On 256 machines of 16 workers, `drill --blocks 64,32,32 --rounds 40 --hot moving --schedule 16,16,16,16 --commit 10 --kill
  m7@25` gave the reference's answer in 70 s, in one run. No machine was evicted for being slow. But the coordinator's role
  changed hands once without cause, the directory ledger often missed its deadline, and 1,621 transfers timed out. The replay logs
  outgrew their 4 MB each, so the recovery fell back to rollback. The kernel took 11 of the 18 minutes of processor time.
  [Later runs](scale.md#256-local-machines-on-one-host) did better.
- A job that sent two messages of 4.4 GB between two machines gave the reference's answer.

## Wrong guesses
**SIGTERM saved nothing under `--commit 100000`.** The coordinator had announced at the start that the next checkpoint would
follow round 100,000, and only one checkpoint can be open at a time. It now withdraws such an announcement, and asks for a
checkpoint at the next round.

**Forking is not safe under every sanitizer.** A node has threads for its store and its ledger, and it forks workers. The C
library locks its allocator around a fork, but the address sanitizer of GCC 12 does not. About 2% of sanitized jobs hung, with a
worker waiting for a lock that a thread of its parent had held. Waiting for those threads to sleep before forking only made the
race rarer. The sanitized tree is now built with Clang 19, whose runtime does lock around a fork.

**Forked workers shared the offsets of open files.** Workers keep the files that the program had open, since callbacks may use
them, and forked processes share a file's offset. A reviewer saw that only Python jobs were guarded against this. In one run of a
C++ job whose 6 workers each did a seek and then a read, 4,067 of 6,464 reads gave wrong bytes, with no error. Each worker now
opens every read-only file again under the same descriptor. A file that is also open for writing is still shared, which is what a
log file needs.
