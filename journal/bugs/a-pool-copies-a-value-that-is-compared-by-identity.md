# A pool copies a value that a callback compares by its identity

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** `np.nan in missing` is true on the script's host, since the list holds that very object, and false on a pool. The check also saw a module miss a subclass of the script's that it looked for by `__subclasses__()`.

**Cause.** A value travels as a copy, and only what the callbacks name travels at all.

**Fix.** A value that a module of the analyst's holds, a NaN, and a marker of a package such as `dataclasses.MISSING` are sent with their places in the modules. A machine takes the object that its own import has made, if nothing but its identity tells that from the copy. One NaN that is sent twice stays one.
Sending only the place would lose what the script has done to a module's list. Putting the copy in its place would part it from the default of an argument.

A subclass that no callback names still does not travel. That is something which the client has set in a module, and `self_contained` is the word that the job takes nothing from there.

**Test.** `test_one_answer.py`, the rows "NaN and the markers of packages", "other values of a module that are compared by identity" and "tables of a module that the script has filled".

**Cost.** Pickle calls a function of Python for each value that it sends. An array is one value. At first all packages were searched for each possible marker, which an independent check found to take 40 ms for each file of a series. They are now indexed once for a call.
