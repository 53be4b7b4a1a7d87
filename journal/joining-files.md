# One way to join files

2027-01-05

## The problem

Outside trials found that the census paired `u` and `v` of different dates: with one NEMO file missing on each side, 130 of 4,113 eddies were right, and the status
was 0. It also took dates that fell, and a later file in the other hemisphere or in cm/s. `bw.open` joined by shape alone. The cause was that there were two joins.
The census's compared 1-D coordinates, the library's compared nothing, and neither looked at dates.

## The choice

`bw::Series` is now the only code that joins files. It takes a view of each file's variable, so each caller keeps its own rule for which axis is time: the census
takes a lone unlimited axis for depth, as its definition says, and `bw.open` takes it for time. [The guide](../docs/datasets.md#when-files-differ) lists the rules.

- **Convert or refuse?** We convert only what changes the numbers and not their places: packing, `_Unsigned` and epochs. All three fold into a file's `Encoding`, so
  reading costs what it did. A reversed or transposed file is refused, since the census uses rows where they lie in the page cache. Other units are refused, as the
  definition says. That ends the conversion of a later file in cm/s on a model's grid, which did work.
- **Units are compared, not converted.** UDUNITS needs its database at run time on every machine. Telling `meter second-1` from `cm/s` takes only a list of synonyms
  and a product of powers. A spelling that we do not know is refused, which is loud, and the message says to write the two alike.
- **Silence contradicts nothing.** xarray's arithmetic drops units, and many files have no dates. Times without units may be a count that starts again in each file, so
  they get only a warning.
- **A file that lacks the variable** may be a grid file, or hold `v` beside the files of `u`. It is refused if it has a variable on the same dimensions, for a date
  that no file with the variable has. Without dates, it is refused if it has another of the first file's variables on those dimensions.

## Maps of coordinates

NEMO and ROMS repeat their 2-D coordinates in every file. At the full size that is 70 MB to decode for each of 2,048 files, on every machine, before the job starts.
We did not build that. Instead the inspection, which is done once for all machines, takes a digest of each coordinate's *stored* bytes: all of them up to 1 MiB, and
otherwise the size and the last 32 KiB of three chunks. A deflated chunk ends in a checksum of all its cells. Values are read only when a digest is new, so files
with another compression or precision are still joined. The price is that a large map which differs only in cells outside the sample goes unnoticed.
*[A later review](reviews/input-search.md#what-was-done) removed the sample: maps are now compared whole.*

## Values outside `valid_range`

A sample at the start would miss the rare values that the warning is for. A test inside the smoothing's loop would cost every census. So a block scans its stored cells
in a pass of its own, and only if the file gives a range. The count rides on the merge that already counts the eddies.
*[Later](what-is-missing.md), such values became missing, and that pass was deleted.*

## What it costs

Processor time of a whole census in seconds, before (d295b7f) and after (006a341), run alternately on a busy host. The first four have 33 million cells, `--smooth 8`
and nine runs each; the last has five. The catalogs were identical. [The raw figures](../bench/input/joining.csv) have the worst runs too.

| input | least, before | least, after | median, before | median, after |
| --- | --- | --- | --- | --- |
| float32 | 0.478 | 0.481 | 0.490 | 0.484 |
| int16 | 0.467 | 0.468 | 0.485 | 0.533 |
| float32 with a `valid_range` | 0.483 | 0.505 | 0.494 | 0.530 |
| int16 with a `valid_range` | 0.457 | 0.472 | 0.475 | 0.511 |
| 1,000 small files, each with deflated 2-D coordinates | 1.887 | 1.914 | 1.946 | 2.086 |

The medians are noisy, as the second row shows: it runs no new code for each cell. By the least times, a `valid_range` costs 3 to 5% (7% by the medians), and comparing 1,000 files costs 1.4%.

## A file that took another's name

A new `bw.open` gave the old file's cells if size and time agreed, because headers are inspected in a child process and the script kept its old descriptor.
Adding the inode to the stamp would be the obvious fix, but machines with their own copies compare stamps. So each opening of a dataset opens its paths afresh,
and has its own name in the ledger for the shared inspection. A variable from an earlier opening is refused once the process has seen that the inode changed.

## Relatives that we found

Each gave a wrong answer with status 0, and now has a test in `test_joining.py` or `test_census_joining.py`.

- A later file in float64 was rounded to the first file's float32. `astype("i2")` mixed integers that were packed in different ways.
- The bounds of a time have no units of their own, and so kept each file's epoch.
- The date of a file without a time axis is in a scalar, and so is the depth of a single level. Neither was compared.
- `v` could be in other units than `u`, on other levels, or cut from another region, which passed for a stagger. A grid file could be of another region too.
- On a curvilinear grid, a later file with eastward velocities was turned like the first. A file without units among files in cm/s was taken for m/s.

Our first test for another region used the shifts along a row and a column that give the stagger. The random grids of `tests/soak/model_grids.py` showed
that to be wrong in 2 of 100 trials: on thin, skewed cells a face lies many steps along the other axis. Distances now count in a cell's diagonal.

At that time coordinates of text were not compared, and a grid file only with velocities that had 2-D coordinates of their own. [Text now is](../docs/datasets.md#when-files-differ), and so are [a grid file's 1-D axes](bugs/census-takes-the-grid-file-of-another-region.md).
