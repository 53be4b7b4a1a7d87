# Callbacks that open a growing remote store can see it at two lengths

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that lets such a store grow](a-remote-store-that-grows-under-a-callback-is-refused.md).

**How it showed.** Callbacks opened a store on a web server in two rounds, and two days were appended in between. `sst[-3]` gave the first day and then the third, with status 0.
A sum of all days by Dask gave two answers too, where the new days began no chunk of Dask's.

**Cause.** Each callback gets the length of the moment.

**Attempts.** A job is now [refused if a selection reaches past a length that another saw](a-callback-reads-days-that-another-did-not-see.md). That misses these uses:

- A day that is counted from the end but is an old one, and the length itself. To Zarr, `sst[len(sst) - 3]` is the same as a fixed day.
- New days in a chunk of Dask's that begins with old ones. Dask can read the same chunk for one old day.
- The dates, and arrays that look like labels: those that hold no numbers, have two columns, or have one axis and are named for it or for time. xarray reads dates to their end on opening.
- Zarr's asynchronous interface, whose selections are not noted.

No fix is left to try in what is watched. The first three make the same requests as jobs that read only old days, so to refuse them would refuse those too. The last could be noted, but would have the same gaps.

**Fix.** A callback's read of a remote store that the script has not opened is refused, and one that the script has opened has one length; see [the design](../declared-input.md).

**Test.** `test_unknown_stores.py::test_a_remote_store_that_only_a_callback_opens_is_refused`
