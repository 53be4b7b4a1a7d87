# A second reading of the last changes to tests

By a reviewer who wrote none of them, at 26ce2a17. They were read and not run. No assertion is weaker, but the tests of a slow `finish` reach less of the product.

| Change | Verdict |
| --- | --- |
| c83efdef, `test_two_deaths_during_a_commit` | Stricter. Only a pack's sync is held, so the deaths must fall in a commit. |
| e7e6643c, `test_operator.py` | As strict. The backup has every record, as a real one would, and the assertions are the same. |
| 9c946b2f, `test_resuming_scripts.py` | Stricter. The test of Ctrl-C must now pass, and has two more cases and another assertion. `start_etcd` has only moved. |
| 9ab51d2c, `publisher_test.cpp` and the publishing simulator | **Weaker in reach.** Their hosts now call `run_unhurried` themselves, so they would pass if `run.cpp` or `delivery.cpp` did not. No test of a whole job with a slow `finish` was found. (One has been added since: `test_a_slow_finish_keeps_its_role_and_is_not_published_again`.) A new story covers a hang after `finish`. |
| 9ab51d2c, `planted/bugs.toml` | The same two bugs, in the code as it now is. |
| 9ab51d2c, `draft_faults.cpp` and `request_hook.py` | As strict. There are more faults, and `headers` is public. |
| 0a45daa5, `test_publishing.py` | Stricter. It must now pass, has a second case, and wants status 1. |
| 719fb42c, `start_nodes` and `publishing/launcher.cpp` | As strict. The default is the old command line, and the simulator passes the argument that the launcher does. |
| 719fb42c, `test_security.py` | The group may also read `epoch-record`, which is a copy of a record, as `last-record` is. |
| 70330a52, `planted/bugs.toml` | The same bug: only the first summaries count. Whether the simulator catches it was not seen here. |
| 26ce2a17, `test_publishing.py` | As strict, for the new behaviour. Where they wanted no leftovers, they want exact numbers of kept versions and markers. |

**The loan of an output (26ce2a17).** A marker that is lost or half written leads to a refusal, and a stale one to a kept copy, so `folder_loan.cpp` itself loses nothing.
But the writer that keeps the copy can: see [a death before a lent output is kept](../bugs/death-before-a-lent-output-is-kept.md).
