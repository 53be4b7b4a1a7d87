# An array that a bucket did not list gave an empty catalog

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**How it showed.** An upload that had stopped before `v` gave no eddies. So did a URL with `//`, whose keys the server serves but does not list.

**Cause.** An empty listing was believed.

**Fix.** A listing counts only if it has the array's own `zarr.json` or `.zarray`.

**Test.** `test_remote_input.py::test_an_array_that_a_listing_does_not_show_is_refused`

**Cost.** A store that has only consolidated metadata is refused.
