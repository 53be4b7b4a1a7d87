# Halos, ghosts and labels take the north fold for an edge

Group: library. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reading of the list of limits. A trial as a new user would make it found the cases of `bw.label`.

**How it showed.** On a periodic tripolar grid, `map_overlap`, `apply` and `swap_ghosts` gave the last rows no northern neighbors. `Job.label` and `persistence` listed a region or a peak on both sides. So did `bw.label` for `mask * sst`, which xarray orders as (y, x, time), for a variable of `bw.open`, and for maps that were joined along time. NEMO's repeated columns counted as cells of a periodic halo. All ended with status 0.

**Cause.** Only `bw.label` looked at 2-D coordinates, and only at those of a DataArray's last two dimensions.

**Fix.** Every call asks one place, in Python and in C++. Labels and halos follow the fold, and what is ambiguous or cannot be followed is refused with its remedy: see [the design](../halos-across-the-fold.md).

**Test.** `test_folds_and_maps.py`, and `NorthFoldTest` among the unit tests.

**Cost.** Such a call now reads the field's 2-D coordinates before it starts. `swap_ghosts` takes one more round on a folded grid. A field that may be a vector needs `fold=`.
