# Callbacks that open a growing remote store can see it at two lengths

Group: input. Kind: wrong answer. Rank: 3. State: open.

**Found by.** A reviewer of [the fix that lets such a store grow](a-remote-store-that-grows-under-a-callback-is-refused.md).

**How it showed.** Callbacks opened a store on a web server in two rounds, and summed all its days. Two days were appended in between. The job gave 12 and 20 for the same sum, with status 0.
It did so before such stores were watched, too. While workers compared versions, it was refused if the append rewrote a chunk, but so was a job that read only the old days.

**Cause.** Each callback gets the length of the moment, and an array's shape is not compared.

**Attempts.** None is in the code. The watch is on the store, and a callback that asks for one old day can fetch the same chunks as one that asks for all days. So to compare shapes would refuse sound jobs again.
Left to try: note each selection that Zarr is given, and refuse one that reaches past the least length that any worker saw. xarray reads the dates whole, so those would need an exception.

**To avoid it.** Select the days by fixed dates or numbers, or open the store in the script.

**Test.** `test_changed_input.py::test_nor_may_callbacks_sum_all_its_days_before_and_after_an_append`, which is expected to fail.
