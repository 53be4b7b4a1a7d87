# One function decides whether a launch starts, resumes or refuses

8 January 2027.

## The problem
Four functions of the launcher each looked at the ledger and the stores, and then threw or changed something. Their order was the rule, and only real processes could test it: a row of a matrix took seconds, and
states such as "the ledger was emptied before the result was delivered" were hard to reach. One of them gave a store to a new run before it had looked at the next store, which might then be refused.

## The choice
`decide_course` in `src/protocol/resuming.hpp` is given the facts, and returns one of five courses or five refusals. The launcher acts only afterwards. Whether other machines are at work takes 1.5 s to find
out, so the launcher asks that only after `needs_word`, and then decides again. Its tables have over 150 cases, and take under a millisecond.

We had meant to delete the matrices on real processes. We kept them, because their rows are about what the function is *given*: whether an edited file changes the fingerprint, and which ticket a returning machine draws.

## What is not in it
- `--from-start` is carried out first, since it is a compare-and-swap that may be repeated.
- A directory with another job's `job.json` is refused before any ledger is known.
- A program's saved results pass the same gate in `JobSequence`.

Slurm's command used to find the gate's refusal by words in a log, and Python found another job's by words in a message. The first is now a mark with the launch's id, and the second a type.
The second plan of a long record still knows its two causes by their words, since those pass through callbacks and the ledger as text.
