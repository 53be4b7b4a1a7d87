"""A pattern is expanded once. What it matches are names, and so is the directory to which it is relative."""

import shutil
from pathlib import Path

import blockwork as bw
import numpy as np
import pytest
from harness import blockwork
from test_resuming_appends import short_record
from test_resuming_series import in_the_folder_of_the_jobs  # noqa: F401
from test_rival_jobs import reverse_currents


@pytest.fixture
def runs(jobs):
    """Two days in run[1], and the same with reversed currents in run1."""
    record = short_record(jobs)
    for folder in "run[1]", "run1":
        Path(folder).mkdir()
        for day in 0, 1:
            shutil.copy(record.files[day], f"{folder}/{day}.nc")
            reverse_currents(record, day)
    return ["run[1]/0.nc", "run[1]/1.nc"]


@pytest.fixture
def bucket(runs, s3):
    import s3fs

    store = s3fs.S3FileSystem(skip_instance_cache=True)
    for path in Path().glob("run*/*.nc"):
        store.pipe_file(f"bucket/{path}", path.read_bytes())
    return store


def census(files):
    return bw.census(files, processes=1)


def test_the_matches_of_a_url_are_not_expanded_again(runs, bucket):
    pattern = "s3://bucket/run[[]1]/*.nc"
    np.testing.assert_array_equal(bw.open(pattern, "u").values, bw.open(runs, "u").values)
    whole = [slice(0, length) for length in bw.ModelGrid(runs).shape]
    np.testing.assert_array_equal(bw.ModelGrid(pattern).velocities(whole), bw.ModelGrid(runs).velocities(whole))
    assert (table := census(pattern)).equals(census(runs)) and not table.equals(census("run1/*.nc"))


def test_a_url_that_is_one_key_and_matches_another_is_refused(runs, bucket):
    url = "s3://bucket/run[1]/0.nc"
    with pytest.raises(bw.BadInput, match=r"leads to s3://bucket/run1/0.nc.*write each \[ as \[\[\]"):
        bw.open(url)
    assert blockwork(f"census {url} -o e.csv --processes 1").returncode == 2
    assert bw.open("s3://bucket/run[12]/0.nc").paths == ["s3://bucket/run1/0.nc"]
    bucket.rm_file("bucket/run1/0.nc")
    bucket.rm_file("bucket/run[1]/1.nc")
    assert bw.open([url, "s3://bucket/run[1]/1.nc"]).paths == [url, "s3://bucket/run1/1.nc"]


def test_the_working_directory_is_no_pattern(runs, monkeypatch):
    expected = census(runs)
    monkeypatch.chdir("run[1]")
    assert census(["*.nc"]).equals(expected)
    Path("1.nc").unlink()
    with pytest.raises(bw.BadInput, match="1.nc"):
        census(["0.nc", "1.nc"])


def test_nor_is_the_home_directory(runs, monkeypatch):
    monkeypatch.setenv("HOME", str(Path("run[1]").absolute()))
    assert bw.open("~/*.nc").paths == bw.open(runs).paths


def test_a_pattern_of_rereadable_urls_is_still_expanded(bucket):
    job = bw.Job(blocks=1)
    job.load(lambda: 1, rereadable=["s3://bucket/run[[]1]/*.nc"])
    total = job.merge(lambda state: state, lambda a, b: a + b)
    assert job.run(processes=1).get(total) == 1
