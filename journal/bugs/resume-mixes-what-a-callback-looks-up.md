# A resume can miss a change to what a callback looks up by a route that is not watched

Group: identity. Kind: wrong answer. Rank: 2. State: open.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A file that a Python callback opened, or a variable of the environment that it read, was changed. The resume used both values, with status 0.

**Cause.** The fingerprint is made before any callback runs.

**Attempts.** Most of it is fixed. Workers note what callbacks look up, and each host refuses a resume if any of it has changed. That covers:

- The files that Python opens, and those that compiled code and other programs open. `python/open_log/` stands in for the C library's `open` and `fopen`: by `LD_PRELOAD` in a program, and by
  redirecting the calls of the worker's own libraries. `ptrace` would have shut out debuggers, seccomp would have broken setuid programs, and fanotify needs root.
- `os.path.exists`, `os.stat` and their like. A look only tells the job when to go on, and does not count, in a condition, in a merge's yes or no, or in the test of a `while`.
- Listings and patterns, also in the working directory and beside output. There only a series of names counts, such as `day_1`, `day_2`, that is older than the script and that callbacks do not add to.
- A file that the script has open for reading and writing, and its temporary files, which are known by their variables.
- The variables of the environment that the analyst's code or an installed package reads, but for those that describe the login or the machine.

What is left:

- A new name of no old series, in the working directory or beside output. A new `other.txt` that the callback reads and a new `notes.txt` that it passes over leave the same calls to the system. Refusing both would strand a job for every result or note.
- A program that is static, setuid, on another host, or started with an environment of its own; a library that cffi loads in a callback, until the next save; and the listings, tests and variables of compiled code.
- Whatever only a machine had noted that is absent from the resume.

**To avoid it.** Declare such files and folders in `load(..., rereadable=)`.

**Test.** `test_resuming.py::test_what_a_callback_finds_by_a_route_that_is_not_watched_counts`, which is expected to fail. For what is fixed: `test_a_file_that_a_callback_has_another_program_read_counts`,
`test_what_a_callback_finds_by_another_route_counts`, `test_a_file_that_compiled_code_opens_counts`, and the other tests of that file.

**Review.** A tester changed what callbacks read in other ways. xarray's `load_dataset` was noticed; [a mapped file, a database and a file that had appeared](resume-misses-a-file-that-appears-or-is-mapped.md) were not.
A later tester stopped and resumed 18 unchanged jobs, six of them also without root: matplotlib, numba, xarray with NetCDF and Zarr, SQLite, git, a compiler, Java and shell tools.
[Scratch names were refused](another-scratch-folder-refuses-a-resume.md), and [the notes grew](notes-grow-with-each-temporary-file.md); both are fixed. Four that used to resume now need `--unchanged`, since what they use does differ:
a temporary file with the time in it (`savemat`), a file opened with "w+" that has the time in it, a listing of the working directory after `fig2.png` had joined an old `fig1.png`,
and a finished job whose callback had looked for a result that the script wrote later. Of eight kinds of call that were timed, `os.path.exists` lost most: a job that does nothing else took 2.6 s, and not 1.0.

**Cost.** A worker hashes each small file that it opens, once. One of over 1 MB counts by its size and times, so the resume needs `--unchanged` if it was only copied or touched. An audit hook adds a call to `id()` and the like. The job's directory has a new file, `noted-dependencies`.
Each open in compiled code takes about six more calls to the system. A program that a callback starts has `LD_PRELOAD`, `ASAN_OPTIONS` and `BLOCKWORK_OPEN_LOG` in its environment; one for 32 bits, or in a container, prints that it ignores the library.
