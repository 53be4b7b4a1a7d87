# What is missing, and where a track ends

2027-01-08

## The problems

Three wrong answers had status 0, and the written definition agreed with each of them.

- `bw.open` turned 255 into NaN in a variable of flags, and in any Zarr store. It applied NetCDF's default fill to everything.
- The mean of 2 and of a -9999 outside `valid_range` was -4998.5. The census used such values too, with a warning.
- `bw.label` linked a heatwave of 31 August to one of the next 1 June. The census warned, and linked them too.

[The definition](../docs/spec/fields.md) has the rules that replaced them.

## The default fill of bytes

We meant to do as the netCDF4 package does, and first copied what we remembered of it: a byte's default fill is missing unless the variable was written without filling.
The test that compares the two failed. Version 1.6.2 does that, but 1.7.6 never masks the default fill of a byte, which is also what xarray does and what NetCDF's guide advises.

| rule for bytes | flags of 0 and 255, saved by xarray | packed velocities whose land was never written |
| --- | --- | --- |
| missing if filling was on (1.6.2) | wrong: xarray leaves filling on | right |
| never missing (1.7.6) | right | the census refused a file of our tests that it had read rightly |
| **missing if filling was on, and there is a `scale_factor`** | right | right |

We built all three, in that order. The last agrees with both versions wherever they agree with each other.
A `uint8` mask of 0 and 255 now just works, where it was refused. One that has both 1 and 255 is refused, since 255 was land in it and would now be sea.

## The valid range

CF says that the range is in the type and the units of the stored numbers. Real files depart from that in ways that their attributes' types show, and masking by the letter would turn a right catalog into an empty one.

| case | what we do | why |
| --- | --- | --- |
| real bounds on packed integers | take them as unpacked | NCEP's reanalyses write them so |
| bounds of 8 or 16 bits on real numbers | ignore them | xarray keeps the packed range when it saves unpacked values, so 290 K would be outside -127 to 127 |
| a range on a coordinate or on dates | ignore it, or for a map of longitudes widen it by a turn | it is often the first file's extremes, and outlives joining and shifting |
| integer bounds of another width on packed integers | take them as stored | see below |

The last case cannot be told. A script that writes `valid_range=[-3, 3]` for a packed velocity means m/s, while a conforming Zarr store has just the same JSON for its stored numbers.
We thought of taking a range of under 256 steps as unpacked, and did not build it, since it misreads conforming files. The netCDF4 package takes such a range as stored too. `--ignore-valid-range` is the remedy.

An object of xarray keeps xarray's values. The library's calls needed no change for that, since our reader gives xarray the stored numbers to decode.
`bw.census` reads an unchanged Dataset from its files, though. Copying every Dataset that has a range would have slowed the census of ordinary Copernicus files, so it passes `--ignore-valid-range`.

The mask is a pass of `Encoding::unpack`, which every reader of the census already calls, and the separate pass that counted for the warning is gone. Without a range it costs two comparisons for each row.
With one, it replaces the pass for a fill value that lies outside it. These are seconds of user time for a census of 1 GB with `--smooth 8`: the least, the median and the greatest of 9 alternating runs on 4 cores of a busy host.

| input | before | after |
| --- | --- | --- |
| no range | 0.67, 0.72, 0.81 | 0.65, 0.75, 0.81 |
| a range | 0.62, 0.72, 0.80 | 0.65, 0.78, 0.82 |

The spread is larger than the differences, and "after" has the other changes of that day too. An earlier series, in which the range had a pass beside the fill's, gave medians of 0.77 and 0.75 without a range, and 0.76 and 0.81 with one.
So a range may cost about 5% more than its warning did, and we saw no gain from sharing the pass on this input.

## Breaks in the labelling

Holes in a coordinate and gaps in time are one option, `ComponentOptions::breaks`.

- **Cutting the blocks at the breaks** would need no new code in the labelling, but a job's blocks are not ours to choose in `Job.label`.
- **Giving each stretch between breaks its own kind of run** fails on a periodic axis with one hole, whose two sides are connected the long way round.
- **We chose zones.** Within one block, or one face of it, runs connect only if they lie between the same breaks. A break on a border removes that border. The seam is always a border, so zones are never compared across it.

A block without a break inside runs the loop that it ran before. On the track axis, the collector drops the overlaps of the snapshot after a break. The unit test compares 700 random grids with a flood fill.

A gap is a step of over five times the median of the nine before it. Looking only backward means that appending snapshots changes no earlier track. The price is that a gap right after the first snapshot is not seen,
and that a lasting change from days to months ends the tracks at five steps. Numbers such as 20200131 are left alone, since every month would end in a gap.
