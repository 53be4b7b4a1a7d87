# Spreading hot blocks on a grid of any shape

2027-01-05

## The problem, and how we knew
The hot drills took 0.42 of MPI's time on a cube of 16 x 16 x 16 blocks, and 0.59 to 0.76 on another shape. [The placement](placement.md) tried 1 to 64
round-robin cycles, in powers of two, and took many only if few links then left a worker. That happens when a cycle is exactly one row, which was luck with the cube.
On ten random shapes a worker got one to eight ranges, so one or two workers held all the hot blocks. The target is 0.45 on any shape.

## The options
1. **Cycles that fit the grid, inside each machine.** A cycle is a whole number of rows or planes, or an even part of one. Their lengths are read off the links.
2. **The same, and cycles may also go round the machines.** A machine then holds a band of every plane, or a piece of every row. A flat grid
   is thus cut across its short side, where one stretch of ids for each machine would cut it across its largest.
3. Always going round the machines, which spreads a hot stretch over all workers. We only counted its links. On five of the ten shapes it
   would send 1.5 to nearly 4 times as many between machines, which an even job on a real network would pay for.

These are single runs of 25 rounds of the drill named *hot fixed*, at 676229c, in seconds, on an idle host of 32 cores with 4 machines of 4 workers
([raw figures](../bench/figures/drill-trials.csv)). [Against MPI](against-mpi.md) has all ten shapes at full length.

| shape | MPI | inside each machine | **also round the machines** |
| --- | --- | --- | --- |
| 5,26,30 | 3.56 | 2.31 | 1.50 |
| 17,7,32 | 3.50 | 1.76 | 1.03 |
| 22,15,13 | 2.89 | 1.72 | the same placement |
| 31,20,7 | 2.73 | 2.07 | the same placement |

## The choice
`interleave` tries a few dozen pairs of cycles, counts the links that each would send between workers, and those between machines six times, and takes
the cheapest. Where a row does not divide evenly, the bounds between workers drift by one block from the first cycle to the last. That
evens out the workers, and neighboring rows still have nearly the same bounds.

Some jobs keep their long ranges. Blocks that read input share chunks with their neighbors, so **the census is placed exactly as before**. Large arrays are
cheapest to merge among consecutive blocks. A job that gives weights or a stripe has said what it wants. And a worker needs between 128 and 2,048 blocks.

## Wrong guesses
- **Fewer links between workers should help FINE.** With a quarter of each plane on each worker it took 3.18 s for 300 rounds, against 2.98 s with one range
  (medians of three at 56d93b5). Hence the bound of 2,048 blocks.
- **Huge pages should make a large replay log cheaper.** Hot fixed on 31,20,7 took 5.59 and 6.10 s with them, and 5.73 s without. (The run before
  those, which was the first to use that much of a fresh virtual machine's memory, took 9.90 s.) Without encryption it took 5.13 s.
