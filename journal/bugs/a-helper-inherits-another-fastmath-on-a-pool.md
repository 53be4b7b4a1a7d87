# A helper of Numba inherits another `fastmath` on a pool

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** Mending [the refusal of such helpers](a-pool-refuses-a-helper-that-was-compiled-for-another-caller.md). It breaks promise 148.

**How it showed.** The script tried `is_land`, which tests for NaN, and then ran a job whose kernel has `fastmath=True` and calls it. The client's host found land, and the pool none. The other way round, a division had other last bits.

**Cause.** A helper takes `fastmath` from the caller for which it is first compiled. On a machine that was another caller than in the client.

**Fix.** If any function of the job has `fastmath`, a machine first compiles those versions of the helpers that the client has, with their options. [One that the job reaches only by `getattr` was missed until later](a-pool-misses-a-setting-beside-a-large-table.md).

**Test.** `test_state_on_a_pool.py`, the row "compiled helpers that were first called otherwise".

**Cost.** Such a job also compiles the versions that only the script has used.
