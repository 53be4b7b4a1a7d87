# A Dataset in cm/s that was loaded or chunked had another catalog than its files

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer.

**How it showed.** With u and v in cm/s on 1-D axes, in a store each, the paths gave 59 eddies and the loaded Dataset 154. For snapshots without an axis of time it was the other way round.

**Cause.** The census leaves centimetres as they are only in files that have both u and v, and a coordinate for each axis. The copy of a Dataset has a layout of its own, and was compared with the files only if they were read in place.

**Fix.** Such a copy is compared with the files that the Dataset remembers. It is refused if they differ in this, or if they were stores that it has forgotten. The message gives the remedy: the paths, or `stagger="none"`, which always converts. A Dataset that has no trace of any file counts as one file.

**Test.** `test_census_datasets.py::test_centimetres_are_converted_as_in_the_files_or_refused`

**Review.** A reviewer made 17 kinds of Dataset from each of one store, a series of stores, and a store for each velocity. The last were all refused, as they should be. But [so were 26 of the other 34](centimetres-from-whole-stores-are-refused.md), which is fixed.

**Cost.** A Dataset in cm/s on 1-D axes needs `stagger=` if [its store cannot be found again](centimetres-from-whole-stores-are-refused.md).
