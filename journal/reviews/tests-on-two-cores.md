# A search for tests that pass by luck

2027-01-06

We ran every test of real processes and of Python once on two cores, with 3 or 4 at a time, while other work kept those cores busy too. That was at f235e2e4: 1,751 and 2,160 tests.
We also ran the former twice on all cores, at loads of 100 to 360. Four tests failed, and three of them had found a bug.

| test | runs in which it failed | cause |
| --- | --- | --- |
| `test_a_dead_machine_counts_as_a_holder_only_if_it_has_the_result` | 2 of 3 | [A member that died early was taken for a stranger](../bugs/member-that-died-early-is-taken-for-a-stranger.md). The last run had the fix. |
| `test_a_store_that_was_packed_anew_is_not_unpacked_by_its_old_scale` | the one on two cores | [A fork inherited a lock of OpenSSL](../bugs/lock-of-openssl-held-at-a-fork.md). |
| `test_a_failure_is_told_by_a_machine_that_lived_to_see_it` | 1 of 3 | [The wrong step was quoted](../bugs/slurm-tells-a-death-in-place-of-the-failure.md). |
| `test_a_job_that_has_lost_both_replicas_pauses_until_one_returns` | the one on two cores | The test was wrong. It stopped the two machines a second apart, and the job rightly repaired its copies. [A reviewer checked the new one](changed-tests.md). |

On two cores the test of `map_overlap` with 65,536 blocks took 179 s, and no other that passed took over 65 s. Three tests had reached their limit in CI, [since compilers ran beside them](../bugs/compilers-starve-the-timed-tests.md).

A test that fails once in a hundred runs would most likely have escaped this search.
