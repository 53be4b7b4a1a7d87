# A pool compiles a function of Numba with other values than the client did

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of pools. It breaks promise 148.

**How it showed.** A script called its compiled function, changed a global that the function names, and ran a job. Its own host used the old value, and the pool the new one.

**Cause.** Numba builds globals into the code, and a machine compiles afresh.

**Fix.** The client compiles the function again, and refuses the job if that gives other code. Comparing the values in Numba's intermediate form would miss an array that was changed in place, and a module's attribute. Code that Numba has loaded from its cache on disk cannot be listed, and is not compared.
The first version compared single lines, and so missed a flag that was switched off. It also refused a helper that had inherited `fastmath` from its caller. An independent review found both. Whole functions are now compared, under the options that can be inherited. A later check found `forceinline` missing from those. A helper whose caller is outside the job [may still be refused](a-pool-refuses-a-helper-that-was-compiled-for-another-caller.md).

**Test.** `test_state_on_a_pool.py`, the rows on compiled code.

**Cost.** One more compilation in the client, for a function that it has compiled and that names a variable. That is repeated only when a variable changes.
