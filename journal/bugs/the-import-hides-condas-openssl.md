# After `import blockwork`, conda's Python cannot import `ssl` or netCDF4

Group: library. Kind: crash. Rank: 2. State: fixed.

**Found by.** An independent check, which ran the tests on conda-forge's Python.

**How it showed.** The package was built by `pip install .` against Debian's libraries. `import blockwork, ssl` then failed with "version OPENSSL_3.3.0 not found". So did conda-forge's netCDF4, and whatever needs `ssl` to reach S3. In the other order all was well.

**Cause.** A process has one `libcrypto.so.3`. The engine loaded the system's, and conda's modules need its own, which is newer.

**Fix.** The package imports `ssl` before the engine, which runs as well on the newer library.

**Test.** `test_import.py::test_pythons_own_openssl_is_loaded_before_the_engines`.

**Cost.** Up to 9 ms for the import, on a busy host.
