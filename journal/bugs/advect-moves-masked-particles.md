# `advect` moved particles whose positions were masked

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes.

**How it showed.** The positions were a masked array, as netCDF4 gives those of floats. With `periodic="lon"`, a longitude of -999 under the mask got a plausible path, and no warning.

**Cause.** `np.asarray` drops a mask.

**Fix.** Such a position is NaN.

**Test.** `test_particles.py::test_a_particle_whose_position_is_masked_is_nan`

**Review.** A reviewer gave positions as a Series, a tuple, and a DataArray beside a number. The paths were those of 5b6c6f27.

**Cost.** None.
