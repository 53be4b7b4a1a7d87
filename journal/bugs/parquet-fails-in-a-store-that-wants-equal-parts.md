# Parquet failed in a store that wants parts of one size

Group: output. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check, with a mock. No real store was tried.

**How it showed.** A table with a long footer failed with `InvalidPart` after all of its work, under the rule of Cloudflare's R2. By the code, so did any of over 46 GB.

**Cause.** The last part had the rest of the rows and the whole footer, and parts grow after 46 GB.

**Fix.** The end is cut into parts like the others. If a store refuses parts that have grown, [the next writer sends equal ones](../stores-as-they-are.md#parts-of-one-size).

**Test.** `ALongFooterIsCutIntoPartsLikeTheOthers` and `IfTheStoreRefusesPartsThatGrowTheNextWriterSendsEqualOnes` in `file_draft_test.cpp`

**Cost.** One more request for each table. In such a store a table of over 46 GB is sent twice, and may need a resume.
