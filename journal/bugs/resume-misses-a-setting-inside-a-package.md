# A resume misses a setting that the script has put into an installed package

Group: identity. Kind: wrong answer. Rank: 2. State: open.

**Found by.** A tester of the fingerprint's fixes, by changing a setting between a stop and a resume.

**How it showed.** The script set `physics.GAIN` from a file, and a callback called `physics.gain()`, which reads it. The file was changed, and the resume used both values, with status 0.

**Cause.** The globals of an installed package's functions do not count. They are mostly caches and facts about the machine, and would have every resume refused.

**Attempts.** A number, a text, or a plain table of them counts if the callback itself names it, as in `physics.GAINS["u"]`. Nothing was found that tells the rest from a cache,
since Python keeps no record of who has assigned to a global or changed a dict.

**To avoid it.** Pass such a setting to `add_to_fingerprint`, or take it from the command line. A package that was installed with `pip install -e` counts as your own code.

**Test.** `test_resuming.py::test_a_setting_that_only_an_installed_package_names_counts`; for what is fixed, the case "a package's table" of `test_a_change_is_refused_and_the_commit_is_kept`.
