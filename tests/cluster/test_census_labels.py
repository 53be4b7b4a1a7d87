"""--labels, against the reference. tests/python/test_census_labels_in_xarray.py opens Zarr ones."""

import netCDF4
import numpy as np
import pytest
from harness import blockwork
from oceans import census, swirls
from test_census_grids import SmallRing, check, noise, write


def labelled(jobs, files, options="", how="", layout="--processes 3"):
    """Both the catalog and the labels must be the reference's."""
    labels = jobs.folder / "labels.nc"
    assert check(census(jobs, *files, options, how, "--labels", labels, layout=layout), *files, options,
                 "--labels", labels)
    return netCDF4.Dataset(labels)


@pytest.mark.sanitized
@pytest.mark.parametrize("how", ["", "--blocks 5,3,4,4", "--blocks 2,2,7,11", "--blocks 1,1,3,2 --window 2 --batch 2",
                                 "--blocks 5,1,2,3 --window 3", "--blocks 1,2,1,60 --window 1"])
def test_any_decomposition_gives_the_references_labels(jobs, how):
    ocean = swirls((5, 3, 40, 60))
    with labelled(jobs, [ocean.write(jobs.folder / "ocean.nc")], "--min-cells 9", how) as file:
        eddy = file["eddy"]
        assert (eddy.dimensions, eddy.dtype, eddy._FillValue) == (("time", "depth", "j", "i"), np.int64, -1)
        assert eddy.filters()["zlib"] and file["time"].units == "days since 2001-01-01"
        for name in "x", "y", "depth":
            np.testing.assert_array_equal(file[name][:], getattr(ocean, name))


@pytest.mark.sanitized
def test_repeated_columns_are_left_out(jobs):
    files = write(jobs, SmallRing(2), "mom6", noise)
    with labelled(jobs, files, how="--blocks 2,1,3,5") as file, netCDF4.Dataset(files[0]) as model:
        assert list(file["i"][:]) == list(range(1, 49))
        for ours, theirs in ("x", "geolon"), ("y", "geolat"):
            np.testing.assert_allclose(file[ours][:], model[theirs][:, 1:49], atol=1e-9)


@pytest.mark.parametrize("victim", ["m0", "m2"])
@pytest.mark.parametrize("round, how", [(4, ""), (6, ""), (7, "--commit every"), (8, "--recovery rollback"),
                                        *((late, "--commit every") for late in range(14, 18))])
def test_a_death_changes_no_label(jobs, victim, round, how):
    """The job has two windows of 10 rounds, which all machines share, so the late deaths come after the first."""
    files = write(jobs, SmallRing(1), "nemo", noise)
    labelled(jobs, files, how=f"--blocks 1,1,3,5 --window 1 --kill {victim}@{round} {how}",
             layout="--machines 3 --processes 2").close()
    assert jobs.latest.outcome()["recoveries"] >= 1
    assert not (jobs.folder / "job0" / victim).exists()


@pytest.mark.parametrize("name", ["labels.nc", "labels.zarr"])
def test_a_job_that_fails_late_leaves_no_labels(jobs, name):
    path = swirls((6, 2, 60, 80), storage=dict(zlib=True, chunksizes=(1, 2, 60, 80))).write(jobs.folder / "ocean.nc")
    with path.open("r+b") as file:
        file.seek(-10000, 2)  # in the last snapshot
        file.write(bytes(64))
    job = jobs.start("census", path, "-o c.csv --processes 2 --window 1 --labels", name)
    assert job.wait() == 2
    assert not list(jobs.folder.glob("*labels*"))


@pytest.mark.parametrize("labels, says", [("l.csv", ".zarr"), ("./c.nc", "different paths"),
                                          ("ocean.nc", "replace the input"), ("absent/l.zarr", "cannot write")])
def test_paths_that_are_refused(tmp_path, labels, says):
    swirls((1, 1, 9, 9)).write(tmp_path / "ocean.nc")
    done = blockwork("census ocean.nc -o c.nc --labels", labels, cwd=tmp_path)
    assert (done.returncode, done.stderr.count("\n")) == (2, 1) and says in done.stderr, done.stderr
    assert [path.name for path in tmp_path.iterdir()] == ["ocean.nc"]
