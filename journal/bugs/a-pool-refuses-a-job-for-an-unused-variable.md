# A pool refuses a job for a module's variable that it does not use

Group: identity. Kind: lesser fault. Rank: 4. State: open.

**Found by.** An independent check of [the fix for missed settings](a-pool-misses-a-setting-beside-a-large-table.md), which made it.

**How it showed.** A module had `TMP = mkdtemp()` and a filled cache, and the job called `getattr(array, "units", 3)`. It was refused, since `TMP` is another on the machines.

**Cause.** A job that holds a module and calls `getattr` may look up any of its variables. A machine cannot be given those beside a filled cache or an open handle.

**Attempts.** It is fixed where the job only takes members from its modules by name. It remains where a function imports a module of the analyst's or passes one on, and for an accessor. Without the refusal, a pool would miss a setting that such a job does look up.

**To avoid it.** Call `cache_clear()`, or give the variable a private name.

**Test.** `test_state_on_a_pool.py::test_getattr_of_another_object_refuses_no_job`, whose second row is expected to fail.
