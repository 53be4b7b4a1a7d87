# What --check compares

**Problem.** A callback that is not deterministic, a merge that is not associative or a state that does not survive saving can make
an answer wrong only in the run in which a machine dies. [`--check`](../docs/check.md) has to find them beforehand, and say where they are.

**The option that we dropped.** The first idea was to run a job under several schedules and compare the answers. That finds too
little. Every power-of-two schedule brackets along the same tree, so even a mean of two gives the same bits under all of them. And
an answer that differs does not say where.

## The choice
**Runs are compared call by call.** The plan is wrapped, and the engine knows nothing of it. Each block counts its callbacks
and logs a digest after each. That count is the same under any layout, whereas round numbers depend on the schedule, and a call depends
only on calls with lower counts. So the lowest that differs is the cause. Each run adds one kind of change (layout, then saving,
then a death), so the first run that differs tells which kind of flaw it is.

**Associativity is tested directly**, on every three neighbors at every level of the tree, with the values of the real run.

**Rounding is told by type.** The engine sees only bytes, and guessing from them is unsafe: an `int` beside a `float`, off by two,
reads as a `double` that differs in its last bits (`mixed` in `flawed_job.cpp`). So the serializer's `Writer` has a mode that sets
floating-point numbers aside, and Python has a pickler that does. The same mode sorts unordered containers, whose order would
otherwise look like a flaw.

## What failed
- The persistence example is right, and is still reported: its value holds a list whose order depends on the grouping. No
  check can know that the order means nothing. That finding first ended the check; now the other runs go on.
  (The example has since been [made to pass](first-users.md).)
- The first test of lost state in Python found nothing, and rightly: a loaded state is passed through a pickle at once, so a field
  that is lost from the start is lost in every run. Only one that a later step sets can differ.

A census of 8 × 8 × 420 × 1080 took 0.19 s, and 1.83 s with `--check` (one run each, on a busy shared host).
