# A server that never ended its reply filled the machine's memory

Group: security. Kind: crash. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A job with `--memory 256M` kept 1.5 GB of one reply of status 206.

**Cause.** Only errors, and whole files in answer to a range, had a limit.

**Fix.** A range is broken off at the length that was asked for, any other reply at 64 MB, and headers at 1 MB.

**Test.** `test_remote_input.py::test_a_reply_that_never_ends_is_broken_off`

**Cost.** A web server's list of a folder is refused beyond 64 MB.
