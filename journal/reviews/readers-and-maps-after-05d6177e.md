# Review: the census's readers, maps and units after 05d6177e

2027-01-09

A reviewer who had written none of it tried the rules on [stated settings](../stated-settings.md), [input that is no sea](../input-that-is-no-sea.md), [maps](../the-maps-that-a-field-names.md) and [units](../means-and-units.md).
The inputs were analytic vortices, written and changed by xarray, zarr, NCO, CDO and `nccopy`. Most were also given to 05d6177e. **Five wrong answers and one kind of refusal were found, and are fixed.**

## What was found
| kind | page |
| --- | --- |
| wrong answer | [Zarr's default fill of 0 masked water](../bugs/zarrs-default-fill-masks-water-beside-a-stated-mark.md) |
| wrong answer | [A loaded Dataset lost a mark](../bugs/a-loaded-dataset-loses-a-mark-that-xarray-drops.md) |
| wrong answer | [Land missed a mark within the bound](../bugs/land-that-misses-a-small-mark-gives-an-empty-catalog.md) |
| wrong answer | [A staggered projection had the areas of its map](../bugs/a-staggered-projection-has-the-areas-of-its-map.md) |
| wrong answer | [Tracks of `bw.label` crossed gaps in dates that are text](../bugs/tracks-of-labels-cross-gaps-in-dates-that-are-text.md) |
| refusal | [Records of 05d6177e could not be extended](../bugs/a-record-whose-times-were-not-read-is-not-extended.md) |

A plane with constant maps, which 05d6177e took, is now refused. Its message has gained the remedy of `--x` and `--y`.

## What held
| tried | outcome |
| --- | --- |
| 40 Zarr stores of `nccopy` and `ncks`, from four types and marks, in both modes | 34 had the right cells and catalog. Four with rounded land were refused, and two gave the third finding |
| a projection that was cut, transposed, reversed, or copied by CDO; its Dataset after 23 operations | the same eddy with its true area, or a refusal with a remedy |
| bent and redundant maps after the same operations; maps with 0, -1, NaN, -999 or 1e20 on land | likewise |
| three machines of which one is killed: a projection, a cell of 900 m/s, no sea, sea in two snapshots only | the catalog of one machine, or the refusal |
| an append whose new snapshots have no sea; records with eight other spellings of an epoch or a calendar | extended |
| files in mixed units that are joined lazily, by `combine_first`, and then resampled, rechunked or optimized | refused |

## What stays as it is
- Mixed units pass once xarray has put the values into memory: by `load`, `persist`, `merge`, or `concat` of Datasets without chunks. The Dataset then equals a valid one.
- An inverted mask that leaves a rim of moving water gives an empty catalog. It equals the mask of a coastal region.
- A `coordinates` attribute that names maps which no file has is refused, also on a regular grid, as after `nccopy -V` or after renaming `lon` to `x`. The remedy works, also for an append.
- A file of `ncpdq` with a `_FillValue` of NaN is refused even if it has no land.
- A Dataset whose axis the script has shifted, but not its redundant maps, now gets the positions of the maps.

Not tried: `ncks --cmp` with zstd, or into NetCDF, both of which this build of NCO refused.

## The assertions that the fixes changed
| test | verdict |
| --- | --- |
| `test_values_that_overflow` | As strict with a threshold. With a sigma it expects the refusal that the rule demands, and no longer tries two decompositions |
| `test_areas_beyond_the_range_of_a_float`, `test_nominal_axes_give_way_*` | As strict. Each gives the word that the new rule needs, and the second checks the refusal too |
| `test_no_eddies` | Its case of all land is now a refusal, which `test_census_no_sea.py` checks |
| `test_census_datasets.py` | Stricter on catalogs. The pattern for lost maps no longer asks for the words "bent grid" |
| `test_missing_values.py` | Follows the rule on ranges that are text. The row stands under a comment that no longer fits it |
| `test_tracks.py` | As strict: the old calendar now gives dates, so an unknown one takes its place |
| `test_apply_means.py`, `test_apply.py` | As strict for what remains: each mean is compared with xarray's by both remedies. There are fewer counts of blocks, which mattered only to the deleted weights |
| `test_lining_up_labels.py` | Stricter: a refusal is required where it was only allowed |
