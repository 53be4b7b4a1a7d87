# There was no warning of an etcd without TLS on loopback

Group: security. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A job with `--ledger http://127.0.0.1:PORT` said nothing, though every account on the machine could delete its keys.

**Cause.** The warning left loopback out.

**Fix.** It no longer does.

**Test.** `test_security.py::test_an_etcd_without_tls_is_warned_of_even_on_loopback`

**Review.** A reviewer found that [an object store without TLS](no-warning-of-a-ledger-in-a-store-without-tls.md) still got no warning.

**Cost.** None.
