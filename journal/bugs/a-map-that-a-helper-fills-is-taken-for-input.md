# A memory map that callbacks fill by way of a helper or a dict is taken for input

Group: identity. Kind: broken promise. Rank: 3. State: open.

**Found by.** A tester of the fingerprint's fixes, by writing results to a file that was mapped with `mode="r+"`.

**How it showed.** With `put(out)` or `outs["u"][i] = x` in a callback, the job failed with "an input file has changed since the job began", or its resume was refused. It ran before [such maps counted](changed-input-that-is-open-for-writing-is-mixed.md).

**Cause.** NumPy maps a file for writing unless told otherwise, so only what a function does with the variable tells input from output. That is not followed into calls and containers.

**Attempts.** [More direct forms](an-array-that-is-only-written-is-refused.md) are now recognised, and the failure names its remedy. Taking the doubtful ones for output would bring back the wrong answer.

**To avoid it.** Name the variable in `leave_out_of_fingerprint`, or use `write_field`.

**Test.** `test_fingerprint.py::test_an_array_whose_cells_are_only_assigned_to_is_no_input`, the last case.
