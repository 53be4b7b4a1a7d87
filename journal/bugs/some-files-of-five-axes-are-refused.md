# Some files of five axes are refused, although one axis has length 1

Group: input. Kind: lesser fault. Rank: 3. State: open.

**Found by.** Building the reader of such files, and [storing one ocean in many ways](../one-ocean-stored-many-ways.md).

**How it showed.** `bw.open` refuses three kinds:

- The chunks reach beyond the axis of length 1, as they may if it is unlimited.
- The file has the chunk indexes of HDF5 1.10.
- One of several files has a single snapshot, on a time axis with an unusual name such as `MT`. The message then says, falsely, that it has time at another place.

**Cause.** The readers have four axes, and leave out the others by changing only the keys of chunks. In the third case they leave out time in place of the extra axis.

**To avoid it.** Drop the extra axis with `ncwa -a`.

**Test.** `test_known_issues_in_python.py::test_five_axes_with_chunks_beyond_the_one_member`, `test_five_axes_with_the_newer_chunk_indexes` and `test_five_axes_are_joined_although_one_file_has_a_single_snapshot`, which are expected to fail.
