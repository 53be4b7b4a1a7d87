# A resume can miss a change to what a callback looks up by a route that is not watched

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A file that a Python callback opened, or a variable of the environment that it read, was changed. The resume used both values, with status 0.

**Cause.** The fingerprint is made before any callback runs.

**Attempts.** What follows was built first, and has been deleted. Workers note what callbacks look up, and each host refuses a resume if any of it has changed. That covers:

- The files that Python opens, and those that compiled code and other programs open. `python/open_log/` stands in for the C library's `open` and `fopen`: by `LD_PRELOAD` in a program, and by
  redirecting the calls of the worker's own libraries. `ptrace` would have shut out debuggers, seccomp would have broken setuid programs, and fanotify needs root.
- A program that `subprocess` starts with an environment of its own, to which the worker adds the hooks.
- `os.path.exists`, `os.stat` and their like. A look only tells the job when to go on, and does not count, in a condition, in a merge's yes or no, or in the test of a `while` that waits.
- Listings and patterns, also in the working directory and beside output. There only a series of names counts, such as `day_1`, `day_2`, that is older than the script and that callbacks do not add to.
- A file that the script has open for reading and writing, and its temporary files, which are known by their variables.
- The variables of the environment that the analyst's code or an installed package reads, but for those that describe the login or the machine. So do [those that a program or a shell command reads](resume-misses-a-variable-that-a-program-reads.md).
- [A static program itself, and the version of a library that a callback loads](resume-misses-a-static-program-or-a-late-library.md).

What is left:

- A new name of no old series, in the working directory or beside output. A new `other.txt` that the callback reads and a new `notes.txt` that it passes over leave the same calls to the system. Refusing both would strand a job for every result or note.
- What a program reads that is static, setuid or on another host, or whose environment is cleared by other means than `subprocess`, such as `env -i`; a library that cffi loads in a callback, until the next save;
  and the listings, tests, failed opens, hard links and variables of compiled code. A library that a program loads counts by its path, whatever `LD_LIBRARY_PATH` finds later.
  We had the hooks report failed opens. That caught a file that had appeared, but refused two unchanged jobs: one whose program looks for a file that tells it to pause, and one whose program made its restart file just before the worker died.
  We had them put themselves back into an environment that `env -i` has cleared. That caught the change, but changed the answer of a program that looks at its whole environment. Both were undone.
- A file that callbacks read, but also open for appending, since a log does the same; and one that was changed while the job ran, before they first read it, since another host's callback may have made it.
- A file that the script made in one launch and not in the next, since it may have been only for work that is skipped. A variable that a callback picks from a loop over the whole environment, which looks like a copy.
  What an installed package has read and cached before the job, since most of such caches describe the machine. We made each of the three count. That caught its change, but refused an unchanged job too, and was undone: one whose first launch alone had left a marker file,
  one that copied the environment for a program and was resumed in another `screen`, and one whose package had cached the allocation's count of cores.
- A second change after `--unchanged`, in [the few cases that are not noted again](unchanged-covers-a-second-change-to-a-program-or-a-package.md): a removed file that comes back different before the job is done, or that only another machine had read;
  and another machine's variable, on a machine that was not the one to waive its note. The first looks like the job's own doing, and the others like a file or a value of the machine's own.
- An inherited variable that a script file or a shared library reads. A shell or an interpreter takes the whole environment at once, and libraries read many that describe the machine.
- Whatever only a machine had noted that is absent from the resume. The others cannot tell whether it had noted anything. [The notes that are now shared after each commit](a-finished-job-forgets-a-dead-machines-files-and-anothers-variables.md) are compared only for a finished job.
  We compared them for a stopped one too, with a waiver by `--unchanged` that lasts for the run. That caught the change. But it refused an unchanged job whose callbacks read a file as they load, and update it just before a SIGTERM or a kill:
  the note of the read had been shared, and that of the write had not. Then each machine shared its notes as it was resumed, and waited 10 s for the others'. That let this job go on with all its machines, but still refused it without the one that had written, so both were undone.
  The others find the same ledger and the same file whether the user or the absent machine has changed it. To tell those apart, a callback would have to wait for the ledger before its first write to each file.

Fixes that are left to try: ask the loader which libraries a program would get now; search the analyst's script files for variables, as commands are searched; hook `getenv` and the listings in the analyst's own libraries; watch cffi's loads;
and make a callback wait for the ledger, as above. None of those was built. For the other routes we know of no fix that refuses no unchanged job.

**Fix.** [Saved work now belongs to one launch](../launches.md), unless the job is [closed](../closed-calls.md). So such a resume is refused, whatever its callbacks read, until it has `--unchanged` or `--from-start`.

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused` and `test_resuming_on_nodes.py::test_a_change_that_one_machine_had_read_is_right_or_refused_on_each`.

**Review.** A reviewer changed what callbacks read in other ways. xarray's `load_dataset` was noticed; [a mapped file, a database and a file that had appeared](resume-misses-a-file-that-appears-or-is-mapped.md) were not.
A later reviewer stopped and resumed 18 unchanged jobs, six of them also without root: matplotlib, numba, xarray with NetCDF and Zarr, SQLite, git, a compiler, Java and shell tools.
[Scratch names were refused](another-scratch-folder-refuses-a-resume.md), and [the notes grew](notes-grow-with-each-temporary-file.md); both are fixed. Four that used to resume now need `--unchanged`, since what they use does differ:
a temporary file with the time in it (`savemat`), a file opened with "w+" that has the time in it, a listing of the working directory after `fig2.png` had joined an old `fig1.png`,
and a finished job whose callback had looked for a result that the script wrote later. Of eight kinds of call that were timed, `os.path.exists` lost most: a job that does nothing else took 2.6 s, and not 1.0.
[The third search](../reviews/third-search-of-identity.md) found and closed more routes.

**Cost.** A job with callbacks needs `--unchanged`, or `job.self_contained()`, to be resumed.
