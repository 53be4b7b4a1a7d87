"""`by` takes what xarray's `groupby` takes."""

import numpy as np
import pytest
import xarray as xr
from changing_input import in_a_folder_of_its_own  # noqa: F401
from xarray.groupers import BinGrouper, SeasonGrouper, UniqueGrouper

import blockwork as bw


def ocean():
    random = np.random.default_rng(0)
    return xr.Dataset({"sst": (("lat", "time", "lon"), random.random((4, 30, 5))),
                       "basin": (("lat", "lon"), np.arange(20).reshape(4, 5) % 3)},
                      {"time": xr.date_range("2001", periods=30, freq="MS")})


def check(data, by, output, how="mean"):
    with xr.set_options(use_flox=False):
        expected = getattr(data.groupby(by(data)), how)()
    result = bw.reduce(data, how, by=by(data), output=output, blocks={"time": 4, "lat": 2}, processes=2)
    xr.testing.assert_allclose(result, expected)


@pytest.mark.parametrize("output", [None, "out.nc"])
@pytest.mark.parametrize("by", [lambda data: data.basin, lambda data: data.basin // 2,
                                lambda data: {"basin": BinGrouper([-1, 0, 5])}])
def test_a_dataset_is_grouped_by_its_own_variable(by, output):
    check(ocean(), by, output)


@pytest.mark.parametrize("how, output", [("mean", None), ("count", None), ("median", "out.nc")])
def test_seasons_may_share_a_month(how, output):
    for data in ocean(), ocean().sst:
        check(data, lambda data: {"time": SeasonGrouper(["DJFM", "MAMJ", "JJAS", "SOND"])}, output, how)


@pytest.mark.parametrize("output", [None, "out.zarr"])
def test_a_variable_without_the_reduced_dimension_gains_no_quantiles(output):
    result = bw.reduce(ocean(), "quantile", "time", q=[0.1, 0.9], output=output, processes=2)
    xr.testing.assert_allclose(result, ocean().quantile([0.1, 0.9], "time"))


def test_a_part_of_the_dates_of_each_cell_gives_its_own_name_to_the_groups():
    times = xr.date_range("2001", periods=24, freq="20D").values.reshape(8, 3)
    sst = xr.DataArray(np.arange(24.).reshape(8, 3), {"time": (("scan", "x"), times)}, ("scan", "x"))
    result = bw.reduce(sst.chunk(), "mean", by={"time.month": UniqueGrouper(labels=np.arange(1, 13))}, processes=1)
    xr.testing.assert_allclose(result, sst.groupby("time.month").mean())


def test_two_maps_count_0_in_a_group_that_has_only_gaps():
    maps = {"basin": ("x", [0, 0, 1, 1]), "zone": ("x", [0, 1, 0, 0])}
    sst = xr.DataArray([[np.nan, 1, 1, 1], [1, 1, 1, 1]], maps, ("time", "x"))
    with xr.set_options(use_flox=False):
        expected = sst.groupby(["basin", "zone"]).count()
    xr.testing.assert_equal(result := bw.reduce(sst, "count", by=["basin", "zone"], processes=1), expected)
    assert result[0, 0, 0] == 0
