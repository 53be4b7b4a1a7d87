# A job ran in a stranger's directory in /tmp

Group: security. Kind: security. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A stranger kept exchanging his directory with a dangling link. In 9 of 336 launches the job kept its secret, ledger and stores
there.

**Cause.** The check looked at the name twice, and trusted one that was absent the second time.

**Fix.** The directory is opened once with `O_NOFOLLOW`, and that descriptor is judged and used. Paths beneath one that is absent or untrusted lead
nowhere.

**Test.** `test_security.py::test_a_directory_that_keeps_changing_places_with_a_dangling_link_is_never_taken`

**Cost.** None.
