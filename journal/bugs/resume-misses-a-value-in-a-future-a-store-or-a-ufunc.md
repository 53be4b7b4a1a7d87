# A resume missed a value in a future, a store, a ufunc or a package's decorator

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in [the third search](../reviews/third-search-of-identity.md).

**How it showed.** A setting reached the callback in a `Future`, a `CompletedProcess`, shared memory, a subclass of `Thread`, the root of a Zarr store or of fsspec's mapper, `np.frompyfunc`, `ctypes.CFUNCTYPE`, or an attribute of a package's decorator. It was changed. The resume used both values, with status 0.

**Cause.** These counted by their type, their name or the function that they wrap, and nothing said so.

**Fix.** The functions beneath a ufunc or a C callback are in the fingerprint. What the others hold is a dependency, since machines may differ in it. Of a decorator, its public numbers, texts and arrays count.

**Test.** `test_resuming_after_changes.py::test_a_change_to_the_fingerprint_is_refused_whatever_the_user_says`, `test_resuming_after_changes.py::test_what_the_digest_cannot_see_into_keeps_a_job_open`, `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`

**Review.** A reviewer resumed unchanged jobs with four of Numba's decorators and a store for output. [Three other kinds were refused](what-decides-nothing-refuses-a-resume.md), and [a cache's contents were missed](resume-misses-what-a-script-has-cached-or-exported.md). Both are fixed.

**Cost.** A store in a folder that is another in each launch has to be named in `leave_out_of_fingerprint`, as its path would.
