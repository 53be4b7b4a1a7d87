"""`combine="mean"` weights each block by the cells that its mean has used, or refuses."""

import contextlib

import blockwork as bw
import numpy as np
import pytest
import xarray as xr
from changing_input import in_a_folder_of_its_own  # noqa: F401


def with_early_ice():
    sst = xr.DataArray(np.arange(40.)[:, None, None] + np.random.default_rng(0).random((40, 9, 4)),
                       {"time": range(40), "lat": np.linspace(-80, 80, 9), "lon": range(4)})
    return sst.where((sst.lat < 55) | (sst.time >= 2))


def mean_by_blocks(function, count):
    return bw.apply(function, with_early_ice(), whole="lat", combine="nanmean", blocks={"time": count}, processes=2)


@pytest.mark.parametrize("count", [40, 20, 7])
@pytest.mark.parametrize("mean", [lambda s: s.mean("time"), lambda s: s.mean(["time", "lon"]), lambda s: s.mean()])
def test_gaps_count_only_where_the_mean_has_them(mean, count):
    xr.testing.assert_allclose(mean_by_blocks(mean, count), mean(with_early_ice()))


@pytest.mark.parametrize("count", [40, 20])
@pytest.mark.parametrize("mean", [lambda s: s.sel(lat=slice(20, 40)).mean(), lambda s: s.mean("lat").mean("time")])
def test_another_mean_is_refused_although_the_gaps_change_only_between_blocks(mean, count):
    with pytest.raises(bw.BadInput, match="combine a sum and a count"):
        mean_by_blocks(mean, count)


@pytest.mark.parametrize("count", [40, 20, 7])
@pytest.mark.parametrize("change", [lambda s: s.sel(lat=slice(20, 40)), lambda s: s.sortby("lat", ascending=False),
                                    lambda s: s.assign_coords(lat=-s.lat)], ids=["cut", "sorted", "relabelled"])
def test_a_function_may_change_a_dimension_only_if_the_gaps_stay_put(change, count):
    def mean(cells):
        return change(cells).mean("time")

    with pytest.raises(bw.BadInput, match="relabel lat before the call"):
        mean_by_blocks(mean, count)
    arguments = dict(whole="lat", combine="nanmean", blocks={"time": count}, processes=2)
    sst = with_early_ice()
    xr.testing.assert_allclose(bw.apply(lambda cells: cells.mean("time"), change(sst), **arguments), mean(sst))
    with_land = sst.where((sst.lat < 55) & ((sst.lat != 20) | (sst.lon > 0)))
    xr.testing.assert_allclose(bw.apply(mean, with_land, **arguments), mean(with_land))


def seasons():
    return xr.DataArray(np.sin(np.arange(1200) / 7)[:, None, None] + np.arange(12.).reshape(3, 4),
                        {"time": range(1200), "depth": range(3), "x": range(4)})


SELECTIONS = {
    "from a day on": lambda s, day: s.where(s.time >= day),
    "until a day": lambda s, day: s.sel(time=slice(None, day)),
    "a flag that is steady": lambda s, day: (0 * s + (s.time < 960)).where(s.time >= day),
    "one level": lambda s, day: s.isel(depth=0),
}


@pytest.mark.parametrize("day", [725, 760, 850, 950])
@pytest.mark.parametrize("name", SELECTIONS)
def test_a_function_that_leaves_out_some_days_of_a_block_is_refused_and_the_remedy_works(name, day):
    sst, select = seasons(), SELECTIONS[name]
    sst = sst.where((sst.depth > 0) | (sst.time >= day)) if name == "one level" else sst
    arguments = dict(combine="nanmean", blocks={"time": 5}, processes=2)
    with pytest.raises(bw.BadInput, match="combine a sum and a count"):
        bw.apply(lambda s: select(s, day).mean("time"), sst, **arguments)
    xr.testing.assert_allclose(bw.apply(lambda s: s.mean("time"), select(sst, day), **arguments),
                               select(sst, day).mean("time"))


def test_so_is_one_that_takes_more_cells_from_one_block_on():
    sst = xr.DataArray(np.arange(1200.)[:, None] + np.arange(4), {"time": range(1200), "x": range(4)})
    with pytest.raises(bw.BadInput, match="combine a sum and a count"):
        bw.apply(lambda s: s.where((s.time >= 900) | (s.x == 0)).mean(), sst, combine="mean", blocks={"time": 4},
                 processes=2)


def test_but_it_may_leave_out_whole_blocks():
    def mean(cells):
        return cells.where(cells.time >= 900).mean("time")

    sst = xr.DataArray(np.arange(1200.), {"time": range(1200)})
    xr.testing.assert_allclose(bw.apply(mean, sst, combine="nanmean", blocks={"time": 4}, processes=2), mean(sst))


def with_winter_ice():
    season = 3 - 6 * np.cos(np.arange(49) / 49 * 2 * np.pi - .7)
    sst = xr.DataArray(season[:, None] + np.random.default_rng(0).normal(0, .3, (49, 8)), dims=("time", "x"), name="s")
    return sst.where(sst > -1.8)


@pytest.mark.parametrize("count", [4, 13])
@pytest.mark.parametrize("is_dataset", [False, True])
def test_a_frequency_is_not_weighted_by_gaps_that_it_counts(is_dataset, count):
    sst = with_winter_ice().to_dataset() if is_dataset else with_winter_ice()
    arguments = dict(combine="nanmean", blocks={"time": count}, processes=2)
    with pytest.raises(bw.BadInput, match="compare or fill before the call"):
        bw.apply(lambda s: (s > 8).mean("time"), sst, **arguments)
    xr.testing.assert_allclose(bw.apply(lambda s: s.mean("time"), sst > 8, **arguments), (sst > 8).mean("time"))


@pytest.mark.parametrize("count", [4, 49])
@pytest.mark.parametrize("mean", [lambda s: (s > 28).mean("time"), lambda s: s.mean().fillna(0),
                                  lambda s: (s > 8).where(s.notnull()).mean("time")])
def test_that_refuses_no_mean_which_skips_the_gaps_or_is_the_same_either_way(mean, count):
    sst = with_winter_ice()
    sst[:, 0] = np.arange(49) / 4
    xr.testing.assert_allclose(bw.apply(mean, sst, whole="x", combine="nanmean", blocks={"time": count}, processes=2),
                               mean(sst))


@pytest.mark.known_issue("a-frequency-with-masked-land-is-weighted-by-gaps")
def test_nor_is_a_frequency_whose_land_the_function_masks_again():
    def frequency(s):
        return (s > 8).mean("time").where(s.notnull().any("time"))

    with contextlib.suppress(bw.BadInput):
        result = bw.apply(frequency, with_winter_ice(), combine="mean", blocks={"time": 4}, processes=2)
        xr.testing.assert_allclose(result, frequency(with_winter_ice()))
