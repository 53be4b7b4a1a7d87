"""Tables as Parquet, as three readers see them that share no code with each other or with the writer."""

import datetime
import json
import shutil
import subprocess
import tarfile
from pathlib import Path

import duckdb
import netCDF4
import numpy as np
import pandas as pd
import polars
import pyarrow as pa
import pyarrow.dataset
import pyarrow.parquet as pq
import pytest
import xarray as xr
from harness import BLOCKWORK

import blockwork as bw

WORDS = ["warm", "", "cold", "é, \"so\"", "a b"]
NUMBERS = "i1 u1 i2 u2 i4 u4 i8 u8 f4 f8".split()
COLUMNS = {**{kind: kind for kind in NUMBERS}, "rising": ("i8", {"units": "m", "valid_range": [0, 9]}), "flag": bool,
           "word": WORDS, "day": "datetime64[D]", "instant": "datetime64[ns]", "gappy": "f4"}
READERS = [lambda path: pq.read_table(path, page_checksum_verification=True),
           lambda path: duckdb.connect().sql(f"from '{path}'").to_arrow_table(),
           lambda path: polars.read_parquet(path).to_arrow()]


def rows_of_every_type(count):
    """Every bit is random, but for a few extremes. Only `gappy` has NaNs, and only `day` has missing dates."""
    random = np.random.RandomState(1)  # whose numbers never change
    rows = {kind: np.frombuffer(random.bytes(count * np.dtype(kind).itemsize), kind).copy() for kind in NUMBERS}
    for kind, values in rows.items():
        if kind[0] == "f":
            values[np.isnan(values)] = -0.0
        extremes = [-np.inf, np.inf] if kind[0] == "f" else [np.iinfo(kind).min, np.iinfo(kind).max]
        values[5:7] = extremes[:len(values[5:7])]
    rising = np.arange(count)
    day = np.datetime64("1969-12-01") + rising // 100
    day[(rising % 7 == 0) | ((rising > 100) & (rising < 600))] = "NaT"
    return rows | {"rising": rising, "flag": random.rand(count) < 0.3, "word": random.choice(WORDS, count),
                   "day": day.astype("datetime64[ms]"), "instant": (rows["i8"] // 2).view("datetime64[ns]"),
                   "gappy": np.where(rising % 5 == 0, np.nan, rising).astype("f4")}


def job_for(path, rows, counts, columns=COLUMNS):
    """Each block gives as many of the rows as `counts` says."""
    ends = np.cumsum([0, *counts])
    job = bw.Job(blocks=len(counts))
    job.load(lambda block: block.id, rereadable=True)
    job.write_table(bw.Table(path, columns, attrs={"title": "every type"}),
                    lambda i: {name: values[ends[i]:ends[i + 1]] for name, values in rows.items()})
    return job


def assert_has(path, rows):
    for read in READERS:
        table = read(path)
        assert table.column_names == list(rows)
        for name, values in rows.items():
            found = table[name].to_numpy()
            if values.dtype.kind in "UM":
                np.testing.assert_array_equal(found, values)
            else:
                assert found.dtype == values.dtype and found.tobytes() == values.tobytes(), name


def groups_of(path):
    files = sorted(path.glob("*.parquet")) if path.is_dir() else [path]
    return [footer.row_group(i) for footer in map(pq.read_metadata, files) for i in range(footer.num_row_groups)]


@pytest.mark.parametrize("counts, groups", [
    ([0, 0], []), ([1], [1]), ([1, 127, 128, 129, 130, 0, 2, 161], [678]),
    ([3, 70_000, 14_563, 14_562, 5, 240_001], [3, 70_000, 14_563, 14_567, 120_001, 120_000]),
    ([20_000, *[10_000] * 13], [20_000, 120_000, 10_000])])
def test_every_reader_gets_every_type_and_the_statistics_are_true(run, tmp_path, counts, groups):
    rows = rows_of_every_type(sum(counts))
    run(job_for(path := tmp_path / "table.parquet", rows, counts))
    assert_has(path, rows)
    assert len(pd.read_parquet(path)) == sum(counts)
    assert [group.num_rows for group in groups_of(path)] == groups
    for group, first in zip(groups_of(path), np.cumsum([0, *groups])):
        for index, (name, values) in enumerate(rows.items()):
            values, stated = pd.Series(values[first:first + group.num_rows]), group.column(index).statistics
            assert stated.null_count == (values.isna().sum() if name == "day" else 0)
            assert stated.has_min_max == (name != "gappy" and values.notna().any())
            assert not stated.has_min_max or (stated.min, stated.max) == (values.min(), values.max()), name


@pytest.mark.parametrize("counts", [[0], [5, *[30_000, 200, 16_000] * 5, 200_000, 15_000, 9]])
def test_in_a_bucket_it_is_one_file_that_the_next_job_replaces(run, tmp_path, s3, counts):
    url, rows = "s3://bucket/a b/table.parquet", rows_of_every_type(sum(counts))
    run(job_for(url, rows, counts))
    assert_has(s3.download(url, tmp_path / "copy.parquet"), rows)
    run(job_for(url, rows, [0]))
    assert s3.list() == [url] and not s3.open_uploads()
    s3.put(url, edited := s3.get(url).replace(b"every type", b"EVERY TYPE"))
    with pytest.raises(bw.BadInput, match="not an earlier job's output"):
        run(job_for(url, rows, [0]))
    assert s3.get(url) == edited


def test_units_and_provenance_are_in_the_metadata(run, tmp_path):
    run(job_for(path := tmp_path / "table.parquet", rows_of_every_type(40_000), [20_000] * 2))
    metadata = pq.read_table(path).schema.metadata
    assert json.loads(metadata[b"blockwork_columns"])["rising"] == {"units": "m", "valid_range": [0, 9]}
    assert metadata[b"title"] == b"every type"
    assert {b"blockwork_command", b"blockwork_settings", b"blockwork_inputs", b"blockwork_version"} < set(metadata)


@pytest.mark.parametrize("edit", [
    lambda part: part.write_bytes(part.read_bytes().replace(b"rising", b"RISING")), Path.unlink,
    lambda part: shutil.copy(part, part.with_name("mine.parquet")),
    lambda part: part.rename(part.with_name("a.parquet")),
    lambda part: next(part.parent.glob("_seal-*")).unlink()])
def test_an_edited_table_is_not_replaced(run, tmp_path, edit):
    path, rows = tmp_path / "table.parquet", rows_of_every_type(30_000)
    run(job_for(path, rows, [15_000] * 2), machines=1)
    edit(path / "part-00000001.parquet")
    with pytest.raises(bw.BadInput, match="has been edited"):
        run(job_for(path, rows, [1]), machines=1)


def test_a_table_of_the_first_layout_opens_and_can_be_replaced(run, tmp_path):
    with tarfile.open(Path(__file__).with_name("parquet-of-layout-1.tar.xz")) as archive:
        archive.extractall(tmp_path)
    path = tmp_path / "table.parquet"
    assert_has(path, {name: np.resize(values, 15_010) for name, values in rows_of_every_type(16).items()})
    run(job_for(f"{path}/", rows := rows_of_every_type(3), [3]))
    assert_has(path, rows)


@pytest.mark.parametrize("name", ["table.parquet", "table.nc", "table.zarr"])
def test_dates_come_in_any_form(run, tmp_path, name):
    noon = pd.Series(pd.to_datetime(["2020-02-29 12:00", None]))
    rows = {"plain": noon, "zoned": (noon + pd.Timedelta(hours=1)).dt.tz_localize("+01:00"),
            "masked": np.ma.array(noon.ffill().to_numpy(), mask=[0, 1]),
            "objects": [datetime.datetime(2020, 2, 29, 12)] * 2}
    run(job_for(path := tmp_path / name, rows, [2], dict.fromkeys(rows, "datetime64[s]")), machines=1)
    table = pd.read_parquet(path) if name == "table.parquet" else xr.load_dataset(path).to_dataframe()
    for column in rows:
        np.testing.assert_array_equal(table[column], noon.ffill() if column == "objects" else noon)


def test_a_list_of_timestamps_keeps_its_nanoseconds(run, tmp_path):
    dates = [pd.Timestamp("2020-01-01 00:00:00.000000123"), pd.NaT]
    run(job_for(path := tmp_path / "table.parquet", {"date": dates}, [2], {"date": "datetime64[ns]"}), machines=1)
    assert list(pd.read_parquet(path).date) == dates


def test_a_list_of_dates_may_mix_their_units(run, tmp_path):
    dates = [np.datetime64("3000-01-01"), np.datetime64("2020-01-01", "ns")]
    run(job_for(path := tmp_path / "table.parquet", {"date": dates}, [2], {"date": "datetime64[us]"}), machines=1)
    assert list(pd.read_parquet(path).date.dt.year) == [3000, 2020]
    with pytest.raises(bw.JobFailed, match="would change its values"):
        run(job_for(tmp_path / "finer.parquet", {"date": dates}, [2], {"date": "datetime64[ns]"}), machines=1)


@pytest.mark.parametrize("values", [np.array([1], "datetime64[ns]"), [pd.Timestamp(1)], [1], ["2020-02-30"]])
def test_what_a_column_of_dates_would_change_is_refused(run, tmp_path, values):
    with pytest.raises(Exception, match="the column date holds"):
        run(job_for(tmp_path / "table.parquet", {"date": values}, [1], {"date": "datetime64[s]"}), machines=1)


def test_what_the_format_cannot_hold_is_refused_at_once(tmp_path):
    with pytest.raises(bw.BadInput, match="write .parquet"):
        bw.Table(tmp_path / "table.csv", {"date": "datetime64[s]"})
    (job := bw.Job({"x": 4}, blocks=1)).load(np.ones(4))
    with pytest.raises(bw.BadInput, match="must be NetCDF"):
        job.write_field(tmp_path / "field.parquet", ones=lambda cells: cells)


def census_of(tmp_path, calendar, since):
    subprocess.run([BLOCKWORK, "synth", "4,2,96,128", "-o", path := tmp_path / "ocean.nc"], check=True)
    with netCDF4.Dataset(path, "a") as file:
        file.source = "a model"
        file["time"].setncatts({"units": f"days since {since}", "calendar": calendar})
        file["time"][:] = [0, 1, 2, 3.5]
    text = bw.census(path, output=tmp_path / "eddies.csv", processes=2)
    table = bw.census(path, output=tmp_path / "eddies.parquet", machines=2, processes=1)
    pd.testing.assert_frame_equal(table, text, check_dtype=False, rtol=1e-8, atol=0)
    return pd.read_csv(tmp_path / "eddies.csv"), pd.read_parquet(tmp_path / "eddies.parquet")


@pytest.mark.parametrize("calendar, since", [("standard", "1999-12-30"), ("proleptic_gregorian", "0001-01-01")])
def test_the_census_has_timestamps_and_words(tmp_path, calendar, since):
    text, table = census_of(tmp_path, calendar, since)
    assert list(table) == list(text) and list(table.polarity) == list(text.polarity) and table.date.nunique() == 4
    np.testing.assert_array_equal(table.date, text.date.to_numpy(str).astype("datetime64[ms]"))


@pytest.mark.parametrize("calendar, since", [("360_day", "2001-02-28"), ("standard", "1500-02-28")])
def test_dates_that_no_timestamp_holds_stay_text(tmp_path, calendar, since):
    text, table = census_of(tmp_path, calendar, since)
    assert list(table.date) == list(text.date) and table.date.str.contains("-02-29T").any()


def test_one_year_is_read_alone(run, tmp_path):
    days = (np.datetime64("2019-12-30") + np.arange(4)).repeat(70_000)
    run(job_for(path := tmp_path / "table.parquet", {"date": days}, [70_000] * 4, {"date": "datetime64[D]"}))
    is_wanted = pa.dataset.field("date") >= datetime.datetime(2020, 1, 1)
    files = pa.dataset.dataset(path).get_fragments()
    assert [len(file.split_by_row_group(is_wanted)) for file in files] == [0, 0, 1, 1]
