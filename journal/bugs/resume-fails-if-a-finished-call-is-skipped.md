# A script that skipped a finished call could not be resumed

Group: identity. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The next job's sound commit could not be decoded. After a call that wrote Zarr, its fingerprint differed too.

**Cause.** The C++ values in a Python state were numbered by their first use in the process, and only Blockwork's loaded modules were hashed.

**Fix.** A value's type is saved as a hash of its name, and all of Blockwork's modules are hashed.

**Test.** `test_resuming.py::test_an_unchanged_job_passes_with_the_users_word`

**Cost.** The format of saved states changes. Older ones are refused by their fingerprint.
