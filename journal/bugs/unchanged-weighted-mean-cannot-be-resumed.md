# An unchanged script with xarray's `weighted` or `dot` could not be resumed

Group: identity. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** The developer of the fingerprint's fixes, by hashing 41 common expressions of xarray in three interpreters.

**How it showed.** On arrays of Dask, these two had another hash under each `PYTHONHASHSEED`. A script that is started by hand has a random one, so its resume is refused.

**Cause.** Dask's `einsum` takes its letters, and the order of the axes that it sums over, from sets.

**Fix.** Its layers count by what it was asked for: the operands, and the pattern of the subscripts.

**Test.** `test_fingerprint.py::test_two_machines_agree`

**Cost.** Dask may add the chunks of such a sum in another order after a resume, as it may in any two runs.
