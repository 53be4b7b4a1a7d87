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

## Values outside `valid_range`

A sample at the start would miss the rare values that the warning is for. A test inside the smoothing's loop would cost every census. So a block scans its stored cells
in a pass of its own, and only if the file gives a range. The count rides on the merge that already counts the eddies.

## What it costs

Not yet measured.

## A file that took another's name

A new `bw.open` gave the old file's cells if size and time agreed, because headers are inspected in a child process and the script kept its old descriptor.
Adding the inode to the stamp would be the obvious fix, but machines with their own copies compare stamps. So each opening of a dataset opens its paths afresh,
and has its own name in the ledger for the shared inspection. A variable from an earlier opening is refused once the process has seen that the inode changed.

## Relatives that we found

Each gave a wrong answer with status 0, and now has a test in `test_joining.py` or `test_census_joining.py`.

- A later file in float64 was rounded to the first file's float32. `astype("i2")` mixed integers that were packed in different ways.
- The bounds of a time have no units of their own, and so kept each file's epoch.
- The date of a file without a time axis is in a scalar, and so is the depth of a single level. Neither was compared.
- `v` could be in other units than `u`, on other levels, or cut from another region, which passed for a stagger.
- On a curvilinear grid, a later file with eastward velocities was turned like the first. A file without units among files in cm/s was taken for m/s.

Still open: a grid file of another region, with the same shape, is not compared with the velocities' own coordinates. Coordinates of text are not compared.
