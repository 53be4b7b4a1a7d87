# A copy of a merge's handle follows `update`

Group: library. Kind: wrong answer. Rank: 3. State: open.

**Found by.** An independent check, which pasted the remedy of a refusal into a loop as conjugate gradients have it.

**How it showed.** `old = total; total = job.merge(...)` is refused, and the message says to write `job.update(total, job.merge(...))`. With that, a later step that divided `total` by `old` got 1.
The loop gave 32 where the serial one gives 256, with status 0, in C++ and in Python. `initial = residual` before a loop does the same.

**Cause.** A handle names a slot of the plan, and `update` fills that slot. A copy that the analyst makes to keep a value is the same operation as the capture by a callback, which must follow the update.

**Done so far.** Python refuses a callback or a condition that names one updated merge twice, since nobody does that unless they expect two values. The guide and the refusals say that copies follow, and how to keep an old value.

**Still open.** C++, and in Python a copy that only another callback or `Result.get` reads.
A type of its own for a carried value would make it plain that this is a reference, and would keep every `Merged` constant. That changes the interface, and was not tried.

**Test.** `test_so_is_a_script_that_does` and `test_a_callback_that_expects_a_copy_to_keep_the_old_value_is_refused`.
