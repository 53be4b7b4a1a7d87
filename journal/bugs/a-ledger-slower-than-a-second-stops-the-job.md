# A ledger that answered every request, but after more than a second, stopped the job

Group: progress. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer of promise 48, with a proxy that delays each reply.

**How it showed.** With 1.1 s for each request to a bucket, or 2.1 s to etcd, every node said "the ledger does not answer" for as long as it was that slow. No answer was wrong, and nothing was lost.

**Cause.** Each call had the fixed deadline `Timeouts::ledger_call`, 2 s. The clients of the bucket and of etcd hung up on a request before that, so a late answer was never even seen. That is why a first attempt, which learned from the calls themselves, changed nothing.

**Fix.** After a call that was slow or timed out, a process measures the round trip by two requests on a connection of their own, which nobody hurries (`src/storage/ledger/round_trip.hpp`). A call may then take eight round trips.
The limits of the clients and of the launcher, and the leases of roles, grow in proportion. A quicker read shortens them at once. Silence lengthens nothing, so a ledger that hangs is given up as soon as before.

**Test.** `test_s3_ledger.py::test_so_does_one_whose_store_takes_seconds_for_each_request`. The reviewer's case also ended with 2.1 s and 3 s to etcd.

**Review.** A reviewer gave two machines different delays to a ledger in a bucket: 1.5 s and none, both ways round, and 1.2 s and 2.2 s. The script had two jobs, so it started nodes after it had measured, and the first had a random field and a `finish` of 5 s.
Each time `finish` ran once, both machines got the result that the field held, and both exited with 0. By reading, a lease only says when to claim a role, and the claim itself is one atomic write. A fork at the very time of a measurement was not forced.

**Cost.** Each process waits for two more round trips before its first slow call succeeds, and has one more thread and connection from then on. While the ledger is slow, a dead writer is replaced later, and Ctrl-C may wait for a read.
A resume on local machines still gives up if it has no answer, and no measurement, after 15 s. `blockwork status` still answers within 1.4 s, from the launcher's copy.
