# The pool, and the tests that changed with notices, redo and the lasting copy

8 January 2027. By an independent check that wrote none of that code. The verdicts are model-labelled. It read each fault test and checker that has lost or changed a line since 98f2f911.

It found five wrong answers on a pool and one broken promise of the protocol, and fixed them all. Six checks had become weaker, and are stricter again. Nobody else has checked these fixes.

## Wrong answers on a pool
Each was seen without its fix. The pool's [promises](../../docs/promise-list.md#pools) name the tests.

| what happened, with status 0 | cause | now |
| --- | --- | --- |
| A machine stalled in the code after a compiled job. The job was cancelled, and the next one ended. The machine woke, and overwrote that one's file | `LeaderGuard` knew of `--from-start`, but not of a pool's verdict | It ends as it wakes |
| A mapped array summed to 64 in the client, and to 128 on the pool | Its file had been replaced. The client reads its mapping, and the machines go by the name | Refused |
| An array of xarray summed to 192 in the client, and to 384 on the pool | Likewise. The check that refuses this in a script looks at open files, and a machine has none yet | Refused, also if it is replaced while the job is queued |
| `s3://bucket` meant the pool's server, and not the client's | The guide said that machines have the pool's environment. But the census and the library's calls ask for no word | Refused if the two differ |
| Particles started from other seeds | Steps are declared again on the machines, and an array of over 1 MB had been changed since its step | Refused |

Outputs also had the pool's umask, so one that the client meant to be private could be read by all. They now have the client's.

**Wrong guesses.** We expected a lazy result to show a later job's output of the same name, and small arrays such as bins to be thawed with later values. Both were refused already.

## The pool's campaign
Its author's campaign had eight distinct jobs, no output, no Python, no client that failed, and no record. So it could miss a swapped answer, and could not see a late publication at all.
[It](../../tests/soak/pool.py) now gives each call an answer of its own, and records every call, load and version of an output. Clients die, are interrupted and cancel each other.

Seeds 7101 to 7103 made 774 calls through 156 faults of machines and cancellations, on four busy cores, and broke no promise. Each run rejected nine doctored records. None of the five bugs above would have shown in it; reading found them.

`test_a_stalled_machine_of_a_dropped_start_replaces_nothing[-end]` had failed once. That build lacked 62112dee, without which the guard looks in the wrong folder. With it, 21 of 21 runs under load passed.
Five scripts of four jobs met 73 random faults (seeds from 883000), and kept every promise.

## The changed tests
| what | verdict |
| --- | --- |
| `notices.cpp`, seed 49000004431 | No broken promise. The notices came before the start, the job waited 10 s for an absent machine, and then began work that had to be replayed. All left within their grace |
| `notices.cpp`, seeds 49000015362, 49000019862 and 49000024262 | A replica fetches one piece in each round trip there, which no real job does. But a long enough log has the same effect, which is a known issue |
| The excuses for those | **Too wide.** They held from the first notice on, and also waived the second replica and the lasting copy. They now begin only when a machine has used three quarters of its grace |
| `pauses.cpp`, after a fleet has stopped | **Too wide.** The stopped machines' disks must now have the whole commit |
| The planted copy of a lineage that was given up | **Removed, and now back.** A story hangs one upload through a redo, and catches it |
| Trials with a lasting copy | **Weaker.** They compare a pause with the disks again, and exempt only copied blocks. None of 11 trials came to such a pause, so only made-up records have tried this |
| Tests that compare only the answer | **Weaker, though unchanged.** A lost commit used to hang them, and was now computed again unseen. `Job.outcome` fails on that, and `local_trial.py` waits. In the campaign, any two disks that had ever been ruined excused a redo; now only recent ones do |
| `test_copied_input.py`, which `test_census_changing_input.py` replaces | **One scenario was lost:** a store that is away while it is read, and back before it is compared. It is restored for reads through Python, and passes. Growth outside a slice may now be refused, which is by design |
| `replicas.cpp` | It restarted its clock at every lineage, and now does so only at one that begins from a commit |
| `commits.cpp`, `garbage.cpp`, `liveness.cpp`, `lineages.cpp`, `lasting.cpp`, the operator, `cluster.py` | As strict in the old scenarios |
| `killer` | As strict as the old code, which also counted leaders from a machine's arrival |
| Tests that were given `--on-loss wait`, `--lasting-copy none` or `--grace 2` | As strict. The option restores the old scenario |
| SIGTERM while `bw.census` inspects its input | **Weaker, and it stands.** The script no longer names the command that resumes it. The resume is still checked |
| The other tests of `bw.census`, of tracks and of untested versions | Other hooks and messages, for the same scenarios |

## A commit was given up after 9 s
Of 30,000 seeds with notices, 49000029272 failed in `lineages.cpp`, which this check had not changed. A member reads no status while it gets replies. One that had joined late was handed the role, and took
the status from its own start for the job's last. So it counted the 20 s of promise 57 from then. A job now counts as deserted only if no other node has changed its record. Those seeds pass, and so do 15,000 of other kinds.

## A seed that still fails
Of 12,000 more with notices, 49000111546 fails in `notices.cpp`. Neither the old excuses nor the new cover it, and we added none. All machines have notice, and the only window ends 2 s before the grace does.
The job then makes its result, which takes longer, and does not commit that window first. That costs time, and no answer.

## A test that was wrong
`test_holders_that_return_before_they_are_overtaken_bring_their_commit_back` failed once under load. It allowed more sends at each look at the status, and the lone machine finished the job within a second,
before the test had woken the holders. It now allows them once. Its faults and assertions are the same.
