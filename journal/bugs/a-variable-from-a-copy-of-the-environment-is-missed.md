# A variable was missed if it came from a copy of the environment, or by a template

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer, in [the third search](../reviews/third-search-of-identity.md).

**How it showed.** A callback used `os.environ.copy()["GAIN"]`, or `string.Template` with `os.environ`. The variable was changed. The resume used both values, with status 0.

**Cause.** A copy was no use of any variable, and nothing counted that the standard library read.

**Fix.** Of a copy, those count that the copying function names. `string`, `configparser` and `collections` read on behalf of their caller.

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`

**Cost.** None.
