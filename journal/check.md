# What `--check` compares

2027-01-04

## The problem
Three kinds of flaw in an analyst's code can make the answer wrong only in a run in which a machine dies: a callback that is not
deterministic, a merge that is not associative, and a state that does not survive being saved and restored.
[`--check`](../docs/check.md) has to find them beforehand, and say where they are.

## The options
The first idea was to run a job under several merge schedules and compare the answers. We dropped it because it finds too little.
Every power-of-two schedule combines values along the same binary tree, so even a `combine` that takes the mean of its two
arguments gives the same bits under all of them. Also, an answer that differs does not say where the flaw is. The other option was
to compare runs after every callback.

## The choice
**Runs are compared call by call.** `--check` wraps the plan's callbacks, and the engine knows nothing of it. Each block counts
its callbacks and logs a hash of its state after each one. We use that count because it is the same under any layout of machines
and workers, whereas round numbers depend on the schedule. A call depends only on calls with lower counts, so the lowest count at
which two runs differ is the cause. Each run adds one kind of change: first another layout, then saving and restoring, then a
death. So the first run that differs also tells which kind of flaw it is.

**Associativity is tested directly,** on every three neighboring values at every level of the merge's tree, with the values of the real run.

**Differences in rounding are recognized by type.** The engine sees only bytes, and it is unsafe to guess from them. For example,
an `int` that is off by two and lies beside a `float` reads as a `double` that differs in its last bits (`mixed` in
`flawed_job.cpp`). So the serializer's `Writer` has a mode that sets floating-point numbers aside, and Python has a pickler that
does the same. That mode also sorts unordered containers, whose order would otherwise look like a flaw.

A census of 8 × 8 × 420 × 1080 took 0.19 s, and 1.83 s with `--check` (one run each, on a busy shared host).

## Wrong guesses
- We expected a correct job to pass. The persistence example is correct and was still reported, because its merged value holds a
  list whose order depends on the grouping. No check can know that the order means nothing. Such a finding at first ended the
  check, and now the other runs go on. (The example has since been [made to pass](reviews/first-users.md).)
- Our first test of state that is lost in Python found nothing, and that was right. A freshly loaded state is passed through a
  pickle at once, so a field that is lost from the start is lost in every run. Only a field that a later step sets can differ
  between runs.
