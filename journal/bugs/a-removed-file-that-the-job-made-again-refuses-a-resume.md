# A removed file that the job had made again refused a later resume

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for a second change after `--unchanged`](unchanged-covers-a-second-change-to-a-program-or-a-package.md), which brought it.

**How it showed.** A user removed a cache that callbacks had read, and resumed with `--unchanged`. A callback made it again. After the job was done the cache was touched, and the job's result was refused: "the removed file has changed".

**Cause.** Unlike the other notes on files, this one was compared even if the job had written the file.

**Fix.** A worker notes it when it makes such a file, which is then no longer compared.

**Test.** `test_resuming.py::test_an_unchanged_job_passes_with_the_users_word`.

**Cost.** None. If only another machine has made the file again, a change after the job's end still needs `--unchanged`.
