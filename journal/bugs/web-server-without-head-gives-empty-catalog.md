# A web server that answers HEAD with 404 gave an empty catalog

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The census found no eddies, with status 0.

**Cause.** The listing of a web store believed a HEAD.

**Fix.** An object is absent only if a GET says so.

**Test.** `test_remote_input.py::test_a_server_that_answers_no_head_gives_the_same_catalog`

**Cost.** One more request for each absent chunk, at the start and at the end.
