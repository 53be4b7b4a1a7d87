# An import in a callback changes a module that a pool has already compared

Group: identity. Kind: wrong answer. Rank: 4. State: fixed.

**Found by.** An independent check, which tried modules that set each other's variables.

**How it showed.** `defaults.py` sets `sea.BASE = 7`. The script imported it, and then set `sea.BASE = 1`, as `sea.py` has it. A callback that imports `defaults` gave 1 on the client's host and 7 on a pool, with status 0.

**Cause.** After an import in a callback, a machine compared only the new module.

**Fix.** It also refuses a variable of an earlier module that equalled the client's before that import, and differs after it.

**Test.** `test_and_so_is_what_that_import_sets_in_another_module`.

**Cost.** Such an import hashes the variables of the analyst's loaded modules twice more.
