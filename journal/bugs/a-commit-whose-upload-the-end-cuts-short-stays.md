# An old commit stayed on the disk if the job ended during its upload

Group: progress. Kind: failed check. Rank: 4. State: fixed.

**Found by.** The simulator's seed 35953402182. It has no fault.

**How it showed.** While the output was being written, a machine still had the blobs of a commit that had been replaced.

**Cause.** An upload to the lasting place keeps its blobs in the store. The job's outcome dropped the upload without releasing them.

**Fix.** One function now drops an upload, and it releases them.

**Test.** `DiskTrouble.ACommitWhoseUploadTheEndCutsShortIsDeleted`.

**Cost.** None is known.
