"""The census gives no catalog from values that no sea has, or from input without sea."""

import subprocess

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from harness import BLOCKWORK
from test_census_axes import EAST, NORTH, SPEED, cyclone

import blockwork as bw

LON, LAT = np.arange(35, 45, 0.25), np.arange(30, 40, 0.25)
AXES = ("time", "depth", "lat", "lon")
KINDS = {"plain": {}, "in stages": dict(smooth=60), "threshold": dict(threshold=-1e-12), "centimetres": {},
         "curvilinear": {}, "staggered": dict(stagger="after"), "height": dict(ssh="u"), "x first": {}}


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def sea(kind="plain"):
    """Three days of a cyclone, on two levels unless it is a height."""
    lon, lat = np.meshgrid(LON, LAT)
    fields = {name: (AXES, np.tile(one, (3, 2, 1, 1)).astype("f4"), SPEED)
              for name, one in zip("uv", cyclone(lon, lat))}
    data = xr.Dataset(fields, {"lon": ("lon", LON, EAST), "lat": ("lat", LAT, NORTH),
                               "depth": ("depth", [5., 9], {"units": "m"}),
                               "time": pd.date_range("2020-01-01", periods=3)})
    if kind == "centimetres":
        return data.assign({name: (data[name] * 100).assign_attrs(units="cm/s") for name in "uv"})
    if kind in ("curvilinear", "staggered"):
        return data.drop_vars(["lon", "lat"]).rename(lon="i", lat="j").assign_coords(
            lon=(("j", "i"), lon + lat / 50, EAST), lat=(("j", "i"), lat, NORTH))
    if kind == "height":
        return data[["u"]].isel(depth=0, drop=True).assign(u=lambda one: one.u.assign_attrs(units="m"))
    return data


def saved(data, kind="plain", **encoding):
    """With the fill value that most models have, beside which no land is looked for in patches."""
    data = data.transpose(..., "lon", "lat") if kind == "x first" else data
    data.to_netcdf("sea.nc", encoding={name: encoding or {"_FillValue": 1e20} for name in "uv" if name in data})
    return "sea.nc"


def census(source, **options):
    return bw.census(source, **dict(processes=1, blocks=(1, 1, 2, 2), window=2) | options)


@pytest.mark.parametrize("kind", KINDS)
def test_one_cell_beyond_the_bound_is_refused_and_both_remedies_work(kind):
    data, options, unit = sea(kind), KINDS[kind], 100 if kind == "centimetres" else 1
    field = "u" if kind == "height" else "v"
    data[field].values[2, ..., 20, 39] = -499 * unit
    census(saved(data, kind), **options)
    data[field].values[2, ..., 20, 39] = -501 * unit
    said = rf"'{field}' holds {-501 * unit} in level 0 of snapshot 2 \(2020-01-03.* row 20 and column 39 .* of 501 m"
    for source in saved(data, kind), data.chunk(time=1):
        with pytest.raises(bw.BadInput, match=said):
            census(source, **options)
    census("sea.nc", land_is_marked=True, **options)
    assert len(census(data.assign({field: data[field].where(abs(data[field]) <= 100 * unit)}), **options)) > 0


@pytest.mark.parametrize("encoding", [
    dict(dtype="i2", scale_factor=0.02, _FillValue=-32768), dict(dtype="f8", _FillValue=-9.),
    dict(dtype="i4", scale_factor=1e-4, _FillValue=-1 << 31), dict(_FillValue=None)])
def test_it_is_the_speed_that_counts_however_it_is_stored(encoding):
    data = sea()
    data.u[1, 1, 0, 0] = data.v[1, 1, 0, 0] = 360
    with pytest.raises(bw.BadInput, match=r"level 1 of snapshot 1 .* column 0 \(x = 35, y = 30\).* speed of 509"):
        census(saved(data, **encoding))


def test_a_selection_is_judged_by_its_own_cells_and_they_are_named_as_in_the_file():
    data = sea()
    data.u[2, 1, 30, 31] = 1e4
    assert census(saved(data), select="y=30:37").equals(census(sea(), select="y=30:37"))
    with pytest.raises(bw.BadInput, match="level 1 of snapshot 2 .* row 30 and column 31"):
        census("sea.nc", select="time=2020-01-02:,depth=9,y=33:,x=37:44")


def test_any_value_may_lie_on_land():
    data = sea().assign(wet=lambda one: (one.lon + 0 * one.lat < 43).astype("i1").T)
    expected = census(data.assign(u=data.u.where(data.wet)))
    for name in "uv":
        data[name] = data[name].where(data.wet, -9999)
    assert len(expected) > 0 and census(saved(data), mask="wet").equals(expected)
    assert census(saved(data.assign(v=data.v.where(data.wet)))).equals(expected)


@pytest.mark.parametrize("kind", ["plain", "curvilinear"])
def test_no_option_admits_a_value_that_would_overflow_sigma(kind):
    data = sea(kind)
    data.u[0, 0, 5, 5] = 2e30
    with pytest.raises(bw.BadInput, match=r"holds 2e\+30"):
        census(saved(data), land_is_marked=True)


def test_a_sigma_that_is_not_finite_is_refused():
    data = sea()
    data.u[1, 1, 5, 5] = 1e28
    with pytest.raises(bw.BadInput, match="sigma is (nan|inf) in level 1 of snapshot 1"):
        census(saved(data), land_is_marked=True)


@pytest.mark.parametrize("kind", KINDS)
def test_input_without_sea_is_refused_but_not_a_sea_without_eddies(kind):
    data = sea(kind)
    data.u[:] = np.nan
    if kind == "staggered":
        data.v[:] = np.nan
    with pytest.raises(bw.BadInput, match="found no sea at all"):
        census(saved(data, kind), **KINDS[kind])
    data.u.values[0, ..., 7:10, 7:10] = 0 if kind == "height" else 1  # a pond, in the first window alone
    assert len(census(saved(data, kind), min_cells=20, **KINDS[kind])) == 0


@pytest.mark.parametrize("kind", ["plain", "curvilinear", "height"])
@pytest.mark.parametrize("land", [np.nan, 0])
def test_an_inverted_mask_is_refused_but_not_a_sea_at_rest(kind, land):
    data = sea(kind)
    wet = xr.ones_like(data.u[(0,) * (data.u.ndim - 2)], dtype="i1").reset_coords(drop=True)
    wet[:, 30:], wet.attrs = 0, {}
    data = data.where(wet, land).assign(wet=wet, dry=1 - wet)
    assert len(census(saved(data), mask="wet", **KINDS[kind])) > 0
    with pytest.raises(bw.BadInput, match="if the mask is inverted"):
        census("sea.nc", mask="dry", **KINDS[kind])
    for name in {"u", "v"} & set(data):
        data[name].values[..., :30] = 0
    assert len(census(saved(data), mask="wet", **KINDS[kind])) == 0


@pytest.mark.parametrize("kind", ["staggered", "in stages"])
def test_records_that_were_never_written_are_land(kind):
    data = sea(kind)
    is_written = data.time < data.time[2]
    expected = census(data.where(is_written), **KINDS[kind])
    assert census(saved(data.where(is_written, np.float32(9.96921e36))), **KINDS[kind]).equals(expected)
    with pytest.raises(bw.BadInput, match="found no sea at all"):
        census("sea.nc", select="time=2020-01-03", **KINDS[kind])


def test_days_without_sea_can_be_appended_and_a_refusal_leaves_the_outputs(tmp_path):
    def run(data, *words):
        return subprocess.run([BLOCKWORK, "census", saved(data), "-o", "eddies.csv", "--labels", "labels.nc",
                               "--processes=1", *words], capture_output=True, text=True)

    def outputs():
        return [(tmp_path / name).read_bytes() for name in ("eddies.csv", "labels.nc")]

    data = sea()
    data.u[1:] = np.nan
    assert run(data.isel(time=[0, 1])).returncode == 0
    before, fast = outputs(), data.copy(deep=True)
    fast.u[2, 0, 3, 3] = 600
    for done in run(fast), run(fast, "--append"), run(data.isel(time=[1, 2])):
        assert done.returncode == 2 and outputs() == before, done.stderr
    assert run(data.isel(time=[1, 2]), "--append").returncode == 0
    assert outputs()[0] == before[0] and xr.load_dataset("labels.nc").sizes["time"] == 3
