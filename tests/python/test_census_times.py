"""The times of a census are those of its input: in selections, in outputs, and when those are read again."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from test_census_axes import sea

import blockwork as bw

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")

DAYS = pd.date_range("2020-01-01", periods=8)


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def census(source="sea.nc", **options):
    return bw.census(source, processes=1, threshold=-2e-11, **options)


def write_times(times, units):
    sea().expand_dims(time=len(times)).assign_coords(time=("time", times, {"units": units})).to_netcdf("sea.nc")


@pytest.mark.parametrize("times, ends, count", [
    (np.float32(np.arange(1, 10) / 10), "0.1:0.3", 3), (np.float32(np.arange(1, 10) / 10), "0.7:0.9", 3),
    (np.arange(1, 10) * 0.1, "0.1:0.3", 3), (2458849.5 + np.arange(4), "2458849.6:", 3)])
def test_a_range_of_numbers_has_both_its_ends_and_no_more(times, ends, count):
    write_times(times, "days")
    assert len(census(select=f"time={ends}")) == count


def test_a_depth_is_selected_as_it_is_printed():
    sea().expand_dims(depth=np.float32([1, 109.72934, 130.666])).to_netcdf("sea.nc")
    assert census(select="depth=0:109.7293").bottom[0] == pytest.approx(109.72934)


def test_a_date_without_dashes_is_not_taken_for_a_number():
    sea().expand_dims(time=DAYS).to_netcdf("sea.nc")
    assert census(select="time=20200102:20200105").date.tolist() == list(DAYS[1:5])
    for ends in ":20200105", ":20190105", ":2020010512", "01-05-20:":
        with pytest.raises(bw.BadInput, match="2020-01-31"):
            census(select=f"time={ends}")


@pytest.mark.parametrize("epoch, dates", [
    ("01-01-1950", []), ("01-01-50", []), ("1950-02-30", ["1950-03-03T00:00:00"]),
    ("1950-01-01 00:61", []), ("1950-01-01 25:00", []), ("1950-01-01 00:00 +50", []),
    ("1950-01-01 0630", ["1950-01-02T06:30:00"]), ("1950-1-1 6:00:00 -1:30", ["1950-01-02T07:30:00"]),
    ("1950-01-01 00:00:00 0:00", ["1950-01-02T00:00:00"])])
def test_an_epoch_gives_its_own_dates_or_none(epoch, dates):
    write_times([1.0], f"days since {epoch}")
    assert bw.ModelGrid("sea.nc").dates == dates


def test_files_in_different_units_keep_their_dates_exactly():
    record = sea().expand_dims(time=pd.date_range("2020-01-01 23:00", periods=25, freq="h"))
    record.isel(time=[0]).to_netcdf("sea0.nc")
    record.isel(time=slice(1, None)).to_netcdf("sea1.nc")
    census("sea?.nc", output="eddies.nc", labels="labels.zarr")
    for path in "eddies.nc", "labels.zarr":
        np.testing.assert_array_equal(xr.load_dataset(path).time, record.time)


@pytest.mark.parametrize("dim, own, other", [("time", "2020-01-01", "2020-01-05"), ("depth", 5, 50)])
def test_labels_are_not_given_another_date_or_depth(dim, own, other):
    record = sea().expand_dims(time=DAYS, depth=[5.0, 50])
    census(record, select=f"{dim}={own}", labels="labels.zarr")
    labels = bw.open_labels("labels.zarr", like := record.u.sel({dim: own}))
    assert (labels >= 0).any() and labels.dims == like.dims and labels[dim] == like[dim]
    with pytest.raises(bw.BadInput, match=f"the labels' {dim}"):
        bw.open_labels("labels.zarr", record.u.sel({dim: other}))


@pytest.mark.parametrize("output", [None, "eddies.csv", "eddies.parquet", "eddies.nc"])
def test_dates_of_another_calendar_are_not_returned_as_timestamps(output):
    time = "time", [0, 1], {"units": "days since 2020-02-28", "calendar": "noleap"}
    sea().expand_dims(time=2).assign_coords(time=time).to_netcdf("sea.nc")
    assert census(output=output).date.tolist() == ["2020-02-28T00:00:00", "2020-03-01T00:00:00"]


def test_a_short_first_step_does_not_quietly_end_all_tracks():
    write_times([0, 0.1, 1, 2], "days since 2020-01-01")
    with pytest.raises(bw.BadInput, match="first step in time.*ignore_dates=True"):
        census()
    assert census(ignore_dates=True).track.nunique() == census(select="time=0.1:").track.nunique() == 1
    for u in bw.open("sea.nc", "u"), xr.load_dataset("sea.nc").u:
        with pytest.raises(bw.BadInput, match="first step in time"):
            bw.label(u, above=0.2, track="time", processes=1)


def append_in_parts(times, cuts):
    """Returns the times of the outputs, as they are stored."""
    record = sea().expand_dims(time=times)
    for number, part in enumerate(np.split(np.arange(len(times)), cuts)):
        record.isel(time=part).to_netcdf(f"sea{number}.nc")
        census("sea?.nc", output="eddies.nc", labels="labels.zarr", append=True)
    return [xr.load_dataset(path, decode_times=False)[["time"]] for path in ("eddies.nc", "labels.zarr")]


def test_hours_are_appended_exactly_to_a_lone_snapshot():
    times = pd.date_range("2020-01-01 23:00", periods=25, freq="h")
    for stored in append_in_parts(times, [1, 2]):
        np.testing.assert_array_equal(xr.decode_cf(stored).time, times)


def test_hours_are_appended_exactly_to_several_days():
    for stored in append_in_parts(DAYS[:2].append(pd.date_range(DAYS[2], periods=9, freq="h")), [2]):
        assert (stored.time == stored.time.round()).all()


def test_times_that_name_no_dates_are_announced(capfd):
    write_times([1.0], "days since 01-01-1950")
    assert "date" not in census() and "'days since 01-01-1950' name none" in capfd.readouterr().err
