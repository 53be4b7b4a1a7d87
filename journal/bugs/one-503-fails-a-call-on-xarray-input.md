# One 503 failed a call on what xarray had opened

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients, with a server that answered 503 now and then.

**How it showed.** `bw.reduce` of a store on the web raised aiohttp's own error. A reset while a NetCDF file was compared made it "replaced".

**Cause.** The check for replaced input asks the server through xarray's own libraries, which do not repeat a request.

**Fix.** That check is repeated for as long as the engine's own requests are, and then raises `JobFailed`. A broken connection is no sign of another file.

**Test.** `test_web_input.py::test_a_store_that_xarray_has_opened_from_the_web_is_read[503s]`. The reset of a NetCDF file has no test.

**Cost.** None.
