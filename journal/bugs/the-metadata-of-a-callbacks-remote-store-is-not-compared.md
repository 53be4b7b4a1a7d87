# The metadata of a remote store that only a callback opened could change unseen

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** The author of [the fix for its chunks](a-remote-store-that-only-a-callback-opens-is-not-watched.md), as its limit.

**How it showed.** Callbacks opened a store on a web server in two rounds, and its `scale_factor` was doubled in between. The job gave 2 and 4 for the same cells, with status 0.

**Cause.** Metadata only had to stay there, so that a store could grow.

**Fix.** Once a chunk of an array is read, the worker notes all that says what its numbers mean: its layout, and the attributes of packing, missing values and units. These are what count for a store that the script has opened. They are fetched again in the last step. The shape and the other attributes may change.

**Test.** `test_unknown_stores.py::test_a_remote_store_that_only_a_callback_opens_is_refused`

**Cost.** None. Each document is fetched in the last step, where the server was asked about it before.
