# A worker reopened the engine's own file read-only

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A developer of the work that is not in the product.

**How it showed.** A job inflated each chunk ten times, since nothing could be spilled. It was found in [the work that is not in the product](../not-in-the-product.md).

**Cause.** A file of the script was closed between the listing of inherited files and the fork, and the spill file took its number. Each worker then reopened it as one of the program's.

**Fix.** A worker reopens only a descriptor that is still the same file, and is not the engine's.

**Test.** `InheritedFiles.AFileOfOursThatTakesAClosedOnesNumberStaysWritable`

**Cost.** None.
