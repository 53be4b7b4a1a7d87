# A pool computed afresh what the client had in a cache

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of pools. It broke promise 148.

**How it showed.** A function under `functools.cache` returned settings, which the script then changed. Or a variable had changed since the result was cached. The client's host used the cached result, and the pool a new one. A cached generator of random numbers does not go on from job to job either.
And a cached `set_up()` that converts a module's table in place runs again on the converted table, if the job reaches it only by `getattr`: a later check got 0.03 for 3, where 66255f74 was right.

**Cause.** A machine begins with an empty cache, and it was sent the small settings that a cached function had changed.

**Attempts.** d736f9e8 sent the entries, and put them into the machine's cache. An independent review got three new wrong answers from that, all from ordinary code, so we undid it.
A cached `set_up()` never ran on the machines. A cached work array was parted from its view. And the keys of a cached method were unpickled before their class was whole.
Refusing every filled cache would refuse anyone who tries a function before sending it.
In a prototype, each machine called the function for the client's keys, and refused the job if a result differed. That caught the changed settings and the stale result. But it refused three sound scripts: with a cached work array, a cached Dataset that had been read, and a cached scratch folder. And it ran a call that the job never makes, which overwrote the analyst's file.
A cached path that is stale and one that each host must make for itself both look like a text that differs when it is computed again, so no comparison tells them apart.

**Fix.** [A cache with other entries than a machine's is a difference](../module-state.md#comparing-all-and-sending-nothing), in a module or in the script. The refusal names `cache_clear()`, and then `bw.may_differ` for a cache that each machine may fill for itself. So whoever tries a cached function before sending it needs one of the two.

**Test.** `test_state_on_a_pool.py::test_a_pool_has_the_clients_state_or_names_a_remedy`, in the rows with a cache, and `test_modules_on_a_pool.py`.
