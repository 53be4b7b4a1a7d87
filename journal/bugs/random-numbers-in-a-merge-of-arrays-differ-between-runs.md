# Random numbers in the `combine` or `finish` of a merge of arrays differed from run to run

Group: library. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The fix of [the same bug in other merges](random-numbers-in-combine-differ-between-runs.md).

**How it showed.** A `merge_arrays` whose `combine` called `np.random.rand` gave other numbers on four workers than on one, although the script had seeded NumPy.

**Cause.** Those two functions ran for no block, so a shared generator went on from wherever the worker's last callback had left it.

**Fix.** Outside loops and conditions, `finish` is seeded like any callback. No seed can mend a `combine` of slices, since they depend on the machines, and in a loop `finish` does not know its iteration. So if one of those can reach
a shared generator when it is declared, the arrays go whole through an ordinary merge, which is seeded. Otherwise it is watched, and the job is refused if it draws from a shared generator of NumPy's.

**Test.** `test_sharing.py::test_so_do_those_in_a_merge_of_arrays`, `test_and_in_its_finish_and_its_shares_whether_split_or_not`, `test_one_that_cannot_be_seeded_and_draws_unseen_is_refused`

**Review.** A reviewer compared whole merges and scatters with split ones, for dates, booleans, big-endian numbers, pairs, no dimensions and no elements, with a `combine` that works in place, and in a loop with a death. All agreed.
Two `finish` functions that drew gave different numbers, the same on one worker, on four and after a death, and left those of the blocks and the script as repeatable.

**Cost.** That refusal, and reading the generators' states around each such function that is not built in. A merge that goes whole is never split, sends its result to every worker, and counts as two merges.
The watch leaves out Python's `random`, from which other threads may draw, and lists with a generator for each block.
