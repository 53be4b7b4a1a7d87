# What the fingerprint covers in Python, and which checks raise

2027-01-05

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

The walk follows the analyst's own code wherever it leads, but not the globals of installed libraries. It looks inside the objects of packages that are known to hold
values, and takes only the type of any other. In a graph, the name of a layer stands for the hash of that layer, so `a - b` differs from `b - a` whatever their names are.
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

## Generators, writable arrays and order
[A second review](reviews/input-search.md) left three things that a resume did not notice: the seed of Python's `random`, arrays on disk that are open for writing, and the order of dicts inside libraries' objects.
Each had been left out because it may differ between the machines of one launch.

| option | outcome |
| --- | --- |
| two grades: a loose fingerprint that machines agree on, and a strict one that each keeps for its own resume | Not built. A machine that comes back with an empty disk has no strict one to compare, and the ledger can hold only one. And a node that restarts runs the script again, so an unseeded generator would keep it out of its own job. |
| refuse to resume whatever names a generator or a writable array | Not built. A pause of `random.random()` seconds would cost a job its resume. |
| **count everything, but for what is shown not to matter** | An error in the showing is then a refusal, and not an old answer. It needed no change to the engine, and removed the walk's notion of whose value it is in, and its second pass. |

- **`random`.** We had believed that it cannot tell whether it was seeded. But seeding can be undone: a script's key is a few words that repeat, and the system's is 624 words. That works only before the first draw,
  so the state is noted when Blockwork is imported and before each job, and followed forward for 2.5 million words. Any other state counts. NumPy's global generator counts for every function of the analyst's, since SciPy draws from it unseen.
- **Writable arrays** are input unless callbacks only assign to them. One that is both read and assigned to is refused before the job starts, since a replay would apply `a[i] += 1` twice, with or without a resume.
- **Order** counts for every dict and Dataset that is not merely looked up in. We feared that Dask's graphs would then differ between interpreters, but none in the test does. One that we tried does, for another reason:
  `weighted`, because Dask's `einsum` takes its letters from a set. The review also had it wrong that machines refuse each other over a dict from a set: nodes have always had one `PYTHONHASHSEED`. Only the resume of
  a script that was started by hand is refused, and there the order really has changed.

## What it cannot see
- Files that a callback opens itself and that are not declared re-readable, and the environment.
- A seed of NumPy from 2<sup>64</sup> up, or a generator that was `jumped` or given a `state`: it looks as if the system had seeded it.
- The contents of another library's objects, such as a fitted model; and the attributes of a DataArray that are not numbers.
- The variables that a C++ lambda captures.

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
