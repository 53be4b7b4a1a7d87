"""Masks and measured variables are matched to the cells by what their coordinates say."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from test_census_axes import assert_is_the_cyclone, census, sea  # noqa: F401

import blockwork as bw


def sea_with_levels(levels, attrs, name="level"):
    """The last level is the surface. It has 20 degrees, and is the only one with sea."""
    data = sea().assign_coords({name: (name, levels, {"axis": "Z"} | attrs)})
    data["zos"] = (-np.exp(-(data.lat - 35.01) ** 2 - (data.lon - 38.01) ** 2)).drop_attrs(deep=False)
    plane = xr.ones_like(data.zos)
    return data.assign(temp=xr.DataArray([2, 8, 20], dims=name) * plane, wet=xr.DataArray([0, 0, 1], dims=name) * plane)


@pytest.mark.parametrize("levels, attrs", [([1, 2, 3], {"positive": "up"}), ([3, 2, 1], {"positive": "down"}),
                                           ([-50, -20, -1], {"positive": "down"}), ([50, 20, 1], {"units": "m"})])
def test_a_height_goes_with_the_level_at_the_surface(census, levels, attrs):  # noqa: F811
    found = census(sea_with_levels(levels, attrs), ssh="zos", measure="temp", mask="wet")
    assert_is_the_cyclone(found)
    assert found.temp_mean[0] == pytest.approx(20)


def test_levels_that_are_only_counted_do_not_show_the_surface(census):  # noqa: F811
    with pytest.raises(bw.BadInput, match="which level of 'temp' is the surface"):
        census(sea_with_levels([1, 2, 3], {}), ssh="zos", measure="temp")
    assert_is_the_cyclone(census(sea_with_levels([1, 2, 3], {}), ssh="zos", mask="wet"))


def test_a_map_may_be_in_several_files(census):  # noqa: F811
    floor = xr.full_like(sea().u, 4000).to_dataset(name="h")
    record = sea().expand_dims(time=pd.date_range("2020", periods=4))
    halves = record.isel(time=[0, 1]), record.isel(time=[2, 3])
    assert census(*(half.merge(floor) for half in halves), floor, measure="h").h_max.tolist() == [4000] * 4
    assert census(record, floor, floor, measure="h").h_max.tolist() == [4000] * 4
    with pytest.raises(bw.BadInput, match="'h' has 2 snapshots"):
        census(record, floor, floor.copy(data={"h": floor.h.values / 2}), measure="h")


@pytest.mark.parametrize("reverse, options", [
    (lambda wet: wet[:, ::-1].rename(y="lat", x="lon"), dict(x="x", y="y")),
    (lambda wet: wet[::-1].rename(depth="lev"), {}),
    (lambda wet: wet[:, ::-1].drop_attrs(), {})], ids=["named cells", "levels", "no units"])
def test_a_mask_that_runs_the_other_way_is_refused(census, reverse, options):  # noqa: F811
    data = sea().rename(lat="y", lon="x").expand_dims(depth=[5.0, 50, 500])
    data.depth.attrs["units"] = "m"
    with pytest.raises(bw.BadInput, match="the other way"):
        census(data, reverse(xr.ones_like(data.u).rename("wet")), mask="wet", **options)
