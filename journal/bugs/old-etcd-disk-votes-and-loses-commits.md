# An etcd member whose disk had been rolled back voted, and commits were lost

Group: commits. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** With `--ledger etcd`, one member's disk was put back in place while the job was stopped. In half of the resumes it elected a leader
with a member that had lagged, and the ledger went back.

**Cause.** Only the inode of a member's log was remembered across a resume.

**Fix.** A resume reads the term and index at the end of each log. A member whose log is behind, and is the last of the three, starts only once the
other two have a quorum, which the longest log leads.

**Test.** `Etcd.ADiskThatWasRolledBackInPlaceElectsNoLeaderWithOneThatLagged`

**Cost.** A resume reads the three logs, and may start one member later.
