# Some files of five axes are refused, although one axis has length 1

Group: input. Kind: lesser fault. Rank: 3. State: fixed.

**Found by.** Building the reader of such files, and [storing one ocean in many ways](../one-ocean-stored-many-ways.md).

**How it showed.** `bw.open` refuses three kinds:

- The chunks reach beyond the axis of length 1, as they may if it is unlimited.
- The file has the chunk indexes of HDF5 1.10.
- One of several files has a single snapshot, on a time axis with an unusual name such as `MT`. The message then says, falsely, that it has time at another place.

**Cause.** The readers have four axes, and leave out the others by changing only the keys of chunks. In the third case they leave out time in place of the extra axis.

**Fix.** A last step of decoding drops the part of an HDF5 chunk that lies beyond the axis. The newer indexes are searched with all five axes. A single snapshot is joined wherever its time axis stands. A Zarr array whose chunks reach beyond the axis is still refused.

**Test.** `test_five_axes.py`
