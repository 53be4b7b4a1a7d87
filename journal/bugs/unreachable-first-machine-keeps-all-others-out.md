# A first machine that could not be dialled kept all others out

Group: progress. Kind: broken promise. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** It ran the whole job alone, and saved nothing.

**Cause.** Only members could vote, and the others never became members.

**Fix.** After 9 s, a node that cannot reach a coordinator which hears under half of the machines adds its address to the record. These outsiders vote as members do.

**Test.** `Progress.MachinesThatCannotDialTheFirstFindEachOther`

**Cost.** The record and the status have one more field each. Up to 16 more writes of the ledger in an epoch.
