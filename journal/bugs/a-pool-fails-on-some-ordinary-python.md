# A pool fails on a cached property, `singledispatch`, `numba.vectorize` or a query

Group: identity. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** An independent check of pools, and mending what that found. It breaks promise 165.

**How it showed.** A script that defined one of the first three was refused. `table.query("a > @limit")` failed for lack of `limit`.

**Cause.** The first two hold a lock and weak references, which cannot be pickled. Numba's pickle forgets the function that it wraps, so the digests differed. And cloudpickle sends only the globals that the bytecode names.

**Fix.** The three are sent as what they are made from. A function that calls `query` or `eval` also gets the globals that follow an `@` in the job's texts.

**Test.** `test_state_on_a_pool.py`.

**Cost.** None.
