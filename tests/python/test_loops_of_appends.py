"""Every machine that runs a loop of appends sees each edition of the record in turn."""

import sys
from pathlib import Path

import blockwork as bw
import pytest
import xarray as xr
from harness import BLOCKWORK, blockwork, words
from test_resuming_appends import short_record
from test_resuming_series import in_the_folder_of_the_jobs  # noqa: F401
from test_rival_jobs import reverse_currents

NODE = "--listen 127.0.0.1 --machines 3 --processes 1 --secret own-secret --ledger ledger --jobs-dir jobs"


@pytest.mark.long
@pytest.mark.parametrize("catalog, labels", [("e.parquet", "l.zarr"), ("e.zarr", "l.nc"),
                                             ("s3://bucket/e.nc", "s3://bucket/l.nc")])
def test_no_machine_goes_by_what_it_or_another_saw_before_an_append(jobs, request, catalog, labels):
    if "://" in catalog:
        request.getfixturevalue("s3")
    short_record(jobs)
    Path("script.py").write_text(f"""
import blockwork as bw
for end in range(1, 7):
    table = bw.census([f"day{{day:02}}.nc" for day in range(end)], output={catalog!r}, labels={labels!r}, append=True)
    assert {{bw.open({labels!r}, "eddy").shape[0] for _ in range(6)}} == {{end}}
print(table.snapshot.max())""")
    blockwork("secret own-secret", check=True)
    nodes = [jobs.spawn([BLOCKWORK, *words(f"node --name {name} --store {name} {NODE} --"), sys.executable,
                         "script.py"], jobs.folder / name) for name in "abc"]
    assert [node.wait() for node in nodes] == [0] * 3, [node.stderr for node in nodes]
    assert "".join(node.stdout for node in nodes) == "5\n"


@pytest.mark.parametrize("key", ["e.parquet/", "run[1]/e.zarr", "run[1]/e.zarr/"])
def test_a_record_in_a_bucket_is_found_under_the_name_that_it_was_given(jobs, s3, key):
    files = short_record(jobs).files
    for end in 2, 3:
        done = blockwork("census", *files[:end], f"-o s3://bucket/{key} --append --processes 1")
        assert done.returncode == 0, done.stderr
    assert "appending 1 to the catalog's 2" in done.stderr


@pytest.mark.parametrize("table, field", [("nc", "zarr"), ("zarr", "nc")])
def test_and_never_under_another_that_this_matches_as_a_pattern(jobs, s3, table, field):
    def append(folder, files):
        return bw.census(files, output=f"s3://bucket/{folder}/e.{table}", labels=f"s3://bucket/{folder}/l.{field}",
                         append=True, processes=1)

    record = short_record(jobs)
    files = record.files
    for folder in "run[1]", "plain":
        append(folder, files[:2])
    reverse_currents(record, 0)
    append("run1", files[:2])
    assert append("run[1]", files[1:3]).equals(append("plain", files[1:3]))


def test_an_input_can_name_such_a_key_too(jobs, s3):
    for value, folder in enumerate(["run[1]", "run1"]):
        bw.compute(xr.DataArray([value + .5], dims="x", name="sst"), f"s3://bucket/{folder}/a.nc", processes=1)
    assert bw.open("s3://bucket/run[[]1]/a.nc", "sst").values.tolist() == [.5]
