# A job failed if a callback or an argument held a string from a NumPy array

Group: identity. Kind: crash. Rank: 2. State: fixed.

**Found by.** A reviewer, with `for basin in sst.basin.values:`.

**How it showed.** `run` raised `AttributeError: 'numpy.str_' object has no attribute 'ctypes'`.

**Cause.** The fingerprint asked each array for its files, and a string answered with itself, so it was taken for a memory map.

**Fix.** Such a string counts by its text.

**Test.** `test_fingerprint.py::test_a_string_from_an_array_counts`

**Review.** A reviewer tried empty and undecodable strings, bytes, keys and arrays of strings, and the script that first showed the bug. None failed.

**Cost.** None.
