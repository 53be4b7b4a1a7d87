# A script cannot be resumed once its bucket has been restored

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of the operator's tools. It broke promise 186.

**How it showed.** A script's first job had written NetCDF to a bucket. That object was downloaded and put back with its metadata. The resume said that it "is no longer what this call wrote", and only `--from-start` was left.

**Cause.** A job knew its publication by the ETag, which depends on the parts in which an object is sent.

**Fix.** An object with another ETag is the job's own if it has the seal of one of the job's drafts, and all its bytes match that seal. That does not cover one to which `finish` has added.

**Test.** `test_restored_objects.py::test_a_script_is_resumed_past_it_unless_its_bytes_differ`.

**Cost.** Each machine downloads such an object a few times as it passes the job. Any other finished file in a bucket costs it one more request.
