# A set in a wrapped or fused task of Dask has another order on a pool

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of [the fix for plain tasks](a-set-in-attributes-or-in-a-graph-has-another-order.md). It breaks promise 148.

**How it showed.** A function of `map_blocks` walked over a set of strings that it was given. If it also took `block_info`, or the graph had been through `dask.optimize`, a pool gave another answer than the client's host.

**Cause.** `arguments_in` took only the tasks that call a function of the analyst's directly. Here Dask has put that function inside a wrapper or a fused task of its own.

**Fix.** `_task_arguments.py` follows each task as Dask would run it, without calling anything: through fused tasks, references to plain values, and the wrappers of `map_blocks`, `apply_along_axis`, reductions, `np.vectorize` and xarray.
The same mistake hid a set that went to a method, to an object with `__call__`, or into `**keywords`. A resume compares the orders of all these sets too.
The new test also showed that Dask copies a set in the `args` of xarray's `map_blocks`, which may change its order. A machine makes that copy too, and refuses the job if its order is another.

**Test.** `test_state_on_a_pool.py::test_a_set_in_a_wrapped_task_has_the_clients_order`, and the test after it.

**Cost.** If a graph has a function of the analyst's, each of its tasks is visited once, those inside fused ones too.
