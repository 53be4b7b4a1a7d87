# A page of links with no length and no `<html>`, which is always cut at one byte, drops snapshots

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** The developer of [an earlier fix](short-listing-drops-snapshots.md), by reading.

**How it showed.** The census of `http://.../year*/day*.nc` ended with status 0, and another catalog.

**Cause.** Such a reply has the same bytes as a whole page with fewer links.

**Attempts.** It was asked for until two replies agreed, and was not believed if it ended within a link. That left a cut between two links, since a server whose folder lacks the later files sends the very same bytes.

**Fix.** A page of links must have a length, chunked framing or `</html>`. Any other is tried five times within a third of a second, in case its connection was cut by chance, and is then refused with the remedy: name the files. Both guesses are deleted for pages.

**Test.** `test_remote_input.py::test_a_page_without_a_length_or_an_end_is_refused`, `test_a_page_with_a_length_or_in_chunks_needs_no_end`

**Cost.** A pattern no longer works on a server that sends whole pages with none of the three.
