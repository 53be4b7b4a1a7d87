# A pool misses a setting that is read indirectly, if its module also holds other state

Group: identity. Kind: wrong answer. Rank: 3. State: open.

**Found by.** Mending [the same fault of plain modules](a-pool-misses-a-setting-that-is-read-by-getattr.md). It breaks promise 148.

**How it showed.** The script sets a variable of its module, and the job reaches it only by `getattr` or through an accessor of xarray. If that module also has a large array, a package's object or a private value that has changed, the pool uses the default.

**Cause.** Such a module's settings are not sent, and the digest covers only what the code names.

**Attempts.** We sent the settings alone, which gave a machine a flag without its table. Comparing them refused sound jobs. Sending all of a module's state with each call has not been tried.

**Test.** `test_one_answer.py::test_a_setting_beside_a_large_table_is_sent`, which is expected to fail.

**To avoid it.** Pass the setting to the function as an argument.
