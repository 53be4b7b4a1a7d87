# Input in a hidden folder of the home directory was missed

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer, in [the third search](../reviews/third-search-of-identity.md).

**How it showed.** A callback gave `~/.tides/1` to `np.loadtxt`, and the file was changed. The resume used both values, with status 0.

**Cause.** Such folders were taken to hold only caches and keys. By the same rule, so was `/run/media`, where many systems mount a removable disk.

**Fix.** A file there counts if the analyst's code opens it, or gives its path to the function that does. `/run/media` counts like any folder, which has no test.

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`

**Cost.** A key that a callback reads by itself, and that is renewed, has to be named in `leave_out_of_fingerprint`.
