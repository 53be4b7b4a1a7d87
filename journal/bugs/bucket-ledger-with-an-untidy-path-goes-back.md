# A ledger in a bucket whose path has `//` or `..` went back, or hung the job

Group: commits. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of c3405da, once.

**How it showed.** On versitygw, `--ledger s3://bucket/a//b` ended with "the ledger has gone back from version 1 to 0". With `a/../b`, one run did the same and one stayed in "starting".

**Cause.** That server stores the object under the tidied path, and lists nothing under the path as it was given. Records are found by listing.

**Fix.** The trial at each launch must find its own object in a listing, or the job is refused with status 2. A server that takes such keys letter for letter serves as before.

**Test.** `test_s3_ledger.py::test_a_place_that_the_server_knows_by_another_name_is_refused`

**Review.** A reviewer tried 15 places with this build and an earlier one. The twelve that had worked still do, among them names with a space, an accent, `+`, `%20`, `&`, `?` and `#`. The three that had failed or hung are refused.

**Cost.** Under `blockwork node`, the trial's object now lies in the job's own folder.
