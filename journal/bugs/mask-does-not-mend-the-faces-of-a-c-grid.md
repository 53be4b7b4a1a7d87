# The remedy for land that had become a value, `--mask`, gave a wrong catalog on a C-grid

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients.

**How it showed.** Packed ROMS output that xarray had written again had 0.3 m/s on land. With the mask that the refusal advised, its eddies had 1,290 cells for 1,311, with status 0.

**Cause.** A mask turned the check off. But it removes only cells, and a cell on the coast still averages its closed face.

**Fix.** With a stagger, the check is made with a mask too, and refuses if the patch lies mostly on the mask's land. The refusal offers `--mask` only without a stagger.

**Test.** `test_census_datasets.py::test_a_mask_does_not_excuse_land_that_has_become_a_value_on_the_faces_of_a_c_grid`

**Review.** A reviewer gave a mask with a C-grid whose land was 0, NaN, or a value within the range of the sea's, as a Dataset and as a file. None was refused, and each kept the catalog of an earlier build.

**Cost.** Each machine reads up to a million cells of such a field before the job.
