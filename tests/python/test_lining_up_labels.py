"""`open_labels` finds the cells of `like` by what its coordinates mean, and a census measures in one unit."""

import contextlib

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from test_census_axes import EAST, NORTH
from test_census_times import census, in_a_folder_of_its_own  # noqa: F401

import blockwork as bw

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")


def vortex(x="lon", y="lat"):
    xs, ys = np.arange(-5, 5.1, .25), np.arange(10, 20.1, .25)
    dx, dy = np.meshgrid(xs, ys - 15)
    bell = np.exp(-(dx ** 2 + dy ** 2) / 2)
    return xr.Dataset({name: ((y, x), cells, {"units": units}) for name, cells, units in [
        ("u", -dy * bell, "m/s"), ("v", dx * bell, "m/s"), ("zos", bell, "m")]}, {x: (x, xs, EAST), y: (y, ys, NORTH)})


@pytest.mark.parametrize("calendar", ["standard", "proleptic_gregorian", "360_day"])
def test_times_that_are_not_decoded_count_from_their_own_epoch(calendar):
    for day in range(3):
        time = "time", [.5], {"units": f"days since 2020-01-0{day + 1}", "calendar": calendar}
        vortex().expand_dims("time").assign_coords(time=time).to_netcdf(f"{day}.nc")
    catalog = census("[01].nc", labels="labels.zarr").set_index("id")
    first, second, third = (xr.load_dataset(f"{day}.nc", decode_times=False).u for day in range(3))
    for day, like in (0, first), (1, second), (1, second[0]):
        assert catalog.snapshot[int(bw.open_labels("labels.zarr", like).max())] == day
    for like in third, second.assign_coords(time=second.time.assign_attrs(units="moons since the flood")):
        with pytest.raises(bw.BadInput, match="time"):
            bw.open_labels("labels.zarr", like)


@pytest.mark.parametrize("path, is_dataset", [("labels.nc", False), ("labels.zarr", True)])
def test_the_nominal_axes_of_a_bent_grid_may_get_other_values_but_no_other_order(path, is_dataset):
    zos = vortex("xh", "yh").zos
    y, x = xr.broadcast(zos.yh, zos.xh)
    static = xr.Dataset({"geolon": (x + .2 * y).assign_attrs(EAST), "geolat": (y + 2 + .2 * x).assign_attrs(NORTH)})
    zos.to_netcdf("ocean.nc")
    static.to_netcdf("static.nc")
    census(static.assign(zos=zos) if is_dataset else ["ocean.nc", "static.nc"], ssh="zos", labels=path)
    assert ((labels := bw.open_labels(path, zos).values) >= 0).any()
    for values in zos.xh % 360, zos.xh + 1, np.arange(zos.xh.size):
        np.testing.assert_array_equal(bw.open_labels(path, zos.assign_coords(xh=values)), labels)
    for like in zos.assign_coords(xh=zos.xh % 360).sortby("xh"), zos.roll(yh=1, roll_coords=True):
        with pytest.raises(bw.BadInput, match="in another order"):
            bw.open_labels(path, like)


def in_two_units():
    for day, (value, units) in enumerate([(20, "degC"), (293, "K")]):
        sea = vortex().expand_dims(time=[pd.Timestamp(2020, 1, 1 + day)])
        sea.assign(sst=xr.full_like(sea.u, value).assign_attrs(units=units)).to_netcdf(f"{day}.nc")
    return xr.open_mfdataset("?.nc")


def test_a_slice_does_not_measure_files_in_different_units():
    part = (whole := in_two_units()).sel(lon=slice(-4, 4))
    with pytest.raises(bw.BadInput, match="sst has other units in .*0.nc than in .*1.nc"):
        census(part, measure="sst")
    converted = part.assign(sst=part.sst - 273 * (whole.time > whole.time[0].values))
    assert set(census(converted, measure=["sst", "zos"]).sst_mean) == {20}
    for times, value in (slice(0, 1), 20), ([1], 293):
        assert set(census(whole.isel(time=times), measure="sst").sst_mean) == {value}


@pytest.mark.known_issue("a-masked-variable-is-measured-in-mixed-units")
def test_nor_does_a_dataset_that_was_masked():
    whole = in_two_units()
    with contextlib.suppress(bw.BadInput):
        assert census(whole.assign(sst=whole.sst.where(whole.lat < 19)), measure="sst").sst_mean.nunique() == 1
