# A memory map that callbacks fill by way of a helper or a dict is taken for input

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the fingerprint's fixes, by writing results to a file that was mapped with `mode="r+"`.

**How it showed.** With `put(out)` or `outs["u"][i] = x` in a callback, the job failed with "an input file has changed since the job began", or its resume was refused. It ran before [such maps counted](changed-input-that-is-open-for-writing-is-mixed.md).

**Cause.** NumPy maps a file for writing unless told otherwise, so only what a function does with the variable tells input from output. That is not followed into calls and containers.

**Fix.** A map is followed into a function that is called by its name, or is a lambda, and into a dict or a list that is indexed. If all that is done with it there is to assign to it, it is no input.
Any other use, as through an object's attribute, still makes it input, since taking the doubtful ones for output would bring back the wrong answer. The failure then names `leave_out_of_fingerprint`.

**Test.** `test_fingerprint.py::test_a_map_that_is_filled_in_any_other_way_is_no_input_once_it_is_left_out`, and the last case of `test_an_array_whose_cells_are_only_assigned_to_is_no_input`.

**Review.** A reviewer had a callback read a map in 26 ways beside filling one: by keyword, alias, closure, swapped arguments, and tables. A change to the map was missed in none.

**Cost.** None.
