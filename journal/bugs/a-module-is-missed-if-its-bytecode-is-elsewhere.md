# A late module was missed under `PYTHONPYCACHEPREFIX`

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer, in [the third search](../reviews/third-search-of-identity.md).

**How it showed.** A callback imported a module by a computed name, and the module was edited. The resume used both values, with status 0.

**Cause.** Python opens only the bytecode, which stood for its source only if it lay in `__pycache__`.

**Fix.** So it does beneath that prefix.

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`

**Cost.** None.
