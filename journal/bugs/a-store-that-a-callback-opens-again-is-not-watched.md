# A store that a callback opened again was not watched

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that judges a store by what is read from it](an-output-store-that-a-callback-names-is-taken-for-input.md), which brought it.

**How it showed.** A merge named a Dataset, and also opened its store for itself. If it did so with Zarr's default mode, rewritten cells met old ones with status 0; so did cells under a new `scale_factor`.

**Cause.** Metadata, and chunks that are read through a handle that may write, were passed over, since to fill a store reads those too.

**Fix.** Such a file is noted if it differs from that of the launch. The last step refuses the job, unless it has itself written to that array.

**Test.** `test_changed_input.py::test_an_array_that_callbacks_name_may_not_change`

**Review.** A reviewer's callbacks read such a store, and through a second handle read it, filled regions, set attributes and added a variable. None was refused, except a job that read with xarray what it had filled, as an earlier build did too.

**Cost.** Three more merges and a condition for a re-readable job whose later callbacks name a local store that xarray has opened, and that `load` was not told of.
