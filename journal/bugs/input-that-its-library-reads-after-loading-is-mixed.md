# Input that xarray or Zarr read after loading could change unseen

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the fixes, who changed one machine's copy of the input.

**How it showed.** A variable of a NetCDF group, or an array of Zarr, was read by `block.read` in `load` and again in a merge. It was rewritten in between, and the job gave old and new cells with status 0, on one host too.

**Cause.** Files that the engine does not read itself are compared once the blocks are loaded, and later only if the plan has windows or a `job.read`. But any callback may read.

**Fix.** If a callback other than that of `load` can reach such an array, the plan ends in a `read` that does nothing. So every worker compares the files before each commit, and at the end.

**Test.** `test_changed_input.py::test_an_array_that_callbacks_name_may_not_change`

**Review.** A reviewer ran eleven small jobs here and on 5b6c6f27. Eight gave the same answer, among them a second run with a further step, a killed worker, and writing beside the input in its store.
The fix brought [a refusal](an-output-store-that-a-callback-names-is-taken-for-input.md), since mended: if the input was re-readable, a later callback could not fill a store whose `xr.open_zarr` Dataset it names, as a template or only for its dimensions. Naming that variable in `job.leave_out_of_fingerprint`, as the message says, gave the right answer.
A job is now also refused if a callback removes a file of groups after loading, and names its variable.

**Cost.** Those comparisons, for which a store is listed. [An array that is open for writing](an-array-that-is-open-for-writing-can-change-after-loading.md) is left out.
