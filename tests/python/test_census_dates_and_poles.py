"""A Dataset's dates and rotated pole count alike, whether it is lazy, loaded or sliced."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import blockwork as bw
from blockwork._eddies._census_in_place import files_of

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")

WITH_A_GAP = pd.to_datetime(["2020-01-01", "2020-01-02", "2020-01-03", "2021-01-01"])


@pytest.fixture(autouse=True)
def in_tmp_path(monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)


def steady_vortex(x="lon", y="lat"):
    xs, ys = np.arange(-5, 5.1, .25), np.arange(10, 20.1, .25)
    dx, dy = np.meshgrid(xs, ys - 15)
    bell = np.exp(-(dx**2 + dy**2) / 2) * np.ones((4, 1, 1))
    return xr.Dataset({name: (("time", y, x), cells, {"units": "m/s"})
                       for name, cells in [("u", -dy * bell), ("v", dx * bell)]},
                      {x: (x, xs, {"units": "degrees_east"}), y: (y, ys, {"units": "degrees_north"})})


def census(dataset):
    return bw.census(dataset, threshold=-2e-11, processes=1)


def assert_has_the_gap(catalog):
    assert list(catalog.get("date", [])) == list(WITH_A_GAP)
    assert catalog.track.nunique() == 2


@pytest.mark.parametrize("stored", [{}, {"date": ("time", pd.date_range("2000", periods=4))}])
def test_dates_that_the_script_puts_beside_the_axis_count(stored):
    steady_vortex().assign_coords(stored).to_netcdf("run.nc")
    assert_has_the_gap(census(xr.open_dataset("run.nc").assign_coords(date=("time", WITH_A_GAP))))


@pytest.mark.parametrize("opener", [xr.open_dataset, xr.load_dataset])
def test_also_beside_a_plain_variable_with_other_dates(opener):
    steady_vortex().assign(ocean_time=("time", pd.date_range("1900", periods=4))).to_netcdf("run.nc")
    assert_has_the_gap(census(opener("run.nc").assign_coords(date=("time", WITH_A_GAP))))


def test_so_does_a_pole_that_it_corrects():
    ocean = steady_vortex("rlon", "rlat").assign_coords(time=WITH_A_GAP)
    ocean.rlon.attrs = dict(units="degrees", standard_name="grid_longitude")
    ocean.rlat.attrs = dict(units="degrees", standard_name="grid_latitude")
    ocean.u.attrs["grid_mapping"] = ocean.v.attrs["grid_mapping"] = "pole"
    ocean["pole"] = (), 0, dict(grid_mapping_name="rotated_latitude_longitude", grid_north_pole_latitude=40.,
                                grid_north_pole_longitude=170.)
    ocean.to_netcdf("run.nc")
    opened = xr.open_dataset("run.nc")
    assert files_of(opened, set())
    opened.pole.attrs["grid_north_pole_longitude"] = -170.
    assert census(opened).x.iloc[0] == pytest.approx(10, abs=.1)


@pytest.mark.parametrize("derive", [xr.Dataset.load, lambda ocean: ocean.sel(lon=slice(-4, 4))])
def test_dates_in_a_plain_variable_are_kept(derive):
    steady_vortex().assign(ocean_time=("time", WITH_A_GAP)).to_netcdf("run.nc")
    assert_has_the_gap(census(derive(xr.open_dataset("run.nc"))))


@pytest.mark.parametrize("name, dims, is_time", [("ocean_time", (), True), ("time", ("time",), True),
                                                 ("dstart", (), False)])
def test_a_lone_map_has_the_date_that_its_file_gives_it(name, dims, is_time):
    date = WITH_A_GAP.values[:1].reshape([1] * len(dims))
    steady_vortex().isel(time=0).assign({name: (dims, date)}).to_netcdf("day.nc")
    catalog = census(xr.load_dataset("day.nc"))
    assert ("date" in catalog) == is_time
    pd.testing.assert_frame_equal(catalog, census("day.nc"))


def test_unchanged_files_with_such_dates_are_read_where_they_lie():
    ocean = steady_vortex().assign_coords(ocean_time=("time", WITH_A_GAP))
    for number, part in enumerate([[0, 1], [2, 3]]):
        ocean.isel(time=part).to_netcdf(f"{number}.nc")
    joined = xr.open_mfdataset("?.nc", combine="nested", concat_dim="time")
    assert len(files_of(joined, set())) == 2
    assert not files_of(joined.assign_coords(ocean_time=("time", WITH_A_GAP[[0, 1, 2, 2]])), set())
