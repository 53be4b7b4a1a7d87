# A large array on a web server was not watched

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** In an array of over 20,000 chunks, a passing 404 was land, and chunks that changed were mixed.

**Cause.** Such arrays were not listed, by the engine or for fsspec.

**Fix.** Every array is listed, at the start and before the output.

**Test.** `test_web_input.py::test_a_large_array_on_a_web_server_is_watched`

**Cost.** Two requests for each chunk of the array, even if the job reads only a slice. An array of over two million chunks that cannot be listed is refused.
