# Which Python jobs resume unasked

2027-01-08. [The guide](../docs/resuming.md) has the rule. This page is about how Python decides that a job is closed.

## The problem

Workers used to watch what callbacks opened, listed and read from the environment, and the script was searched for the settings that it put into packages. The aim was to miss no change, and to refuse no sound job.
The old tests show that this did not converge: they had over a hundred routes by which a value reached a callback, and each search had found more. The watchers also needed `os.memfd_create`, which conda's Python lacks, and
the search for seeds replaced a function inside `numpy.random`, so that a fresh seed was no longer an `int`.

Now saved work goes to another launch only if the job is closed, or on the analyst's word. That leaves three questions.

## When is a call closed?

| option | result |
| --- | --- |
| No callback, and a field that we translate into a formula that works cell by cell | The first sketch. It took a ufunc from `np.frompyfunc` or Numba for NumPy's own, and left a rolling mean open. |
| Look for functions of the analyst's in the graph | A function of any installed package would pass, and may read what it likes. |
| **No callback, and only code from a list of packages: NumPy, xarray, Dask and what they build on** | Chosen. The digest walks the graph anyway, and now lists the code that it meets. A function counts by its globals, so `functools.wraps` cannot disguise it. |

`map_overlap` is never closed, even with a function of SciPy. A job that is given `np.loadtxt` as a callback shows why no callback is trusted.
With a version of xarray, Dask or Zarr that [we have not tested](one-route.md), xarray reads the files itself, and so a call on files is not closed.

We then looked for what decides a closed call's answer and was not in its fingerprint. By reading the code we found four such things, and `test_closed_calls.py` has a case for each:

- A part of a formula that is computed before the job counted by its bytes, but not by its type.
- If it held dates, it did not count at all.
- An operand that is an array of no dimensions counted by its `repr`, which has eight digits.
- A threshold or the edges of bins, if given as a DataArray, counted in Python by their labels alone.

We guessed that the coordinates of an output were missing too. They are not: the engine covers all that an output holds.

## What about objects that the digest cannot see into?

Some values were compared only in a resume, because machines may differ in them: the result of a future, the root of a store, a cache's contents. That needed a second list beside the fingerprint.

| option | result |
| --- | --- |
| Put them into the fingerprint | No word overrules that, so a machine with its own folder could never join. |
| Pass over them | `self_contained()` would be false in a way that its author could not guess, since the guide says that variables count. |
| Refuse a self-contained job that has one | It would stop a job that needs no resume. |
| **Warn, and leave the job open** | Chosen. It costs one `--unchanged`, or one name in `leave_out_of_fingerprint`. |

## Which seeds count?

A generator that the script has seeded must count, and one that the system has seeded must not. Without the patch of NumPy, only the state can tell. It does if the entropy has fewer than 64 bits, or if a Mersenne Twister
is still as a short seed left it. Any other generator is one of the objects above. NumPy's global one is known to be unseeded while it has its first `SeedSequence`; we added that when every distribution of SciPy turned out to hold it.
`_seeds.py` went from 142 lines to 55.

## The tests

Every route by which a resume once mixed old and new is a row of `test_resuming_after_changes.py`, or a history of `test_resuming_on_nodes.py`. The one assertion is that the resume is right or refused.
Each job that once had to pass unasked now passes with `--unchanged`. Only the tests of the watchers' own workings are gone, such as the size of their notes.
