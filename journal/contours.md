# An atlas of eddies as closed contours

9 January 2027. The definition is in [docs/spec/contours.md](../docs/spec/contours.md), and the code in `apps/contours/`.

## The problem

Tried as an oceanographer would, Blockwork could not make the catalog that the field publishes. The census finds only 61% of the eddies of an atlas of contours, and gives no amplitudes or outlines.
py-eddy-tracker makes that catalog, but takes 34 to 69 s for a global day at 1/4 degree. The aim was its values, at 100 times its speed on one core.
It is under the GPL, so it was only run, and its source was not read.

All times here are from a host of 32 cores (AMD EPYC, AVX-512) whose load was 100 to 140, so they are rough. The shares are from `perf`.

## Trace only what can be an eddy

An eddy's contour encloses one extremum, no land and at most 1,000 cells. So each extremum gathers its cells a level at a time, and stops at the first that breaks a rule. Only the levels that it has reached are traced.
A contour that surrounds a hollow shows itself by enclosing more cells than were gathered, which the tracing counts for nothing.
A cell beside land ends the gathering, so the triangles at a coast need no code.

The plain way draws every contour of the whole map, and tests the cells of each. The reference does that with ContourPy, so the two share no algorithm. They agree on every eddy of the tests' seas.

## The filter has no Fourier transform

The weights depend on both rows, so a transform along x needs a spectrum for each pair of rows within reach.

| | cost on a global day | |
| --- | --- | --- |
| transforms | 720 x 26 spectra of 721 doubles, or 108 MB in each worker, and 27 times that at 1/12 degree | estimated, not built |
| direct sums | about 70 ms, and no stored weights | chosen |

The direct sums are a product of matrices, with one multiplication for the eastern and the western cell together. They need no new library, and have the same bits on every processor.
The sums of the weights over the sea cost as much again, but are kept until the coast moves.
Their cost grows with the fourth power of the resolution: a global day at 1/8 degree took 3.7 s in all. Beyond 1/12 degree, transforms with the spectra shared between snapshots should win.

## Overlaps have no clipping

The area that two polygons share is a signed sum over pairs of sides, which has no special case for sides that coincide. Those are common, since a missed eddy stays where it was. No library was timed against it.

| | for a global day, against five earlier ones |
| --- | --- |
| a scalar loop, with a sweep over the boxes | 130 ms |
| sides in groups of eight, with conditions in the loop | 140 ms; the compiler did not vectorize it |
| the same without conditions | about 15 ms for the loop |

## Tracks in a job that slides

A missed eddy may be linked only if its track already has two, so a link depends on all earlier ones, and no window can decide alone. Each window finds its overlaps, which is the costly part.
The scanned value is either the state of the tracks, or a list of overlaps that wait for it. Adding two lists joins them, and adding a list to a state links its eddies. That is associative, as a scan must be.

## Agreement with py-eddy-tracker 3.6.1

| % | needed | a real global day | 40 made-up regional days |
| --- | --- | --- | --- |
| found; genuine | 99 | 99.88; 99.99 | 99.99; 99.99 |
| overlap of 0.9 or more | 98 | 99.93 | 99.95 |
| effective radius; area; amplitude | 98 | 99.86; 99.83; 99.86 | 99.91 |
| speed | 97 | 99.28 | **95.29** |
| speed radius | 95 | 98.49 | 97.15 |
| centre | 95 | 99.29 | 98.20 |
| links found; genuine | 98 | | 99.98; 99.98 |

The regional days are a changing mix of two parts of the real day, with noise and an island, on 120 x 200 cells. **Their speeds miss the standard.** Within four cells of the grid's open edges,
that program's speeds were up to 57 times those of the differences that the definition names. We keep the definition's. Of the 9,520 eddies that lie farther from the edges, 99.98% have the same speed.

The first vertex matters a little, since points are laid from it. Beginning at the easternmost, 97.80% of speed radii agreed. Most of that program's outlines begin at their southern end, and the present rule gave 98.49%.

## Speed

On one core, in turn, three times each. Ours include the start of the job and the writing of both files of eddies.

| | wall, s | processor, s |
| --- | --- | --- |
| py-eddy-tracker's `EddyId`, one day | 50.0, 45.2, 42.2 | 49.2, 39.0, 41.1 |
| ours, one day | 0.80, 0.82, 0.85 | 0.67, 0.66, 0.67 |
| ours, for each of 20 days | 0.43, 0.37, 0.37 | 0.40, 0.36, 0.35 |

So a record is 114 to 121 times as fast, and a single day only 50 to 62 times. That program's times include its start and the compiling of its kernels, which a loop in Python would pay once. The 20 days are the real one shifted along x, so their coasts move every third day.

The filter takes 32% of the time, gathering and tracing 19%, the speeds along contours 15%, and the circles 3%.
A wrong guess: gathering seemed to wait for memory, but marks of one byte in place of sixteen, with prefetched rows, gained at most 5%.

## Not done

1,000 global days on 32 cores, through a death, have not been timed. At 0.45 s a day with tracks, the workers would need 14 s. The four files would hold 7 GB, and the one writer of each passes its rows through sorted runs on its disk first, which is likely to be the limit.
The files of eddies are already in order, and need no sorting. Packing the outlines in 16 bits, as py-eddy-tracker does, would nearly halve the bytes.
