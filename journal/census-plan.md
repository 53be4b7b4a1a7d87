# The census in four exchanges and two merges

2027-01-04

> **Replaced in part.** The plan now repeats for each of its [windows](windows.md), which also changed how sigma is summed and tracks are found. The labelling is [the library's](labelling.md),
> and the catalog is [printed by the blocks](output.md). Each snapshot still has one collector.

## The problem
An eddy may cross any number of blocks, and a track may run through 1,024 snapshots, so the parts that different blocks find have
to be joined. Every round that this takes waits for the slowest machine, or for a recovery. In addition, for a given decomposition
of the grid into blocks, the catalog must be the same to the byte under every merge schedule.

## The options
The usual way to join the parts is for neighbors to exchange labels until nothing changes. That takes one round for each block
that an eddy crosses. The other way is to send descriptions of the parts to one block, which joins them in a fixed number of
rounds.

We did not build the first, so the choice rests on argument. In the first version of the second, all of the work after labelling
took 0.017 s of a run of 1.16 s, which leaves nothing for a rival to win.

## The choice
An *eddy-core cell* is one in which the Okubo-Weiss parameter W is below the threshold. Each block finds its *local components*,
which are the sets of such cells that are connected inside that block. It describes them as runs of consecutive cells. One block
of each snapshot, the *collector*, joins the local components into eddies.

| round | what is sent | bytes, for an input of 537 MB with `--blocks 4,1,8,8` and `--smooth 8` |
| --- | --- | --- |
| ghost swap | A layer that is `smooth + 1` cells wide, in the file's own encoding. | 108.5 MB |
| merge (not with `--threshold`) | The moments of W (its count, mean and spread) are merged, and a threshold for each level of each snapshot is broadcast. | |
| sides | The runs on each block's upper faces go to its neighbors, and all of its runs go to the next snapshot. | 2.4 MB |
| collect | The local components, which of them touch, and their overlaps with the previous snapshot go to the collector. | 1.4 MB |
| link | Each collector tells the next snapshot's collector which eddy each local component became. | under 0.1 MB |
| merge | The catalog, in packed form. | 0.3 MB |

**Collectors.** One block does the union-find for a whole snapshot. Its cost follows the number of eddies, which is 44,000 in a
snapshot of our substitute for the real input. The limit of this design is a single snapshot with many millions of local
components, since that still has only one collector.

**Tracks take no rounds.** Every row of the catalog passes through the launcher anyway, in order. So a row carries only the index
of its eddy's predecessor, and the launcher looks up that eddy's track as it unpacks the row.

**Sigma is the same for every schedule.** If a merge added up the moments, their last bits would depend on the grouping. The
blocks that share a level of a snapshot have consecutive ids, so the merge only concatenates their moments, and whichever block
completes the list sums it in the order of the blocks. That is exactly associative. The broadcast to the workers has 4 bytes for
each level of each snapshot, or 172 KB for 1,024 x 42. Within a block, each row is summed as deviations from the mean so far, in
16 fixed lanes. A test checks this on a field whose mean is over 100,000 times its sigma.

### The catalog travels packed, not as text
(The catalog has since left the last merge, which then only counted its rows: see [gather](gather.md).)

These figures are for 1.65 million eddies, on a busy shared host.

| | bytes | on one core |
| --- | --- | --- |
| text | 206 MB | |
| packed: varints and six floats | 51 MB | |
| unpack, print with `std::to_chars`, write and sync | | 2.11 s |
| the same with `print_decimal` | | 0.95 s |

At the 70 MiB/s that the design assumed, the extra 155 MB of text would cost 2.1 s at each hop. There are at least two hops: to
the root of the merge, and to the second replica. So the catalog travels packed, and the launcher prints it, on up to 16 threads.
The packed form also serves the NetCDF catalog and the map. Starting to write to the disk while still printing took the last step
from 0.16 and 0.20 s to 0.14 and 0.15 s for 406,000 rows, which is within this host's noise. In the end the launcher is a serial
step. We estimate 1 to 2 s for 3 million rows on one core.

The price of packing is that `x`, `y`, `depth` and `mean_vorticity` pass through float32. (So did `area`, until
[a reviewer](reviews/census-input.md) found areas beyond its range.) They are accurate to 6e-8, where
[the definition](../docs/spec/census.md) asks for 1e-6, but the last two of their nine printed digits mean little.

## Wrong guesses
- We had planned to find each track's first eddy by pointer jumping, in ten rounds for 1,024 snapshots. The lookup in the launcher made that unnecessary.
- The original design said to format the catalog in parallel on the workers, which the figures above ruled out.
