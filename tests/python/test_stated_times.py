"""In whatever way a file states its times, they give its dates and its gaps, or the census says why not."""

import re

import cftime
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from writers import DAYS, ocean

import blockwork as bw

pytestmark = pytest.mark.filterwarnings("ignore")
DATES = np.datetime64("2020-01-01") + DAYS.astype("m8[D]")


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def census(source, **options):
    return bw.census(source, processes=1, threshold=-2e-11, **options)


def dates_in(catalog):
    return [re.sub(" ", "T", str(date))[:19].removesuffix("T00:00:00") for date in catalog.date.unique()]


def write(times, path="sea.nc", **attrs):
    ocean().isel(time=slice(len(times))).assign_coords(time=("time", times, attrs)).to_netcdf(path)
    return path


def store(times, version=2, path="sea.zarr", **attrs):
    group = zarr.open_group(path, mode="w", zarr_format=version)
    for name, one in ocean().isel(time=slice(len(times))).variables.items():
        values, own = (times, attrs) if name == "time" else (one.values, one.attrs)
        names = dict(dimension_names=one.dims) if version == 3 else {}
        group.create_array(name, data=values, attributes=own | dict(_ARRAY_DIMENSIONS=one.dims),
                           chunks=(1, *one.shape[1:]), **names,
                           **({} if name == "time" else dict(fill_value=np.nan)))
    return path


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("dtype", ["M8[ns]", "M8[us]", "M8[10s]", ">M8[m]", "M8[W]", "M8[M]", ">M8[3M]", "M8[Y]"])
def test_zarrs_own_dates(version, dtype):
    step = 1 if re.search("[WMY]]", dtype) else 60 * 10 ** 9 if "ns" in dtype else 10 ** 6
    times = (np.array([0, 1, 2, 3, 30]) * step).astype(dtype)
    catalog = census(store(times, version))
    assert list(pd.to_datetime(catalog.date.unique())) == list(pd.to_datetime(times.astype("M8[s]")))
    assert catalog.track.nunique() == 4


@pytest.mark.parametrize("version", [2, 3])
def test_so_they_are_in_a_dataset_and_between_stores(version):
    data = xr.open_zarr(store(DATES.astype("M8[ns]"), version), consolidated=False)
    for one in data, data.isel(lon=slice(70)), data.compute():
        catalog = census(one)
        assert dates_in(catalog) == list(map(str, DATES)) and catalog.track.nunique() == 4
    paths = store(DATES[:2], version, "early.zarr"), store(DATES[2:].astype("M8[s]"), version, "late.zarr")
    assert dates_in(census(paths)) == list(map(str, DATES))
    for call in census, lambda paths: bw.open(paths, "u"):
        with pytest.raises(bw.BadInput, match="dates of 'u' fall"):
            call(paths[::-1])


@pytest.mark.parametrize("version", [2, 3])
def test_zarrs_durations_have_gaps(version):
    assert census(store(DAYS.astype("m8[D]").astype("m8[ns]"), version)).track.nunique() == 4


def test_zarrs_default_fill_value_does_not_hide_the_time_0():
    path = store(DAYS, units="days since 2020-01-01")
    assert dates_in(census(path)) == list(map(str, DATES))
    assert bw.reduce(xr.open_zarr(path, consolidated=False).u, "max", processes=1) == ocean().u.max()


@pytest.mark.parametrize("attrs, date", [
    (dict(units="days since 0001-01-01 00:00:00", calendar="THIRTY_DAY_MONTHS"), "0001-02-30"),
    (dict(units="days since 1980", calendar="360.0 days in every year"), "1980-02-30"),
    (dict(units="days since 1980-01", calendar=360), "1980-02-30"),
    (dict(units="days since 1980-01-01", calendar_type="NOLEAP"), "1980-03-01"),
    (dict(units="days", time_origin="01-JAN-1980 12:00:00"), "1980-02-29T12:00:00")])
def test_the_spellings_of_models_give_dates(attrs, date):
    path = write([59.0, 60], **attrs)
    assert dates_in(census(path, output="catalog.nc"))[0] == date
    assert xr.load_dataset("catalog.nc", use_cftime=True).time.values[0].isoformat().startswith(date)
    assert dates_in(census(xr.load_dataset(path, decode_times=False)))[0] == date
    assert len(census(path, select=f"time={date[:10]}")) == 2


def test_a_calendar_that_xarray_overlooks_counts_in_a_dataset():
    path = write([59.0, 60], units="days since 1980-01-01", calendar_type="NOLEAP")
    assert dates_in(census(xr.load_dataset(path)))[0] == "1980-03-01"


@pytest.mark.parametrize("times, attrs, last", [
    ([20010130, 20010131, 20010201.0, 20010202, 20010301.25], dict(units="day as %Y%m%d.%f"), "2001-03-01T06:00:00"),
    ([20010229, 20010230, 20010301.0, 20010302, 20010401], dict(units="day as %Y%m%d.%f", calendar="360_day"),
     "2001-04-01"),
    ([200111.5, 200112.5, 200201.5, 200202.5, 200302.5], dict(units="month as %Y%m.%f"), "2003-02-15")])
def test_cdos_absolute_times_have_dates_and_gaps(times, attrs, last):
    catalog = census(write(times, **attrs))
    assert dates_in(catalog)[-1] == last and catalog.track.nunique() == 4
    for u in bw.open("sea.nc", "u"), xr.load_dataset("sea.nc").u:
        assert bw.label(u, above=-1, track="time", processes=1).track.nunique() == 2


@pytest.mark.parametrize("form, dtype", [("%Y-%m-%d", "U"), ("%Y-%m-%d_%H:%M:%S", "S"), ("%Y-%m-%dT%H:%MZ", "O")])
def test_the_tracks_of_labels_end_at_gaps_in_dates_that_are_text(form, dtype):
    u = xr.decode_cf(ocean()).u
    u["time"] = u.time.dt.strftime(form).values.astype(dtype)
    assert bw.label(u, above=-1, track="time", processes=1).track.nunique() == 2


def test_dates_of_cftime_beside_an_axis_count():
    dates = cftime.num2date(DAYS, "days since 2020-01-01", "noleap")
    catalog = census(ocean().drop_vars("time").assign_coords(when=("time", dates)))
    assert dates_in(catalog)[-1] == "2021-02-05" and catalog.track.nunique() == 4


@pytest.mark.parametrize("times, attrs, says", [
    ([0, 1], dict(units="days since 2000-01-01", calendar="mars"), "the calendar 'mars'"),
    ([0, 1], dict(units="days since 2000-01-01", month_lengths=[30] * 12), "the calendar 'none'"),
    ([0, 1], dict(units="months since 2000-01-01"), "times in 'months since 2000-01-01' name none"),
    ([0, 1], dict(units="seconds since initialization"), "times in 'seconds since initialization' name none"),
    ([0, np.nan], dict(units="days since 2000-01-01"), "the time of snapshot 1 is missing"),
    ([-1e7, 0], dict(units="days since 2000-01-01"), "the time of snapshot 0 is out of range"),
    (["2000-01-01"], {}, "the times in 'time' are text")])
def test_the_census_says_why_it_gives_no_dates(times, attrs, says, capfd):
    assert "date" not in census(write(times, **attrs))
    assert f"sea.nc: the outputs have no dates, since {says}" in capfd.readouterr().err


@pytest.mark.parametrize("source", [
    lambda text: write(text), lambda text: store(text), lambda text: store(text, 3),
    lambda text: store(DAYS.astype("f2"), units="days since 2020-01-01"),
    lambda text: ocean().assign_coords(time=text),
    lambda text: ocean().assign_coords(time=text).to_netcdf("sea.nc", format="NETCDF3_CLASSIC") or "sea.nc",
    lambda text: [ocean().isel(time=i).assign_coords(time=text[i]).to_netcdf(f"{i}.nc") or f"{i}.nc"
                  for i in range(5)]])
def test_times_that_cannot_be_read_are_refused(source):
    source = source(DATES.astype(str))
    with pytest.raises(bw.BadInput, match="the times in 'time' .* cannot be checked.*ignore.dates"):
        census(source)
    assert len(census(source, ignore_dates=True)) == 10
