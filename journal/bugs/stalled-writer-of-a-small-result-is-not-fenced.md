# A stalled writer put a small result over a later job's

Group: output. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** It woke and replaced the file. If it died instead, its claim in a bucket kept every resume from writing.

**Cause.** Each writer of a `WholeFile` had a staging area with a random name.

**Fix.** It uses the job's area, confirms its role in the ledger, and fences the other attempts.

**Test.** `test_publishing.py::test_a_stalled_writer_of_a_small_result_spares_a_later_one`, `test_publishing.py::test_a_resume_completes_a_small_store_whose_writer_has_died`

**Cost.** One read of the ledger for each file.
