# The census in four exchanges and two merges

## The problem
An eddy may cross any number of blocks, and a track 1,024 snapshots. The usual way to join its parts
is to swap labels with neighbors until nothing changes. That takes a round for each block crossed,
and every round waits for the slowest machine or for a recovery. And for one cut of the grid into
blocks, the catalog must be the same to the byte, whatever the schedule.

## The choice
Each block finds its *fragments*: the cores that are connected inside it. It describes them as
*runs* of consecutive cells, and one block of each snapshot, the *collector*, joins the fragments
into eddies.

| round | what moves | bytes, for a 537 MB input cut 4,1,8,8 with `--smooth 8` |
| --- | --- | --- |
| ghost swap | a layer `smooth + 1` wide, in the file's encoding | 108.5 MB |
| merge (not with `--threshold`) | the moments of W (count, mean and spread) go up; a threshold for each slice comes back | |
| sides | runs on each block's upper faces, and all its runs to the next snapshot | 2.4 MB |
| collect | fragments, which of them touch, and their overlaps, to one block for each snapshot | 1.4 MB |
| link | which eddy each fragment became, to the next snapshot's collector | under 0.1 MB |
| merge | the catalog, packed | 0.3 MB |

Label swaps were not built, so this choice is reasoned and not measured against them. All of the
work after labelling took 0.017 s of 1.16 s in the first version, which leaves nothing to win.

**Collectors.** One block does the union-find of a snapshot, at a cost that follows its eddies: 44,000
in a snapshot of the stand-in size. The limit is a single snapshot with many millions of fragments,
which still has one collector.

**Tracks take no rounds.** We had planned to find each track's first eddy by pointer jumping, in ten
rounds for 1,024 snapshots. But every row passes through the launcher anyway, in order. So a row
carries only the index of the eddy before it, and the launcher looks up that eddy's track as it
unpacks.

**Sigma is the same for every schedule.** Adding moments in a merge would make the last bits depend
on the grouping. Instead the blocks that share a slice, which are consecutive, only list their
moments, and whoever completes the list sums it in block order. That is exactly associative. What
goes back to the workers is 4 bytes for a slice: 172 KB for 1,024 x 42. Within a block, each row is
summed as deviations from the mean so far, in 16 fixed lanes. A test checks this on a field whose
mean is over 100,000 times its sigma.

## The catalog travels packed, not as text
(It has since left the last merge, which now only counts its rows: see [gather](gather.md).)

The design said to format it in parallel on the workers. For 1.65 million eddies:

| | bytes | on one core |
| --- | --- | --- |
| text | 206 MB | |
| packed: varints and six floats | 51 MB | |
| unpack, print with `std::to_chars`, write and sync | | 2.11 s |
| the same with `print_decimal` | | 0.95 s |

At the design's 70 MiB/s the extra 155 MB would cost 2.1 s at each hop, and there are at least two:
to the root of the merge, and to the second copy. So the launcher prints, on up to 16 threads. The
packed form also serves the NetCDF catalog and the map. Starting the disk while printing took the last
step from 0.16 and 0.20 s to 0.14 and 0.15 s for 406,000 rows, which is within this host's noise.
The launcher is serial in the end: the estimate for 3 million rows on one core is 1 to 2 s.

The price is that `x`, `y`, `depth` and `mean_vorticity` pass through float32 (`area` did too, until
[a reviewer](census-input.md) found areas beyond its range). They are good to 6e-8, against the 1e-6 that
[the definition](../docs/spec/census.md) asks, and the last two of their nine digits mean little.

Times are from a busy shared host.
