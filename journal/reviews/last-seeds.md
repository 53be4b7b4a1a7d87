# 200,000 new seeds on 8a484968

Of 200,000 seeds, 199,988 passed and 12 failed. None gave a wrong answer. A model traced the failures, and changed neither the product nor a checker.

**The ranges.** There were 1,000 seeds from each f × 1,000,000,000 + v × 62,500,000 + 41,080,000, for v from 0 to 15, and f of 3, 13, 23, 33, 43, 46, 49, 53, 63, 73, 83 and 93.
That makes 192,000. Publishing had 4,000 from 103,041,080,000, and the worlds of `session/` had 4,000 from 903,041,080,000.

| seeds | cause | at fault |
| --- | --- | --- |
| 46728580708 | [A commit that was set aside is taken up again from a copy that was never synced](../bugs/a-commit-is-taken-up-again-from-an-unsynced-copy.md). | The product. |
| 46728580665 | [Under a long failure timeout, a job goes back although a holder has restarted](../bugs/a-restarted-holder-is-not-awaited-under-a-long-timeout.md). | The product. |
| 13541080283, 43728580411, 46353580359, 46416080580 | [If only the plan state is lost, the status names the wrong holders](../bugs/a-lost-plan-state-is-reported-as-all-blocks.md). | The product's status, which misleads the checker. |
| 46103580180 | [One failed read drops a replica of the commit that is set aside](../bugs/one-failed-read-drops-a-replica-that-is-set-aside.md). | The product. |
| 93291080925, 43791080049, 49916080657 | [A pause for lack of room is interrupted every two seconds](../bugs/a-pause-for-room-is-interrupted-every-two-seconds.md). | Both. |
| 93791080177 | [A job alternates between a machine that hangs and one that is full](../bugs/a-job-alternates-between-a-hanging-machine-and-a-full-one.md). | The simulator's operator. |
| 49541080513 | A leaver shared a window that outlasted its grace, which cost a recovery. This is a [known limit](../../docs/known-issues.md#limits). | The checker, which does not excuse it. |

The first is the worst, since one more fault would have cost committed work, which the job would have had to compute again.

Each new cause has one of its seeds as a test, and no story yet. Ten of the twelve fail alike under Clang with the address sanitizer. Seeds 46353580359 and 46416080580 pass there, so no test uses them.
