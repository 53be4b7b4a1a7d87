# A library that was built or installed again refused a resume

Group: identity. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of the fixes of [the third search](../reviews/third-search-of-identity.md).

**How it showed.** An unchanged job needed `--unchanged` if its script compiled with cffi or `cc -g` in a temporary folder. So it did if a callback had loaded a library of over 1 MB, and that was copied back, or only given another hard link, as by a new environment of conda.

**Cause.** [The fix for search paths](resume-misses-another-version-on-the-search-path.md) brought both. The linker's hash covers the folder of the build, and a large file counted by its times.

**Fix.** A library of up to 1 MB that the script loads counts by the parts that are loaded. A library or a program that a worker notes counts by its contents, up to 1 GB.

**Test.** In `test_resuming.py`: `test_a_library_that_the_script_compiles_in_a_new_folder_counts_by_its_code`, `test_a_large_library_that_a_callback_loads_may_be_installed_again`

**Review.** A reviewer resumed a job whose callbacks run a program of several MB, which went on. The hashing of small libraries was only read.

**Cost.** Each worker reads such files once. A larger library that the script compiles anew must still have the same hash from the linker.
