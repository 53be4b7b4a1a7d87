# A damaged draft was published

Group: output. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A draft that was cut short by name, or written through an open descriptor, took the output's name.

**Cause.** The writer only watched for a process that closed the draft.

**Fix.** It reads back every range of a CSV, and every chunk and numeric coordinate of a NetCDF file.

**Test.** `StagingOfAFile.NorIsOneThatWasCutShortOrWrittenThroughAnOpenDescriptor`. It was seen to fail with the fix taken out.

**Cost.** One more read of the file.
