# Links, measured variables and several thresholds in one pass

2027-01-08.

## The problem
An eddy paper's analysis of a real year took two hand-written jobs beside the census, and three thresholds read the input three times. Of 1,210 tracks, 231 ended where another began after one missed day.
All of this can come from the census's own pass. The difficulty is the gap. A window that slides sees only the seam of the window before, which is made before any join, and a window is usually one snapshot.
Yet a link may skip several, and the table must be sorted by the *earlier* eddy.

## Links
Only the last of these was built, so the others have reasons and no figures.

| way | why not |
| --- | --- |
| `link` of ab4366e7, on written labels | It reads the labels in a second job, and all rows wait for the last window before they are sorted. |
| windows of at least `gap` + 1 snapshots, with a seam of that many | The memory of all cores would grow with the gap, and there would be fewer windows to deal out. |
| the last `gap` + 1 snapshots in the scan, and no seam | Every commit would hold whole snapshots of runs, even without a gap, and whoever folds the scan would compare them all. |
| **the seam for the next snapshot, and the scan for the eddies that are left** | |

The join compares each snapshot with the later ones of its window, and forgets an eddy once it has a successor. What is left goes into the scan, with the finished rows of its snapshot.
The window in which that snapshot's reach ends writes all of its rows, so the table is sorted without a further step. A window puts its own runs into the scan only if a link can skip all of it,
and a prefix never holds any. So without a gap the scan carries two more integers, and with a gap of 1 it carries no whole snapshot.

`bw::Linker` has this logic, on the labeller's packed runs and its search for overlaps. The census gives it the runs that `keep_labels` holds, whose kind is the rotation. `bw.link` gives it runs that it has read, whose kind comes from `within`.
`within` must act during the search and cannot be a filter on the table, since an overlap with an eddy of the other rotation would hide the true successor beyond it.
The tracks find the overlaps of consecutive snapshots too. Sharing those would tie the two together, and the table below shows little to gain.

Links end at a gap in time, as tracks do. Otherwise the last day of one summer would be linked to the first of the next.

## Measured variables and thresholds
A variable is read one level of a block at a time, once that level's runs are known, and only four sums of each run are kept. The sweep does not change.
With several thresholds, the sweep keeps the candidates of the loosest. Each threshold then picks its cores from those, and is labelled in rounds of its own. Variables are read once for all.

## Figures
These are from four cores of a host whose load was about 170, so differences of 10% are noise. The versions took turns.

**Without the options,** against the commit before. Each has seven runs, and all catalogs of a row had the same bytes.

| `--smooth 8 --blocks T,1,8,8` | processor seconds before: median (worst) | after | peak MB before | after |
| --- | --- | --- | --- | --- |
| synthetic 32,16,1024,2048 | 4.78 (4.88) | 4.60 (5.28) | 293 to 305 | 297 |
| synthetic 200,1,1024,2048 | 3.33 (3.77) | 3.26 (3.66) | 94 to 96 | 90 to 91 |
| plain NetCDF 12,8,1024,1536 | 1.27 (1.35) | 1.20 (1.41) | 187 to 188 | 185 to 192 |

**Each option by itself,** on deflated slices of 12,8,1024,1536, from [the benchmark](../bench/atlas.py) with five runs each.

| | seconds: median (worst) | the plain census beside it | ratio |
| --- | --- | --- | --- |
| `--sigma 0.1,0.2,0.3`; the target is 1.5 | 1.70 (1.88) | 1.38 (1.61) | 1.23 |
| `--links` | 1.51 (1.80) | 1.40 (1.51) | 1.08 |
| `--links --gap 1` | 1.44 (1.85) | | 1.03 |
| `--links --gap 4` | 1.42 (1.86) | | 1.02 |
| `--measure u` | 1.27 (1.51) | | 0.91 |

The last row leaves out the inflating, since `u` is in the cache already. A third deflated variable, in chunks of (1,4,512,512), took the processor time from 2.85 s (worst 3.35) to 3.69 s (worst 5.06).
Under `--memory 250M` that run peaked at 195 MB.

**Memory,** for one worker and windows of 52 million synthetic cells, of which a plain census takes 62 MB. Each is the median of three runs.

| | MB more | the model allows |
| --- | --- | --- |
| two more thresholds | 70 | 79 |
| one measured variable; two | 29; 54 | 46; 91 |
| `--links`, with a gap of 0; 1; 4 | 21; 31; 39 | 20; 30; 59 |

## What went wrong
- The first rule for "this variable lies on faces" went by the names of its dimensions alone. It accepted `e3u` of NEMO's GYRE, which has dimensions of its own in u's file. Now the file counts too.
  A face's variable in a grid file, such as `umask`, says nothing of where it lies, and is still taken to be on the cells.
- A test asked for a death in round 90 of a record of 14 windows. No worker ran that many rounds, so nobody died. The record now has 280.
- The catalog's new `Rows` had the name of a struct of the stencils. The command linked and passed its tests all the same, and only the unit tests, which include both headers, showed it.
