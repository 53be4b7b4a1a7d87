# A pool computes afresh what the client has in a cache

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of pools. It breaks promise 148.

**How it showed.** A function under `functools.cache` returned settings, which the script then changed. Or a variable had changed since the result was cached. The client's host used the cached result, and the pool a new one.

**Cause.** A machine began with an empty cache.

**Fix.** The entries are sent, and put into the machine's cache. We did not refuse every filled cache, since trying a function before sending it is ordinary. Entries that cannot be pickled, such as open files, or that have over 256 MB together, are still made anew.

**Test.** `test_state_on_a_pool.py`, the rows on caches.

**Cost.** The entries go with each call. They are read through the garbage collector, since Python has no call that lists them.
