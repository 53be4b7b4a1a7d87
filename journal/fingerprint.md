# What the fingerprint covers in Python, and which checks raise

2027-01-05

**Partly superseded** by [launches](launches.md). The fingerprint stays, as a guard. The dependencies and samples that are described here have been deleted.

## The problem
[A review](reviews/wrong-answers.md) left two ways in which a resume gave the earlier answer with status 0. A callback's variables were not covered, such as a threshold
from a settings file, and a call of the library has no `add_to_fingerprint`. Nor were the slices and functions of a graph that is left to Dask.
We then found three more: the type in `astype`, the attributes by which a variable is decoded, and the file of a lazy array that a callback uses, such as a mask.

The opposite mistake is as bad in practice. Each of 1,000 machines runs the script for itself, and they refuse each other if the hash differs.

| option | outcome |
| --- | --- |
| hash a pickle, or use `dask.tokenize` | Not built. Sets are ordered by each interpreter's own seed, xarray gives each open file a random id, and Dask's names derive from that. |
| only numbers and texts that a callback names | Not built. It misses a mask, a table, `args.limit` and every graph. |
| **a walk of our own, by value** | `tests/python/test_fingerprint.py` has over 50 kinds of value. Each gives one hash in two interpreters, and another when a setting changes. |

The walk follows the analyst's own code wherever it leads, but not the globals of installed libraries. It looks inside every object, but for those
that are known to hold no value. In a graph, the name of a layer stands for the hash of that layer, so `a - b` differs from `b - a` whatever their names are.
A graph that [we translate](xarray-variables.md) is still hashed by its translation, which does not grow with the number of chunks.

| processor time on a busy shared host, one run | the walk | Dask's optimization, which the job needs anyway |
| --- | --- | --- |
| an array of 1 GiB | 0.3 s | |
| a list of a million numbers | 0.6 s | |
| `cumsum` of 16,384 chunks | 0.3 s | 1.1 s |
| a rolling mean of them | 13.5 s | 28.1 s |

A variable that does differ between machines now gets the job refused. That is right for unseeded random numbers, and a nuisance for a scratch folder, so
`leave_out_of_fingerprint` names those. The documents invite conditions that look at a clock, so a start time is left out too. Our first rule for that was any time within a month of the present,
in a function that used a name such as `time`. A reviewer saw that it would drop a cutoff date beside `ds.time`. Now the function must call the clock itself, and the value must lie within the life of the process.

## Turning the rule around
Every search found new gaps, because what the walk could not see was taken to be equal. Now everything counts unless it is shown not to matter, in one of three grades.

| grade | what | if it differs |
| --- | --- | --- |
| the fingerprint | all that is known at the launch and is the same on every machine | machines and resumes are refused |
| a dependency | what shows only as the job runs, or may differ between machines: files that callbacks open, packages that the walk does not meet, generators of unknown origin, samples of what C++ callbacks do | each host compares its own; a resume is refused, and `--unchanged` overrules that |
| uncompared | an object whose contents cannot be seen | it is named at the start, and every resume needs `--unchanged` |

| where to keep dependencies | outcome |
| --- | --- |
| in each block's saved state | Not built. A module is imported once for all of a worker's blocks, and a rollback would forget it. |
| in registers of the ledger | Not built. Workers have no connection to it, and a job may open a file for each block. |
| **in a file of each host** | It allows for copies and environments that differ between machines. A machine with an empty disk has nothing to compare. The launcher syncs the file as it sees commits, so a loss of power just after one may lose the last entries. |

NumPy's seeds from 2<sup>64</sup> up were once taken for the system's. Blockwork now wraps the function by which NumPy asks the system, and so knows. Python's seeding can be undone: a script's key is a few words that repeat, and the system's is 624 words.

## What it cannot see
- [What a callback looks up by a route that is not watched](bugs/resume-mixes-what-a-callback-looks-up.md).
- [What a C++ lambda captures, if no sample shows it](bugs/resume-mixes-two-values-captured-in-cpp.md).

## Warnings
`map_overlap` returned an answer that its own check had found to depend on the blocks: `a - a.mean(0)` was off by 1.8 m/s, under one line of warning.
The check shrank a block, so it was blind where blocks are one snapshot thick, which is the usual case. It now widens those instead.
The rule is now that a check which finds an answer wrong raises an error. We went through every warning in both languages.

| warning | now |
| --- | --- |
| `map_overlap`'s function looks beyond its depth | an error |
| `advect` on a plane has m/s and km, so it is wrong by a factor of 1,000 if the attributes are true | an error |
| `advect` converts cm/s; particles start outside the grid, and are NaN | warnings: the answer is right for what was given |
| `label` has no bound on a mask, an empty range, or a large connectivity; `map_overlap` makes an outer product | the same |
| `--check` finds that a merge rounds, or keeps its first value | remarks: either may be meant. All its other findings were errors already |
| options that are misspelt or ignored, a fault that never came, a ledger without TLS, spilling | warnings: none bears on the answer |
