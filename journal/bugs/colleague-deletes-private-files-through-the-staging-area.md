# A colleague had a job delete files in its owner's home

Group: security. Kind: security. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** In a project's folder he kept exchanging the output's staging area with a folder of links. The job deleted what lay behind them, in
16 of 60 runs, and ended with status 0.

**Cause.** The area was checked by name, and then used by name. What counted as our own was also learned by name, from a folder that he could have
exchanged too.

**Fix.** The area is held, and all beneath it is reached through that descriptor. Our own owner and mode are learned from the descriptor of a new
file. The local draft of an output for a bucket is held likewise.

**Test.** `staging_area_test.cpp`: `SwappedArea.NothingIsDeletedBehindTheLinksInIt`

**Review.** A reviewer gave a private folder the names that a job cleans up, and lost files in two ways:
[as a seal](a-folder-named-as-a-seal-is-deleted.md) and [as the area](a-folder-named-as-the-staging-area-loses-files.md).

**Cost.** None.
