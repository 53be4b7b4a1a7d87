# One description of a field

2027-01-08

## The problem

Trials on files as people really have them gave wrong results with status 0. Members of an ensemble became levels, millimetres became metres, and longitudes from 20 to 420 gave
4,794 eddies for 4,367. A box across the seam that had been sorted, as our own message advised, was joined across its hole, and `advect` lost its particles at the seam.

The cause was that every caller guessed for itself. The census, the joining of files and Python each had a rule for which axis is time. They had three for which variable is a longitude,
and the census and `advect` each had a list of units. Each rule fell back on a default where it did not know.

## The choice

`bw::describe` and `bw::layout_of` are pure functions of headers and 1-D values, and `bw::parse_unit` is the one table of units. Python builds the same headers from an xarray object, so it has
no rule of its own. What they cannot tell is unknown. [The guide](../docs/axes.md) has the rules.

- **UDUNITS or cf-xarray?** The first needs its database on every machine, and the second does not serve C++. The parser that already compared spellings of units gained the sizes.
- **What is a hole?** One threshold does not do. A missing column doubles a step, while grids that change their resolution, or are uneven at random, have larger ratios. So the step is compared with
  the median of three on each side, whichever is greater, and the threshold is 1.75 on an axis that is even otherwise, and 5 on any other. A test has the cases: a change from 2 to 0.25 degrees,
  a margin stretched by 1.3 for each cell, and twelfths of a degree rounded to two decimals. The thresholds come from these cases, and not from a survey of grids.
- **A sorted box: roll it, or close it?** Rolling would change the ids of the library's results, which are positions in the field. So the axis is made periodic, with a break at its hole. Labelling and
  merge trees take breaks. `map_overlap` divides a block at a hole, and calls the function for each piece.
- **Repeated columns: drop them, or refuse?** A particle has a position, so `advect` is simply right. The other calls answer for each of the field's cells, so dropping columns would silently change
  ids and shapes. They refuse `periodic`, and print the `isel`.
- **More than four axes.** Raising the limit would enlarge every box and message of the engine. The readers of the formats leave out axes of length 1 instead, which changes only the keys of chunks.

## What it costs

Opening 10,000 small NetCDF-4 files and joining `u` and `v`, in seconds of processor time, on a busy machine. The versions ran alternately, three times each.

| | inspecting the files | joining |
| --- | --- | --- |
| 7dd1fa42 | 23.2, 23.3, 26.5 | 0.28, 0.19, 0.30 |
| describing every axis of every file | 28.9, 24.6, 24.0 | 0.51, 0.56, 0.41 |
| 7dd1fa42, again | 24.6, 22.0, 22.8 | 0.41, 0.39, 0.38 |
| looking at the first axis first | 20.9, 24.0, 23.4 | 0.18, 0.23, 0.34 |

Names are matched without regular expressions, and a spelling of units is parsed once in each thread.

## Wrong guesses

- Any 1-D latitude seemed to make its axis y, and was read to look for holes. The positions of three million observations are such a variable, and an older test caught that they were read whole.
  An auxiliary coordinate of over a million cells is now left alone.
- The reader first chose the axes to leave out by their names, since it meets a variable before its coordinates. The property test found a depth named `isobath` that was dropped in favour of `run`,
  so that the catalog said 0 for 5 m. The choice is now corrected once all the headers are known.
- A `lon` without units is in degrees, but `np.arange(1440)` under that name would then go around four times. Such a count is taken for an index.
