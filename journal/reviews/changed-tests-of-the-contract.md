# A second reading of the tests that changed when the watchers went

By an independent check that wrote none of the changes, at f226edc6, against the originals at 7dd1fa42. The verdicts are a model's.
A replacement had to be as strict, unless its demand was withdrawn ([launches](../launches.md), [closed calls](../closed-calls.md), [declared input](../declared-input.md)), and each scenario of a wrong answer had to survive as "right, or refused".
The tests were read side by side. Only those that this reading changed were run for it.

No lost scenario turned out to be a wrong answer. Six replacements were weaker than they had to be, and have been tightened. **One weakening stands:** a job that waits for the word makes no new replica on a machine that has returned.

## The simulator

| Change | Verdict |
| --- | --- |
| `replicas.cpp` asks nothing during a pause for the word | **Weaker, and nothing withdrew the demand. Narrowed, but not closed.** Without the excuse, 1 of 4,500 seeds that were tried fails: in 95750000422, both machines have returned, one with an empty disk, and neither is admitted. The commit has one replica until somebody gives the word. The excuse now holds only while fewer than two members are running, and 4,500 seeds pass. To close it, an epoch must be able to admit a machine without placing blocks, which a pause for missing blocks has always lacked too |
| `pauses.cpp` asks room only of machines that may work | Sound. A machine of a later launch may give no result, so its room is of no use. The checker takes that from the product's own `may_work_for`, but `launches.cpp` checks it by the real times of starting |
| `pauses.cpp` leaves a pause for the word to `launches.cpp` | **That was too lenient. Tightened.** Unless the work was the first launch's, it accepted the pause although a machine was up that had been given the word for that work. That now always fails |
| The operator gives the word if all machines of the launch are bad | Sound, since no other machine may run a callback. It does not show that a person would know to do so |
| The story of seed 70777941, and `old_disk` | Stricter. The seed must pass, and an old disk brings back its old mark |

## Resuming

| Change | Verdict |
| --- | --- |
| 39 tests became `test_resuming_on_nodes.py` | **Weaker. Restored.** Any status of 2 passed for a refusal, only the output file was looked at, and nothing checked that no block runs. A refusal must now name `--unchanged`, print no result, run no callback and leave the output alone. Three histories are back: a program's only job under `--jobs-dir`, a second change after the word between two jobs, and a machine that returns after a `--from-start` has finished. Those that tampered with notes have nothing left to tamper with |
| 94 tests of `test_resuming.py` became tables | The routes of a change all have a row. **The control was lost, and is restored** for the fingerprint's rows: the change is undone, and the job must resume with the old answer. Otherwise a fingerprint that never repeats would pass. In the other rows a refusal must now be the gate's or the fingerprint's |
| The tests of the watchers' own workings are deleted | Sound. Their subjects are gone, and `test_import.py` checks that |
| The tests that moved out of `test_resuming_scripts.py` | As strict, by a comparison of their syntax trees. An edited output and restored input now end the job sooner. An unpacked backup gets the gate's refusal, with the same remedies |
| `test_identity.py` | As strict for each captured value, and it now checks the answers. An undeclared file that is edited while the first launch runs is seen by nobody. That demand was withdrawn, and its scenario is now [an expected failure](../bugs/an-undeclared-file-that-is-edited-during-a-launch-is-not-noticed.md) |
| `test_fingerprint.py`, `test_faults.py`, `test_sharing.py` | As strict. Generators that the digest cannot see into are listed exactly, and keep the job open. The refusals are now made against `--unchanged` |
| `test_several_jobs.py`, under Slurm | As strict. There are four changes for three, and a requeue must give the new answer. The case "one node is absent" failed once. No answer was given, but neither was the refusal shown. That was fixed in 51ed0c2d: `step_that_ends_it` now prefers a holder's refusal to another step's bare failure |
| `test_s3_ledger.py`, `test_operator.py`, `test_gather.py` | As strict. They wait for the effect in place of a file that is gone |

## Input

| Change | Verdict |
| --- | --- |
| Named arrays and declared paths became tables | As strict, with more routes. A job that rewrites its own declared input is refused by design |
| Tasks of Dask | As strict, for a small array and a large one |
| Remote stores that only a callback opens | Stricter. They are refused at once, whether or not they change |
| Moved dates became `test_new_cells_never_get_old_dates` | **Two scenarios were lost, and are restored:** a monthly forecast that moves by its shortest step, and a day whose date the script has dropped. The second may now give the new cells, as xarray does |
| A lag by exactly the step by which its store then moves, with the opened Dataset let go | The table leaves this out, and 7dd1fa42 refused it. What the array remembers equals what the store holds, so the demand went with the watching of openings |

## The protocol, and servers

| Change | Verdict |
| --- | --- |
| `test_every_machine_takes_part_in_a_job_that_follows_slow_code` | **The old test was wrong.** Its follower waited for the job that had to wait for it. The new follower is 13 s late, beyond the coordinator's 10 s, so it needs the fix. But code that is slow only on the followers still leaves them out, as the bug's page says. **Tightened:** the first machine is again chosen atomically, and the old scenario must say that its result has one copy |
| The wait in `stall_one_of_two` | **Sound.** The shim makes its link and then stops itself. A SIGSTOP between the two leaves its own still to come, after the test's SIGCONT, and nothing wakes it again. The wait changes neither the place of the stall nor any assertion. That this caused the one hang was not shown |
| `random_trial.py` | Stricter. All holders must have been ruined |
| `test_remote_input.py` | Stricter. It wants status 2 and the remedy, in six cases |
| Leftovers in buckets may include `-unsettled/` | Sound. It is allowed only after faults, and the late copy must now leave the right cells on both kinds of server |
| A late piece, and a tombstone that stays | These were expected to fail. They now test the sweep and the remedy, which is all that is promised |
| `test_likely_mistakes.py` states true depths | Sound. A false depth is a false word |
| `test_masks.py` rounds doubles to a declared float32 | A change of behaviour that was meant, and whose exact values are tested |

## A test that asserted a proxy
`test_nothing_that_was_read_from_another_version_is_committed` failed twice in one full run. It asserted that the job never reached its last step. But after the first refusal the
blocks are replayed, and they run on while no checkpoint is open. The logs showed no commit after the file had changed, so the system was right and the test wrong.
It now asserts what its name says: the last commit is of a round before the one that read the changed file.

## An independent check of the last changes, on 8de57aff
A model that wrote none of them made this check.

| what | verdict |
| --- | --- |
| The test that asserted a proxy | The old assertion was wrong. In 5 of 45 runs the last step was reached, with the changed file read in round 7 and no commit after round 2. The new one held in all 45. Without `check_input()` in `checkpoint_writer.cpp`, all three cases fail, with round 44 committed |
| A second Dataset of a replaced file, in `test_private_parts.py` (two tests, five cases) | Sound. In four cases xarray 2026.12 itself gives the old cells, so refusing is right. But the tests allowed that refusal on any version. They now allow it only from 2026.12, and pass on that and on 2026.9 |
| 200,000 levels, in `test_fingerprint.py` | As strict. Python 3.11 refuses both depths. Python 3.13 digests 50,000 levels to the bottom: another innermost value gives another fingerprint |
| `launches.sh --first 813300 --count 18` | All 18 passed, through 68 kills, 31 pauses and 40 edits. Nine gave their answer at once, and nine refused or paused, and gave it after `--from-start` |
| `audit.sh`, seeds 813200 to 813207 | All 8 jobs kept every promise that it checks, through 139 faults. Its limits and its local series were not run |
