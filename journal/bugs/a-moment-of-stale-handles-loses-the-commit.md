# A moment in which the stores cannot be found loses the commit

Group: commits. Kind: lost data. Rank: 1. State: fixed.

**Found by.** An independent check of the recorded requests against the promises (10, 11 and 57).

**How it showed.** For one second `stat` gave ESTALE, as when an NFS server fails over. No file was harmed, but the job paused for "no live copy" and computed everything again. With input that was not re-readable it stayed paused, once even after a resume.

**Cause.** The store took that error, or ENOENT, for a deletion, and forgot the pack's blobs for good. When the file was back it looked like garbage, and could be deleted.

**Fix.** The store remembers a pack that has vanished, never deletes it in that state, and indexes it again when it returns. If it had reported one of those blobs missing, it deletes nothing until it has been asked about that blob again, or been given it.

**Test.** `StoreTest.APackThatVanishesForAMomentIsFoundAgainAndNotDeleted`.

**Cost.** One `stat` at each check for each pack that has really been deleted.
