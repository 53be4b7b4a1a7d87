# A record of 05d6177e whose times it had not read could not be extended

Group: output. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** [An independent check](../reviews/readers-and-maps-after-05d6177e.md) of the fixes that followed 05d6177e.

**How it showed.** Records from Zarr's own dates, CDO's absolute times, Ferret's `DAYS` or a `calendar_type` were told to "give files of its record", and one on a projection that it was "of another grid". One from times that are text was refused without `--ignore-dates`, and also with it.

**Cause.** The readers now give those files other times than the record has noted.

**Fix.** The record goes on as it began, without dates. It is refused, with the reason, if the files have a gap that it cannot heed, or once the true calendar changes a date. A record without times may take on `--ignore-dates`. The refusal of another grid names `--x` and `--y`.

**Test.** `test_records_of_unread_times.py`, on records that 05d6177e wrote.

**Cost.** Such a record notices a gap only among the files of one append.
