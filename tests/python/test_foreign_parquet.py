"""A catalog that another program has saved as Parquet gives the tracks of the census's own."""

from pathlib import Path

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pytest
import xarray as xr
from harness import blockwork

DELTAS = {"id": "DELTA_BINARY_PACKED", "rotation": "DELTA_BINARY_PACKED", "snapshot": "BYTE_STREAM_SPLIT",
          "x": "BYTE_STREAM_SPLIT", "polarity": "DELTA_BYTE_ARRAY"}
WRITERS = {
    "pandas": lambda table, path: table.to_parquet(path, index=False),
    "with its index": lambda table, path: table.set_axis(table.index.values ** 2).to_parquet(path),
    "small pages": lambda table, path: table.to_parquet(
        path, compression="gzip", data_page_size=64, write_batch_size=7, row_group_size=50,
        dictionary_pagesize_limit=100, write_page_checksum=True),
    "version 2": lambda table, path: table.to_parquet(path, compression="lz4", data_page_version="2.0"),
    "no dictionary": lambda table, path: table.to_parquet(path, compression=None, use_dictionary=False),
    "deltas": lambda table, path: table.to_parquet(path, compression="zstd", use_dictionary=False,
                                                   column_encoding=DELTAS),
    "as for Spark": lambda table, path: table.to_parquet(path, use_deprecated_int96_timestamps=True, version="1.0"),
    "days": lambda table, path: table.assign(date=table.date.dt.date).to_parquet(path),
    "fastparquet": lambda table, path: table.to_parquet(path, engine="fastparquet", index=False),
    "polars": lambda table, path: pl.from_pandas(table).write_parquet(path),
    "duckdb": lambda table, path: duckdb.from_df(table).write_parquet(str(path)),
    "duckdb 2": lambda table, path: duckdb.sql(f"COPY (FROM table_) TO '{path}' (PARQUET_VERSION v2)",
                                               connection=duckdb.connect().register("table_", table)),
}


def tracks_of(catalog, *options):
    done = blockwork("tracks --processes 1", catalog, "-o", catalog.with_suffix(".nc"), *options)
    assert done.returncode == 0, done.stderr
    return xr.load_dataset(catalog.with_suffix(".nc"))


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    folder = tmp_path_factory.mktemp("catalog")
    assert blockwork("synth 12,1,128,256 -o", folder / "made.nc").returncode == 0
    sea = xr.load_dataset(folder / "made.nc", decode_times=False).drop_attrs(deep=False)
    sea.assign_coords(time=pd.date_range("2020-02-20", periods=12)).to_netcdf(folder / "sea.nc")
    done = blockwork("census --processes 1", folder / "sea.nc", "-o", folder / "all.parquet", "--dir", folder / "job")
    assert done.returncode == 0, done.stderr
    return pd.read_parquet(folder / "all.parquet"), tracks_of(folder / "all.parquet", "--dir", folder / "tracks")


@pytest.fixture(autouse=True)
def in_its_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.mark.parametrize("writer", WRITERS)
def test_a_catalog_may_have_been_saved_again(original, tmp_path, writer):
    table, expected = original
    WRITERS[writer](table, tmp_path / "again.parquet")
    assert len(table) > 100
    # Speeds are rounded otherwise if dates count nanoseconds.
    xr.testing.assert_allclose(tracks_of(tmp_path / "again.parquet"), expected, rtol=1e-10, atol=0)


def test_a_calendar_that_was_lost_is_asked_for(original):
    table = original[0]
    days = table.date + pd.to_timedelta((table.date >= "2020-02-29").astype(int), "D")  # as without leap years
    table.assign(date=days.dt.strftime("%Y-%m-%dT%H:%M:%S")).to_parquet("again.parquet")
    done = blockwork("tracks again.parquet -o tracks.nc")
    assert done.returncode == 2 and "--calendar noleap" in done.stderr, done.stderr


def test_a_census_does_not_append_to_a_file_that_was_saved_again():
    assert blockwork("synth 4,1,64,128 -o sea.nc").returncode == 0
    assert blockwork("synth 4,1,64,128 --snapshots 0:2 -o start.nc").returncode == 0
    assert blockwork("census --processes 1 start.nc -o eddies.parquet --append").returncode == 0
    part, = Path("eddies.parquet").glob("part-*")
    pd.read_parquet(part).to_parquet(part)
    before = part.read_bytes()
    assert blockwork("census --processes 1 sea.nc -o eddies.parquet --append").returncode == 2
    assert part.read_bytes() == before


@pytest.mark.parametrize("version", ["1.0", "2.0"])
def test_nulls_are_nan(original, tmp_path, version):
    table = original[0].assign(own=lambda table: (table.id % 7).astype("Int32").where(table.id % 3 > 0) * 0.5)
    table.to_parquet(tmp_path / "again.parquet", data_page_version=version)
    tracks = tracks_of(tmp_path / "again.parquet")
    np.testing.assert_array_equal(tracks.own, np.where(tracks.id % 3 > 0, tracks.id % 7 * 0.5, np.nan))


@pytest.mark.parametrize("change, options, reason", [
    (lambda table: table.assign(track=table.track.astype("Int64").where(table.index != 5)), {}, "'track' lacks"),
    (lambda table: table.assign(more=[[1]] * len(table)), {}, "column 'more'"),
    (lambda table: table, {"compression": "brotli"}, "Brotli")])
def test_what_cannot_be_read_is_named(original, change, options, reason):
    change(original[0]).to_parquet("again.parquet", **options)
    done = blockwork("tracks again.parquet -o tracks.nc")
    assert done.returncode == 2 and reason in done.stderr, done.stderr
