# A second lasting copy that is out of reach is deleted

Group: commits. Kind: lost data. Rank: 3. State: fixed.

**Found by.** An independent check of the recorded requests against the promises (57 and 255).

**How it showed.** One lasting copy had been lost for good. A later one, of round 936, was out of reach for 20 s when its fleet went. Its objects returned and were swept away, and the job computed from its input.

**Cause.** The record had room for one lasting copy that is set aside, and kept the first.

**Fix.** It keeps each, and the coordinator looks for them in turn.

**Test.** `SetAside.ASecondLastingCopyIsKeptToo`. The checker of lasting copies follows each.

**Cost.** With two such copies, each is looked for half as often. The format of the record changes, which concerns only unfinished jobs.
