# A pool misses some settings that a job reaches only indirectly

Group: identity. Kind: wrong answer. Rank: 3. State: open.

**Found by.** Listing what [the fix for settings beside other state](a-pool-misses-a-setting-beside-a-large-table.md) leaves. It breaks promise 148.

**How it shows.** The script sets a variable of its module that no code of the job names, and the pool uses the default, in these cases:

- The job uses `getattr` or an accessor, the variable is private or an array of xarray, and a module has also opened a handle, filled a `functools.cache`, or changed over 32 MB. So it is if the variable is itself a handle.
- Nothing public has changed, and the variable is a private table, or a private value or a flag that the module's own code also assigns. That may be the note of a set-up which each machine must do itself.
- Only a library's registry leads to the code that reads it, and the variable is no small, public setting of a module without other data.
- A callback imports its module by a name that it computes.

The other way round, a machine that is given the whole state skips a set-up of a library that the module has noted otherwise than by a private `True`.

**Cause.** In the first two cases a machine cannot be given the whole state, and keeps its own. In the others the client does not see that the job needs it.

**Attempts.** Suppose that `_a` has gone from 0 to 1, and `_b` from None to an open file. If `_a` is a setting, the machine needs it. If it says that `_b` is open, the machine must not get it. Nothing in the values tells which, and a refusal would hit every script that has only tried such a module.
Objects that refuse a job when they are used, and sending the state with every job, [both failed](../module-state.md).

**To avoid it.** Pass the setting to the function as an argument.

**Test.** `test_state_on_a_pool.py::test_a_pool_has_a_private_setting`, which is expected to fail.
