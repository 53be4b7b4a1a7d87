"""A record that 05d6177e began from times or maps that it did not understand goes on, or is told why it cannot.

That release wrote records-of-unread-times.tar.xz. To make it again, run this file with the path of that release's
command in an empty folder, and pack the outputs.
"""

import subprocess
import sys
import tarfile
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from test_census_named_maps import arctic
from writers import ocean

import blockwork as bw

pytestmark = pytest.mark.filterwarnings("ignore")
BEGUN = 4  # snapshots


def with_times(times, **attributes):
    sea = xr.concat([ocean().isel(time=0, drop=True)] * len(times), "time")
    sea.assign_coords(time=("time", times, attributes)).to_netcdf("sea.nc")
    return "sea.nc"


def with_zarrs_dates(steps):
    group = zarr.open_group("sea.zarr", mode="w", zarr_format=2)
    for name, one in xr.load_dataset(with_times(np.datetime64("2020-01-29", "ns") + steps.astype("m8[D]"))
                                     ).variables.items():
        group.create_array(name, data=one.values, fill_value=None,
                           attributes=one.attrs | dict(_ARRAY_DIMENSIONS=one.dims))
    return "sea.zarr"


def by_cdo(steps):
    with_times(steps * 1.0, units="hours since 2019-12-31 21:00:00")
    subprocess.run(["cdo", "-s", "-O", "-a", "copy", "sea.nc", "cdo.nc"], check=True)
    return "cdo.nc"


def on_a_projection(steps):
    arctic().expand_dims(time=steps * 1.0).to_netcdf("sea.nc")
    return "sea.nc"


INPUTS = {
    "zarr": with_zarrs_dates,
    "hours": by_cdo,
    "months": lambda steps: with_times(np.where(steps < 2, 201911.5, 201999.5) + steps, units="month as %Y%m.%f"),
    "ferret": lambda steps: with_times(steps * 1.0, units="DAYS", time_origin="01-JAN-1950 00:00:00"),
    "text": lambda steps: with_times([f"2020-01-{step + 1:02}" for step in steps]),
    "noleap": lambda steps: with_times(steps * 1.0, units="days since 2020-02-22", calendar_type="NOLEAP"),
    "projection": on_a_projection,
}


@pytest.fixture
def append(tmp_path, monkeypatch):
    def append(name, steps, **options):
        return bw.census(INPUTS[name](np.array(steps)), output=f"{name}.zarr", labels=f"{name}-labels.zarr",
                         append=True, processes=1, **options)

    monkeypatch.chdir(tmp_path)
    with tarfile.open(Path(__file__).with_name("records-of-unread-times.tar.xz")) as packed:
        packed.extractall()
    return append


@pytest.mark.parametrize("name, options", [("zarr", {}), ("hours", {}), ("months", {}), ("ferret", {}), ("noleap", {}),
                                           ("text", dict(ignore_dates=True)), ("projection", dict(x="X", y="Y"))])
def test_it_goes_on_as_it_began(append, name, options):
    append(name, range(6), **options)
    catalog = append(name, [5, 6], **options)
    whole = bw.census(INPUTS[name](np.arange(7)), processes=1, **options)
    columns = ["snapshot", "id", "track", "cells", "x", "y", "area"]
    assert len(whole) >= 7
    pd.testing.assert_frame_equal(catalog[columns], whole[columns], rtol=1e-8)  # without an output, nine digits
    assert xr.load_dataset(f"{name}-labels.zarr", engine="zarr", decode_times=False).eddy.shape[0] == 7


@pytest.mark.parametrize("name, steps, said", [
    ("zarr", [0, 1, 2, 3, 400], "cannot end at their gaps"), ("hours", [0, 1, 2, 3, 400], "cannot end at their gaps"),
    ("noleap", range(8), "its times are wrong"), ("projection", range(6), "name those axes with")])
def test_unless_it_would_be_wrong(append, name, steps, said):
    with pytest.raises(bw.BadInput, match=f"{said}.*without"):
        append(name, steps)


if __name__ == "__main__":
    for name, write in INPUTS.items():
        subprocess.run([sys.argv[1], "census", write(np.arange(BEGUN)), "-o", f"{name}.zarr", "--labels",
                        f"{name}-labels.zarr", "--append"], check=True)
