# A resume can miss a setting that an installed package stores for the script

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the fingerprint's fixes, by changing a setting between a stop and a resume.

**How it showed.** The script set `physics.GAIN` from a file, and a callback called `physics.gain()`, which reads it. The file was changed, and the resume used both values, with status 0.

**Cause.** The globals of an installed package's functions do not count. They are mostly caches and facts about the machine, and would have every resume refused.

**Attempts.** What follows was built first, and has been deleted. Python keeps no record of who has assigned to a global, but the analyst's source shows it. `_settings.py` finds what that source assigns to or updates in a package, such as `physics.GAIN` or `physics.TABLE["u"]`,
and the globals into which a function that it calls as a statement puts its arguments, as `physics.set_gain(2)` does. Those that hold a number, a text, an array or a plain table are dependencies of the job.
An argument is followed through three further calls that are statements too. Over 12,798 public functions of installed packages, that added 16 globals, 12 of them of f2py.
[Methods, and calls whose result is used](resume-misses-a-setting-in-a-packages-object.md), are followed too if they are named like setters. For other names they are not, since those mostly fill caches.
Nor is a setting found that goes into a table that also describes the machine, that a class's constructor stores, or that is given by `setattr` under a computed name. For the last, we tried counting all of the module's plain globals:
a table of start times then had the unchanged job refused. Dask and matplotlib keep such things beside their settings too.
Nor is a setting found that a compiled library keeps. Its variables lie among pointers, as [a closure's](resume-mixes-two-values-captured-in-cpp.md) do: we hashed the writable pages of a library with one variable, and two launches with the same setting gave two hashes.
Then we counted the numbers that the script passes to a library's setters. That caught `library.set_gain(setting)`, but refused an unchanged job that calls `library.set_owner(pid)`, and was undone: nothing shows whether compiled callbacks read such a number.
Values cannot decide it: a start time and a seed both differ between launches, and callbacks read both.
Two fixes are left to try: following constructors, and reading back the variables of an f2py module that the script assigns to. The second would have the flaw of the setters. For the rest we know of none.

**Fix.** [Saved work now belongs to one launch](../launches.md), unless the job is [closed](../closed-calls.md). So such a resume is refused, whatever its callbacks read, until it has `--unchanged` or `--from-start`.

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`, in the rows of `PACKAGES`, and in "a library's setting".

**Review.** A reviewer gave the search 4,880 public functions of installed packages. [It failed on ten](a-wrapper-of-compiled-code-fails-the-search-for-settings.md), which is fixed. A job that sets options of xarray, pandas and NumPy was resumed.

**Cost.** A job with callbacks needs `--unchanged`, or `job.self_contained()`, to be resumed.
