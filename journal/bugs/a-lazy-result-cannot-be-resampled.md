# A call refused to resample another call's lazy result

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** Tried as a new user would. It broke promises 96 and 208.

**How it showed.** `bw.compute(result.resample(time="MS").mean())` asked the script to keep a Dataset that it had never opened.

**Cause.** A result has the script's own coordinates, which are no evidence of what its store held.

**Fix.** A result knows the version of its output, and checks that. One in Zarr also keeps a hash of each coordinate. Our first fix lacked those, and an independent check got the next day's cells after the dates had been overwritten in place.

**Test.** `test_moved_coordinates.py::test_a_result_may_be_resampled_until_it_is_replaced`

**Cost.** The coordinates of a Zarr output are read once more as it is opened.
