"""However its input is encoded, a census's catalog, labels and tracks give all three readers the input's dates."""

import itertools

import blockwork as bw
import cftime
import netCDF4
import numpy as np
import pytest
import xarray as xr
from random_datasets import Draw, assert_values, spelled
from test_census_axes import sea
from test_encodings_at_random import QUICK, SEEDS, in_a_folder_of_its_own  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore")
STEPS = 4


def write_record(draw):
    """In two files, which xarray encodes. Returns the dates."""
    calendar = draw.one("standard", "proleptic_gregorian", "noleap", "360_day", "julian", "all_leap")
    times = xr.date_range(draw.one("2000-02-27", "1999-12-30 12:00", "0101-02-27"), periods=STEPS, calendar=calendar,
                          freq=draw.one("D", "5D", "6h", "h"), use_cftime=True)
    record = sea().expand_dims(time=times)
    record["temp"] = record.u.dims, np.full(record.u.shape, 12.5), draw.one(
        {}, dict(units="degC"), dict(units="degC", valid_min=np.int16(10)))
    packing = draw.one({}, dict(dtype="f4", _FillValue=1e20), dict(dtype="i2", scale_factor=0.0005, _FillValue=-9999))
    of_time = draw.one({}, dict(units="days since 0101-01-01", dtype="f8") if times.freq != "h" else {},
                       dict(units="hours since 1950-01-01", dtype="i4"), dict(units="seconds since 1900-1-1 6:00"))
    for number, ends in enumerate(itertools.pairwise([0, draw.one(1, 2, 3), STEPS])):
        record.isel(time=slice(*ends)).to_netcdf(f"sea{number}.nc", encoding={
            "time": dict(of_time), **{name: dict(packing) for name in record}})
    return times


def read_by_all(path, name):
    """The numbers of a variable, on which the readers must agree."""
    numbers = xr.load_dataset(path, decode_times=False, decode_timedelta=False)[name]
    others = [bw.open(path).in_file(name).astype("f8").values]
    if path.endswith(".nc"):
        with netCDF4.Dataset(path) as file:
            others.append(np.ma.filled(file[name][...].astype(float), np.nan))
    for other in others:
        assert_values(other, numbers.values.astype(float), 0, f"{name} in {path}")
    return numbers


def check_output(path, dates, temperatures):
    variables = {name: read_by_all(path, name) for name in xr.load_dataset(path, decode_cf=False).variables}
    for name, meant in dates.items():
        one = variables[name]
        assert spelled(cftime.num2date(one.values, one.units, one.attrs.get("calendar", "standard"))) == spelled(meant)
        assert spelled(xr.load_dataset(path)[name]) == spelled(meant), (name, path)
    for name in temperatures:
        np.testing.assert_allclose(variables[name], 12.5, rtol=1e-6)


@pytest.mark.parametrize("seed", SEEDS[::2])
def test_the_census_and_its_tracks(seed):
    draw = Draw(seed)
    times = write_record(draw)
    catalog, labels = ("eddies" + draw.one(".nc", ".zarr")), "labels" + draw.one(".nc", ".zarr")
    for files in draw.one(["sea?.nc"], ["sea0.nc", "sea?.nc"]):
        bw.census(files, output=catalog, labels=labels, measure="temp", threshold=-2e-11, append=True, **QUICK)
    bw.tracks(catalog, "tracks.nc", **QUICK).close()
    check_output(labels, {"time": times}, [])
    check_output(catalog, {"time": times}, ["temp_mean"])
    check_output("tracks.nc", {"time": times, "birth": times[:1], "death": times[-1:]}, ["temp_mean"])
