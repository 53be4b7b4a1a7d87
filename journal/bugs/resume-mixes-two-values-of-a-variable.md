# A resume mixed two values of another library's object

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A polygon of matplotlib, an attribute of text, or the order of a Dataset changed, and the resume used both.

**Cause.** Only the objects of listed packages counted by their contents.

**Fix.** Every object counts by its pickle, unless it is listed as holding no value. One that cannot be described is named at the start, and the job's resume needs `--unchanged`. Attributes count unless they say when or where an array was made, and those too if the code names them.
Zarr lists an unconsolidated store in any order. So the order of a Dataset from such a store, or a remote one, is a dependency, and only if some function of the analyst's loops over or lists anything.

**Test.** `test_fingerprint.py::test_another_setting_is_noticed`, `test_two_machines_agree`, `test_resuming.py::test_what_cannot_be_compared_is_named_until_it_is_left_out`

**Review.** A reviewer hashed 68 objects of SciPy, pandas, xarray, Dask and matplotlib in four processes. Each change showed, except in a `SuperLU`, which is named as uncompared; only a bare `dask.delayed` differed from itself, as it did before. [Three wrappers](resume-misses-a-setting-in-a-wrapper.md) hid their values.

**Cost.** An object of an unknown library that holds a time or an address gets machines and resumes refused, until `leave_out_of_fingerprint` names it.
A resume whose script passes on such a Dataset, and has a loop, needs `--unchanged` unless the script has sorted it. The message says so.
