# HDF5 crashes if a large NetCDF file with text is opened beside a lazy result

Group: library. Kind: crash. Rank: 3. State: open.

**Found by.** The property test of encodings.

**How it showed.** A script keeps the lazy result of a call whose NetCDF output has a lone text or an index of texts, and then opens and closes that file twice. It dies of SIGSEGV. So does one that keeps the record open in xarray and repeats an append to it. The file is whole.

**Cause.** HDF5 shares a variable among all handles to one file, and one of strings goes on pointing to a handle that has been closed: see [HDF5's issue 5359](https://github.com/HDFGroup/hdf5/issues/5359). A script that uses only xarray dies in the same way, with netCDF4 1.7.6 and HDF5 2.2.0.

**What is fixed.** An output with strings, of up to 32 MB, is opened from a copy in memory, which shares nothing with the script's handles. That costs its size for as long as the lazy result is open. An independent check found that 40 results held 733 MB, so all copies together now have 128 MB at most. An output beyond either limit still has the bug: a copy may not fit, and HDF5's other drivers that read a file in place cannot be chosen through netCDF4.

**What was tried.** All of Blockwork's results from one file share one handle, but the script's own is another. Closing ours at once only exchanges the two roles. Writing all text as arrays of characters does end the crash. But Debian's netCDF4 1.6.2 then reads `["süd", "bc"]` as `["südb", "c"]`, and a quiet wrong answer is worse. Opening our handle on a memory map was not built, since a file that is cut short would then end the script with SIGBUS. The crash comes as a file is opened, once a closed handle has read its text. A file that h5netcdf wrote, whose text has no fill value in HDF5, did not crash in the same script. But the NetCDF library gave text one even with filling turned off. Four scripts that made random calls each met the crash within 50 calls, since seasons and bins are text.

**Test.** `test_encodings.py::test_a_file_with_text_can_be_opened_beside_its_lazy_result`, whose large case is expected to fail.

**To avoid it.** Write Zarr, or load and delete the result before you open the file.
