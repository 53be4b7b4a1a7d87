# A failed write while NetCDF closed a file crashed the writer

Group: output. Kind: crash. Rank: 3. State: fixed.

**Found by.** A reviewer, in [the seventh check of the promises](../reviews/promises-seventh-check.md), by making a launcher's calls to the file system fail, one at a time.

**How it showed.** One write to the draft of a NetCDF output failed with EIO, and the census or `synth` died of SIGSEGV, against promise 51. The earlier output stayed whole, and the census, run again or resumed, wrote the right one.

**Cause.** If `H5Fclose` fails within `nc_close`, the NetCDF library lists the objects that are still open, and crashes on the file that is half closed. It takes a write that fails within that very call.
[A full disk](full-disk-crashes-the-netcdf-writer.md) is noticed sooner.

**Fix.** The writer holds a reference of its own to the HDF5 file, so the last close is ours, and its failure is an ordinary error (`close_netcdf`).
Each write of a `synth` and of a census was then made to fail in turn. Every such run ended with status 1 and no output, and a run without a fault wrote the same values as before.

**Test.** `test_publishing.py::test_nor_does_one_failed_write`

**Cost.** None.

**Review.** A census read one NetCDF file and wrote two, with every other write up to the 99th made to fail in turn. None of the 50 runs crashed: each ended with status 1 and no output, or with status 0 and the values of a run without a fault.
By reading, the library's writer holds its mutex from `nc_create` to the hold, so the newest file is its own unless the program itself calls HDF5 on another thread. The packaging tests pass.
