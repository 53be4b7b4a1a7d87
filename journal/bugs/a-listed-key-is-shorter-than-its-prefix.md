# A key that a server listed outside the prefix ended the job with `basic_string::substr`

Group: security. Kind: crash. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da, without a reproducer.

**How it showed.** A reviewer's server answered a listing with a key shorter than the prefix.

**Cause.** Callers cut the prefix off each key without looking.

**Fix.** The client refuses a listing that has any key outside the prefix.

**Test.** `test_remote_input.py::test_a_listing_of_keys_that_were_not_asked_for_is_refused`

**Cost.** None.
