# Every command loaded libraries from the working directory

Group: security. Kind: security. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A library that was planted there ran at `blockwork --version`, both in the build tree and as pip installs it.

**Cause.** CMake pads the RUNPATH of a target that will be installed with empty entries, and an empty entry means the working directory. pip copied
that file as it was.

**Fix.** Whatever is installed is linked with its final RUNPATH from the start. The build also has a stack protector and full RELRO.

**Test.** `test_packaging.py::test_nothing_that_is_built_or_bundled_loads_libraries_from_the_working_directory`,
`test_working_directory.py::test_what_pip_installs_loads_no_library_from_it`. The installed tree and the wheel are checked in the same way.

**Cost.** All shared libraries of the build tree now lie in `build/`.
