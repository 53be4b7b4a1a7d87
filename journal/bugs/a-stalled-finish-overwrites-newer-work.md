# `write_by_rename` in a stalled `finish` replaced a newer file

Group: output. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The holder woke long after another had delivered the result, and renamed its old file.

**Cause.** Its temporary file was not fenced.

**Fix.** Inside `finish` it confirms its role, and removes the job's other temporary files for that path.

**Test.** `Output.AFinishThatHasBeenReplacedRenamesNothing`. It was seen to fail with the fix taken out.

**Cost.** One read of the ledger, and a listing of the folder, for each file.
