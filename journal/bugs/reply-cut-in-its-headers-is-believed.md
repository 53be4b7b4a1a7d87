# A reply that was cut within its headers was believed

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients, with a proxy that closed connections at random bytes.

**How it showed.** One such reply of an S3 server ended the census with status 1 or 2, and a false reason, for 15 of its 55 requests.

**Cause.** libcurl reports success if the connection closes between two headers.

**Fix.** A reply counts only once the blank line after its headers has come. Otherwise it is repeated.

**Test.** `test_remote_input.py::test_a_reply_that_its_connection_cuts_short_is_repeated[the headers]`

**Cost.** None.
