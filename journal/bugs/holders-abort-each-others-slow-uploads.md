# On a slow link, two holders keep aborting each other's uploads

Group: output. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of recorded histories.

**How it showed.** A catalog of 90 MB was sent two or three times at 34 Mbit/s. At 2 Mbit/s it was not published after five minutes.

**Cause.** Only a finished request counted as progress, and a writer without progress stops renewing its role after 8 s.

**Fix.** The bytes of any large transfer count as they move, in either direction.

**Test.** `Objects.AnUploadShowsProgressBeforeItEndsButASmallRequestShowsNone`
