# Tables about labels: measure and link

2027-01-05

## The problem
Analysts who had a census wanted an atlas: each eddy's amplitude and speed, its lifetime across days on which it was missed, and its splits and merges. That took a hand-written job.
`bw.label` can measure and track, but only regions that it is finding itself, and it relies on their being connected. Labels from a file promise nothing: a basin is in every block, an eddy
in one, and there may be tens of millions.

## The choices
**Partial rows go to the owners of ranges of ids.** Each block reduces its cells to a sorted table. A merge samples the ids, a redistribution sends each row to the owner of its range, and the owner adds
up the rows in the order of their senders, so no bit depends on machines or faults. Both calls share this. We weighed three other ways, and built none of them:

| way | why not |
| --- | --- |
| gather the partial rows, and add them up in the script | A label that is in every block costs a row for each, and later steps could not use the result. |
| an owner by the hash of the id | Every block would write to every owner, and the script would have to sort the table. |
| the block that holds the cell whose index is the id | It sends almost nothing for our own labels, but labels numbered from 0 would all go to one block. |

The sample is the ids with the least hashes. It merges associatively, and counts a label once however many blocks have it. At most 512 blocks are owners, which keeps the sample at 32 KB.

**`link` compares runs of cells, and sends slices forward.** A slice is the labels of one block at one position. It is compared with each later slice in turn, and forgets a label once that has a successor.
What is left at the block's end goes to the blocks within reach. A block may find a successor across a gap although another block has a nearer one, so the owner keeps only each id's least gap.
Reading `gap` + 1 further positions would need no messages, but would not serve labels in the state, or windows.

**The census's dimensions are matched by their coordinates.** Its labels are on `j` and `i`, so the first thing that we tried, `bw.measure(labels, {"adt": ds.adt})`, was refused for having six dimensions.
Matching by position would quietly accept a flipped or transposed field. So a dimension is renamed only if exactly one of the fields' has the same coordinate.

## A wrong guess: windows
`bw.link` first went through time in windows, as `bw.label` does, to bound the messages. The tests passed, also on input larger than memory, because their tables were small.
[This benchmark](../bench/label_tables.py) has 32 million labels in 4.1 GB, with 4 workers and `--memory 1500M`. The host was busy, so compare the processor time ([figures](../bench/figures/label-tables.csv); one run each).

| | in windows (3f142edc) | long blocks, no windows (99abee59) |
| --- | --- | --- |
| `link`: processor time; spilled | 165 s; 25 GB | 35 s; 1.3 GB |
| `link` with `gap=3` | 866 s; 154 GB | 41 s; 1.3 GB |
| `measure`, which never had windows | 38 s; 1.9 GB | 39 s; 1.8 GB |

A label may recur in any later window, so all rows must wait for the last, and each of 96 rounds brought them back from the disk. Windows also made the blocks thin. A block of one day cannot know that its
labels have found successors, so it sends them to all `gap` + 1 followers, and each makes rows of them. Now the blocks are chosen as for a halo of `gap` + 1, which makes them long.
The steps still work in windows, for plans that need them, and there the cost remains.

## Beside Dask
One run of [the tasks](../bench/tasks.py) on 4 cores of the same busy host, with 300 maps of 540 by 1,080 cells, in processor seconds. Both sides gave the same tables.

| task | Blockwork | xarray with Dask distributed and flox |
| --- | --- | --- |
| heatwave tracks: `label`, then `link` | 4.2 | 21.9 |
| means inside eddies | 4.0 | 73.9 |

## Cores and contours
An outside trial had reported that the census finds all of py-eddy-tracker's eddies above 10 cm on the satellite day, and 62% of all. We repeated that against the contours that its authors ship, and got
646 of 646, and 4,064 of 6,497 ([figures](../bench/figures/contours.txt)). [The guide](../docs/atlas.md#cores-are-not-closed-contours) says what follows for an atlas.
