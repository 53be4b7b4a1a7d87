# The audit after the third search

This page tells what was true then. [The audit of 0.1.0](audit-of-0.1.0.md) has later verdicts. The checked commit is

    0c4045138cd739022670473a2d9238494d62a104

A reviewer who wrote none of it recorded what jobs were sent and what they gave back while their machines failed, and held the records to
[the 134 numbered promises](../../docs/promise-list.md). Every node was its own process on one host, whose 32 cores had a load of over 100 for most of the time. Each run was made once.

- **Through 1,383 faults, no job gave a wrong answer or lost a commit.**
- **Not every promise is kept.** Of promises 1 to 133, 105 were kept, and [28 are broken](#the-verdicts) by the 39 bugs that were open.
  Of those bugs, 15 give wrong answers and 1 loses data. Their own tests show them, and the runs under faults did not. The tests of seven are in the simulator, which this audit did not run.
  Four of those were found by [the other checks](#other-checks), which did not all pass either.
- **Two runs did not pass.** In the series [a job got no further for 48 s](#a-stall-of-48-seconds), where 45 are allowed.
  The older campaign failed 19 of its 31 trials, for [endings that its checker does not know](#the-older-campaign).

Separate machines were not used. [The audit on 16 of them](audit-on-separate-machines.md) is of ae0fd942, from before [the fixes](../bugs/README.md).

## What ran

| run | first seed | what was recorded | outcome |
| --- | --- | --- | --- |
| *scenes*: `tests/soak/promises.sh --first all`, each with the fault or request that a promise speaks of | 540000 | 52 trials, 897 statuses | passed |
| *random*: the same script, with random faults on a recording job, the census and the library's calls | 541000 | 22 trials, 89,487 callbacks, 6,065 statuses | passed |
| *loads*: those faults on the census of real files, a script of seven calls and a stencil, which must give the bits of an undisturbed run | 543000 | 21 trials, 84 jobs, 4,097 statuses | passed |
| *older*: the campaign of the first search for bugs, unchanged, for 600 s | 545000 | 31 trials, 372,682 callbacks, 10,099 statuses | **failed**, by its checker's mistake |
| *single*: `tests/audit/trials.py`, on five machines each | 546000 | 10 jobs, 1,055,920 callbacks, 2,663 statuses | passed |
| *series*: `tests/audit/local_series.py`, three jobs at a time on eight machines | 547000 | 227 jobs, 211,710 callbacks, 11,376 statuses | **failed**, for one stall |
| `tests/cluster/test_limits.py`, with its times asserted | | | passed |
| `named_tests.py`: tests of further clauses, and those of the open bugs | | 208 cases | 162 passed, and 46 failed as expected |
| the reproducers of the first search's bugs | | 211 scripts | 206 passed, none showed its bug, and five gave [no verdict](#five-reproducers) |

To show that the checkers can fail, records were altered on purpose. The scenes rejected 140 kinds of doctored record and the random trials 34, and neither accepted any.
[tests/soak/promises](../../tests/soak/promises/README.md) and [tests/audit](../../tests/audit/README.md) say how to repeat the runs. The loads, the older campaign and the reproducers are not in the repository.

### Other checks

A developer ran these on the same product code, beside the audit and each other, so on a busy host.

| check | outcome |
| --- | --- |
| a million new seeds of the simulator, from 30,000,000 | **7 failed**: six by four bugs that are now known issues (two hangs, and two ways to end with one copy of the result), and one by [its checker](changed-tests.md#the-last-change-to-the-checker-of-liveness-2027-01-06). None gave a wrong answer |
| a million seeds of publishing, from 100,030,000,000 | passed |
| `one_host_merge.sh`: 65,536 blocks on 256 machines, with a death in the third of a merge's four rounds | passed |
| `one_host_scale.sh`: the same on 4,096 workers | **failed twice**. The first run evicted healthy machines, and was stopped after 150 s and 19 recoveries. The second gave the right answer in 5 minutes and evicted only the dead machine, but its replay logs had overflowed, so it rolled back, which the script forbids. The kernel had 71% of the processor time when we looked. We do not know how much of this is the busy host's |
| `faults.sh`, `faults_output.sh` | 7 of 134 jobs failed, by [a check that was out of date](changed-tests.md#an-emptied-machine-in-the-random-campaigns-2027-01-06). With that replaced, the same seeds passed, through 1,330 faults |
| `faults_local.sh` (605 faults), `false_alarms.sh`, `etcd_members.sh`, `fuzz.sh`, `huge_merge.sh`, `model_grids.sh` | passed. On full links a healthy coordinator was replaced 6 times in 20 runs, which that script allows |
| `make test-wheel` | passed |
| `make test-source` | its builds that lack a part passed. The rest had not ended when this was written |

## The faults

| | scenes | random | loads | older | single | series | in all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a machine or its node is killed or signalled, or two are | 23 | 42 | 33 | 48 | 29 | 11 | 186 |
| a worker is killed, stopped or paused | 6 | 9 | 8 | 19 | 16 | 10 | 68 |
| a machine, its node or its launcher pauses or hangs | 15 | 25 | 26 | 36 | 22 | 21 | 145 |
| everything is killed, paused, signalled or requeued | 13 | 11 | 11 | 19 |  | 7 | 61 |
| a loss of power drops unsynced writes | 2 | 18 | 22 |  |  |  | 42 |
| a partition: one-way, two-way, or of some traffic only | 5 | 81 | 88 | 105 | 46 | 37 | 362 |
| packets are lost, slow, altered or repeated; garbage; a stranger | 7 | 1 | 8 | 11 |  |  | 27 |
| a disk is old, empty, corrupt, wiped, unmounted or gone | 2 | 58 | 60 | 81 | 49 | 23 | 273 |
| a disk is full, nearly full, hung or failing | 5 | 39 | 44 | 10 |  |  | 98 |
| the ledger is cut off, paused, killed, full, absent or reused | 5 | 10 | 12 | 27 | 17 |  | 71 |
| an object store or server is late or unreliable, or its keys expire | 3 | 4 | 15 |  |  |  | 22 |
| input or output is changed, lost or silent | 10 |  |  |  |  |  | 10 |
| clocks jump, lookups are cached, a machine is late or slow, a callback throws | 18 |  |  |  |  |  | 18 |
| **in all** | **114** | **298** | **327** | **356** | **179** | **109** | **1,383** |

In the single jobs and the series, 75 of these struck while blocks were moving.

## What did not pass

### A stall of 48 seconds

One job of the series, `cells-001`, showed no new round or commit for 47.8 s. The next longest stall in the series was 31.6 s.
In that time it met seven faults: two partitions, two killed machines, a stopped worker, a hung machine, and the death of everything. It was never free of them for more than 6.5 s,
and it rolled back to its commit of round 490 eight times. Its callbacks ran in all but seven of those seconds. It got further 5.7 s after the last rollback, and ended with the right answer.

The stall is the system's, and the checker measured it rightly. It is the limit that [caveat T](../exceptions.md#caveats-that-contradict-the-requirements-or-weaken-a-promise) names:
**a job can stall for tens of seconds, and faults that come faster than commits can hold it back.** It is not fixed, and no test reproduces it.
The checker found no other breach, and no numbered promise bounds a stall while faults go on.
A second reader found no defect in the logs: the job's own slow restores, of 0.6 s a block, took several seconds after a rollback, and both checkpoints that were begun and not committed were ended by a fault.
One partition, between m2 and m7, cost a second eviction 9 s after a change of coordinator: m7 waited 2 s for a transfer that timed out, restored blocks for 4 s, and reported its connection to m2 broken 2 s later.
The partition had healed half a second before that report and rounds were running again, so this eviction was needless, and it cost about 5 s.

### The older campaign

In each of the 19 failed trials a machine exited with status 2, since the run had "ended without this machine", which that checker counts against promise 71.
[cluster.md](../../docs/cluster.md#the-output) gives that status to a machine that took no part in the run and cannot see its output, and the project's own checker accepts it from a machine
that was never a member or has lost its disk. All 19 records were judged again by that rule, without a new run, and none had a breach left. So these failures are the checker's.

### Five reproducers

Their fixes keep them from setting up their cases, as in [an earlier check](promises-fifth-check.md#the-other-failures), so they show nothing either way:
`failed_job_destroys_the_earlier_store_in_a_bucket`, `coordinator_that_cannot_write_the_ledger_is_never_replaced`, `resume_fails_if_a_finished_call_is_skipped`,
`resume_of_a_second_call_is_refused_without_dir` and `resume_gives_a_later_call_the_first_calls_workers`.

## The verdicts

Of promises 1 to 133, these 28 were broken by the bugs that were open, and the others were kept: 6, 10, 27, 29, 32, 35, 39, 40, 45, 51, 53, 55, 60, 61, 62, 66, 71, 78, 79, 81, 86, 88, 89, 91, 92, 93, 94, 96.
Of promise 134, `make demo` on a bare Debian, the builds that lack a part, and the wheel passed, by `tests/soak/promises/installing.py`.
