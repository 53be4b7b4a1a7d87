# A NetCDF-4 variable that stops short was misread through xarray

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A developer, following a reviewer's lead.

**How it showed.** A variable had one of three records, and a second unlimited dimension. `bw.reduce` of it, opened with xarray, gave numbers that are not in the file.

**Cause.** The NetCDF library (4.9.0 and 4.10.1) shifts the cells of such a variable, and leaves others unset. The engine refuses it, but what the engine cannot read is left to xarray, and so to that library.

**Fix.** Blockwork refuses to read it through xarray's `netcdf4` engine, and names `h5netcdf`, which reads it rightly. The file's other variables, and one that was never written, are read as before. What a script or a callback has xarray load by itself is xarray's answer.

**Test.** `test_xarray.py::test_a_variable_that_the_netcdf_library_misreads_is_refused`

**Cost.** A slice within the written part is refused too, although the library may read it rightly.
