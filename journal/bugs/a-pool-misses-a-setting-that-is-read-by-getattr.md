# A pool misses a module's setting that is read by `getattr`

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** The script set a variable in its module, and a callback read it by a formatted name. The pool used the default.

**Cause.** The digest covers only the members of a module that the code names.

**Fix.** The public, plain settings of the analyst's modules, and of their classes and objects, are sent with every job of the analyst's code. A setting that the code names outright is still compared first, since setting it may have had other effects.
Two earlier fixes compared the modules that seemed to go into `getattr`. The first refused sound jobs. The second missed a module that a helper was given, a number of NumPy, and a setting behind an accessor of xarray.
This one first sent a module's flag, `loaded`, without the large table that it guarded, and an independent check got zeros from that. So a module now gets its settings only if they are all of its state, but for private values that are equal anyway. [Any other module's were still missed](a-pool-misses-a-setting-beside-a-large-table.md), until a pool compared all settings and sent none.

**Test.** `test_one_answer.py`, the row "settings of a module that are read by a formatted name", and `test_a_modules_flag_is_not_sent_without_the_table_that_it_guards`.

**Cost.** Up to 10,000 numbers for each setting go with each such call.
