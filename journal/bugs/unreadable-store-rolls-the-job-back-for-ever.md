# A store that could not be read rolled the job back for ever

Group: progress. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A census rolled back 2,000 times in a minute, and named nobody. By reading, such a store also fetched the same replica for ever.

**Cause.** A lost piece of output counted against nobody, and the disk's probe never read.

**Fix.** A machine that loses a piece gives up its blocks, and probes its disk. The probe reads its blob back. A replica that still lacks blobs after four fetches counts as a failed write.

**Test.** `Progress.ADiskThatCannotBeReadLosesNoOutputTwice`, `Progress.OneBadDiskStopsNoCommit`, `DiskHealth.*`

**Cost.** A machine that loses one piece gives up its blocks for a while.
