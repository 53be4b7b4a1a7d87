# A Zarr array with `#` or `%` in its name was not found on a web server

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients.

**How it showed.** With a space in the array's name, the job waited 45 s and blamed the server. With `#` or `%20`, `bw.open` says "No such file or directory". A reviewer also saw `a%20b` give the cells of an array `a b` beside it.

**Cause.** The name is joined to the store's URL without percent-encoding.

**Fix.** A space is encoded as each request is made. `#`, `%` and `?` cannot be encoded there, since they may be the user's own fragment, escape or query.
So they are encoded where the name is joined, in `zarr_store.cpp` and `url_of_zarr`. A name that comes from a link, or from the end of an array's URL, is decoded.

**Test.** `test_web_input.py::test_the_name_of_an_array_on_the_web_may_have_what_a_url_may_not` and `test_web_input.py::test_nor_is_such_an_array_taken_for_another`

**Review.** A reviewer read arrays of thirteen names, with accents, brackets, quotes, `+`, `&`, `;`, `#`, `?` and `%41`, from a server that decodes paths. All gave their own cells, with consolidated metadata and from a page of links.

**Cost.** An array whose URL ends in `a%20b`, or that a page links to so, is now named `a b`.
