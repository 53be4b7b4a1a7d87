# Eddies across the north fold

## The problem

The usual global grids are tripolar: the two halves of their last row meet back to back in the Arctic. The census took that line for an edge.
`reference/grid_fields.py` has an analytic Arctic in elliptic coordinates, with two vortices of 150 and 170 km that cross the fold between two snapshots.
On NEMO's fold about T points, the census gave:

| | rows | tracks | radii, km |
| --- | --- | --- | --- |
| before | 8 | 4 | 73 to 134 |
| now | 4 | 2 | 149.6, 150.0, 170.3, 171.5 |

That kind of fold also stores one row twice, so its cells had counted twice, in the eddies and in sigma.

## One rule for all models

Every model's fold is a half turn of the indices: `(j, i)` is the same place as `(R - j, C - i)`. The models differ only in those two sums.
East and north velocities need no change of sign, and the smoothing's `(w + e) + (s + n)` has the same bits after a half turn. So ghosts from across the fold are just
a rectangle in reverse order, and no kernel changed.

## Options

None of the rivals was built, so none has a figure.

| question | choice | rival, and why not |
| --- | --- | --- |
| How to find the fold | Ask whether a row, or the line half a step beyond it, runs back along itself | A table of models, or a search for rows that repeat. MOM and the newer NEMO repeat no row, and `roll` moves `C` anywhere |
| What a repeated point is | It keeps its index, gets its twin's values as ghosts, and has no W | Dropping it changes every id after the first level, and half a row cannot be dropped |
| Which values count | Only the cell's own | Files hold anything in their halos: masks such as NEMO's `tmaskutil` are 0 there |
| How regions connect | An exit from a block to each block across the fold, with runs of one cell | Mirrored blocks would allow one exit, but would constrain `--blocks`, and do not exist for every `C` |

A first rule gave the row on the fold to the lower of two twins' columns. After a roll, that cuts the row in four, and makes neighbors of cells along the row that no border joins.
The half that counts now runs from one pole of the grid to the other.

A regular grid that reaches the pole also runs back along itself there, since its whole last line is one point. So positions past 89 degrees are left out, and the gap is
compared with the step along the line as well as across it.

## What was checked

- The reference agrees on five kinds of fold, with blocks down to one cell, 60 passes of smoothing, heights, masks and labels (`tests/cluster/test_north_fold.py`).
- A flood fill agrees with the labelling on random grids (`Labelling.ConnectsAcrossAFold`).
- The real coordinates of ORCA2 (148 x 180) and ORCA1 (330 x 360), from the Met Office's `iris-sample-data`, give `R, C` = 294, 0 and 659, -1, as NEMO's two kinds should.
  With random velocities on them, the reference agrees. POP's gx1, which has a displaced pole, has no fold. No real tripolar file of MOM or POP was at hand.
- Two snapshots of 2 x 900 x 4322 cells with `--smooth 8` took 0.44 to 0.49 processor seconds, against 0.40 to 0.55 before (three runs each, on a busy host).

## Left

A fold that the files have only in part, or before their first row, is not followed. At first it was quietly an edge, which lists an eddy across it twice.
Following it would need twins that may be absent, in the ghosts, the smoothing and the labelling, for files that we have never met. So the census looks for three twins in a row at either end of the grid, and refuses it unless it has `--fold-is-edge`.
`swap_ghosts` and `bw.label` do not know of folds.
