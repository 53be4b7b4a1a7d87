# A script that enters a new folder in each run cannot be resumed

Group: identity. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of pools and resumes.

**How it showed.** After `os.chdir(mkdtemp(prefix="run", dir="."))`, every resume was refused as another job. This was never released.

**Cause.** The folder was part of the fingerprint, which no word overrules.

**Fix.** It is part of [the call site](../call-sites.md). A finished job is computed again. An unfinished one names the folder, and goes on with `--any-order`.

**Test.** `test_skipped_jobs.py::test_a_script_that_enters_a_new_folder_in_each_run_is_resumed`.

**Cost.** Such a script's finished jobs of its own code are computed again, unless the code names their directories.
