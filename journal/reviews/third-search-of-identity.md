# A third search of what a resume compares

By a reviewer who wrote none of it. Each guess in `_dependencies.py`, `_settings.py`, `_digest.py` and `python/open_log/` got a counterexample: a real job that was stopped after a commit, and resumed both with and without a change.

**Finds.** 16, by their causes: 13 wrong answers, 1 of lost data, 1 crash and 1 broken promise. All are fixed, each with a test that was seen to fail.

| kind | bugs |
| --- | --- |
| lost data | [a database's locks](../bugs/noting-a-database-drops-its-locks.md) |
| wrong answer: files | [a removed folder](../bugs/removing-a-temporary-folder-hides-changed-input.md), [links](../bugs/input-behind-a-temporary-link-is-missed.md), [`L2` and `L3`](../bugs/a-numbered-folder-of-input-is-taken-for-output.md), [`while`](../bugs/a-search-in-a-while-loop-is-taken-for-a-wait.md), [hidden folders](../bugs/input-in-a-hidden-folder-is-missed.md), [a new file](../bugs/a-file-from-just-before-the-script-may-vanish.md) |
| wrong answer: code | [packages](../bugs/resume-misses-a-packages-table-or-an-edit-in-place.md), [an accessor](../bugs/resume-misses-a-module-that-only-a-library-calls.md), [search paths](../bugs/resume-misses-another-version-on-the-search-path.md), [bytecode](../bugs/a-module-is-missed-if-its-bytecode-is-elsewhere.md) |
| wrong answer: settings | [parts of names](../bugs/a-setting-is-missed-for-a-part-of-its-name.md), [a copied environment](../bugs/a-variable-from-a-copy-of-the-environment-is-missed.md), [futures and stores](../bugs/resume-misses-a-value-in-a-future-a-store-or-a-ufunc.md) |
| crash; broken promise | [YAML](../bugs/a-callback-cannot-dump-its-environment.md); [a start time](../bugs/a-packages-own-start-time-is-taken-for-a-setting.md) |

**Still open,** but narrower: [what a callback looks up](../bugs/resume-mixes-what-a-callback-looks-up.md), where a program's own `env` is now covered and two more routes have an expected failure; and
[settings inside a package](../bugs/resume-misses-a-setting-inside-a-package.md), which are now followed through calls, but not into a compiled library. Nothing was built for the notes of an absent machine.

Another reviewer found that a finished job is refused on one machine only. That is [fixed where a later job was stopped](../bugs/one-machine-refuses-a-finished-job-and-the-rest-go-on.md), and [otherwise open](../bugs/a-finished-job-is-refused-only-where-its-file-was-read.md).

**In vain.** The same command from another directory; four ways to read a file in a finished job without a commit; `vectorize` and `curry`. With the fixes, 24 unchanged jobs were resumed twice under another login and scratch folder:
matplotlib, xarray, Dask, Numba, h5py, a compiler, pools and asyncio among them. No program was seen to be harmed by the preload.

**Not tried.** `step_samples.cpp` was only read. Separate hosts, NFS, and a program for musl.

**Verdict.** Most counterexamples worked at the first try, so more remain. By reading: a file that the script made in one launch and not in the next.

## The fixes, attacked

By a reviewer who wrote none of them. 34 jobs were stopped, and resumed with another scratch folder and the variables of another login and allocation, both on this code and on 5b6c6f27. Two more ran on nodes and in C++.

| kind | cases | bugs |
| --- | --- | --- |
| brought by the fixes, and fixed | 11 | [libraries](../bugs/an-unchanged-library-refuses-a-resume.md) (4), [joblib and others](../bugs/what-decides-nothing-refuses-a-resume.md) (5), [a repeated patch](../bugs/an-edit-to-a-package-is-judged-by-its-time.md), [a returning machine](../bugs/a-returning-machine-stops-a-script-for-a-later-change.md) |
| older wrong answers, fixed | 7 | [the step after a C++ loop](../bugs/the-step-after-a-loop-is-never-compared.md), [a cache and the environment](../bugs/resume-misses-what-a-script-has-cached-or-exported.md), [a directory and a link](../bugs/a-path-leads-to-another-file-and-resume-misses-it.md), [two edits to a package](../bugs/an-edit-to-a-package-is-judged-by-its-time.md) |
| older wrong answers, open | 4 | three more routes [that are not watched](../bugs/resume-mixes-what-a-callback-looks-up.md), each with an expected failure |
| refused for an edit to a module that no callback uses | 3 | kept, since [no promise allows one](../bugs/resume-misses-a-module-that-only-a-library-calls.md) |
| right with the fixes | 11 | xarray with Dask, SciPy, Numba, matplotlib, joblib's and multiprocessing's pools, and programs with their own `env` among them |

**Not tried.** A second host, Slurm itself, NFS, and a real environment of conda: each had only a stand-in.

## Those further fixes, attacked

By another reviewer, who wrote none of them. 45 Python jobs were stopped, and resumed from another directory with the variables of another allocation; those that did not go on also ran on 5b6c6f27.
Four more were resumed by way of `python -c`, IPython or an empty environment, and one began on two nodes. A C++ job with loops ran in twelve ways.

| kind | finds | bugs |
| --- | --- | --- |
| broken promise, brought by the fixes, and fixed | 2 | [a cluster of Dask](../bugs/a-cluster-of-dask-in-the-script-refuses-a-resume.md), [a namelist](../bugs/a-namelist-in-a-new-working-directory-refuses-a-resume.md) |
| broken promise, brought by the fixes, and open | 1 | [what differs in each launch](../bugs/a-cached-or-exported-fact-of-one-launch-refuses-a-resume.md) |
| older wrong answer, fixed | 1 | [a variable of only one launch](../bugs/resume-misses-a-variable-that-only-one-launch-exports.md) |

**Only read.** The report of a returning machine, the hashing of small libraries, and edits to packages.

**Leads.** `--unchanged` seems to keep both a file's note and the earlier directory, so a namesake that differs would refuse the next resume again.
A script that imports `ipykernel` is taken for a notebook, which `blockwork resume` refuses, as it did on 5b6c6f27. Both were confirmed and fixed: [the first](../bugs/unchanged-does-not-last-in-a-new-working-directory.md), [the second](../bugs/a-script-that-imports-ipykernel-cannot-be-resumed.md). Nobody has attacked the last three fixes.
