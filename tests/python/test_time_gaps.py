"""Tracks end at the gaps in time, however the times are given."""

import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr

import blockwork as bw

DAYS = np.array([0, 1, 2, 7, 8, 9, 15, 16])  # a step of five is no gap, and one of six is
STARTS = [0] * 6 + [6] * 2
DATES = pd.Timestamp("2020-08-20") + pd.to_timedelta(DAYS, "D")


def warm(coords, dim="time"):
    return xr.DataArray(np.full((len(DAYS), 2), 30.0), coords, (dim, "x"), name="sst")


def starts(field, dim="time", **options):
    """For each snapshot, the first of its track."""
    return (bw.label(field, above=28, track=dim, processes=1, **options).track // 2).tolist()


@pytest.mark.parametrize("times, expected", [
    (DATES, STARTS), (DATES - DATES[0], STARTS), (DATES.to_period("D"), STARTS), (DAYS / 24, STARTS), (-DAYS, STARTS),
    (xr.date_range("0001-02-20", periods=17, calendar="360_day", use_cftime=True)[DAYS], STARTS),
    (DATES.strftime("%Y%m%d").astype(int), [0] * 8), (list("abcdefgh"), [0] * 8)])
def test_any_kind_of_coordinate(times, expected):
    assert starts(warm({"time": times})) == expected


def test_dates_beside_an_index():
    assert starts(warm({"record": np.arange(8), "date": ("record", DATES)}, "record"), "record") == STARTS


@pytest.mark.parametrize("blocks", [1, 3, 4, 8])
def test_any_blocks(blocks):
    assert starts(warm({"time": DATES}), blocks={"time": blocks}) == STARTS


def test_files_with_their_own_epochs_and_parts_of_them(tmp_path):
    field = warm({"time": DATES})
    paths = [tmp_path / name for name in ("a.nc", "b.nc", "whole.nc")]
    for path, part in zip(paths, (field[:6], field[6:], field)):
        part.to_netcdf(path)
    assert starts(bw.open(paths[:2], "sst")) == STARTS
    assert starts(bw.open(paths[:2], "sst")[3:]) == [0, 0, 0, 3, 3]
    with netCDF4.Dataset(paths[2]) as file:
        assert starts(file["sst"]) == STARTS


def test_a_step_of_a_job(run):
    field = warm({"time": DATES})
    job = bw.Job.like(field)
    job.load(field)
    answers = [job.label(cells, above=28, track="time") for cells in (field, None)]
    result = run(job, machines=1, processes=1)
    assert [(result.get(one).track // 2).tolist() for one in answers] == [STARTS] * 2
