"""bw.histogram with several fields, weights and dimensions, against NumPy."""

import json

import numpy as np
import pytest
import xarray as xr

import blockwork as bw

EDGES = [np.array([-np.inf, -1, -0.5, -0.5, 0, 0.1, 2]), np.linspace(-2, 2, 41)]


def water():
    """Many of its values lie on an edge."""
    random = np.random.default_rng(0)
    values = random.normal(size=(3, 6, 9, 50)).round(1)
    values[random.random(values.shape) < 0.1] = np.nan
    return xr.Dataset({name: (("time", "lat", "lon"), one) for name, one in zip(["temp", "salt", "v"], values)},
                      {"lat": np.arange(9) * 10})


def by_numpy(fields, edges, weights):
    *fields, weights = (one.values.ravel() for one in xr.broadcast(*fields, weights))
    present = ~np.isnan([*fields, weights]).any(0)
    return np.histogramdd([one[present].astype("f8") for one in fields], edges, weights=weights[present])[0]


@pytest.mark.parametrize("blocks", [None, {"time": 6}, {"lat": 2, "lon": 7}])
@pytest.mark.parametrize("weights", [None, "v", "lat"])
def test_joint_bins_at_each_latitude(blocks, weights):
    data = water().assign(salt=lambda data: data.salt[0].T.astype("f4"), one=1)
    found = bw.histogram([data.temp.chunk(time=2), data.salt], EDGES, weights=weights and data[weights],
                         dim=["time", "lon"], blocks=blocks, processes=2)
    assert found.dims == ("lat", "temp_bin", "salt_bin") and found.lat.equals(data.lat)
    assert found.dtype == ("f8" if weights else "i8") and found.salt_upper.values.tolist() == EDGES[1][1:].tolist()
    for lat in range(9):
        row = data.isel(lat=lat)
        np.testing.assert_allclose(found[lat], by_numpy([row.temp, row.salt], EDGES, row[weights or "one"]), atol=1e-12)


def test_one_field_gives_what_numpy_does_unless_a_dimension_is_named():
    data = water().fillna(9)
    sums, edges = bw.histogram(data.temp, 7, (-1, 1), weights=data.v, processes=2)
    expected = np.histogram(data.temp.values, 7, (-1, 1), weights=data.v.values)
    np.testing.assert_allclose(sums, expected[0])
    np.testing.assert_array_equal(edges, expected[1])
    np.testing.assert_array_equal(bw.histogram(data.temp, edges, dim="time", blocks={"time": 2, "lon": 3}, processes=2),
                                  np.apply_along_axis(lambda one: np.histogram(one, edges)[0], 2,
                                                      data.temp.values.transpose(1, 2, 0)))


def test_a_million_bins_through_a_death(capfd):
    data, edges = water(), np.linspace(-3, 3, 1001)
    calm, found = (bw.histogram([data.temp, data.salt], edges, weights=data.v, blocks={"time": 6}, processes=1, **more)
                   for more in ({}, dict(machines=3, kill="m1@1", json=True)))
    assert json.loads(capfd.readouterr().out)["recoveries"] > 0
    xr.testing.assert_identical(found, calm)
    np.testing.assert_allclose(found, by_numpy([data.temp, data.salt], [edges] * 2, data.v), atol=1e-12)


@pytest.mark.parametrize("arguments, message", [
    (dict(bins=10), "give the edges"), (dict(bins=EDGES[:1]), "each of the 2 fields"),
    (dict(bins=[[3, 2], [0, 1]]), "cannot make bins"), (dict(bins=[[0, np.nan], [0, 1]]), "do not fall"),
    (dict(bins=EDGES, dim="depth"), "`dim` names 'depth'"), (dict(bins=10**5, range=(0, 1)), "too many")])
def test_a_mistake_is_refused_before_the_job(monkeypatch, arguments, message):
    monkeypatch.delattr(bw.Job, "run")
    with pytest.raises(bw.BadInput, match=message):
        bw.histogram([water().temp, water().salt], **arguments)
