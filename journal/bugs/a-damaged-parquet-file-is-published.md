# A damaged file of a Parquet folder is published if it has its size and time

Group: output. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reading of the documents against the promises.

**How it showed.** Only in a test, which changes a staged file and puts its time back.

**Cause.** To save reading it, the writer trusted a file that still had the time which its maker had given it.

**Fix.** That shortcut is gone. The writer reads each file, and the maker no longer does.

**Test.** `StagingOfParquet.ALaterFileIsCheckedWhateverItsTime`

**Cost.** On a shared file system, one machine reads the whole table once, mostly while the job runs. We have not measured that.
