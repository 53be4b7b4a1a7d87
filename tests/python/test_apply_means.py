"""`combine="mean"` weights each block by the cells that its mean has used, or refuses."""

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
@pytest.mark.parametrize("mean", [lambda s: s.sel(lat=slice(20, 40)).mean("time"),
                                  lambda s: s.sel(lat=slice(40, 60)).mean(["time", "lon"]),
                                  lambda s: s.sortby("lat", ascending=False).mean("time"), lambda s: s.mean()])
def test_gaps_count_only_where_the_mean_has_them(mean, count):
    xr.testing.assert_allclose(mean_by_blocks(mean, count), mean(with_early_ice()))


@pytest.mark.parametrize("count", [40, 20])
@pytest.mark.parametrize("mean", [lambda s: s.sel(lat=slice(20, 40)).mean(), lambda s: s.mean("lat").mean("time")])
def test_another_mean_is_refused_although_the_gaps_change_only_between_blocks(mean, count):
    with pytest.raises(bw.BadInput, match="combine a sum and a count"):
        mean_by_blocks(mean, count)
