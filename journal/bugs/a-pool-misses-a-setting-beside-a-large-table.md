# A pool misses a setting that is read indirectly, if its module also holds other state

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** Mending [the same fault of plain modules](a-pool-misses-a-setting-that-is-read-by-getattr.md). Independent checks found the other forms. It breaks promise 148.

**How it showed.** The script set a variable of its module, and the job reached it only by `getattr` or through an accessor of xarray. The pool used the default if that module also had a large array, or only a compiled pattern, an abstract class or an import from `__future__`.
A flag was sent without its table if that lay in another module. And a list was replaced only under its public name, so a private alias or a default argument kept the old one.

**Cause.** Only small, public settings were sent, and only for a module that seemed to have no other state.

**Fix.** A machine is given [all that differs from its own import](../module-state.md).

**Test.** `test_one_answer.py::test_a_setting_beside_a_large_table_is_sent`, and `test_state_on_a_pool.py`.

**Cost.** Each call of the analyst's code hashes the data in the analyst's modules, on both sides. If a value that is not small and plain differs, the call is sent a second time, with that value.
