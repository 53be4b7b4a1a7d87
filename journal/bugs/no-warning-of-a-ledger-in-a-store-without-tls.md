# There was no warning of a ledger in an object store without TLS

Group: security. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of c3405da, by reading.

**How it showed.** A job with `--ledger s3://...` and an endpoint that began with `http:` said nothing.

**Cause.** The warning looked at the ledger's URL, and not at the store's endpoint.

**Fix.** It looks at both. A store on loopback gets none, since requests are signed and no other account is on their path.

**Test.** `test_s3_ledger.py::test_a_store_that_is_reached_over_a_network_without_tls_is_warned_of`

**Cost.** None.
