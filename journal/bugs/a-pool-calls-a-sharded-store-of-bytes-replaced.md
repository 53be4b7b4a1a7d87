# A pool called every sharded Zarr array of bytes or booleans replaced

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** Tried as a new user would. It broke promise 208.

**How it showed.** A mask of `uint8` in shards was refused on a pool, and no remedy helped.

**Cause.** Zarr's pickle gives the codec inside a shard an order of bytes, which a freshly opened array of one-byte cells lacks. We compared the two.

**Fix.** Both sides go through a pickle before they are compared.

**Test.** `test_moved_on_a_pool.py::test_a_sharded_store_is_not_called_replaced`

**Cost.** None.
