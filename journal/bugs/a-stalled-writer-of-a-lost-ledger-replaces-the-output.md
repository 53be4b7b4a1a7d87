# A stalled writer whose ledger was lost replaced the next run's output

Group: output. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [a related fix](a-stalled-writer-of-a-dropped-start-replaces-the-output.md). It broke promises 6 and 78.

**How it showed.** A node was paused as it was about to publish. The ledger's directory was removed, or moved away, and a setting was changed. `resume --from-start` on the other node published the new output and exited with 0.
The first node woke, replaced that with the old output, and exited with 0 too. Under `--jobs-dir` it did so in the first job, if its run had reached a later epoch than the new one.

**Cause.** Each run has a publisher's role of its own, so the old writer kept its role, and tried again if it had been fenced. And a writer fenced only the attempts up to its own epoch, which says nothing about another run's.

**Fix.** Once its attempt exists, a node's writer reads the ledger, and fails if that holds another run of the job. It reads what has the ledger's name now, although it may still hold the directory that was moved. It does the same before `finish` replaces a file.
If the run is its own, it fences the attempts that it had listed before that read and whose epoch is beyond the ledger's. So either the old writer sees the new run, or the new writer finds the old attempt.

**Limits.** A run with another `--ledger`, or of another program, is another job, and the later of two jobs that write one path wins.

**Test.** `test_publishing.py::test_nor_does_one_whose_ledger_was_lost_meanwhile`

**Cost.** On nodes, one more read of the record and one more listing of each staging area for each publication, and one read for each file that `finish` writes.

**Review.** A node with its ledger in a bucket finished with status 0 when each request took 0.7 s or 2.1 s, when three in ten were reset, and when the bucket was cut off for 8 s just after the publisher's first register had appeared. A restart of etcd was not tried.
