# A set has another type on a pool

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of pools. It breaks promise 148.

**How it showed.** `type(wanted) in (list, set)` was false for `{1, 2}`, so a call counted no cells. 66255f74 was right. A deep copy of a set of strings also had another order.

**Cause.** A set whose order may show arrived as a subclass that keeps [the client's order](../orders-of-sets.md), even where a plain one has that order.

**Fix.** A machine makes a plain set if that has the order. If it has not, a job is refused if one of its functions names both `type` and `set`. A copy counts as a derived set.

**Test.** `test_state_on_a_pool.py`, the rows on sets.

**Cost.** Such a job, on a set of strings that it may walk over, needs `PYTHONHASHSEED` or `isinstance`.
