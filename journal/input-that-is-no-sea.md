# The census refuses input that is no sea

2027-01-09

## The problem
An empty catalog with status 0 looks like a calm sea. Independent checks got one from land whose fill value a codec had rounded from 1e20 to 9.99979e19, from an inverted mask, and from a `scale_factor` of NaN.
The census looked for lost land only in fields that xarray had written, and otherwise only for NetCDF's default fill. Each new way to lose a mark had needed a rule of its own.

## The bounds
A cell of the sea may not flow faster than 500 m/s, or stand over 500 m from 0. That asks nothing about how the marks were lost.

| where to check | for | against |
| --- | --- | --- |
| a sample before the job | the refusal comes at once | it misses a later snapshot or a lower level |
| in the kernel of W | it sees every cell | the values are smoothed and averaged by then, so one face of 900 m/s passes, and the value cannot be named |
| **the range of each level, which unpacking already notes** | exact, and the kernels do not change | a level whose range passes the bound is read again |

Only the last was built, and it replaces the check for NetCDF's default fill. Packed integers that cannot reach the bound are not noted at all.
The second reading decides by the mask, the other velocity and the position whether the cell is sea. So the one ordinary input that pays is land which holds a huge unmarked value under a `--mask`.

`--land-is-marked` lifts the bounds, and a sigma that is not finite is still refused. From 1e30 on, W overflows on any grid, and its cells become undefined, which can leave sigma finite. So such a value counts as such a sigma.
The geostrophic speed from a height has no bound: one that is within 500 m is taken at its word.

## What "no sea" means
| rule | why not |
| --- | --- |
| each snapshot and level must have sea | a day without data and levels below the floor are ordinary |
| some cell must have a W | a channel that is two cells wide is a sea without eddies |
| **some cell of the whole input is sea** | |

The sweep looks at a level's rows until it meets moving water, which is mostly the first row. The blocks' findings are added up with the counts of eddies, and the last window refuses before anything is published.
An append reads only the end of its record, so it is not asked unless it begins at the first snapshot. Two days without data in a row would otherwise stop a daily job. A selection is its own input.

Our first rule missed the commonest inverted mask. Land that needs a mask mostly holds 0, so the inverted one leaves a sea at rest. That is refused if the fields have three values or more, which land and a sea at rest cannot make.
A rule of "any value but 0" would have refused a flat sea of 0.5 m beside land of 0.
An inverted mask can still pass if it leaves some moving cells, as a mask of tracer cells may on a B-grid's coast.

## What it costs
Processor time of a census of 8 x 4 x 1000 x 2000 cells in one process, on a busy machine. Each is the median of seven runs, which alternated between the two builds.

| input | before | after |
| --- | --- | --- |
| float32 with NetCDF's default fill, whose range was not noted before | 0.23 s | 0.23 s |
| packed int32, likewise | 0.23 s | 0.24 s |
| float32 with land of -9999 under a `--mask`, so that the levels are read again | 0.34 s | 0.71 s |
