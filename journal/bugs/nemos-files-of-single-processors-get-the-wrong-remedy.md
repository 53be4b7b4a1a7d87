# NEMO's files of single processors were refused with a remedy that does not apply

Group: input. Kind: wrong message. Rank: 4. State: fixed.

**Found by.** An independent check.

**How it showed.** With `mesh_mask_0000.nc` and its siblings, the census advised swapping `--u` and `--v`. With such velocities, it advised files whose axes run the same way.

**Cause.** Nothing looked at the attributes by which these files say what they are.

**Fix.** If the grid is refused, and the files are not all of one processor or all whole, the message names `rebuild_nemo`. [They are not joined here](../stores-as-they-are.md#nemos-files-of-single-processors).

**Test.** `test_census_subdomains.py`
