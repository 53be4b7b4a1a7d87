# Tracks: an external sort whose merge is the file's writer

## The problem
An eddy paper's analysis of a real year took 66 lines, py-eddy-tracker could not open the result, and 231 of 1,210 tracks ended where another began after one missed day.
Trajectories are the catalog sorted by track, with a summary of each. The catalog may be larger than memory, and the lengths of the file's two dimensions are known only at the end.

## Options
Only the last was built. The others were rejected by reasoning, and have no measurements.

| design | what decided |
| --- | --- |
| Redistribute all rows to the block that has each track's first eddy | Messages are never spilled, so the whole catalog would be in memory at once. Tracks that last from the first snapshot would all go to one block |
| The same in several passes, with states that spill | Every pass reads every spilled state back, so the disk traffic is quadratic |
| Each block reads the rows of its own tracks from the input | One eddy that never dies makes its block read the whole catalog |
| Keep open tracks, and write each as it dies | It streams, but the file is in the order of death. The order of birth would hold everything since the oldest open track |
| Count in a first job, and write shaped variables in a second | Chunks must be whole, so it still needs the redistribution |
| **Blocks emit sorted runs, and the writer merges them** | No row passes between blocks, and no skew matters. NetCDF has one writer anyway. Runs are pieces of the output, so deaths and resumes need no new mechanism |

The price is that rows are written three times: staged and synced, then to the writer's unsynced file of runs, and then to the output.
Blocks compute the steps that lie within their part. The writer computes the rest and adds all in order, so a distance has the same bits in any layout.

## Numbers
`bench/run.py tracks`, on 4 cores of a machine with a load of about 60 on 32, so differences under 20% mean nothing. Medians of three, with the worst run.

| eddies | Blockwork | DuckDB | pandas |
| --- | --- | --- | --- |
| 22,206, Parquet | 0.28 s (0.34) | 0.57 (0.65) | 0.97 (1.07) |
| 22,206, CSV | 0.33 (0.35) | 0.56 (0.60) | 0.74 (0.84) |
| 7,218,160, Parquet | 4.01 (4.61) | 5.31 (5.55) | 9.59 (9.60) |
| 7,218,160, CSV | 4.79 (6.33) | 7.41 (7.48) | 10.57 (11.66) |

The peers were DuckDB 2.0 and pandas 3.1. In the order of the columns, the small Parquet took 26, 111 and 172 MB of memory, the large one 260, 2,523 and 3,858 MB, and the large CSV 255, 3,821 and 4,366 MB.

The floor is the disk: `dd` took 1.16 s to write and sync the output's 811 MB. Syncing the runs as well makes it about 2.4 s for this design. We are at 1.7 times that.
About 2.4 s pass until the last run is emitted, and 1.6 s in the merge. They cannot overlap, because the first track may have a row in the last run.

Two changes were tried on the large Parquet, in four alternating runs, and neither was kept.

| version | wall time (s) | user time (s) |
| --- | --- | --- |
| as built | 3.4 to 4.7 | 3.3 to 5.0 |
| gathering records in tiles of 128, since that loop was 12% of the profile | 3.6 to 4.2 | 3.4 to 4.4 |
| that, and runs compressed with Blosc and Zstandard | 3.8 to 5.2 | 4.5 to 5.8 |

Compression may still pay where runs cross a slow network. That was not measured.

With links, 2.9 million eddies and 2.7 million links took 2.5 s and 275 MB, in one run. With `--memory 128M` they took 9.8 s and 71 MB, in 1,062 rounds for 36.
Parts then have 4,096 rows, because the engine keeps room for three copies of each.

## The rule for bridges
A first thought was to match the ends of tracks with the beginnings of others. But an eddy that splits from a live one also begins a track, and would continue an unrelated one that had vanished there.
Ranking all links by gap and then by overlap excludes that, and is the census's own rule of mutual best overlap. It also needs no look ahead, so windows can go in the order of time.
A block then carries only the links that reach past the window, and the new names of tracks seen in the last two snapshots.

## Wrong guesses
- I took polarity for a property of a track. In the comparison through py-eddy-tracker, 91 of 6,628 rows differed: a track keeps its rotation, so its polarity changes at the equator.
- I expected to give py-eddy-tracker the catalog's other columns. It looks up every variable in its own table, and fails on any other. It also takes any `title` but "Cyclonic" to mean anticyclonic, so the file has none.
- I expected a CSV's dates to be enough. Daily `noleap` dates across a leap day look like standard ones with a day missing, and the speeds differ. So that case asks for `--calendar`.
- The gallery's paper first took a census and appended to it in one script. Such a script cannot be resumed, since the first call's outputs have been replaced. It now has one call, and is run again each month.
