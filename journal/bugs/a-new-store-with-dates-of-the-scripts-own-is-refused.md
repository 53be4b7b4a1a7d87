# A new or remote store is refused if the script has changed its dates and let go of the Dataset

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** Mending [the same refusal of files](a-new-file-is-refused-as-replaced.md). It breaks promise 208.

**How it showed.** `bw.compute(xr.open_zarr(url).sst.resample(time="MS").mean())` is refused: "nothing shows whether" the store was replaced. So is a new classic NetCDF file, or one that xarray has closed. After `dt.floor` or `reindex`, the message even says that it was replaced. It also does so for a mean over time after `ds["time"] = ds.time.dt.floor("D")`, which 66255f74 computed. That is the cost of [refusing a store that has moved on](a-replaced-store-passes-once-time-is-reduced-away.md). Likewise, since [a forecast's other dates are compared](a-forecast-with-steps-gets-the-old-dates.md), one is refused whose `valid_time.values` the script has changed in place.

**Cause.** Such an array is the same object whether or not a forecast has replaced its store since the opening, and xarray keeps no time of that.

**Attempts.** We built the other rule, which refuses only labels that contradict the files. It accepts these, but [gave new cells under old dates](../declared-input.md#more-evidence-of-an-opening) in twelve of our cases, and a wrong answer is worse. Dates that were floored or shifted in place are those that an earlier forecast could have had, so to accept them would bring back both wrong answers named above. Dask's name for the array could prove some local openings, but [only 1 of 8 usual ones](a-replaced-store-passes-if-nothing-remembers-its-dates.md), and none by URL. Only a hook in xarray could tell the two apart.

**Fix.** A remote store is accepted if its server's clock shows it to be older than the process. A new one is accepted if [`bw.open_dataset`](../replaced-stores.md) has opened it, which the refusal names.

**Test.** In `test_moved_coordinates.py`, `test_nor_does_a_new_store` and `test_a_server_says_whether_its_store_is_older_than_the_process`; and `test_rewritten_stores.py::test_the_script_may_shift_cached_dates_in_place`.
