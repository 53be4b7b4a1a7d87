# A child hung on a lock of OpenSSL that one of the script's threads held at the fork

Group: progress. Kind: hang. Rank: 2. State: fixed.

**Found by.** A developer, who ran tests/python on two busy cores.

**How it showed.** `bw.open` of a store in a bucket once raised "reading its header made no progress". With a library that keeps other
threads' locks held for 20 ms, it failed 8 times of 8. Under that library a job's nodes hung as well, and the job went on without them after 10 s.

**Cause.** We share libcrypto with Python. A thread that has used it takes a global lock as it ends, which may be after Python has joined it,
and each new thread takes that lock too. A backtrace showed the child's threads in `CRYPTO_THREAD_write_lock`, below `HMAC`.
`ForkGuard` keeps only our own threads out of a fork.

**Fix.** The parent sees in /proc that each of a child's threads waits for another without a timeout, and forks again
([deadlock.hpp](../../libs/base/deadlock.hpp)). A process that reads headers is watched all along, whichever library's lock it is. A node makes
a TLS handshake with itself before anything else, and is watched until then. Its workers inherit the locks from it.

**Test.** `test_threads.py::test_a_store_is_opened_though_a_thread_held_a_lock_of_openssl_at_the_fork`,
`test_threads.py::test_a_job_runs_though_a_thread_held_a_lock_of_openssl_at_the_forks`, and
`Forked.AChildThatInheritedAHeldLockIsReplacedAndEachResultComesOnce`.

**Review.** A reviewer looked over 250,000 times at sound children whose threads hand work on, start and end, wait for a pipe, or are stopped and continued. None was taken for deadlocked, and one with a held lock was, without root too.
The address sanitizer gave the same, and there a drill replaced each of its three nodes and gave the right answer. Under the thread sanitizer no deadlock is seen. Eight jobs of eight machines ran rightly beside threads that kept signing and ending.

**Cost.** A launcher that has other threads waits for each node's handshake before it forks the next. Where a parent may not read its
child's `/proc/PID/syscall`, as with Yama's `ptrace_scope` of 2 or 3, only the timeouts remain.
