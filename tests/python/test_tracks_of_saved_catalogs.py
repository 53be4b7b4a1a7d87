"""A catalog that another program has saved again gives the same tracks, or a refusal that names the cause."""

import csv
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from test_census_axes import sea

import blockwork as bw

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def write_catalog(path):
    record = xr.concat([sea(centre=38 + day / 4) for day in range(3)],
                       pd.date_range("2020-01-20", periods=3, name="time"))
    bw.census(record, output=path, processes=1, threshold=-2e-11)
    return path


def assert_has_the_track(path):
    bw.tracks(path, "tracks.nc", processes=1)
    tracks = xr.load_dataset("tracks.nc")
    np.testing.assert_allclose(tracks.x, [38, 38.25, 38.5], atol=0.05)
    assert tracks.time.dt.day.values.tolist() == [20, 21, 22] and tracks.distance.size == 1


def test_packed_columns_are_unpacked_once():
    packing = {"x": {"dtype": "i2", "scale_factor": 0.01, "_FillValue": -32768}}
    xr.load_dataset(write_catalog("eddies.nc")).to_netcdf("again.nc", encoding=packing)
    assert_has_the_track("again.nc")


def test_an_atlas_has_metres_whatever_the_catalog_has():
    catalog = xr.load_dataset(write_catalog("eddies.nc"))
    catalog.assign(radius=(catalog.radius / 1e3).assign_attrs(units="km"),
                   area=(catalog.area / 1e6).assign_attrs(units="km^2")).to_netcdf("again.nc")
    atlas = bw.tracks("again.nc", "atlas.nc", format="py-eddy-tracker", processes=1)
    np.testing.assert_allclose([atlas.effective_radius, atlas.effective_area], [catalog.radius, catalog.area])
    catalog.assign(area=catalog.area.assign_attrs(units="ha")).to_netcdf("other.nc")
    with pytest.raises(bw.BadInput, match="area in unknown units"):
        bw.tracks("other.nc", "atlas.nc", format="py-eddy-tracker", processes=1)


def test_ids_may_have_become_real_numbers():
    catalog = xr.load_dataset(write_catalog("eddies.nc"))
    catalog.where(catalog.cells > 1, drop=True).to_netcdf("again.nc")
    assert_has_the_track("again.nc")


@pytest.mark.parametrize("form, end", [({"encoding": "utf-8-sig"}, b""), ({"quoting": csv.QUOTE_ALL}, b""),
                                       ({}, b"\r\n\n")])
def test_a_csv_may_have_a_byte_order_mark_quotes_or_blank_last_lines(form, end):
    pd.read_csv(write_catalog("eddies.csv")).to_csv(path := Path("again.csv"), index=False, **form)
    path.write_bytes(path.read_bytes() + end)
    assert_has_the_track(path)


def test_or_ids_that_are_reals_and_empty_rows_among_the_others():
    catalog = pd.read_csv(write_catalog("eddies.csv")).astype(dict.fromkeys(["id", "track", "snapshot"], float))
    lines = zip(catalog.to_csv(index=False).splitlines(), ["", " ", ",,,", "\r"])
    Path("again.csv").write_text("".join(f"{line}\n{blank}\n" for line, blank in lines))
    assert_has_the_track("again.csv")


@pytest.mark.parametrize("form, message", [({"date_format": "%m/%d/%Y %H:%M"}, "save dates as in"),
                                           ({"sep": ";"}, "with commas")])
def test_what_a_spreadsheet_has_changed_is_named(form, message):
    pd.read_csv(write_catalog("eddies.csv"), parse_dates=["date"]).to_csv("again.csv", index=False, **form)
    with pytest.raises(bw.BadInput, match=message):
        bw.tracks("again.csv", "tracks.nc", processes=1)
