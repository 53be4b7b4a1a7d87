# A review of the fingerprint's fixes

By a reviewer who wrote none of them, at 08936e63. All 17 reproducers of the group gave 0, none adapted.

There were six findings. Four are fixed, and nobody has yet attacked those fixes:
[files that appear or are mapped](../bugs/resume-misses-a-file-that-appears-or-is-mapped.md), [settings in wrappers](../bugs/resume-misses-a-setting-in-a-wrapper.md),
[arrays that are only written](../bugs/an-array-that-is-only-written-is-refused.md) and [the trial of C++ callbacks](../bugs/trying-the-callbacks-overwrites-their-files.md).
Two are open: [settings inside a package](../bugs/resume-misses-a-setting-inside-a-package.md) and [a map that a helper fills](../bugs/a-map-that-a-helper-fills-is-taken-for-input.md).

| changed test | verdict |
| --- | --- |
| `test_fingerprint.py`: a dict built from a set was removed | Sound. It demanded that the order of any dict be ignored, which is the bug. A dict that is only looked up is still a case. |
| `test_fingerprint.py`: `np.random.normal()` moved to a test in one process | Weaker, since it had compared processes. Restored as a case of `test_resuming.py::test_another_seed_is_refused`. |
| `test_fingerprint.py`: the array that is open for writing | Stricter: it has memory maps too. |
| `conftest.py` unseeds NumPy before each test | Sound. It only makes tests independent of each other. |
| three stubs of `Output` have an empty `description` | Sound. No assertion changed. |

**Leads.** Both were real, and are fixed: [a bare `dask.delayed`](../bugs/a-delayed-call-has-another-fingerprint-each-time.md), and [a script's `NamedTemporaryFile` or file in `r+`](../bugs/resume-mixes-what-a-callback-looks-up.md).
Not tried: separate hosts that keep different dependencies, NFS with a skewed clock, and C++ callbacks that round differently on another processor.
