# A resume missed a setting in a named partial, a `threading.local` or a `ContextVar`

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the fingerprint's fixes, by changing a setting between a stop and a resume.

**How it showed.** With `update_wrapper(partial(f, gain), f)` as a callback's function, the gain was changed, and the resume used both values, with status 0. The same for the other two.

**Cause.** An object with `__wrapped__` counted as that function alone. All objects of `threading` and `contextvars` were taken to hold no value.

**Fix.** A partial counts by its arguments, whatever its name. The other two count by their values where the analyst's code holds them in a variable or an attribute.

**Test.** Three cases of `test_resuming_after_changes.py::test_a_change_to_the_fingerprint_is_refused_whatever_the_user_says`, `test_resuming_after_changes.py::test_what_the_digest_cannot_see_into_keeps_a_job_open`, `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`.

**Review.** A reviewer tried twelve more holders. Numba's and NumPy's `vectorize` and `toolz.curry` were noticed; [nine were not](resume-misses-a-value-in-a-future-a-store-or-a-ufunc.md), and are fixed.

**Cost.** None.
