# An independent check of axes, units and directions

2027-01-08

A reviewer who had written none of it checked 19ce3f4d against [the guide](../../docs/axes.md), [the page on models](../../docs/model-grids.md) and [the definition](../../docs/spec/fields.md), and then mended what it found.
The mends were therefore checked only by their author. The reviewer is a model, and wrote the products' headers from memory, so they are model-labelled. A search for real ones confirmed only parts of MOM5's, MOM6's and ROMS's.

## How
Three Gaussian vortices on the sphere, one of them on the prime meridian, were stored in 153 ways. The release 7dd1fa42 and the new command each made a catalog.
One counted as right if it had just those eddies in every snapshot, each within 40 km, with the right rotation, and with a `min_w` within 45% of the exact one. The tracks were counted too.

| ways | what |
| --- | --- |
| 34 | laid out like GLORYS and Copernicus, HYCOM, RTOFS, both versions of OSCAR, ECCO, ERA5, AVISO, CMIP6 (NEMO, MPI-ESM, POP, regridded), POP, MOM5, MOM6 and ROMS |
| 11 | axes that are stretched, Mercator, nested, telescoping or rounded |
| 14 | kinds of time: monthly, every eight days, a forecast's steps, climatologies, dates spelled as numbers |
| 19 | names of the vertical axis |
| 75 | spellings of units |

## What is promised, and what was seen after the mends
| promise | seen |
| --- | --- |
| Real data keeps its catalog | All six catalogs of the real data equal the release's to the byte, also with one of three machines killed. `make demo` runs |
| Ordinary files need no option | So it was for every product, but MPI-ESM and MOM6 without its static file. Those two are refused as documented, and are right with the option that the message names |
| A box across the seam works in either order | Sorted boxes of ERA5 and CMIP6 give three eddies, where the release gave four |
| Longitudes beyond one turn are left out | OSCAR's 20 to 420 gives each eddy once |
| A mirrored grid is never guessed | MPI-ESM's layout gave the release 12 eddies for 3, and is now refused |
| Units are converted or refused | No spelling gives a wrong catalog. The release was wrong for all ten of cm/s |
| A change of resolution is no hole | Mercator, stretched, nested and telescoping axes keep the release's bytes |
| Monthly or uneven dates are no gaps | They keep the release's bytes, but for a very short first step |
| A death changes nothing | Of the first 59 ways, all 57 that are accepted gave the same bytes with a machine killed |
| A Dataset has the catalog of its file | 49 loaded Datasets were right. A 50th missed the tolerance, as its file does in both versions: a vortex lies on an eightfold change of resolution |
| The library's calls follow the same rules | On 22 ways, `bw.open` equalled xarray, and `label` found the three tracks. `advect` ended within 4 km of the exact orbit on 19, and refused the three curvilinear ones. Both were told to kill a machine |

## What was found and mended
| | kind | seen | now |
| --- | --- | --- | --- |
| 1 | wrong answer | Times such as 200012, 2001365 or 2000010118, or 20000131 with the units "yyyymmdd", ended every track at the next month, year or day | they have no gaps |
| 2 | wrong answer | `valid_min=-5, valid_max=5`, written from Python on cells packed by 0.001, left only speeds under 5 mm/s: 8 eddies for 3 | a range of another integer type that is so narrow is in unpacked units |
| 3 | wrong answer | Eighths of a degree, rounded to one decimal, had a hole every few cells: 9 eddies for 3 | double steps that recur evenly are rounding |
| 4 | wrong answer | An xarray object of a file of five axes, which had been closed and replaced, gave a mean of 20 for 2 | refused, as one of a group is |
| 5 | wrong answer | `advect` took an eastward `u` to point along a projection's x or a rotated longitude, and a curvilinear grid's indexes for metres | refused |
| 6 | wrong answer | The C++ calls joined a Variable's cells across holes, tiles and repeated columns | they end at holes, or refuse |
| 7 | wrong answer | `Job.label` and `Job.persistence` cut a sorted box at the seam unless the job was periodic | refused, with `periodic=` |
| 8 | wrong answer | The members of `(run, depth, y, x)` were snapshots, and got tracks | it needs `--leading`, unless `run` is unlimited |
| 9 | wrong answer | A hole between the rows of 2-D coordinates was not looked for | refused, as between columns |
| 10 | ordinary, refused | OSCAR's `degrees-east`, `degrees (east)`, and m/s as `m·s⁻¹`, `[m/s]`, `m s -1` or `meters_per_second`. The release read them all | read |
| 11 | ordinary, refused | Levels named `layers`, `model_level` or `elevation`; the `month` of a climatology; RTOFS with its barotropic velocities | read |
| 12 | ordinary, refused | Zarr stores of an eastward flow that were joined and loaded needed `stagger=` | read |

Numbers 4, 6, 8, 9, 12 and the first half of 5 were known to the authors. Numbers 5 to 9 were found or confirmed by reading, and their tests were not run on the old code.
The property test had missed 1, 2, 3 and 10, since it writes only the spellings that the definition lists. Comparing with the release found them in one run.

For number 5 we could have accepted the projections in which the census finds the east along x. But Mercator's metres are not those of the velocity, so a particle would still go wrong.
For number 9, the two outermost rows are passed over, since RTOFS is known to have arbitrary longitudes in its last. On a grid of 3,000 by 4,000 cells, the check's cost was lost in the noise: 0.51 to 0.59 s of user time, against 0.50 to 0.57.

## What was left
- A product whose valid range is that of one day, and was kept when days were joined, loses its strongest currents as land. That is what CF says and netCDF4 does; `--ignore-valid-range` mends it.
- A first step of under a fifth of the next ends the tracks once, by the rule for gaps.
- One or two outermost cells that are twice as wide as those of an even axis are cut off by a hole. The eddies were right, but their ids differ from the release's.
- Levels named `s`, `kz`, `nk`, `rho` or `zeta` without attributes need `--leading depth`. Units of "1", "none", "0.01 m s-1", or in HTML or TeX need `--units`. Axes in "decimal degrees", "°E" or "degrees_west" are refused.
