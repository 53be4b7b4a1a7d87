# Wiped stores still passed an old output after a change to a variable, or in a program's last job

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** The reviewer of [the first fix](wiped-stores-pass-a-stale-output.md).

**How it showed.** A Python job on two nodes ended, the stores were deleted, and a variable of the environment that `load` reads was changed. Given the same commands, both exited with 0, and the output had the old rows. With `--jobs-dir` and a script of one job, they exited with 0 after a change to a file too.

**Cause.** Another machine's note of a variable did not count on one that had all along had another value, and a new store has had only the present one. And the last job of a program that has ended is launched again, so the sequence had not compared its notes, as the first fix took for granted.

**Fix.** A machine that has a member's name, but another store, compares the notes in a sequence too. Each variable must then have a value that some machine has noted.
A machine of a new name cannot be told from a late one with values of its own, and [is left as it was](a-finished-job-is-refused-only-where-its-file-was-read.md).

**Test.** `test_resuming_on_nodes.py::test_a_change_that_one_machine_had_read_is_right_or_refused_on_each`

**Cost.** A wiped machine needs `--unchanged` if it has its own value of a variable that only the others' callbacks had read. That is [an open bug](a-wiped-machine-takes-its-own-variable-for-a-change.md).
