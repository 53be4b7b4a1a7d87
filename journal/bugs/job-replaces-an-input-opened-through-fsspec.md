# A job replaced an input that was not opened by its plain path

Group: output. Kind: lost data. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** An input that came through a `file://` URL, fsspec, obstore, h5py or an open file was replaced by its own mean.

**Cause.** Only plain paths were compared with the output.

**Fix.** `_places.py` finds the place behind each store, file system and file object, also for open files and groups that a callback names.

**Test.** `test_replacing.py::test_an_input_stays_however_it_was_opened`

**Cost.** None.
