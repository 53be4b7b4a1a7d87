# A page of links with no length and no `<html>`, which is always cut at one byte, drops snapshots

Group: input. Kind: wrong answer. Rank: 3. State: open.

**Found by.** The developer of [an earlier fix](short-listing-drops-snapshots.md), by reading.

**How it showed.** The census of `http://.../year*/day*.nc` ended with status 0, and another catalog.

**Cause.** Such a reply has the same bytes as a whole page with fewer links.

**Attempts.** It is asked for until two replies agree, and is not believed if it ends within a link (`test_nor_is_one_believed_that_ends_within_a_link`). That leaves a cut between two links.
No fix is possible for that: a server whose folder lacks the later files sends the very same bytes, for every request. Only refusing all such pages would do more, and they give right answers today.

**To avoid it.** Name the files, or use a server that gives lengths.

**Test.** `test_remote_input.py::test_a_page_without_a_length_or_an_end_that_is_always_cut_drops_nothing`
