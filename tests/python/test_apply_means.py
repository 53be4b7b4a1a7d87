"""`apply` does not merge means, whose weights it cannot know. Both remedies that it names give xarray's answer."""

import blockwork as bw
import numpy as np
import pytest
import xarray as xr
from changing_input import in_a_folder_of_its_own  # noqa: F401


def with_early_ice():
    sst = xr.DataArray(np.arange(40.)[:, None, None] + np.random.default_rng(0).random((40, 9, 4)),
                       {"time": range(40), "lat": np.linspace(-80, 80, 9), "lon": range(4)})
    return sst.where((sst.lat < 55) | (sst.time >= 2))


def seasons():
    return xr.DataArray(np.sin(np.arange(1200) / 7)[:, None, None] + np.arange(12.).reshape(3, 4),
                        {"time": range(1200), "depth": range(3), "x": range(4)})


def with_winter_ice():
    season = 3 - 6 * np.cos(np.arange(49) / 49 * 2 * np.pi - .7)
    sst = xr.DataArray(season[:, None] + np.random.default_rng(0).normal(0, .3, (49, 8)), dims=("time", "x"), name="s")
    return sst.where(sst > -1.8)


def check_mean(field, values, dims, count, **arguments):
    """Of `values(field)`, and returns it."""
    def sum_and_count(block):
        x = values(block)
        return xr.Dataset({"sum": x.sum(dims), "count": x.count(dims)})

    arguments |= dict(blocks={"time": count}, processes=2)
    for how in "mean", "nanmean":
        with pytest.raises(bw.BadInput, match='"sum": x.sum.*"count": x.count.*combine="sum".*bw.reduce'):
            bw.apply(lambda block: values(block).mean(dims), field, combine=how, **arguments)
    right = values(field).mean(dims)
    totals = bw.apply(sum_and_count, field, combine="sum", **arguments)
    xr.testing.assert_allclose(mean := totals["sum"] / totals["count"], right)
    xr.testing.assert_allclose(bw.reduce(values(field), "mean", dims, processes=1), right)
    return mean


WITH_ICE = {
    "in time": (lambda s: s, "time"),
    "in time and along a row": (lambda s: s, ["time", "lon"]),
    "of all": (lambda s: s, ...),
    "of a box": (lambda s: s.sel(lat=slice(20, 40)), ...),
    "of means": (lambda s: s.mean("lat"), "time"),
    "cut": (lambda s: s.sel(lat=slice(20, 40)), "time"),
    "sorted": (lambda s: s.sortby("lat", ascending=False), "time"),
    "relabelled": (lambda s: s.assign_coords(lat=-s.lat), "time"),
}


@pytest.mark.parametrize("count", [40, 7])
@pytest.mark.parametrize("name", WITH_ICE)
def test_gaps_count_only_where_the_mean_has_them(name, count):
    check_mean(with_early_ice(), *WITH_ICE[name], count, whole="lat")


SELECTIONS = {
    "from a day on": lambda s, day: s.where(s.time >= day),
    "until a day": lambda s, day: s.sel(time=slice(None, day)),
    "a flag that is steady": lambda s, day: (0 * s + (s.time < 960)).where(s.time >= day),
    "a week of a steady flag": lambda s, day: (0 * s + (s.time < 960)).where((s.time < day) | (s.time > day + 6)),
    "one level": lambda s, day: s.isel(depth=0),
    "more cells from a day on": lambda s, day: s.where((s.time >= day) | (s.x == 0)),
}


@pytest.mark.parametrize("day", [720, 850])  # The first begins a block.
@pytest.mark.parametrize("name", SELECTIONS)
def test_a_function_may_leave_out_some_days(name, day):
    sst = seasons()
    sst = sst.where((sst.depth > 0) | (sst.time >= day)) if name == "one level" else sst
    check_mean(sst, lambda s: SELECTIONS[name](s, day), ... if name.startswith("more") else "time", 5)


@pytest.mark.parametrize("count", [4, 49])
@pytest.mark.parametrize("values", [lambda s: s > 8, lambda s: s > 28, lambda s: (s > 8).where(s.notnull())])
def test_a_frequency_is_not_weighted_by_gaps_that_it_counts(values, count):
    check_mean(with_winter_ice(), values, "time", count)


def test_nor_is_a_frequency_whose_land_the_function_masks_again():
    def frequency(s):
        return (s > 8).mean("time").where(s.notnull().any("time"))

    (sst := with_winter_ice())[:, 0] = np.nan
    with pytest.raises(bw.BadInput, match="bw.reduce"):
        bw.apply(frequency, sst, combine="mean", blocks={"time": 4}, processes=2)
    mean = check_mean(sst, lambda s: s > 8, "time", 4)
    xr.testing.assert_allclose(mean.where(bw.reduce(sst, "count", "time", processes=1) > 0), frequency(sst))
