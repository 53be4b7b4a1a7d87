# A new or remote store is refused if the script has changed its dates and let go of the Dataset

Group: input. Kind: broken promise. Rank: 3. State: open.

**Found by.** Mending [the same refusal of files](a-new-file-is-refused-as-replaced.md). It breaks promise 208.

**How it showed.** `bw.compute(xr.open_zarr(url).sst.resample(time="MS").mean())` is refused: "nothing shows whether" the store was replaced. A file too is refused after `dt.floor` or a `reindex` has given each of its cells another label.

**Cause.** Such an array is the same object whether or not a forecast has replaced its store since the opening, and xarray keeps no time of that.

**Attempts.** We built the other rule, which refuses only labels that contradict the files. It accepts these, but [gave new cells under old dates](../declared-input.md#more-evidence-of-an-opening) in twelve of our cases, and a wrong answer is worse. Only a hook in xarray could tell the two apart.

**Test.** `test_moved_coordinates.py::test_nor_does_a_new_store`, which is expected to fail.

**To avoid it.** Keep the opened Dataset in a variable, as the message says.
