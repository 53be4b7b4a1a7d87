# An independent check of the eddy atlas

A model that wrote none of the code made this check, so its verdicts are model-labelled. It covers [promises 135 to 147](../../docs/promise-list.md#the-eddy-atlas-appending-selecting-links-and-the-north-fold):
`--append`, `--select`, `--measure`, `--links`, several thresholds, the north fold, and `tracks`. It began at 6f34f1ea, on 4 cores of a machine whose load was over 100. Its scripts were not kept, but each finding has a test.

## What was wrong

| finding | how it showed | the fix | test |
| --- | --- | --- | --- |
| A resume of the first job threw away what had been appended since. So did its machines, if they were started again. | 9 snapshots became 4, with status 0. A finished job writes its output again if another has the name. | Such a job refuses an output that `--append` has extended beyond it. | `test_a_resume_of_the_first_job_keeps_what_was_appended`, and the next |
| An append extended the labels and links of another catalog. | Two members of an ensemble had their own `-o`, but one `--labels`. The result had one member's past and the other's present. | Their note names their catalog. | `test_the_labels_and_links_of_another_catalog_are_not_extended` |
| Where names cannot be exchanged, one failed `link` put the earlier output back over the new one, without its seal. | The status was 1, and no later append or resume would take it. Any error was taken to mean that there are no hard links. | It renames only to a vacant name. | `test_a_link_that_fails_does_not_bring_the_earlier_output_back` |
| The Arctic alone lost its fold, as a cut file or by `--select y=72:`. | 10 eddies on 2 tracks became 14 to 16 on 4, up to 119 km out of place. | See below. | `test_the_arctic_alone_keeps_its_fold` |
| `--measure` took variables that lie half a cell away. | Besides `umask`, those were a face variable in a file of its own, one on a C-grid's corners, and a B-grid's tracers. | The files must show that it is on the cells, or else it needs `--measure-by-index`. | `test_nemo_has_its_cells_in_a_third_file`, and the one on B-grids |
| `--measure` took any axis as long as the record for time. | Five categories of ice became five days. | It needs dates, the velocities' dimension, or `--ignore-dates`. | `test_an_axis_as_long_as_the_record_is_not_taken_for_time` |
| `tracks` read a CSV of monthly model dates in the standard calendar. | This was known. | It takes the calendar from the census's note. A copy without one is refused if its dates leave doubt. | `test_calendars` |
| Each of several thresholds recorded the whole list. | This was known. | An output may have a setting of its own. | `test_each_value_gives_the_outputs_of_its_own_run` |

All of those tests failed on the earlier build.

**The fold.** The earlier tests used confocal ellipses, whose rows are smooth at the seam. In a bipolar cap, all rows meet at the poles at an angle, so only the rows south of the cap show that the grid is periodic.
A cap is now periodic if it has a fold, and the ends of its rows are not far apart. Its repeated columns are not looked for, since they lie at a pole, which is on land.
A selection also cut off the columns nearest the poles, and now keeps all columns if it reaches the fold.

**Options that were not taken.**
- Comparing some labels with the catalog would have been a sampled trial, and comparing all would cost each launcher a snapshot. A name costs nothing.
- The protocol could refuse to publish again over any other job's output. But a resume is documented to write an output again, and only an appended one holds rows that cannot be made again.
- A list of NEMO's names would not have covered other models. Interpolating a B-grid's tracers would give minima and maxima that no cell has.

## What held

These ran before the fixes, except for the last two rows. After each fault, all three outputs were read by pandas or xarray, and compared with full runs of the earlier and the later length.

| trial | outcome |
| --- | --- |
| A kill at every rename and link of the writer, as on NFS: 29 for CSV with NetCDF, and 23 for Parquet with Zarr. Each was followed by a resume, and again by a longer append | Each output was old or new, or in 3 places of each series was set aside, with the `mv` that puts it back. All ended right |
| An I/O error at each of 23 such calls | Right, but for the one above |
| In a bucket, a kill at each of 12 writes to Parquet and NetCDF, and at every fifth of about 145 to Zarr | Always old or new, and every resume was right. For Zarr, another append needed that resume, and the removal of each store's marker, as its refusals say |
| 13 appends on three nodes, with one to three of them killed and started again; and 4 on a pool | Right |
| 58 random records with gaps in time, two thresholds, `--gap`, `--measure` and a selection across the seam, appended in pieces with 121 kills asked for. Links, extremes and bridged tracks were computed from the labels in NumPy | Right. In the first 47, longitudes failed the check's own tolerance. Where that was traced, they differed by 1.6e-5 degrees, the rounding of a float in another convention. The other 11 were allowed 1e-4 |
| Files with their own epochs, in three calendars and three formats | Right |
| Two vortices across a bipolar cap, in NEMO's four layouts, with an append, a selection, a measure, links and tracks | Centres within 4 km, radii within 2%, and speeds within 0.2% of the truth |
| `bw.census` of 21 Datasets that were in memory, lazy, packed, computed, renamed or changed in place, each appended twice | The rows of one run, and the extremes that xarray gives under `bw.open_labels` |

After the fixes, the 23 I/O errors, the nodes and the pool were tried again, with 15 kills on a local disk, 7 in a bucket, and 7 random records. All were right.

`bw.link`, `bw::TableReader`, the new seal and the outputs of the first release were checked only by reading, by their own tests, and through the trials above. Promise 145 was not checked.

## What remains

- A file that holds only some of a tripolar grid's columns has no fold, so an eddy there is listed on both sides. So is one on a fold before the first row.
- Labels from an earlier run of a catalog of the same name, with the same settings and dates, pass for its own.
- A copied CSV whose model dates happen to be evenly spaced in the standard calendar, at all 33 rows that are compared, is read in that one.
