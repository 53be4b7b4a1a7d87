# A pool gives each variable the mean of another

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** A callback and the script walked over one set of names. On a pool the variables had each other's means, with status 0. A callback that called `hash` had another answer too, although the script had fixed `PYTHONHASHSEED`.

**Cause.** The machines built the set again under the seed 0, and nothing compared orders or seeds.

**Fix.** [Such sets are sent in their order, and the machines take the client's seed](../orders-of-sets.md). What still differs is refused.

**Test.** `test_one_answer.py::test_so_does_what_an_interpreter_chooses_by_chance`.

**Cost.** A pool starts its interpreters again when the next client has another seed.
