# A file of h5netcdf that was opened again after a 503 hung its reader

Group: input. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of [the fix that repeats requests](503s-fail-a-job-that-fsspec-reads.md), which brought the hang.

**How it showed.** A server answered 503 for 3 s as a job began on a file that h5netcdf read through fsspec. The job failed after twice the timeout for input.

**Cause.** The failed attempt left a half-open file for the garbage collector. That ran in fsspec's thread, and waited for h5py's lock, which the next attempt held while it waited for that thread.

**Fix.** Garbage is collected between two attempts, in the thread that makes them.

**Test.** `test_web_input.py::test_what_a_failed_attempt_has_left_is_collected_before_the_next`

**Review.** A reviewer had a server answer 503 to two in five of fsspec's requests. [Another loop of attempts](the-check-for-a-replaced-file-hangs-after-a-503.md) hung in the same way. Without faults, jobs on 160 such files and censuses of 40 did not.

**Cost.** One collection for each failed attempt.
