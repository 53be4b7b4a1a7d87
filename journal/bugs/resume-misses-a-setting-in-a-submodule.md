# A resume mixed two values of a setting in a submodule

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** `model.settings.GAIN` changed, and the resume used both values.

**Cause.** The walk followed a module's attributes for one level, and only in the function that named the module.

**Fix.** It follows them to any depth. Of a module that is passed on, or of `globals()`, every entry counts whose name the analyst's code has at hand.

**Test.** `test_resuming_after_changes.py::test_a_change_to_the_fingerprint_is_refused_whatever_the_user_says`, `test_resuming_after_changes.py::test_what_the_digest_cannot_see_into_keeps_a_job_open`, `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`, `test_fingerprint.py::test_another_setting_is_noticed`

**Review.** A reviewer put the setting into an installed package instead, where [it can still be missed](resume-misses-a-setting-inside-a-package.md).

**Cost.** None.
