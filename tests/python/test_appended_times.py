"""An append gives the times the unit and the gaps that a run over all files would."""

import netCDF4
import numpy as np
import pytest
import xarray as xr
from oceans import swirls
from test_census_append import FORMATS, Record

import blockwork as bw


def days_and_then_hours(jobs, table, field):
    record = Record(jobs, table, field, shape=(6, 1, 30, 40))
    for hour in 3, 4, 5:
        with netCDF4.Dataset(record.files[hour], "a") as file:
            file["time"].units, file["time"][:] = "hours since 2001-01-04", hour + 1
    for day in 0, 1, 2:
        with netCDF4.Dataset(record.files[day], "a") as file:
            file["time"].units, file["time"][:] = "days since 1950-01-01", 18628 + day
    return record


@pytest.mark.parametrize("table, field", FORMATS)
def test_the_earlier_times_are_counted_anew(jobs, table, field):
    record = days_and_then_hours(jobs, table, field)
    for first, end in (0, 3), (2, 4), (3, 5), (0, 6):
        record.run(first, end)
    record.assert_reaches(6)
    assert (record.read()[2].time - 18628 * 24).values.tolist() == [0, 24, 48, 76, 77, 78]


@pytest.mark.parametrize("resumes", [False, True])
def test_also_if_a_killed_append_has_changed_the_unit_of_only_some_outputs(jobs, resumes):
    record = days_and_then_hours(jobs, "nc", "nc")
    record.run(0, 3, faults="")
    killed = record.start(2, 5, faults="DRAFT_DIE_AT_EXCHANGE=2")
    assert killed.wait() < 0
    catalog, _, labels = record.read()
    assert catalog.time.units != labels.time.units
    (jobs.resume(killed) if resumes else record.start(2, 5)).outcome()
    record.assert_reaches(5)


def test_and_if_only_the_catalogs_rows_have_its_dates(jobs):
    record = Record(jobs, "nc", shape=(151, 1, 16, 24))
    record.words = lambda first, end: ["census", *record.files[first:end], "-o eddies.nc"]
    for day, path in enumerate(record.files):
        with netCDF4.Dataset(path, "a") as file:
            units, time = ("days", 18628 + day + day * day % 7 / 8) if day < 150 else ("hours", 18779 * 24 + 1)
            file["time"].units, file["time"][:] = f"{units} since 1950-01-01", time
    record.run(0, 150)
    record.run(1, 151)
    assert xr.load_dataset(jobs.folder / "eddies.nc", decode_times=False).time.max() == 18779 * 24 + 1


def test_and_in_the_full_chunks_of_a_store(tmp_path):
    noise = np.random.default_rng(0).normal(0, .1, (2, 3, 700, 900)).astype("f4")
    times = np.array(["2020-01-01", "2020-01-02", "2020-01-03T01"], "M8[ns]")
    sea = xr.Dataset({name: (("time", "lat", "lon"), cells) for name, cells in zip("uv", noise)},
                     {"time": times, "lat": ("lat", np.linspace(10, 45, 700), {"units": "degrees_north"}),
                      "lon": ("lon", np.linspace(0, 45, 900), {"units": "degrees_east"})})
    for name, part in ("a", slice(2)), ("b", slice(2, 3)):
        sea.isel(time=part).to_netcdf(tmp_path / f"{name}.nc")
        bw.census(str(tmp_path / "?.nc"), output=tmp_path / "out.zarr", append=True, smooth=0, min_cells=1, sigma=.01,
                  processes=2)
    stored = xr.load_dataset(tmp_path / "out.zarr", decode_times=False)
    assert (stored.snapshot < 1).sum() < 1 << 17 < (stored.snapshot < 2).sum()
    np.testing.assert_array_equal(stored.time, np.array([0, 24, 49])[stored.snapshot])


@pytest.mark.parametrize("ends", [(7, 8, 9, 10), (10,)])
def test_a_record_goes_on_from_its_last_snapshot_after_a_gap(jobs, ends):
    record = Record(jobs, shape=(10, 1, 30, 40), days=[*range(7), 13, 15, 16])
    record.run(0, 6)
    for had, end in zip((6, *ends), ends):
        record.run(had - 1, end)
    record.assert_reaches(10)


def test_labels_line_up_with_dates_from_an_early_epoch(tmp_path):
    with netCDF4.Dataset(swirls((2, 1, 16, 24)).write(tmp_path / "ocean.nc"), "a") as file:
        file["time"].setncatts(dict(units="days since 1-1-1 00:00:0.0", calendar="standard"))
        file["time"][:] = [737426, 737427]
    eddies = bw.census(tmp_path / "ocean.nc", labels=tmp_path / "labels.nc", processes=1)
    like = xr.load_dataset(tmp_path / "ocean.nc").u[1:]
    assert like.time.dtype.kind == "M"
    assert (bw.open_labels(tmp_path / "labels.nc", like) >= 0).sum() == eddies.query("snapshot == 1").cells.sum() > 0
