# A second loss forgot its commit, although the holders returned

Group: commits. Kind: lost work. Rank: 3. State: fixed.

**Found by.** An independent check of a job's record under faults (promises 10, 57 and 255). 66255f74 has the bug too.

**How it showed.** A job without a lasting copy lost both machines for good at round 600, and two new ones went back to the input. Those lost power at round 310, and a third pair went back again.
The second pair returned at once with whole disks, but the job went on from round 20. The answer was right.

**Cause.** The record had room for one commit that is set aside. It kept the first, since that was further ahead, although its disks might never return.

**Fix.** The record keeps a commit for each loss, until the job has passed its round. The furthest one that is whole is taken up, and those beyond it stay set aside.
The simulator's checker had been satisfied if any commit was set aside. It now requires the one that was just given up, and guards the replicas of all.

**Test.** `SetAside.ASecondLossKeepsBothCommits`

**Cost.** The replicas of each such commit take room until it is overtaken, and the record lists them all. A record in which nothing is set aside has the same bytes as before.
