# On a slow ledger, a job took nearly a minute to stop after SIGTERM

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the operator's commands.

**How it showed.** With 5 s of latency to a ledger in a bucket, three nodes ended 53 s to 56 s after the signal, and not within 20 s (promise 60).

**Cause.** An earlier fix let the limit on a read grow with the ledger's round trip. The launcher looked at the signal, and at its deadline, only between reads.

**Fix.** The 18 s count from the signal. A read that is under way is given up 2.5 s after it, and a later one at that deadline or at a second signal. The same nodes now end in 18 s or 19 s.
A call of the registers that is under way at the signal is still waited for.

**Test.** `test_limits.py::test_a_signal_ends_a_job_in_time_though_its_slow_store_hangs`, which checks the time when `tests/soak/audit.sh` runs it.

**Review.** The first case, with 5 s of latency, ended in 18 s on all three nodes. Beyond that the change was only read.

**Cost.** None.
