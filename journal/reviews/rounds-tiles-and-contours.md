# Rounds, tiles and contours under faults, on 568f20a6

An independent check tried these changes on real processes, just after they were merged. It was short, and the inputs were small.
It found one wrong answer, which needs no fault: [a height whose land is 0 gives false eddies](../bugs/a-height-whose-land-is-zero-gives-false-eddies.md).

## What held

| what | how | result |
| --- | --- | --- |
| [The rules for rounds](../rounds-through-faults.md) | 40 seeds on 4 machines in network namespaces, each with 5 or 6 random faults. Steps of 40 or 400 ms on 16 blocks | Every message and merged value was right |
| A loop with `carry` and `update` | 4 runs with `kill`, and 7 with SIGKILL, SIGSTOP and SIGTERM to random processes | The value of a serial loop |
| The census on 13 tiles, with a death | Sharded Zarr and kerchunk's references, from a web server (centred and staggered) and from a bucket (staggered) | The reference accepts each catalog |
| Lost land on tiles, from a web server | -9.99 and 1e20 in both forms. Also -9.99 in the first plane alone, with `--kill` at rounds 0 to 3 | Refused with status 2, and no catalog. The refusal may have come before the kill |
| An atlas through a death | 10 files with missing days and moving ice. The kill caused a recovery in one run of three | Equal to the atlas of one file on one process |
| An atlas with odd dates | Gaps of 2 and 6 days, months, weeks and then days, a repeated date, uneven steps | Bridged, ended or refused as the definition says |
| An atlas on other grids | Falling latitudes, falling longitudes, swapped axes, tiles | The same counts and longitudes. Tiles are refused |

Slow disks, a ledger in a bucket and more than 5 machines were not tried.

## Two writers of one Zarr store

This was read, and not run. The argument in `bucket_intents.hpp` holds if listings are consistent and the server either honours or refuses each condition.
A writer with an intent lists before it looks at the claim again, and keeps the intent until its claim is there. A writer whose PUT succeeded lists before it reads the claim back.
So whichever comes later sees the other's intent or claim.

It does not cover a server that accepts a conditional PUT and ignores the condition. There neither writer leaves an intent, and both may think that they have the claim.
Only the later checks of the claim and of the copies then part them. The manual speaks only of servers that refuse conditions.

## Assertions that the rules for rounds changed

| test | change | verdict |
| --- | --- | --- |
| `checkers/recovery.cpp` | A rollback is also allowed if it takes a sixth of the blocks off the busiest worker | Weaker, as the new rule needs. Its comment relies on the checker of pace, which runs only on timed seeds. On the others nothing checks that such a rollback pays |
| `OpensACheckpointOnlyWhenOneIsWantedAndPossible` | Work at risk is now saved during a recovery, except in round 0 | Sound: it is the new rule, and both sides have a row |
| `AConnectionTimesOutOnlyAfterTheRollback` | One of ten seeds must reach the timeout, in place of one fixed seed | Sound: all ten are run, and the path must still be reached |
| `AReplayThatDeathsKeepProlongingGivesWayToARollback` | Moved to a scenario of 60 deaths for 8, with bounds on the time | Sound, and a planted bug guards it. The old scenario is no longer run |
| `worker_test.cpp`, `block_scheduler_test.cpp` | Only how they are set up | Sound |
