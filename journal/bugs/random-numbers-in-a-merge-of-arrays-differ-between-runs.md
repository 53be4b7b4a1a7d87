# Random numbers in the `combine` or `finish` of a merge of arrays differ from run to run

Group: library. Kind: broken promise. Rank: 3. State: open.

**Found by.** The fix of [the same bug in other merges](random-numbers-in-combine-differ-between-runs.md).

**How it showed.** A `merge_arrays` whose `combine` called `np.random.rand` gave other numbers on four workers than on one, although the script had seeded NumPy.

**Cause.** Those two functions run for no block, so a shared generator goes on from wherever the worker's last callback left it.

**Attempts.** None was built. In other merges the seeds travel with the values, but these arrays are bare bytes. No seed could mend `combine`: it is given slices, whose number depends on the machines, so the same
numbers would fall on other elements. A seed from the arrays' contents would repeat its numbers for equal arrays, which is worse. For `finish`, the engine could pass the step's seed, which takes a change to `detail::ArrayMerge`.

**To avoid it.** Draw in `value_of`, or in a later step, or use `merge`.

**Test.** `test_sharing.py::test_so_do_those_in_a_merge_of_arrays`

**Cost.** None.
