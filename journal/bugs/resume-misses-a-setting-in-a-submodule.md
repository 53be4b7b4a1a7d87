# A resume mixed two values of a setting in a submodule

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** `model.settings.GAIN` changed, and the resume used both values.

**Cause.** The walk followed a module's attributes for one level, and only in the function that named the module.

**Fix.** It follows them to any depth. Of a module that is passed on, or of `globals()`, every entry counts whose name the analyst's code has at hand.

**Test.** `test_resuming.py::test_a_change_is_refused_and_the_commit_is_kept`, `test_fingerprint.py::test_another_setting_is_noticed`

**Review.** A reviewer put the setting into an installed package instead, where [it can still be missed](resume-misses-a-setting-inside-a-package.md).

**Cost.** None.
