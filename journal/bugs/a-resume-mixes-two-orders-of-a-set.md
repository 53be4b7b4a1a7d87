# A resume mixes two orders of a set

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** The callbacks of a self-contained job walked over a set of names. After SIGTERM and a resume on one host, each name had a mix of the others' sums, with status 0. It did so in two runs of two, and not under one fixed seed.

**Cause.** Each interpreter draws its own seed, and the fingerprint leaves out the order of a set.

**Fix.** [A resume takes over a seed that was given, and compares the orders that callbacks can see](../orders-of-sets.md).

**Test.** `test_one_answer.py::test_so_does_what_an_interpreter_chooses_by_chance`.

**Cost.** A job that walks over a set of strings, and was started with no seed, needs `--any-order` or `--from-start` to be resumed.
