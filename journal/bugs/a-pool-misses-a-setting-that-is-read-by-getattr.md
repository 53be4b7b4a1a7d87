# A pool misses a module's setting that is read by `getattr`

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** The script set a variable in its module, and a callback read it by a formatted name. The pool used the default.

**Cause.** The digest covers only the members of a module that the code names.

**Fix.** If the code calls `getattr`, a pool compares all plain settings of each module that is passed on.

**Test.** `test_one_answer.py::test_a_modules_setting_that_is_read_by_a_formatted_name_is_compared`.

**Cost.** None.
