"""What it costs a step that it heeds every variable which its job's callbacks can reach."""

import subprocess
import sys

import blockwork as bw
import numpy as np
import pytest
import xarray as xr
from test_census_geometry import in_a_folder_of_its_own  # noqa: F401
from test_folds_and_maps import arctic


@pytest.mark.parametrize("is_alone", [True, False])
def test_t_is_labelled_although_its_file_has_u_and_v(is_alone):
    whole = xr.Dataset({name: arctic("pop", name).rename(lon=name + "lon", lat=name + "lat") for name in "tuv"})
    for name in "tuv":
        whole[name].encoding["coordinates"] = f"{name}lon {name}lat"
    whole.to_netcdf("sea.nc")
    t = (sea := bw.open("sea.nc"))["t"]
    job = bw.Job.like(t, periodic="x", processes=1)
    job.load((lambda block: block.read(t)) if is_alone else (lambda block: block.read(sea["t"])))
    if not is_alone:
        with pytest.raises(bw.BadInput, match=r"different points.*label\(\.\.\., like=t\)"):
            job.label(above=3)
    regions = job.label(above=3, like=None if is_alone else t)
    assert job.run().get(regions).equals(bw.label(t, above=3, periodic="x", processes=1))


@pytest.mark.parametrize("chunks", [None, {}])
def test_the_maps_of_every_file_are_compared(chunks):
    for name, points in zip("abc", "ttv"):
        arctic("mom", points).to_netcdf(f"{name}.nc")
    a, b, c = (xr.open_dataarray(f"{name}.nc", chunks=chunks) for name in "abc")

    def declare(*days):
        job = bw.Job.like(a, ghost={"y": 1}, periodic="x")
        job.load(lambda block: sum(block.read(day) for day in days))
        job.swap_ghosts(fold="scalar")

    declare(a, b, b.transpose(..., "x", "y"))
    with pytest.raises(bw.BadInput, match="lie on different points"):
        declare(a, b, c)


def test_a_step_does_not_hold_the_maps_of_every_day():
    (j, i), dims = np.mgrid[:360, :720], ("y", "x")
    xr.Dataset(dict(sst=(dims, np.ones(j.shape, "f4"))), dict(
        lon=(dims, i * .5, {"units": "degrees_east"}),
        lat=(dims, j * .4 - 70 + i * 1e-4, {"units": "degrees_north"}))).to_netcdf(
            "day.nc", encoding=dict.fromkeys(["lon", "lat"], dict(zlib=True)))
    grown = subprocess.check_output([sys.executable, "-c", """
import mmap, shutil, blockwork as bw, xarray as xr
days = [xr.open_dataset(shutil.copy("day.nc", f"{day}.nc"), chunks={}).sst for day in range(40)]
job = bw.Job.like(days[0], ghost=1, periodic="x", processes=1)
job.load(lambda block: sum(block.read(day) for day in days))
resident = lambda: int(open("/proc/self/statm").read().split()[1]) * mmap.PAGESIZE
before = resident()
job.swap_ghosts()
print(resident() - before)"""])
    assert int(grown) < 40 * j.nbytes  # half of all the maps
