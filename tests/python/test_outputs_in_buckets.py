"""Outputs in an object store, and the results that read them back."""

import json
import os
import signal
import time
from pathlib import Path

import botocore.session
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from harness import blockwork, wait_until
from request_hook import hooked, refusal
from test_several_jobs import start_nodes

import blockwork as bw
from blockwork._writing import _read_back

SST = xr.DataArray(np.random.default_rng(1).random((4, 30, 40)), {"y": np.arange(30.)}, ("time", "y", "x"), "sst")


@pytest.mark.parametrize("ending", [".nc", ".zarr"])
def test_library_calls_write_there_and_their_results_can_be_used(s3, tmp_path, ending):
    doubled = bw.map_overlap(lambda cells: 2 * cells, SST, depth=0, output=f"s3://bucket/a b/twice{ending}",
                             processes=2)
    assert not doubled.variable._in_memory
    mean = bw.reduce(doubled, "mean", "time", output=f"s3://bucket/mean{ending}", processes=2)
    xr.testing.assert_allclose(mean, 2 * SST.mean("time"))
    for _ in range(2):
        bw.reduce(SST, "max", SST.dims, output=f"s3://bucket/max{ending}", processes=2)
    assert xr.load_dataset(s3.download(f"s3://bucket/max{ending}", tmp_path / f"max{ending}")).sst == SST.max()
    with pytest.raises(bw.BadInput, match="would replace the input"):
        bw.reduce(doubled, "mean", "time", output=f"s3://bucket/a b/twice{ending}", processes=2)
    assert not [url for url in s3.list() if ".blockwork" in url] and not s3.open_uploads()


def test_a_table_with_other_columns_replaces_an_earlier_one(run, s3):
    for name in "first", "second":
        table, job = bw.Table("s3://bucket/table.csv", {name: "i4"}), bw.Job(cells=4, blocks=2)
        job.load(np.arange(4))
        job.write_table(table, lambda cells: {name: cells})
        run(job)
        assert table.row_count == 4 and s3.get("s3://bucket/table.csv") == f"{name}\n0\n1\n2\n3\n".encode()


@pytest.mark.parametrize("ending", [".csv", ".nc", ".zarr"])
def test_the_census_returns_the_catalog_that_it_has_sent(s3, tmp_path, ending):
    blockwork("synth 2,1,128,128 -o", tmp_path / "sea.nc").check_returncode()
    local, sent = (bw.census(tmp_path / "sea.nc", output=f"{place}/catalog{ending}", processes=2)
                   for place in (tmp_path, "s3://bucket"))
    assert len(local) > 0
    pd.testing.assert_frame_equal(local, sent, check_like=True)


CENSUS = "census --synthetic 2,1,64,64 --processes 1"


def test_a_store_that_has_changed_is_neither_vouched_for_nor_replaced(s3, tmp_path):
    census = f"{CENSUS} --labels s3://bucket/labels.zarr -o {tmp_path}/catalog.csv"
    blockwork(census, "--dir", tmp_path / "job").check_returncode()
    blockwork("resume", tmp_path / "job").check_returncode()
    s3.request("DELETE", s3.list("s3://bucket/labels.zarr/eddy/c.")[0])
    assert blockwork("resume", tmp_path / "job").returncode == blockwork(census).returncode == 2
    for url in s3.list("s3://bucket/labels.zarr/"):
        s3.request("DELETE", url)
    blockwork(census).check_returncode()
    s3.put("s3://bucket/labels.zarr/mine/zarr.json", b"{}")
    assert "has been edited" in blockwork(census).stderr and s3.get("s3://bucket/labels.zarr/mine/zarr.json")


@pytest.mark.parametrize("key", ["/catalog.zarr", "a/../catalog.csv", "labels.zarr/catalog.csv"])
def test_an_untidy_or_nested_key_is_refused(s3, key):
    assert blockwork(f"{CENSUS} -o s3://bucket/{key}").returncode == 2 and not s3.list()


def test_an_input_is_known_under_its_web_address(s3):
    bw.map_overlap(np.negative, SST, depth=0, output="s3://bucket/sst.nc", processes=1)
    with pytest.raises(bw.BadInput, match="would replace the input"):
        bw.reduce(bw.open(f"{s3.make_public()}/sst.nc")["result"], "max", "time", output="s3://bucket/sst.nc",
                  processes=1)


def test_a_lazy_result_does_not_show_the_next_calls_cells(s3):
    low, high = (bw.reduce(SST, how, "time", output="s3://bucket/out.zarr", processes=1) for how in ("min", "max"))
    assert (high == SST.max("time")).all()
    with pytest.raises(bw.BadInput, match="replaced"):
        low.compute()


def test_nor_those_of_any_other_job_and_nor_does_a_call_read_them(s3, run):
    result = bw.reduce(SST, "min", "time", output="s3://bucket/out.zarr", processes=1)
    for day in range(2):  # the second has the first's keys again
        job = bw.Job.like(SST[0])
        job.load(SST[day])
        job.write_field("s3://bucket/out.zarr", like=SST[0], sst=np.asarray)
        run(job)
        for use in result.compute, lambda: bw.quantile(result, 0.5, processes=1):
            with pytest.raises(bw.BadInput, match="replaced"):
                use()


@pytest.mark.parametrize("option", ["endpoint_url", "config_kwargs"])
def test_an_input_is_known_whatever_its_storage_options(s3, option):
    bw.map_overlap(np.negative, SST, depth=0, output=(url := "s3://bucket/sst.zarr"), processes=1)
    value = {"endpoint_url": s3.server, "config_kwargs": {"retries": {"max_attempts": 3}}}[option]
    with pytest.raises(bw.BadInput, match="would replace the input"):
        bw.reduce(xr.open_zarr(url, storage_options={option: value}).result, "max", "time", output=url, processes=1)


@pytest.mark.parametrize("ending", [".csv", ".nc"])
def test_a_file_that_was_edited_and_sent_again_stays(s3, ending):
    url = f"s3://bucket/catalog{ending}"
    for _ in range(2):
        blockwork(f"{CENSUS} -o {url}").check_returncode()
    client = botocore.session.get_session().create_client("s3", endpoint_url=s3.server)
    key, edited = dict(Bucket="bucket", Key=f"catalog{ending}"), s3.get(url) + b"# a note\n"
    client.put_object(**key, Body=edited, Metadata=client.head_object(**key)["Metadata"])
    assert "has been edited" in blockwork(f"{CENSUS} -o {url}").stderr and s3.get(url) == edited
    s3.put(url, edited)
    assert "has been edited" in blockwork(f"{CENSUS} -o {url}").stderr and s3.get(url) == edited


def test_a_download_does_not_join_the_halves_of_two_objects(s3, tmp_path, monkeypatch):
    def read_and_replace(url, offset, size):
        excerpt = read_excerpt(url, offset, min(size, 2))
        s3.put(url, b"new!" if size > 1 else b"old!")
        return excerpt

    s3.put(url := "s3://bucket/out.nc", b"old!")
    read_excerpt = _read_back._engine.read_excerpt
    monkeypatch.setattr(_read_back._engine, "read_excerpt", read_and_replace)
    with pytest.raises(bw.JobFailed, match="replaced"):
        _read_back.local_copy(url, tmp_path)


@pytest.mark.parametrize("key", ["result/c.0.0.0", "result/zarr.json", "zarr.json"])
def test_a_store_with_a_changed_object_stays(s3, key):
    def write():
        bw.map_overlap(lambda cells: cells, SST, depth=0, output="s3://bucket/out.zarr", processes=1)

    write()
    s3.put(url := f"s3://bucket/out.zarr/{key}", edited := s3.get(url) + b" ")
    with pytest.raises(bw.BadInput, match="has been edited"):
        write()
    assert s3.get(url) == edited


def test_a_machine_that_wakes_after_the_end_removes_what_it_has_staged_since(jobs, s3):
    (jobs.folder / "analysis.py").write_text("""
import os, time, numpy as np, blockwork as bw
job = bw.Job(cells=(24,), blocks=(6,), dims=("x",))
job.load(lambda: 0, rereadable=True)
job.write_field("s3://bucket/out/field.zarr", v=lambda number: np.full(4, number))
with job.repeat_while(lambda now: not os.path.exists("open")):
    job.each(lambda number: time.sleep(0.02) or number)
    job.merge(lambda number: 1, max)
job.run(commit=1000000)
""")

    def staged():
        return [url for url in s3.list() if "/pieces-" in url]

    *others, late = start_nodes(jobs, "abc")
    late.wait_for_round(5)
    piece = wait_until(staged, "a staged piece")[0]
    os.killpg(late.process.pid, signal.SIGSTOP)
    others[0].wait_for(lambda status: status["recoveries"] > 0)
    (jobs.folder / "open").touch()
    assert [node.wait() for node in others] == [0, 0] and staged() == []
    s3.put(piece, b"late")  # as its worker does if it wakes before its node
    os.killpg(late.process.pid, signal.SIGCONT)
    assert late.wait() == 0 and staged() == []


@pytest.mark.parametrize("is_from_before", [False, True])
def test_the_next_job_removes_a_piece_that_the_store_took_after_the_end(jobs, s3, monkeypatch, is_from_before):
    """An area with a piece from before the output was published may be that of a job which can be resumed."""
    (jobs.folder / "analysis.py").write_text("""
import numpy as np, blockwork as bw
job = bw.Job(cells=(24,), blocks=(6,), dims=("x",))
job.load(lambda: 0, rereadable=True)
job.write_field("s3://bucket/out/field.zarr", v=lambda number: np.full(4, number))
job.run()
""")
    in_flight = []

    def delay_one_piece(request):
        if is_from_before and request.method == "DELETE" and "/pieces-" in request.target:
            return 204, {}, b""
        if in_flight or request.method != "PUT" or "/pieces-" not in request.target:
            return request.send()
        in_flight.append(request)
        return refusal(504, "GatewayTimeout")

    with hooked(s3, monkeypatch, delay_one_piece):
        for node in start_nodes(jobs, "ab"):
            if node.wait() != 0:
                pytest.fail(node.stderr)
    ended_s = int(time.time())
    wait_until(lambda: int(time.time()) > ended_s, "the next second of the store's clock")
    in_flight[0].send()
    assert (left := [url for url in s3.list() if "/pieces-" in url])
    bw.map_overlap(np.negative, SST, depth=0, output="s3://bucket/out/field.zarr", processes=1)
    assert [url for url in s3.list() if "/pieces-" in url] == (left if is_from_before else [])


@pytest.mark.parametrize("name, value", [("once.zarr", 1), ("twice.zarr", 2), ("once.csv", 1)])
def test_an_output_of_the_first_release_opens_and_counts_as_settled(s3, tmp_path, name, value):
    """The objects are those that the first release writes. Only an output whose seal is intact is replaced."""
    url = f"s3://bucket/{name}"

    def read(folder):
        copy = s3.download(url, tmp_path / folder / name)
        return (pd.read_csv(copy) if name.endswith(".csv") else xr.load_dataset(copy)).cells.values.tolist()

    objects = json.loads(Path(__file__).with_name("bucket_of_format_1.json").read_text())
    for key, (contents, metadata) in objects.items():
        s3.request("PUT", f"s3://bucket/{key}", contents.encode("latin-1"), metadata)
    assert read("before") == [value] * 4
    job = bw.Job({"x": 4}, blocks=2)
    job.load(lambda: np.full(2, 3))
    if name.endswith(".csv"):
        job.write_table(bw.Table(url, {"cells": "i8"}), lambda own: {"cells": own})
    else:
        job.write_field(url, cells=lambda own: own)
    job.run(processes=1)
    assert read("after") == [3] * 4
