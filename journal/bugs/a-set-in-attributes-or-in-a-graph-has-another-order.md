# A set in an array's attributes, or among a task's arguments, has another order

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of pools. It breaks promise 148.

**How it showed.** A function walked over a set from `attrs`, or over one that `dask.delayed` or `map_blocks` passed to it. A pool gave another answer than the client's host.

**Cause.** The search for [sets whose order shows](../orders-of-sets.md) does not enter a library's objects.

**Fix.** It takes the sets in xarray's attributes, and the arguments of those tasks that call a function of the analyst's. [Wrapped and fused tasks are still missed](a-set-in-a-wrapped-task-has-another-order-on-a-pool.md).
At first that refused `cells * settings["k"]` if the dict also held a set, as an independent check found. An item under a literal key now counts only if it may be a set.

**Test.** `test_one_answer.py`, the rows on attributes and on Dask, and the rows on a set among the settings in `test_state_on_a_pool.py`.

**Cost.** One pass over the tasks of a graph, if the job has a function of the analyst's. A resume of such a job may need `--any-order`.
