# A Zarr array with `#` or `%` in its name is not found on a web server

Group: input. Kind: broken promise. Rank: 3. State: open.

**Found by.** A tester of the clients.

**How it showed.** With a space in the array's name, the job waited 45 s and blamed the server. With `#` or `%20`, `bw.open` says "No such file or directory". A reviewer also saw `a%20b` give the cells of an array `a b` beside it.

**Cause.** The name is joined to the store's URL without percent-encoding.

**Attempts.** A space is now encoded as each request is made, which mends that case. `#` and `%` cannot be encoded there, since they may be the user's own fragment or escape.
A name with an escape such as `%20` is now refused in a store on the web, which ends that wrong answer (`test_nor_is_such_an_array_taken_for_another`).
Left to try: encode the name where it is joined, in `zarr_store.cpp` and `url_of_zarr`, and decode it wherever a path gives the name back.

**To avoid it.** Rename the array, or read the store from a folder or under `s3://`.

**Test.** `test_changed_input.py::test_the_name_of_an_array_on_the_web_may_have_what_a_url_may_not`
