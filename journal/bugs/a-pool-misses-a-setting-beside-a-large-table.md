# A pool missed a setting that was read indirectly, if its module also held other state

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** Mending [the same fault of plain modules](a-pool-misses-a-setting-that-is-read-by-getattr.md). Independent checks found the other forms. It broke promise 148.

**How it showed.** The script sets a variable of its module, and the job reaches it only by `getattr` or through an accessor of xarray. The pool uses the default if the variable is private, large, a function or an object that is not plain. So it does if that module also has a large array, or only a compiled pattern, an abstract class or an import from `__future__`.
A flag is sent without its table if that lies in another module. And a list is replaced only under its public name, so a private alias or a default argument keeps the old one.
A helper of Numba that the job reaches only in those ways may likewise [inherit another `fastmath`](a-helper-inherits-another-fastmath-on-a-pool.md).

**Cause.** Only small, public settings were sent, and only for a module that seemed to have no other state. The digest covers only what the code names.

**Attempts.** We sent the settings alone, which gave a machine a flag without its table. Comparing them refused sound jobs. Then we gave a machine all that differed from its own import. That mended every form above, but it [lost commits](a-pool-sends-a-begun-job-anew.md) and made new wrong answers, so [we undid it](../module-state.md).
Sending the whole state with the first call lost no commit, and mended or refused every form above. But a machine then skipped a library's set-up that the module had noted as done, so [that was undone too](../module-state.md#sending-it-with-the-first-call).

**Fix.** No setting is sent. [Every variable of a module that a machine imports is compared](../module-state.md#comparing-all-and-sending-nothing), and the refusal names those that differ. Numba's helpers in any such variable get the client's options.

**Test.** `test_state_on_a_pool.py::test_a_pool_has_the_clients_state_or_names_a_remedy`, and `test_modules_on_a_pool.py`.
