# A callback could read days of a growing remote store that another had not seen

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that lets such a store grow](a-remote-store-that-grows-under-a-callback-is-refused.md).

**How it showed.** Callbacks opened a store on a web server in two rounds, and summed all its days. Two days were appended in between. The job gave 12 and 20 for the same sum, with status 0.

**Cause.** Each callback gets the length of the moment, and an array's shape was not compared.

**Fix.** A worker notes the array's shape and the reach of each selection that Zarr is given (`_lengths.py`). In the last step the hosts pool the lengths that have been outgrown, and refuse the job if any has read past one, unless the job has resized that array itself.
Dates, their bounds and other labels do not count, since they are read whole to find a day. Of a read by Dask only the first row counts, since it may read a whole chunk for one old day.
[Some uses of the length](callbacks-see-a-growing-store-at-two-lengths.md) still go unseen.

**Test.** `test_unknown_stores.py::test_a_remote_store_that_only_a_callback_opens_is_refused` and `test_unknown_stores.py::test_it_is_read_once_the_script_opens_it`

**Cost.** Each selection adds two notes for each axis to a block's saved state. If the store grows between two reads, a job is also refused that asks for a new day on purpose, or that reads all days and then keeps only old ones, as `sst.values[0]` does.

**Review.** A reviewer made 46 selections in both formats: slices, `oindex`, `vindex`, masks, `blocks`, and arrays that are empty, have no axes, or hold text, dates or records. Each gave a callback what it gave the script, also after a worker was killed. A read of a new day was still refused after such a death.
