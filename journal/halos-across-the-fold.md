# Halos and labels across the north fold

January 2027.

## The problem

The census follows [the north fold](north-fold.md), but the library's halos, ghosts and most labellings took it for an edge, with status 0. The documents called that a limit.
They also joined cells by position across a hole in 2-D coordinates. Both had one cause: the place that tells a call which cells are neighbors knew only 1-D coordinates.

## Options

None of the rivals was built, so none has a figure.

| question | choice | rival, and why not |
| --- | --- | --- |
| Follow or refuse | Follow, wherever x is `periodic`. Without that word the seam is an edge too | Refusing every halo on a tripolar grid would refuse the smoothing of NEMO's temperature |
| The sign of a vector | The analyst's word, `fold=`, unless the attributes show a scalar | Negating by `standard_name`: xarray keeps that through `u ** 2`. Taking all fields for scalars: a `u` without attributes would be quietly wrong |
| Staggered fields | Each has the fold of its own maps | One fold for a call puts the twins of `u` one column off, and those of `v` one row |
| Repeated points inside the array | Halos leave them as stored | Overwriting them with their twins, as the census does, would undo a mask that keeps a sum from counting them twice |
| Repeated points in a labelling | The engine cuts them out of the runs | `field.where(...)`, as `bw.label` had it, serves neither `bw.open` nor an array in a job's state |
| `swap_ghosts` | In Python, one more exchange. In C++, `grid_like` refuses | A fold in the engine's `Grid` needs links that are not mutual, and a type for the cells, which that swap sees as bytes |
| Merge trees, and a `connectivity` above 1 | Refused, with `fold="edge"` as the remedy | They need new borders in two algorithms |

## Wrong guesses

- The algorithms were first linked with `libs/grids`. That changes users' link lines, and `grid_like` could still not ask. So the code that finds seams and folds moved to `libs/io/maps/`.
- A field whose y and x are not its last dimensions was at first refused by `label`. But xarray orders `mask * sst` so, and the labelling now takes the fold's axes.
- A hole beside the outermost rows was thought to have no fix, since HYCOM has the same numbers. Both kinds of file are right if those rows are land.

## What was checked

The formula of the analytic Arctic also holds beyond its last row, so the tests compare each halo with the same field on a taller grid, and share no rule of twins with the code. No real tripolar file was at hand.
