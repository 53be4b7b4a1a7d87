# Snapshots that were appended without consolidating were left out

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The census covered two snapshots of four.

**Cause.** The consolidated copy of the metadata was never compared with the array's own.

**Fix.** They are compared in all that bears on the cells, and a difference is refused with the remedy.

**Test.** `test_remote_input.py::test_consolidated_metadata_from_before_an_append_is_refused`

**Review.** A store that has gained an attribute or an array since it was consolidated, and one whose files are symbolic links, are still read.

**Cost.** One or two more small reads for each array.
