# A copy of a merge's handle follows `update`

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check, which pasted the remedy of a refusal into a loop as conjugate gradients have it.

**How it showed.** `old = total; total = job.merge(...)` is refused, and the message says to write `job.update(total, job.merge(...))`. With that, a later step that divided `total` by `old` got 1.
The loop gave 32 where the serial one gives 256, with status 0, in C++ and in Python. `initial = residual` before a loop does the same.

**Cause.** A handle names a slot of the plan, and `update` fills that slot. A copy that the analyst makes to keep a value is the same operation as the capture by a callback, which must follow the update.

**Fix.** A carried value has a type of its own, from `job.carry`, and `update` takes nothing else. So a `Merged` is never changed by another step. In C++ a `Carried` cannot be copied, and `job.carry(sum)` makes a true copy at that step.
In Python it is an object that is changed in place, as a list is, and a callback that names it twice is refused. The first design had one type, and its refusal led straight into this bug.

**Test.** `test_a_merge_keeps_its_value_and_so_does_a_copy_by_carry`, `test_a_callback_that_expects_a_copy_to_keep_the_old_value_is_refused` and `test_a_loop_carries_a_merged_value_by_update_through_a_death`.
