# Launches, declared input and marks of commits: an independent check

8 January 2027. The check was made by a model that had written none of this code, on 19ce3f4d, and again after its own fixes.
It had four cores of a host whose load was 40 to 90. **It found five wrong answers, and fixed them.** Nobody else has yet read those fixes.

## What is promised

| | promise | where | verdict |
| --- | --- | --- | --- |
| 1 | A commit or a result of a job that is not closed is refused to a later launch, with status 2, and is kept | [resuming](../../docs/resuming.md) | broken by E |
| 2 | `--unchanged` goes on from that work, and counts for one launch | the same | broken by A |
| 3 | A machine that starts later holds replicas, runs no callback and gives no result. If only such are left, the job pauses, or starts again if it has saved nothing | the same, and [paused](../../docs/paused.md) | broken by C |
| 4 | `--from-start` begins a new launch, which no older process joins | the same | broken by D |
| 5 | A closed job resumes unasked, takes on new machines, and is right | the same | kept |
| 6 | A library call is closed only if it runs no function of the analyst's | the same | broken by B |
| 7 | A requeue starts a job that is not closed again, and resumes a closed one | the same | kept, in one reproducer run both ways |
| 8 | A change to declared input ends the job with status 2, whoever reads it | [datasets](../../docs/datasets.md) | kept |
| 9 | A machine refuses a ledger that lacks a commit which it has logged or shown | [ledger](../../docs/ledger.md) | kept |
| 10 | A holder that returns with an old or empty disk does not call a delivered result lost | [promises](../../docs/promises.md) | no breach seen, but no scene was aimed at it |

## The wrong answers

All five were found by reading the code, and then shown on real processes. Every word that the analyst gave was true.

| | what happened | the fix | its test |
| --- | --- | --- | --- |
| A | A machine joined with `--unchanged`, and stalled. The job had no commit, and began again with an edited setting. The machine woke, was still trusted, and the answer had both settings | The word [gives the ticket of one launch](../launches.md#the-word-is-about-one-launch) | `test_its_word_does_not_cover_a_launch_that_begins_later` |
| B | A field that mapped a routine of ctypes, f2py or Cython passed for closed. With ctypes, a resume gave the old sum of 3,012,344 for 3,024,689. Small arrays hide this, since the script computes them | Anything callable must belong to a known package | two rows of `test_a_call_is_closed_unless_its_field_holds_other_code` |
| C | A wrapper ran a script again after it had died behind a closed job. The ticket was not yet marked as used, so the second run shared the next job | The first job marks it, closed or not | `test_a_script_that_a_wrapper_starts_again_after_a_closed_job_is_of_another_launch` |
| D | A process with `--from-start` was slow to come to the job. Two starts came meanwhile, with an edit between them, and it joined the second as a full member. The test stopped there, before an answer | It joins only the next start | `test_nor_does_its_own_from_start_join_the_second_of_two_that_came_meanwhile` |
| E | A `--jobs-dir` was restored from a backup that ended with the first job, while the ledger in a bucket had the second. New processes drew the very ticket of those that had run it, and the answer had both settings | The ticket is drawn from the ledger's latest job | `test_a_restored_jobs_dir_does_not_give_a_new_process_the_ticket_of_an_old_one` |

## The records

**Edited settings.** `tests/soak/launches.sh` runs a job on three nodes, in C++ or Python, on a folder, etcd or S3, and plainly, with `--peers` or with `--jobs-dir`.
It draws twelve events for each job: kills, pauses, returns with whole, old or empty disks, resumes of all, and edits. It gives `--unchanged` only where that is true.
Every answer must have one setting, which is that of the process that gives it. A job that ends without one must give it after `--from-start`, and a closed job must never be refused.

| build | seeds | kills | pauses | returns: whole, old, empty | resumes of all | edits | ended in: answer, pause, refusal | wrong |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 19ce3f4d | 0 to 17 | 74 | 33 | 45, 3, 17 | 12 | 31 | 8, 3, 7 | 0 |
| with A to D fixed | 0 to 53 | 223 | 90 | 136, 13, 54 | 29 | 109 | 34, 8, 12 | 0 |
| with all five fixed | 54 to 107 | 224 | 77 | 143, 15, 42 | 42 | 103 | 36, 3, 15 | 0 |

In the first run, three C++ jobs gave an answer that the script could not read, since it had resumed them without `--json`. It was mended, and those seeds are in the second run.

The first run did not meet any of the five, so this campaign is weak at routes that need four or five events in one order.

**Restored ledgers.** In 24 jobs on three nodes, the ledger's folder was copied, all were killed 0 to 300 ms later, and the copy was put back.
In 13 it lacked a commit that had been logged or shown, and all three machines refused it each time. Of the other 11, eight finished, and in three some or all machines refused a copy that had the last reported commit.

**Declared input.** In 16 self-contained Python jobs, a file that every step reads was rewritten in place, renamed over, given its old time, or changed and changed back, beside a kill, a pause or a kill of all.
Twelve ended with status 2 on all machines. Of the four whose file was changed back, three gave the answer of that file. In the fourth, two machines left with status 2, and the one that had stalled paused the job.

**The older recorder.** `tests/soak/audit.sh` ran seeds 4 and 5 after all fixes: 40 faults, 274,223 callbacks and 252 statuses, and every promise was kept.
Seeds 0 to 3 had ended without a complaint, with 70 faults, when that run was stopped for the fix of E.

**The simulator** passed 6,500 seeds from 90,000,000,000, with a checker that now also judges processes that have the word.

## The reproducers of earlier bugs

Of 196 that were run on 19ce3f4d, 165 were right as they stood, 8 showed their bug, and 23 could not set up their case. None of the 31 was a regression that could be seen.

| how many | what they were | how they ended |
| --- | --- | --- |
| 23 | They resume a job that is not closed, and give no word | right with `--unchanged`, or for the requeue with `self_contained()`. In six that resume once unchanged and once after a change, only the first resume got the word |
| 1 | The same, with a second case in which a callback reads and assigns to one Zarr array | the first is right, and the second is refused before it starts |
| 1 | Staggered velocities of two regions | right, by a refusal, once it has `--x` and `--y` |
| 1 | A later job replaces a store whose writer has stalled | that job is now refused, with a remedy |
| 2 | They [could not set up their cases before](audit-of-the-third-search.md#five-reproducers) either | they show nothing |
| 3 | They need more cores or more time than there were | they show nothing |

## What was not checked, and what remains

- The 15 reproducers of the security group were not run. Nor were real hosts, real Slurm, NFS, losses of power, or partitions in a job that is not closed.
- The backups were of a folder only, and not of etcd or a bucket. The scenes of backups and of input were not kept, since `make test` has their like.
- A ticket says when a command was given, and not when its program read a setting. An edit between the commands of one launch, or while one of its programs may still read the setting, is seen by nobody. The same goes for a wrapper's second run, if the first died before any job. The guide now says so, and the campaign edits only once every process has been admitted.
