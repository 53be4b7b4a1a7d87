# A Zarr 2 store on a web server was refused as changed

Group: input. Kind: broken promise. Rank: 1. State: fixed.

**Found by.** A reviewer of the clients, in plain use.

**How it showed.** Every call on `xr.open_zarr("http://...")` of version 2 ended with "sst/.zattrs: changed while it was being read". It came with [the listings](machine-that-loses-its-mount-reports-land.md).

**Cause.** A listing must have every document that the inspection read, but a web server was asked only about the chunks and `.zarray`.

**Fix.** It is asked about all of those documents.

**Test.** `test_web_input.py::test_a_store_that_xarray_has_opened_from_the_web_is_read[Zarr 2]`

**Cost.** Two more requests for each such array.
