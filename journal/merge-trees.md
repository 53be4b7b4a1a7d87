# Merge trees: only what reaches a block's faces leaves the block

2027-01-05

## The problem
`bw.persistence` lists every extremum of a field, with the saddle at which it dies and the extremum that it dies into. A plain port of a
local-global merge tree had taken 11.9 s for a noisy field of 512^3 cells, and the target was 4 s. The number of rounds may grow only with
the logarithm of the number of blocks, and no block may hold the whole answer while it is computed.

The parent is what makes this harder than a persistence diagram. A maximum whose region never reaches a face of its block has a saddle that
the block can find alone. But the region that it dies into may already have been absorbed by a higher one, far away.

## The design
1. Each block sweeps its cells from the most extreme to the least, with union-find. That leaves a graph whose nodes are its extrema.
2. Neighbors swap the values on their faces. Each edge across a face that is needed becomes a *port* of the graph.
3. An extremum that dies before its region reaches a port is *closed*, and stays where it is. The rest go to the leader of a group of
   eight, which joins the ports that match and does the same again.
4. The final branches of the open extrema come back down, with their ancestors. A closed extremum finds its parent by following those.

That takes one round, and two more for each factor of eight in the number of blocks: 13 rounds for 65,536 blocks.

## The options
Seconds for 384^3 cells in memory, 16 blocks and 8 workers, on a busy shared host (load 45 to 63). The chosen design ran before and after the
others. [Raw figures](../bench/figures/merge-tree-designs.csv).

| design | smooth, 601 pairs | noisy, 3.8 million pairs |
| --- | --- | --- |
| **A block is swept in tiles of 32,768 cells, and redundant edges are dropped** (8f24674) | 0.61 to 0.86 | 1.29 to 1.61 |
| A block is swept whole (87fcb81) | 1.14 to 1.30 | 1.92 to 2.12 |
| Every edge across a face is kept (ad2f3c7) | 0.99 to 1.22 | 1.60 to 1.80 |

The sweep visits cells in an order that jumps all over them, so a tile that fits in the cache wins. An edge across a face is redundant if a
parallel edge beside it connects earlier, since its cells are then joined through that one already. Dropping those edges also keeps the
graph at the top of the hierarchy small.

We did not build the triplet merge trees of Smirnov and Morozov, which need no sorting. A radix sort over only the bits that differ takes
three passes for a float, and it made the worst case easy to bound.

## Against the target
`bench/run.py persistence` takes 512^3 cells from a file to a DataFrame, on 16 cores of an idle host, at 06ace60. Times are seconds, as the median (and the
worst) of three, without Python's start-up. [Raw figures](../bench/figures/persistence.csv).

| field | pairs | deflated NetCDF | Zarr | target |
| --- | --- | --- | --- | --- |
| hills with noise, about as many pairs as the plain port had | 8.9 million | 2.26 (2.36) | 2.32 (2.40) | 4: met |
| almost pure noise | 19.2 million | 3.46 (3.54) | 3.64 (3.73) | 4: met |

GUDHI 3.13 was timed once, on an eighth of the first field's size (256^3) in memory. It took 123 s on one core, and we took 0.53 s on 16, for the same
diagram. GUDHI also finds the pairs of the higher dimensions, which we do not.

## What went wrong
- **Two edges each made the other redundant.** At first the edges between tiles were pruned on a face that spanned the whole block. Where four
  tiles meet, two edges that end in the same cell were each dropped in favor of a path through the other. That gave 5 pairs too many among
  19,641, and only in a block that was divided along at least two axes. The comparison with a serial sweep found it before the code was merged.
  Edges are now pruned on one tile's face at a time.
- **One input defeats the bound on memory.** In a wave that grows along a line, the maxima rise while the saddles fall, so no extremum is
  closed until the far end is known. A fixed share of the answer then reaches the top of the hierarchy. The answer is still right, and a test
  has this input. Otherwise the top holds an amount that follows the area of the largest faces.
