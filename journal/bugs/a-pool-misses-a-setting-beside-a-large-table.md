# A pool misses a setting that is read indirectly, if its module also holds other state

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** Mending [the same fault of plain modules](a-pool-misses-a-setting-that-is-read-by-getattr.md). Independent checks found the other forms. It breaks promise 148.

**How it showed.** The script sets a variable of its module, and the job reaches it only by `getattr` or through an accessor of xarray. The pool uses the default if the variable is private, large, a function or an object that is not plain. So it does if that module also has a large array, or only a compiled pattern, an abstract class or an import from `__future__`.
A flag is sent without its table if that lies in another module. And a list is replaced only under its public name, so a private alias or a default argument keeps the old one.

**Cause.** Only small, public settings were sent, and only for a module that seemed to have no other state. The digest covers only what the code names.

**Attempts.** We sent the settings alone, which gave a machine a flag without its table. Comparing them refused sound jobs. Then we gave a machine all that differed from its own import. That mended every form above, but it [lost commits](a-pool-sends-a-begun-job-anew.md) and made new wrong answers, so [we undid it](../module-state.md).

**Fix.** A job that can look up members of the analyst's modules takes their whole state with its first call, so no machine asks for anything. A machine takes all that differs from its own import. If it cannot have one value, it takes none, and refuses the job if a public one differs.
[Some settings are still missed](a-pool-misses-a-private-setting.md).

**Test.** `test_one_answer.py::test_a_setting_beside_a_large_table_is_sent`, and the rows of `test_state_on_a_pool.py` that call `hidden`.

**Cost.** Such a call hashes the modules' variables, and sends up to 32 MB of their large ones. A public setting beside an opened handle or a filled cache is now refused, even where the two have nothing to do with each other.
