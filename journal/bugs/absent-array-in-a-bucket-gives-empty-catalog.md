# An array that a bucket did not list gave an empty catalog

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** An upload that had stopped before `v` gave no eddies. So did a URL with `//`, whose keys the server serves but does not list.

**Cause.** An empty listing was believed.

**Fix.** A listing counts only if it has the array's own `zarr.json` or `.zarray`.

**Test.** `test_remote_input.py::test_an_array_that_a_listing_does_not_show_is_refused`

**Review.** Eleven kinds of store were read locally and from the web, in three ways each. All gave the answers of c3405da, but for the refusal below. [Zarr 2 on the web](zarr-2-on-the-web-is-refused-as-changed.md) had been mended before.

**Cost.** A store that has only consolidated metadata is refused.
