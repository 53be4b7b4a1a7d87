# The census of a Dataset guessed what xarray had lost

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Without its encoding, a merged C-grid was taken for a B-grid, and packed land for water. Files in m/s and cm/s that xarray had joined were taken as they were.

**Cause.** Nothing looked for a trace once the sources were gone.

**Fix.** The coasts of faces, NEMO's names and a patch of one value with a sharp edge are refused, as are a lazy field's files in different units. What has no such trace equals a valid input, number for number, so no fix is possible; [the guide](../../docs/model-grids.md#from-python) lists those cases. The search for traces, and its tests, were kept from [the work that was set aside](../not-in-the-product.md).

**Test.** `test_one_route.py::test_a_lost_stagger_is_refused_in_memory_and_in_a_file_that_xarray_wrote`, `test_packed_land_shows_in_a_dataset_that_has_lost_all_its_sources`, `test_contradictions.py::test_a_dataset_of_files_in_metres_and_in_centimetres_is_refused`

**Review.** Real altimetry, POP and two MITgcm grids were filled, rounded, clipped, stripped of their encoding and written again. None was refused, and all 40 catalogs are those of c3405da.

**Cost.** Each machine reads up to a million cells of `u` and `v` first. Velocities that were put on NEMO's cells and kept its names need `--stagger none`.
