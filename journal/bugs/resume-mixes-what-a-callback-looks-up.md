# A resume misses a change to a file that a callback reads through another program, or through compiled code

Group: identity. Kind: wrong answer. Rank: 2. State: open.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A file that a Python callback opened, or a variable of the environment that it read, was changed. The resume used both values, with status 0.

**Cause.** The fingerprint is made before any callback runs.

**Attempts.** Most of it is fixed. Workers note the files that Python, netCDF4 and h5py open, the folders that are listed, and the variables that the analyst's code reads.
Each host keeps them in the job's directory, and refuses a resume if one has changed. What is left is whatever a child process or other compiled code opens, which Python
cannot see; and variables that only an installed package reads. A machine that is new to the job has nothing to compare.
Nor are these seen: `os.path.exists`; `os.listdir` of the working directory, or a pattern for folders in it; a new file in a folder that callbacks also write into; and a file that the script keeps open for writing, such as a `NamedTemporaryFile`.
Seeing the rest would need `ptrace` or a preloaded library.

**To avoid it.** Declare such files in `load(..., rereadable=)`.

**Test.** `test_resuming.py::test_a_file_that_a_callback_has_another_program_read_counts`, `test_what_a_callback_finds_by_another_route_counts`; for what is fixed, the other tests of that file.

**Review.** A tester changed what callbacks read in other ways. xarray's `load_dataset` was noticed; [a mapped file, a database and a file that had appeared](resume-misses-a-file-that-appears-or-is-mapped.md) were not.

**Cost.** A worker hashes each small file that it opens, once. One of over 1 MB counts by its size and times, so the resume needs `--unchanged` if it was only copied or touched. An audit hook adds a call to `id()` and the like. The job's directory has a new file, `noted-dependencies`.
