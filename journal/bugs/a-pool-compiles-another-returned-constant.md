# A pool compiled a function anew whose returned constant had changed

Group: identity. Kind: wrong answer. Rank: 5. State: fixed.

**Found by.** Trying [the comparison of modules](../module-state.md#comparing-all-and-sending-nothing) on functions of Numba. It broke promise 148.

**How it showed.** `numba.njit(lambda: levels)` was called, and `levels` then set to another integer. The client's function returned the old number, and the pool's the new one.

**Cause.** The client compiles the function again with the same signature, to compare the two codes. But Numba makes a returned integer part of the signature, so that failed, and a failure was left for the machines to report. They had none.

**Fix.** Such a function is compiled again with only the types of its arguments.

**Test.** `test_state_on_a_pool.py::test_or_else_it_refuses_the_job`, in the row "a constant that compiled code returns".
