# Launchers, nodes and workers as processes

**Problem.** A job has a *launcher*, which the user starts; a *node* on each machine; and *workers* under each node. They must
start in a fraction of a second, behave alike on stand-in and real machines, notice a worker that has stopped, and leave nothing
running when the launcher ends. These choices were reasoned; the result is measured below.

## Choices
**One launcher for both ways to run.** With `--machines M` it forks M nodes; under `blockwork node` it forks one. Checks,
progress, signals and writing the output are then the same code, and a node's heartbeats never wait for a terminal or for the
job's `finish` function.

**One process group.** A group for each machine would make it easy to kill, but Ctrl-Z, and a scheduler that stops a
group, would then miss the workers. Instead everything dies with its parent (`PR_SET_PDEATHSIG`), nodes write their
workers' pids into shared memory, and the launcher adopts the orphans and waits for them, after it has written the output.
Only the members of `--ledger etcd` have groups of their own: Ctrl-C ended all three just as the job asked for a last commit.

**A stopped worker.** A thread in each worker bumps a shared counter four times a second. The node measures how long it has stood
still in the node's own ticks, so a pause of the whole machine adds nothing. After 1.5 s it asks `/proc`: a stopped thread is a lost
worker, and a runnable one is only waiting for a core. Where workers outnumber cores they also lower their own priority.

**Hitting one round in a test.** Polling status cannot hit a round that lasts a millisecond. `--kill m1@5` is carried out
by whichever worker first reaches round 5, before it runs the round, so `tests/cluster/test_drill.py` destroys a machine
in each round in turn.

## Measured, on a busy shared host of 32 cores
- Launch to exit of `drill --rounds 1`, 11 runs at a load average of 40: 1 machine of 32 workers, median 0.12 s (worst
  0.22); 4 machines of 4, 0.07 s (0.13). At a load average of 60, beside a build: 0.31 s (0.45) and 0.23 s (0.44).
- 256 machines of 16 workers, `drill --blocks 64,32,32 --rounds 40 --hot moving --schedule 16,16,16,16 --commit 10
  --kill m7@25`: the reference's answer in 70 s, one run. Nobody was evicted for being slow, but the coordinator's role
  changed hands once without cause, the directory ledger often missed its deadline, and 1,621 transfers timed out. Replay
  logs outgrew their 4 MB each, so recovery fell back to rollback. The kernel took 11 of the 18 minutes of processor time.
  [Later runs](scale.md#256-stand-ins-on-one-host) did better.
- Two messages of 4.4 GB between two machines gave the reference's answer.

## What failed
**SIGTERM with `--commit 100000` saved nothing.** The coordinator had announced at the start that the next commit would follow round
100,000, and only one can be open at a time. It now withdraws such an announcement, and asks for a commit at the next round.

**Forking under a sanitizer.** A node has threads for its store and ledger, and forks workers. The C library locks its
allocator around a fork, but the address sanitizer of GCC 12 does not: about 2% of sanitized jobs hung, with a worker
waiting for a lock that a thread of its parent had held. Waiting for those threads to sleep before forking only narrowed
the race. The sanitized tree is now built with Clang 19, whose runtime does lock around a fork.

**Files that the program has open.** Workers keep them, since callbacks may use them, and forked processes share a file's
offset. A reviewer saw that only Python jobs were guarded against this. In a C++ job of 6 workers that sought and then read,
4,067 of 6,464 reads gave wrong bytes, with no error (one run). Each worker now opens every read-only file again under the same
descriptor. A file that is open for writing too is still shared: that is what a log needs.
