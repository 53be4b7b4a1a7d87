# A pool refuses a helper that Numba has compiled for a caller outside the job

Group: identity. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** An independent check of [the fix for stale compiled code](a-pool-compiles-a-function-with-other-values.md), which made it. It breaks promise 165.

**How it showed.** A helper was first compiled for a caller with a set of flags, such as `fastmath={"arcp"}`. A job that named only the helper was refused, as compiled "with other values". Nothing had changed.

**Cause.** The helper inherits its first caller's flags. The client tries only those sets of flags that it finds in the job, so it cannot make the same code again.

**Fix.** Numba keeps the options with each version that it has compiled. The client now reads them there, and tries no others. That replaces up to ten compilations by two.

**Test.** `test_state_on_a_pool.py::test_a_helper_that_was_compiled_for_another_caller_is_sent`.
