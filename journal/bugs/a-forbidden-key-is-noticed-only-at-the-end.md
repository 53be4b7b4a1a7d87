# A policy that forbids only the output's own key is noticed only when the job is done

Group: output. Kind: lesser fault. Rank: 3. State: fixed.

**Found by.** Building the trial of a bucket's rights.

**How it showed.** The census ran to its end, and then exited with 1 and the store's `AccessDenied`.

**Cause.** The trial before the job writes beside the output, and not under its key.

**Fix.** For a single file, the trial also sends a part to the output's own key, of an upload that does not exist. At first it began a real upload there, which a test took for the writer's.

**Test.** `test_output_in_buckets.py::test_an_output_whose_own_key_is_forbidden_is_refused_before_the_job_starts`
