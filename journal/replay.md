# Replay first, with rollback behind it

2027-01-04. This page was written on 2027-01-05, from the code, its history and the other pages.

## The problem
When a machine dies, its blocks are lost, and the blocks on the other machines have already acted on their messages. The job must
get back to a state that some run without a failure could have reached. The figure that matters most to our users is the time of
a census in which a machine dies, and a death may add only 3 s plus a fifth of the undisturbed time.

The usual answer is to take checkpoints and send every block back to the last one. We knew from the sizes that this alone
would not do. The census's state was so large that `--commit auto` never found a checkpoint worth its cost,
and so going back meant starting again. A death late in the run would then nearly double its time.

## The options
| option | for | against | status |
| --- | --- | --- | --- |
| Rollback alone: all blocks go back to the last commit. | It is right for any callbacks, and needs no log. | Every machine repeats all of its work since that commit. | Built, as `--recovery rollback`, and measured. |
| Rollback, with frequent checkpoints. | Little work is repeated. | Every run pays, including those in which nothing fails. | Built, as `--commit N` and `--commit every`. Its cost without a failure was measured. |
| Replay alone: only the lost blocks run again, from the messages that the survivors logged. | It repeats one machine's work, shared among many survivors. | If a callback is not deterministic, the replayed blocks contradict what the survivors have already received, and the answer is wrong with no error. The logs must also never be dropped. | Not built. It was ruled out by argument. |
| **Replay that is verified, with rollback whenever it cannot be trusted.** | It is as fast as replay, and as safe as rollback. | There are two paths to test, and the logs take memory. | Built, in c428cf8. |

Both paths were in the first version of the protocol. So the design was chosen by argument, and measured only afterwards.
These figures are from machine D of [the first results](first-results.md#how-we-measured), at 1d62e9b on an idle host. They are seconds, as the median
of three runs, with the worst in brackets. The long census has 8 machines, and PLAIN is [a drill](../bench/README.md#the-drills).

| | `--recovery` | undisturbed | with the death | adds |
| --- | --- | --- | --- | --- |
| long census, m3 hangs at 80% | `replay` | 16.97 (18.06) | 19.79 (19.99) | 2.8 (3.0) |
| | `rollback` | not run separately | 34.48 (36.91) | 17.5 (19.9) |
| PLAIN, m2 hangs halfway | `replay` | 2.69 (2.73) | 5.55 (6.26) | 2.9 (3.6) |
| | `rollback` | 2.66 (2.72) | 6.89 (7.74) | 4.2 (5.1) |

Without a failure, PLAIN took 2.66 (2.72) s with no replay log, so the log cost it nothing that we could measure. Frequent
checkpoints did cost: 4.06 (4.60) s with `--commit 10` and 11.64 (11.91) s with `--commit every`, against 2.85 (3.65) s with `auto`.
So committing after every round cost 0.09 s for each round.

## The choice
Each worker keeps a *replay log* since the last commit. It holds the envelopes that the worker sent to other machines, and a hash
of each envelope that it received from them. Envelopes inside a machine are not logged, because [a machine's blocks are lost
together](unit-of-failure.md).

After a death, the coordinator begins an epoch in which the lost blocks are restored on the survivors, from the last commit or from
the input. The survivors resend their logged envelopes to those blocks. Each envelope that a restored block sends again is compared
with the hash of the first one. **Nothing commits or finishes until all of them have matched.** So determinism is checked and never
assumed, and a callback that is not deterministic costs time but cannot give a wrong answer.

The replay becomes invalid, and the coordinator orders a rollback, in any of these cases:

- A replayed envelope or merged value differs from the first one, or an envelope arrives that does not belong to its round.
- A survivor's log does not reach back to the commit, usually because it was dropped to save memory.
- A broadcast value or a piece of output that is needed again has been lost.
- A callback fails after a replay, since the replay might have caused that.

A rollback is an epoch in which every block is restored, so the two paths share all of their code except the log. That is what makes
two paths affordable. `--recovery rollback` turns the log off.

## Wrong guesses
- **We expected a replay that differs to show only as a hash that differs.** The simulator found that a replayed block could also take
  another branch of the plan, so that its envelopes broke an assertion in a survivor (f0884fc), or were read as another type and
  crashed a callback (9c328c1). These are bugs 4 and 10 of [the simulator](simulator.md#bugs-found). Envelopes now name their step.
- **We expected a small, fixed log to be enough.** A worker's log overflowed at 4 MB and at 32 MB [at scale](scale.md), and at
  256 MB [in the census](census-death.md), and each time the recovery fell back to rollback. A host's workers now share one pool
  (51a9b57), and the census's log may grow while memory is spare (f8fa468). That once took 21 GB.
- **We spread the lost blocks over all survivors.** On 256 machines that brought the blocks back into contact with a machine whose
  links were bad, after every eviction. They now go to 32 machines (60e9edf).
- **Lost blocks waited behind a survivor's own,** which delayed the replay that everyone was waiting for (d6c5c21).

## What was never measured
No other way of logging was built: neither logging at the receiver, nor logging to disk, nor [logging inside a
machine](unit-of-failure.md). The census has since gained [windows](windows.md), with a cheap commit after each, so a rollback
costs it much less than in the table. [The comparison was repeated](full-size-on-256.md#on-one-idle-host), and a death still cost a third to two thirds as much with replay.
