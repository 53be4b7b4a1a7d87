# The lasting copy stays if the publisher dies just after publishing

Group: commits. Kind: broken promise. Rank: 5. State: fixed.

**Found by.** Reading the code, and then on two machines.

**How it showed.** The publisher was killed as it began to remove the copy. The other machine exited with 0, and the copy stayed in the bucket.

**Cause.** Only the machine that gave the result removed it.

**Fix.** Each holder of the result does, once it is published. If all of them die first, the copy stays until one is resumed.

**Test.** `test_lasting.py::test_the_copy_goes_although_the_publisher_dies_as_it_removes_that`.

**Cost.** One more listing, and up to twice as many requests to delete.
