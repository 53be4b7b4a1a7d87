# A set in a wrapped or fused task of Dask has another order on a pool

Group: identity. Kind: wrong answer. Rank: 3. State: open.

**Found by.** An independent check of [the fix for plain tasks](a-set-in-attributes-or-in-a-graph-has-another-order.md). It breaks promise 148.

**How it showed.** A function of `map_blocks` walked over a set of strings that it was given. If it also took `block_info`, or the graph had been through `dask.optimize`, a pool gave another answer than the client's host.

**Cause.** `arguments_in` takes only the tasks that call a function of the analyst's directly. Here Dask has put that function inside a wrapper or a fused task of its own.

**Attempts.** None yet. It would have to take those private forms of Dask's apart, to learn under which name the function gets the set.

**To avoid it.** Pass `sorted(names)`.

**Test.** `test_state_on_a_pool.py::test_a_set_in_a_wrapped_task_has_the_clients_order`, which is expected to fail.
