# What a proxy had compressed was taken for cells

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Behind a proxy that gzips replies, the census gave a wrong catalog.

**Cause.** A body shorter than its range was taken for one that had broken off.

**Fix.** Requests ask for `identity`, and a reply whose length or encoding does not fit its range is refused. A listing whose token repeats, and a 416 to a request without a range, are refused too.

**Test.** `test_remote_input.py::test_what_a_proxy_has_compressed_is_not_taken_for_cells`, `test_a_server_that_leads_nowhere_is_refused`

**Cost.** None.
