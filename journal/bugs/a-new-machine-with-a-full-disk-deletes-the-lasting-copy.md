# A new machine with a full disk deleted the lasting copy

Group: commits. Kind: lost data. Rank: 2. State: fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** The first machine of a new fleet was alone for 80 s, with a full disk. The job went back to its input, returned to the sound copy twice, and then deleted that.

**Cause.** A machine without room is not asked to retrieve anything. So the shards counted as missing, although no read had failed.

**Fix.** If the commit is in the lasting place, the 20 s before a redo count only while some machine has room.

**Test.** `LastingSources.AJobDoesNotGiveUpACopyForWhichNoDiskHasRoom`.

**Cost.** If the copy is really lost too, the job computes nothing until there is room. Meanwhile it names the blocks as missing, says to free some room, and its countdown stands still. `blockwork restart` still gives the copy up, for good at the third time.
