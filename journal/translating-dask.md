# How a step of Dask is recognised

9 January 2027.

## The problem, and how we knew

The translator knew a layer by its name. `map_blocks` names a layer after any function, so [one called `transpose` was left out](bugs/a-dask-step-named-transpose-is-skipped.md).
One called `rechunk-merge` or `broadcast_to` would have been too, and one called `getitem` was trusted not to change its chunk.

## The options

| option | outcome |
| --- | --- |
| Delete the translator | Calls on formulas take [twice as long](unknown-versions.md), and the check for replaced stores needs its positions. |
| Keep the names, and also check the function of one task | Not built. Tasks that only pass chunks on are a join, a rechunking or `a.blocks[::-1]`, and only the name would tell which. |
| **Classify a layer by the functions of all its tasks, and follow each task with positions in place of cells** | Chosen. |

`_layers.py` is the classifier. `_rearranging.py` follows slices, picks, joins and rechunkings alike, and checks that the chunks make one outer product of positions.
It replaced three translators, two of which looked only at the edges of a layer. Slices with a step are now translated too, as the guide already said.

## The cost

Processor seconds in the script for an array of 40,000 chunks, in three runs on a busy host:

| step | Dask, to make the layer | translating at 66255f74 | now |
| --- | --- | --- | --- |
| a slice | 0.1 | 1.83, 1.21, 1.17 | 0.49, 0.53, 0.70 |
| a rechunking into 80,000 pieces | 1.5 to 2.1 | 0 | 0.85, 0.94, 0.93 |

## What still goes by a name

Names decide only what is computed before the job, where xarray's own arrays are looked for, and whether the first chunk of an interpolation is computed to learn its type.
