# A lasting copy is never made over a slow link to its bucket

Group: commits. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of the recorded requests against the promises (48 and 248).

**How it showed.** At 3 Mbit/s, 259 MB were sent in 360 s for 96 MB of states, and no copy was made. The job said that the place did not answer.

**Cause.** An upload was given up unless a whole object was written within a minute, and three objects of 16 MB shared the link.

**Fix.** Bytes that move count as progress, as they do for a retrieval.

**Test.** `Story.AnUploadGoesOnForAsLongAsItsBytesMove`.

**Cost.** None is known. A shared folder cannot tell whether bytes move, so there the minute still holds.
