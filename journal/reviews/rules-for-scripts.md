# The new rules, tried with ordinary scripts

2027-01-09. An independent check, which wrote none of the code, tried the rules for [names](../names-of-jobs.md), [modules](../module-state.md), [appends](../records-that-are-ahead.md),
[replaced stores](../replaced-stores.md), [the lasting folder](../lasting-folder.md), `--stopped` and [carried merges](../carried-merges.md). All runs were on real processes of one host.

## What broke

| bug | kind | state |
| --- | --- | --- |
| [A merge that a tuple or a helper carries](../bugs/a-merge-that-a-tuple-or-a-helper-carries-is-stale.md) | wrong answer | fixed |
| [A copy of a handle follows `update`](../bugs/a-copy-of-a-merge-follows-its-update.md) | wrong answer | open, and partly refused |
| [A merge at the end of a list](../bugs/a-merge-that-is-carried-at-the-end-of-a-list-is-stale.md) | wrong answer | open |
| [A callback swallows the refusal of an import](../bugs/a-callback-can-swallow-the-refusal-of-an-import.md) | wrong answer | fixed |
| [A late import changes an earlier module](../bugs/a-late-import-changes-a-module-that-a-pool-has-compared.md) | wrong answer | fixed |
| [A rolled array over a rewritten store](../bugs/a-rolled-or-reversed-array-passes-for-a-rewritten-store.md) | wrong answer | fixed |
| [A roll that mends a seam](../bugs/a-roll-that-mends-a-seam-passes-for-a-rewritten-store.md) | wrong answer | open |
| [The remedy for two modules](../bugs/the-remedy-for-a-pools-modules-does-not-work.md) | lesser fault | fixed |
| [New machines put off a redo](../bugs/new-machines-put-off-the-redo-of-a-lost-copy.md) | lesser fault | open |

No saved work was lost in any run.

## What held

| subject | what was tried | outcome |
| --- | --- | --- |
| Names, appends and `update` together | A loop of four named jobs that each carry a merge and append to a record. It was killed in a job, or sent SIGTERM between two, on one host, on nodes and on a pool. It skipped finished members, or had `exist_ok`, or neither: 22 runs | 14 were right at once. 6 were refused, and right with the `--exist-ok` that the message names. 2 are the first limit below |
| Replaced stores | 27 formulas, among them `rename`, `mean`, `sortby` and `resample`, with no replacement and with four; Zarr and NetCDF, with and without Dask, through both openers: 1,080 calls | 3 were wrong, by the bug above. `bw.open_dataset` was never wrong, and never refused an unchanged store |
| Modules on a pool | 25 scripts with reloads, registries, packages, caches and late imports, with the first remedy pasted | Those that differ from the client's host are in the tables above and below |
| `update` | Nested loops, `each_window` and `slide`, also with a killed machine; nested loops in C++ | Right |
| NaN | `merge_along` and `scan_windows` in Python, `merge` and `merge_arrays` in C++ | Right |
| The lasting folder | On each of two machines, a link led by turns to the shared folder and to one of its own, at random for 14 s from the start. Then both vanished: six seeds | New machines went on from the last copy each time |
| `--stopped` under Slurm | The allocation was killed in `finish`, and the stores were deleted | Two bare resumes were refused, and the printed command worked |
| `write_by_rename` | NetCDF, a Zarr store, and `np.save` to a name without its suffix | The first works, and the others raise errors |

Not tried: SIGSTOP, buckets, names in C++ through a resume, and the order of sets beyond reading its tests.

## Limits that were met

- Nodes that are stopped between two jobs refuse a script that then skips its finished parts, which is the first remedy for an append. The message says to start in another directory. That is a documented limit.
- A pool gave another answer if a module reads `__main__` with a default, if the script had set a variable of a package without `__init__.py`, or if `__subclasses__()` needed a module that no callback imports.
  The guide says that machines see nothing else which the notebook has set, so `self_contained` is false of these. The second could be compared, and is not.
- A module that read `os.environ` as it was imported is refused again after the reload that the message names. Its other remedy, an argument, then also needs `may_differ`.

## The changed assertions

| file | verdict |
| --- | --- |
| `checkers/lineages.cpp` | Weaker by one exemption, which the new pause needs. It is keyed to that pause's text, and `pauses.cpp` checks its cause. |
| `checkers/pauses.cpp` | Weaker than it need be. A slow disk at any earlier time excuses any wait for room while blocks are missing, and not only the wait for the copy. It hides no wrong answer. |
| `test_lasting.py` | Stricter: a machine without the mount must now write nothing at all, and the job must end rightly. |
| `test_stalled_finish.py` | Stricter: a second bare resume, and the wrong name, must be refused. |
| `test_state_on_a_pool.py` | As strict: each row must be right, or be refused and right after a pasted remedy. Every row of the old tables is kept. |
| `test_one_answer.py` | Stricter under a seed, where no row may be refused. Without one, 6 rows stand for all, since one gate refuses them. The dropped rows on modules have moved to the file above, and the set with removed members to a test of its refusal. |
| `test_skipped_jobs.py`, `test_skipped_jobs_on_nodes.py` | As strict: every loop is kept, with names, and the expected failures now pass. Only two loops are also run without names. Two tests of call sites went with that mechanism. |
| `test_records_that_are_ahead.py` | As strict on answers. Each way of reading is no longer refused by itself, since the append before it is. Two tests of stalled machines take either of two refusals. The test of an idle append now reads what that returns: the old script, which opens the record, would make `exist_ok` false. |
| `test_rewritten_stores.py` | Stricter on replacement, which both openers must refuse. Acceptance is now tested only through `bw.open_dataset`, as the design asks. A test of speed went with the search that it measured. |

No scenario of a wrong answer was dropped.
