"""A job publishes all of its output or none, and nothing that a writer does late harms a later output."""

import contextlib
import hashlib
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
from pathlib import Path
from urllib.parse import unquote

import blockwork as bw
import numpy as np
import pytest
import xarray as xr
from harness import BLOCKWORK, blockwork, wait_until
from request_hook import hooked, refusal
from test_replacing import add_a_variable
from test_several_jobs import start_nodes

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
CENSUS = "census --synthetic 3,2,200,200 --processes 1"
URL = "s3://bucket/out.zarr"
FIELD = f"""
import numpy as np, blockwork as bw
blocks, value = map(int, bw.arguments())
job = bw.Job({{"x": 10 * blocks}}, blocks=blocks)
job.self_contained()
job.load(lambda block: np.full(block.shape, value))
job.write_field("{URL}", cells=lambda own: own)
job.run(processes=1)
"""
MANY_FILES = """
import resource, numpy as np, blockwork as bw
resource.setrlimit(resource.RLIMIT_NOFILE, (128, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
job = bw.Job({"x": 10}, blocks=1)
job.load(lambda block: np.ones(block.shape))
for day in range(60):
    job.write_field(f"day{day}.nc", cells=lambda own: own)
job.run(processes=1)
"""
NUMBER = """
import sys, xarray as xr, blockwork as bw
bw.reduce(xr.DataArray([float((bw.arguments() or [1])[0])], dims="x", name="cells"), "mean", output="{}")
"""


@pytest.fixture
def poor_disk(monkeypatch):
    """Later commands have the file system of draft_faults.cpp."""
    monkeypatch.setenv("LD_PRELOAD", str(BLOCKWORK.parent / "libdraft_faults.so"))
    return monkeypatch


@pytest.fixture
def write_store(script, tmp_path):
    def write(blocks, value):
        return subprocess.run([sys.executable, script(FIELD), str(blocks), str(value)], cwd=tmp_path).returncode

    return write


@pytest.fixture
def cells(s3, tmp_path_factory):
    return lambda: xr.load_dataset(s3.download(URL, tmp_path_factory.mktemp("copy") / "out.zarr")).cells.values.tolist()


def contents_of_store(s3):
    """How many objects it has, and apart from those the keys of its tombstones."""
    urls = s3.list(f"{URL}/")
    buried = [url.removeprefix(f"{URL}/") for url in urls if s3.get(url).startswith(b"Blockwork has removed")]
    return len(urls) - len(buried), sorted(buried)


def changes_the_store(request):
    return request.method in ("PUT", "DELETE") and "/out.zarr/" in request.target


@pytest.mark.parametrize("full", ["id,", "HDF"])
def test_a_job_that_cannot_write_one_output_replaces_none(tmp_path, poor_disk, full):
    census, outputs = f"{CENSUS} -o eddies.csv --labels labels.nc", [tmp_path / "eddies.csv", tmp_path / "labels.nc"]
    blockwork(census, cwd=tmp_path).check_returncode()
    before = [output.read_bytes() for output in outputs]
    poor_disk.setenv("DRAFT_FULL_AT_SYNC", full)
    assert blockwork(census, "--seed 2", cwd=tmp_path).returncode == 1
    assert [output.read_bytes() for output in outputs] == before


@pytest.mark.parametrize("room", [100, 5000, 20_000, 40_000])
@pytest.mark.parametrize("command", [CENSUS, "synth 2,1,128,128"])
def test_a_full_disk_does_not_crash_the_writer_of_netcdf(tmp_path, poor_disk, command, room):
    poor_disk.setenv("DRAFT_MAX_BYTES", str(room))
    done = blockwork(command, "-o out.nc", cwd=tmp_path)
    assert done.returncode == 1 and "cannot write" in done.stderr.splitlines()[-1]


def test_nor_does_one_failed_write(tmp_path, poor_disk):
    for nth in range(1, 100):
        poor_disk.setenv("DRAFT_FAILED_WRITE", str(nth))
        status = blockwork("synth 2,1,32,32 -o out.nc", cwd=tmp_path).returncode
        if status != 1:
            break
    assert status == 0


@pytest.mark.parametrize("nth", [1, 2, 3])
def test_a_failed_read_while_a_store_is_sealed_does_not_spoil_it(tmp_path, poor_disk, nth):
    poor_disk.setenv("DRAFT_FAILED_READ", str(nth))
    done = blockwork(CENSUS, "-o out.zarr --dir job", cwd=tmp_path)
    poor_disk.delenv("DRAFT_FAILED_READ")
    if done.returncode != 0:
        assert not (tmp_path / "out.zarr").exists()
        blockwork("resume job", cwd=tmp_path).check_returncode()
    assert xr.load_dataset(tmp_path / "out.zarr", engine="zarr").sizes
    blockwork(CENSUS, "--seed 2 -o out.zarr", cwd=tmp_path).check_returncode()  # only if its seal is right


@pytest.mark.parametrize("name", ["out.csv", "out.nc"])
def test_an_output_is_known_without_extended_attributes(tmp_path, poor_disk, name):
    for seed in 1, 2, 2:
        blockwork(CENSUS, f"--seed {seed} -o {name}", cwd=tmp_path).check_returncode()
    assert len(list(tmp_path.glob(".seal-*"))) <= 1
    with open(tmp_path / name, "r+b") as file:
        file.seek(-2, os.SEEK_END)
        file.write(b"x")
    assert blockwork(CENSUS, f"-o {name}", cwd=tmp_path).returncode == 2


def test_a_folder_that_is_given_the_name_of_a_seal_is_kept(tmp_path, poor_disk):
    blockwork(CENSUS, "-o out.csv", cwd=tmp_path).check_returncode()
    [seal] = tmp_path.glob(".seal-*")
    (thesis := tmp_path / f"{seal.name}0/thesis").parent.mkdir()
    thesis.touch()
    blockwork(CENSUS, "-o out.csv", cwd=tmp_path).check_returncode()
    assert thesis.exists() and not seal.exists()


def test_a_folder_that_is_given_the_name_of_the_staging_area_keeps_the_users_own_attempts(tmp_path, script):
    job = script("""
        import pathlib, numpy as np, blockwork as bw

        def load(block):
            [area] = pathlib.Path().glob(".blockwork-*-staged")
            for name in "attempt-0", "attempt-final":
                (area / name).mkdir(exist_ok=True)
                (area / name / "thesis").touch()
            return np.ones(block.shape)

        job = bw.Job({"x": 10}, blocks=1)
        job.load(load)
        job.write_field("out.nc", cells=lambda own: own)
        job.run(processes=1)
        """)
    subprocess.run([sys.executable, job], cwd=tmp_path, check=True)
    assert sorted(path.parent.name for path in tmp_path.rglob("thesis")) == ["attempt-0", "attempt-final"]


def test_a_folder_that_takes_a_stores_name_at_the_last_moment_is_kept(tmp_path, poor_disk):
    blockwork(CENSUS, "-o out.zarr", cwd=tmp_path).check_returncode()
    (tmp_path / "mine").mkdir()
    (tmp_path / "mine/thesis").write_text("precious")
    poor_disk.setenv("DRAFT_SWAP_IN", str(tmp_path / "mine"))
    done = blockwork(CENSUS, "-o out.zarr --dir job", cwd=tmp_path)
    [kept] = tmp_path.glob("*/thesis")
    assert done.returncode == 1 and kept.parent.name in done.stderr
    poor_disk.delenv("DRAFT_SWAP_IN")
    assert blockwork("resume job", cwd=tmp_path).returncode == 0 and kept.read_text() == "precious"


@pytest.mark.parametrize("on_nfs, earlier_runs", [("", 0), ("before the link", 0), ("last", 0), ("last", 1)])
def test_so_is_a_file_that_is_saved_in_that_moment(tmp_path, poor_disk, on_nfs, earlier_runs):
    for _ in range(earlier_runs):
        blockwork(CENSUS, "-o out.csv", cwd=tmp_path).check_returncode()
    (tmp_path / "mine").write_text("precious")
    poor_disk.setenv("DRAFT_SWAP_IN", str(tmp_path / "mine"))
    if on_nfs:
        poor_disk.setenv("DRAFT_NO_EXCHANGE", on_nfs)
    done = blockwork(CENSUS, "-o out.csv", cwd=tmp_path)
    assert done.returncode == 1
    [kept] = tmp_path.glob("displaced-*.csv.kept")
    assert kept.name in done.stderr and kept.read_text() == "precious"


@pytest.mark.parametrize("has_links", [True, False])
def test_a_file_is_replaced_where_a_rename_takes_no_flags(tmp_path, poor_disk, has_links):
    poor_disk.setenv("DRAFT_NO_EXCHANGE", "last")
    if not has_links:
        poor_disk.setenv("DRAFT_NO_LINKS", "1")
    versions = set()
    for seed in 1, 2, 3:
        blockwork(CENSUS, f"--seed {seed} -o out.csv", cwd=tmp_path).check_returncode()
        versions.add((tmp_path / "out.csv").read_text())
    assert len(versions) == 3 and (tmp_path / "out.csv").stat().st_nlink == 1
    assert not [*tmp_path.glob("displaced-*"), *tmp_path.glob(".blockwork-*")]


@pytest.mark.parametrize("name, has_links", [("out.csv", True), ("out.csv", False), ("out.zarr", True)])
def test_the_earlier_output_outlasts_a_death_while_its_name_is_vacant(tmp_path, poor_disk, name, has_links):
    def contents():
        return {path: path.read_bytes() for path in [tmp_path / name, *(tmp_path / name).rglob("*")] if path.is_file()}

    poor_disk.setenv("DRAFT_NO_EXCHANGE", "last")
    if not has_links:
        poor_disk.setenv("DRAFT_NO_LINKS", "1")
    census = f"{CENSUS} -o {name} --labels labels.nc"
    blockwork(census, cwd=tmp_path).check_returncode()
    earlier = contents()
    died = blockwork(census, "--seed 5 --dir job", cwd=tmp_path, env=os.environ | {"DRAFT_DIE_IF_VACANT": "1"})
    assert died.returncode == -9 and not contents()
    assert blockwork("resume job", cwd=tmp_path, env=os.environ | {"DRAFT_FULL_AT_SYNC": "HDF"}).returncode == 1
    assert contents() == earlier
    assert blockwork("resume job", cwd=tmp_path).returncode == 0 and contents() not in ({}, earlier)
    assert not [*tmp_path.glob("displaced-*"), *tmp_path.glob(".blockwork-*")]


def test_a_job_may_have_more_outputs_than_the_soft_limit_of_open_files_allows(tmp_path, script):
    subprocess.run([sys.executable, script(MANY_FILES)], cwd=tmp_path, check=True)
    assert len(list(tmp_path.glob("day*.nc"))) == 60


def test_a_census_that_cannot_write_its_map_replaces_no_output(tmp_path, poor_disk):
    poor_disk.setenv("BLOCKWORK_PYTHON", sys.executable)
    census = f"{CENSUS} -o eddies.csv --map eddies.png"
    blockwork(census, cwd=tmp_path).check_returncode()
    before = (tmp_path / "eddies.csv").read_bytes()
    poor_disk.setenv("DRAFT_FULL_AT_SYNC", "PNG")
    assert blockwork(census, "--seed 2", cwd=tmp_path).returncode == 1
    assert (tmp_path / "eddies.csv").read_bytes() == before


def test_a_stalled_writer_of_a_small_result_spares_a_later_one(jobs, script, poor_disk):
    job, stopped = script(NUMBER.format("mean.nc"), "analysis.py"), jobs.folder / "stopped"
    poor_disk.setenv("DRAFT_STOP_AT_SYNC", str(stopped))
    nodes = start_nodes(jobs, "ab")
    wait_until(stopped.is_symlink, "the writer")
    writer, other = sorted(nodes, key=lambda node: node.process.pid != int(os.readlink(stopped)))
    assert other.wait() == 0
    subprocess.run([sys.executable, job, "2", "--processes", "1"], cwd=jobs.folder, check=True)
    os.kill(writer.process.pid, signal.SIGCONT)
    assert writer.wait() == 0
    assert xr.load_dataset(jobs.folder / "mean.nc").cells == 2 and not list(jobs.folder.glob(".blockwork-*"))


def test_a_resume_completes_a_small_store_whose_writer_has_died(s3, jobs, script, monkeypatch, cells):
    command = [sys.executable, script(NUMBER.format(URL)), "--processes", "1", "--dir", jobs.folder / "job"]

    def kill_at_the_root(request):
        if changes_the_store(request) and request.target.endswith(".zarr/zarr.json"):
            writer.kill()
            return refusal(403, "AccessDenied")
        return request.send()

    with hooked(s3, monkeypatch, kill_at_the_root):
        assert (writer := subprocess.Popen(command)).wait() == -signal.SIGKILL
    assert blockwork("resume", jobs.folder / "job").returncode == 0
    [left] = [url for url in s3.list() if ".blockwork" in url]
    assert cells() == 1 and "-unsettled/" in left  # the dead writer's copy has had no answer
    again = subprocess.run(command[:-2], cwd=jobs.folder, capture_output=True, text=True)
    assert again.returncode != 0 and "got no answer to some writes" in again.stderr


@pytest.mark.parametrize("allowed", [0, 3, 9, 10, 11, 12])
def test_the_earlier_store_outlasts_a_job_that_the_bucket_refuses(s3, monkeypatch, write_store, cells, allowed):
    """The thirteenth is the root: after the claim, eight chunks, the claim, a tombstone and the array's metadata."""
    puts = []

    def fill_up(request):
        if changes_the_store(request) and request.method == "PUT":
            puts.append(request)
            if puts.index(request) >= allowed:
                return refusal(403, "QuotaExceeded")
        return request.send()

    assert write_store(12, 1) == 0
    with hooked(s3, monkeypatch, fill_up):
        assert write_store(8, 2) == 1
    assert cells() == [1] * 120
    assert write_store(4, 3) == 0
    assert cells() == [3] * 40 and contents_of_store(s3) == (4 + 2, sorted(f"cells/c.{i}" for i in range(12)))


def test_a_refusal_after_the_switch_does_not_fail_the_job(s3, monkeypatch, write_store, cells):
    def keep_the_earlier_chunks(request):
        return refusal(403, "AccessDenied") if "/cells/c." in request.target else request.send()

    assert write_store(8, 1) == 0
    with hooked(s3, monkeypatch, keep_the_earlier_chunks):
        assert write_store(8, 2) == 0
    assert cells() == [2] * 80
    assert write_store(4, 3) == 0
    assert cells() == [3] * 40 and contents_of_store(s3) == (4 + 2, [f"cells/{i}" for i in range(8)])


def test_no_request_that_arrives_late_harms_a_later_store(s3, monkeypatch, write_store, cells):
    """The pieces are there for a late copy, as if their job had died before it could remove them."""
    sent = []

    def record(request):
        if request.method == "DELETE" and "/pieces-" in request.target:
            return 204, {}, b""
        sent.extend([request] if changes_the_store(request) else [])
        return request.send()

    assert write_store(8, 1) == 0
    with hooked(s3, monkeypatch, record):
        assert write_store(4, 2) == 0
    for value in 1, 3, 4:  # the first has the very bytes that were deleted
        assert write_store(8, value) == 0
        for request in sent:
            request.send()
        assert s3.get(f"{URL}/zarr.json").startswith(b"{") and cells() == [value] * 80


def test_no_request_that_arrives_late_harms_its_own_store(s3, monkeypatch, write_store, cells):
    sent = []

    def repeat_all_after_the_root(request):
        reply = request.send()
        sent.extend([request] if changes_the_store(request) else [])
        if request.method == "PUT" and request.target.endswith(".zarr/zarr.json"):
            for earlier in reversed(sent):
                earlier.send()
        return reply

    assert write_store(8, 1) == 0
    with hooked(s3, monkeypatch, repeat_all_after_the_root):
        assert write_store(8, 2) == 0
    assert s3.get(f"{URL}/zarr.json").startswith(b"{") and cells() == [2] * 80


def test_a_store_that_is_removed_while_it_is_copied_fails_the_job(s3, monkeypatch, write_store):
    lock = threading.Lock()

    def remove_at_the_last_chunk(request):
        with lock:
            if changes_the_store(request) and len(urls := s3.list(f"{URL}/cells/c.")) == 7 and "/c." in request.target:
                for url in urls:
                    s3.request("DELETE", url)
            return request.send()

    with hooked(s3, monkeypatch, remove_at_the_last_chunk):
        assert write_store(8, 1) == 1
    assert s3.get(f"{URL}/zarr.json") is None


def test_a_server_that_ignores_conditions_is_sent_no_delete_of_a_chunk(s3, monkeypatch, write_store, cells):
    deleted = []

    def ignore_conditions(request):
        if request.method != "DELETE":
            return request.send()
        deleted.append(request.target)
        s3.request("DELETE", f"s3:/{request.target}")
        return 204, {}, b""

    with hooked(s3, monkeypatch, ignore_conditions):
        for blocks in 8, 4, 2, 6:
            assert write_store(blocks, blocks) == 0 and cells() == [blocks] * 10 * blocks
    assert not [target for target in deleted if "/cells/" in target]


@pytest.mark.parametrize("name, is_lacking, need", [
    ("field.zarr", lambda request: "x-amz-copy-source" in request.headers, "copy objects"),
    ("field.nc", lambda request: request.method == "POST", "multipart uploads"),
    ("field.nc", lambda request: request.method == "DELETE" and "uploadId" in request.target, "multipart uploads")])
def test_what_only_publishing_needs_is_tried_before_the_job_starts(s3, monkeypatch, tmp_path, name, is_lacking, need):
    def lack(request):
        return refusal(403, "AccessDenied") if is_lacking(request) else request.send()

    job = bw.Job({"x": 4}, blocks=2)
    job.load(lambda: (tmp_path / "started").touch() or np.zeros(2))
    with hooked(s3, monkeypatch, lack), pytest.raises(bw.BadInput, match=need):
        job.write_field(f"s3://bucket/{name}", cells=lambda own: own)
        job.run(processes=1)
    assert not (tmp_path / "started").exists() and s3.list() == []


def test_keys_that_may_not_list_uploads_are_refused_before_the_job_starts(s3, monkeypatch):
    def deny_listing(request):
        is_listing = request.method == "GET" and "uploads" in request.target
        return refusal(403, "AccessDenied") if is_listing else request.send()

    with hooked(s3, monkeypatch, deny_listing):
        assert blockwork(CENSUS, "-o s3://bucket/out.csv").returncode == 2


def test_a_resume_leaves_a_store_alone_that_its_dead_writer_had_published(s3, jobs, script, monkeypatch, cells):
    command, sent = [sys.executable, script(FIELD), "8", "1", "--dir", jobs.folder / "job"], []

    def kill_after_the_root(request):
        reply = request.send()
        if changes_the_store(request) and request.target.endswith(".zarr/zarr.json"):
            writer.kill()
        return reply

    with hooked(s3, monkeypatch, kill_after_the_root):
        assert (writer := subprocess.Popen(command)).wait() == -signal.SIGKILL
    with hooked(s3, monkeypatch, lambda request: sent.append(request) or request.send()):
        assert blockwork("resume", jobs.folder / "job").returncode == 0
    assert all(request.target.endswith(".blockwork-claim") for request in filter(changes_the_store, sent))
    assert cells() == [1] * 80


def test_a_job_fails_if_another_has_replaced_some_of_its_outputs_between_its_renames(s3, monkeypatch):
    census, others = f"{CENSUS} -o s3://bucket/out.csv --labels s3://bucket/out.nc", []

    def let_another_job_in(request):
        reply = request.send()
        if request.method == "POST" and "uploadId" in request.target and not others:
            others.append(f"s3:/{request.target.partition('?')[0]}")
            option = "-o" if others[0].endswith(".csv") else "-o s3://bucket/other.csv --labels"
            others.append(blockwork(CENSUS, "--seed 2", option, others[0]).returncode)
        return reply

    with hooked(s3, monkeypatch, let_another_job_in):
        done = blockwork(census)
    assert others[1] == 0 and done.returncode == 1 and f"has replaced {others[0]}" in done.stderr


def test_a_file_is_published_by_a_server_that_knows_no_conditions(s3, monkeypatch):
    def know_none(request):
        has_one = "if-match" in request.headers or "if-none-match" in request.headers
        return refusal(501, "NotImplemented") if has_one and request.method == "POST" else request.send()

    with hooked(s3, monkeypatch, know_none):
        for seed in 1, 2:
            blockwork(CENSUS, f"--seed {seed} -o s3://bucket/out.csv").check_returncode()


@pytest.mark.parametrize("earlier_runs", [0, 1])
def test_a_file_that_is_uploaded_at_the_last_moment_stays(s3, monkeypatch, earlier_runs):
    def upload_first(request):
        if request.method == "POST" and "uploadId" in request.target:
            s3.put("s3://bucket/out.csv", b"precious")
        return request.send()

    for _ in range(earlier_runs):
        blockwork(CENSUS, "-o s3://bucket/out.csv").check_returncode()
    with hooked(s3, monkeypatch, upload_first):
        assert blockwork(CENSUS, "-o s3://bucket/out.csv").returncode == 1
    assert s3.get("s3://bucket/out.csv") == b"precious"


def meets_its_condition(s3, request):
    """That on the target of a copy, which the tests' server ignores."""
    there = s3.get(f"s3:/{request.target}")
    if "if-none-match" in request.headers:
        return there is None
    return request.headers["if-match"] in (None, there is not None and f'"{hashlib.md5(there).hexdigest()}"')


@pytest.mark.parametrize("has_conditions, earlier_runs", [(True, 0), (True, 2), (False, 0), (False, 2)])
def test_a_copy_that_the_server_has_begun_does_not_land_on_a_later_store(s3, monkeypatch, write_store, cells, capfd,
                                                                         has_conditions, earlier_runs):
    """The server reads the source of a first try, and stores it long after the client has repeated the request."""
    begun = {}

    def serve(request):
        if has_conditions and "x-amz-copy-source" in request.headers and not meets_its_condition(s3, request):
            return refusal(412, "PreconditionFailed")
        if begun or not (changes_the_store(request) and request.target.endswith("/c.0")):
            return request.send()
        begun[request] = s3.get("s3://" + unquote(request.headers["x-amz-copy-source"]).lstrip("/"))
        return refusal(504, "GatewayTimeout")

    for run in range(earlier_runs):
        assert write_store(8, 7 + run) == 0
    with hooked(s3, monkeypatch, serve):
        assert [write_store(8, value) for value in (1, 2, 3)] == ([0, 0, 0] if has_conditions else [0, 2, 2])
    request, contents = begun.popitem()
    if not has_conditions or meets_its_condition(s3, request):
        s3.put(f"s3:/{request.target}", contents)
    assert cells() == [3 if has_conditions else 1] * 80
    if not has_conditions:
        for url in s3.list(re.search(r"choose another path, or remove (\S+)", capfd.readouterr().err)[1]):
            s3.request("DELETE", url)
        assert write_store(8, 4) == 0 and cells() == [4] * 80
    assert not [url for url in s3.list() if ".blockwork" in url]


def test_a_copy_that_the_server_turns_away_leaves_the_store_settled(s3, monkeypatch, write_store, cells):
    refusals = [refusal(503, "SlowDown"), refusal(429, "TooManyRequests")]

    def throttle(request):
        return refusals.pop() if refusals and request.target.endswith("out.zarr/cells/c.0") else request.send()

    with hooked(s3, monkeypatch, throttle):
        assert write_store(8, 1) == write_store(8, 2) == 0
    assert not refusals and cells() == [2] * 80


@pytest.mark.parametrize("server", ["obeys", "loses replies", (400, "InvalidRequest"), (412, "PreconditionFailed"),
                                    (501, "NotImplemented")], ids=str)
def test_a_store_is_published_whatever_the_server_makes_of_a_condition_on_a_copy(s3, monkeypatch, write_store, cells,
                                                                                 server):
    lost = set()

    def serve(request):
        has_one = "if-match" in request.headers or "if-none-match" in request.headers
        if not (has_one and "x-amz-copy-source" in request.headers):
            return request.send()
        if isinstance(server, tuple):
            return refusal(*server)
        if not meets_its_condition(s3, request):
            return refusal(412, "PreconditionFailed")
        reply = request.send()
        if server == "obeys" or (copy := (request.target, request.headers["x-amz-copy-source"])) in lost:
            return reply
        lost.add(copy)
        return refusal(504, "GatewayTimeout")

    with hooked(s3, monkeypatch, serve):
        for blocks in 4, 3, 2:
            assert write_store(blocks, blocks) == 0 and cells() == [blocks] * 10 * blocks


def test_xarray_reads_no_fill_values_from_a_store_that_has_been_replaced(s3, write_store):
    assert write_store(8, 1) == 0
    earlier = xr.open_zarr(URL, chunks=None, storage_options={"skip_instance_cache": True}).cells
    assert write_store(8, 2) == 0
    with contextlib.suppress(OSError, RuntimeError, ValueError):
        assert np.isin(earlier.values, [1, 2]).all()


def test_the_tombstones_of_an_earlier_store_trouble_no_reader_of_a_later_one(s3):
    """The array of NaN is written without its chunk, whose key then has a tombstone."""
    for name, value in ("a", 1.), ("a", 2.), ("a", np.nan), ("b", 4.), ("a", 5.):
        bw.reduce(xr.DataArray([[value] * 3], dims=("y", "x"), name=name), "max", "y", output=URL, processes=1)
        written = xr.open_zarr(URL, chunks=None, storage_options={"skip_instance_cache": True})
        assert list(written) == [name] and np.array_equal(written[name], [value] * 3, equal_nan=True)
        assert np.array_equal(bw.reduce(bw.open(URL)[name], "max", processes=1), value, equal_nan=True)


@pytest.fixture
def unconditional_deletes(s3, monkeypatch):
    """The server ignores the condition of a delete."""
    def ignore_conditions(request):
        if request.method != "DELETE" or "if-match" not in request.headers:
            return request.send()
        s3.request("DELETE", f"s3:/{request.target}")
        return 204, {}, b""

    with hooked(s3, monkeypatch, ignore_conditions):
        yield


@pytest.mark.parametrize("results", [[("a", 1), ("a", 2), ("a", 0)], [("a", 1), ("b", 2), ("a", 3), ("b", 4)]])
def test_nor_do_those_that_a_server_cannot_remove(s3, unconditional_deletes, script, tmp_path, results):
    for name, value in results:
        text = NUMBER.format(URL).replace("cells", name).replace("float", "int").replace("mean", "max")
        subprocess.run([sys.executable, script(text), str(value)], cwd=tmp_path, check=True)
    copy = s3.download(URL, tmp_path / "copy.zarr")
    for consolidated in True, False:
        written = xr.load_dataset(copy, consolidated=consolidated)
        assert list(written) == [name] and written[name] == value


# ---- What `finish` does

AMENDING = """
import os, sys, time, netCDF4, numpy as np, zarr, blockwork as bw
path = "{path}"
job = bw.Job({{"x": 20}}, blocks=2)
job.self_contained()
job.load(lambda block: np.ones(block.shape))
job.write_field(path, cells=lambda own: own)

def is_first():
    try:
        return not os.symlink(str(os.getpid()), "first")
    except FileExistsError:
        return False

def add_to(attrs):
    attrs["finishes"] = int(attrs.get("finishes", 0)) + 1

def finish(result):
    if path.endswith(".zarr"):
        add_to(zarr.open_group(path).attrs)
    else:
        with netCDF4.Dataset(path, "a") as file:
            file.finishes = getattr(file, "finishes", 0) + 1
    if is_first():
        {fault}

job.run(finish)
"""
AMENDED = pytest.mark.parametrize("name", ["out.nc", "out.zarr"])


@pytest.fixture
def amending(script, jobs):
    """Returns what runs a job whose `finish` counts its calls in the output, and then has that fault once."""
    def prepare(name, fault="pass"):
        command = [sys.executable, script(AMENDING.format(path=name, fault=fault), "analysis.py"), "--processes", "1"]
        return lambda *more: subprocess.run([*command, *more], cwd=jobs.folder).returncode

    return prepare


def loaded(path):
    return xr.load_dataset(path, engine="zarr" if path.is_dir() else None)


def finishes_in(path):
    return loaded(path).finishes


@pytest.mark.parametrize("name, has_attributes", [("out.nc", True), ("out.nc", False), ("out.zarr", True)])
def test_a_job_whose_finish_adds_to_its_output_can_run_again(jobs, amending, request, name, has_attributes):
    if not has_attributes:
        request.getfixturevalue("poor_disk")
    run, path = amending(name), jobs.folder / name
    assert run() == run("--dir", "job") == blockwork("resume job", cwd=jobs.folder).returncode == 0
    assert finishes_in(path) == 1 and len(list(jobs.folder.glob(".blockwork-*"))) == 1  # the marker of the loan
    assert [finishes_in(kept) for kept in jobs.folder.glob("displaced-*")] == [1, 1]
    add_a_variable(path)
    assert run() == 2


def test_so_can_one_that_writes_to_a_bucket(s3, jobs, amending):
    run = amending(URL)
    assert run() == run() == run() == 0
    kept = [url for url in s3.list() if re.fullmatch(r"s3://bucket/displaced-\w+\.zarr\.kept/zarr.json", url)]
    for number, root in enumerate([f"{URL}/zarr.json", *kept]):
        store = xr.load_dataset(s3.download(root.removesuffix("/zarr.json"), jobs.folder / f"{number}.zarr"))
        assert store.finishes == 1 and (store.cells == 1).all()
    assert len(kept) == 2
    s3.put(f"{URL}/notes.txt", b"precious")
    assert run() == 2


def test_an_array_that_is_added_in_a_bucket_after_a_death_in_finish_is_kept(s3, jobs, amending):
    assert amending(URL, "os.kill(os.getpid(), 9)")("--dir", "job") == -9
    xr.Dataset({"mine": ("y", [7, 8])}).to_zarr(URL, mode="a", storage_options={"skip_instance_cache": True})
    resumed = blockwork("resume job", cwd=jobs.folder)
    assert resumed.returncode == 0
    [kept] = re.findall(r"s3://bucket/displaced-\w+\.zarr\.kept", resumed.stderr)
    earlier, later = (xr.load_dataset(s3.download(url, jobs.folder / url[-12:].removesuffix(".kept")))
                      for url in (kept, URL))
    assert earlier.mine.values.tolist() == [7, 8] and (earlier.cells == 1).all()
    assert list(later) == ["cells"] and (later.cells == 1).all() and later.finishes == 1


ADDS_AN_ARRAY = FIELD.replace("job.run(processes=1)", f"""
def finish(result):
    import zarr
    mine = zarr.open_group("{URL}", use_consolidated=False).create_array(
        "mine", shape=(2,), chunks=(2,), dtype="i8", dimension_names=["y"])
    mine[0] = mine[1] = value  # for each, Zarr reads the chunk and writes it back
    zarr.consolidate_metadata("{URL}")

job.run(finish, processes=1)
""")


@pytest.fixture
def add_an_array(script, tmp_path):
    return lambda value: subprocess.run([sys.executable, script(ADDS_AN_ARRAY), "2", str(value)],
                                        cwd=tmp_path).returncode


def test_an_array_that_finish_adds_in_a_bucket_meets_no_tombstones(s3, tmp_path, add_an_array):
    assert [add_an_array(value) for value in (1, 2, 3)] == [0, 0, 0]
    assert xr.load_dataset(s3.download(URL, tmp_path / "copy.zarr")).mine.values.tolist() == [3, 3]


def test_on_a_server_that_cannot_remove_them_the_job_names_the_remedy(s3, unconditional_deletes, add_an_array, script,
                                                                      tmp_path, capfd):
    assert add_an_array(1) == 0 and "overwrite=True" not in capfd.readouterr().err
    assert add_an_array(2) == 1
    assert "(mine); if `finish` adds one of those, give Zarr overwrite=True" in capfd.readouterr().err
    mended = script(ADDS_AN_ARRAY.replace('dtype="i8"', 'dtype="i8", overwrite=True'))
    subprocess.run([sys.executable, mended, "2", "3"], cwd=tmp_path, check=True)
    assert xr.load_dataset(s3.download(URL, tmp_path / "copy.zarr")).mine.values.tolist() == [3, 3]


@pytest.mark.parametrize("earlier_runs", [1, 2])
def test_a_changed_store_shows_no_wrong_cells_after_jobs_that_fail_to_replace_it(s3, monkeypatch, tmp_path,
                                                                                 add_an_array, earlier_runs):
    def refuse_the_root(request):
        is_root = changes_the_store(request) and request.target.endswith("/out.zarr/zarr.json")
        return refusal(403, "AccessDenied") if is_root else request.send()

    assert [add_an_array(1) for _ in range(earlier_runs)] == [0] * earlier_runs
    with hooked(s3, monkeypatch, refuse_the_root):
        assert add_an_array(2) == add_an_array(2) == 1
    store = xr.open_zarr(s3.download(URL, tmp_path / "copy.zarr"), chunks=None)
    assert (store.cells == 1).all()
    with pytest.raises(RuntimeError, match="decompression"):
        store.mine.load()
    assert add_an_array(3) == 0


@pytest.mark.parametrize("name", ["out.nc", URL])
def test_a_pattern_for_the_outputs_does_not_match_a_version_that_is_kept(s3, jobs, amending, name):
    run = amending(name)
    assert run() == run() == 0
    assert bw.open("s3://bucket/*.zarr" if name == URL else str(jobs.folder / "*.nc"), "cells").shape == (20,)


@pytest.mark.parametrize("adds", [False, True])
def test_a_file_in_a_bucket_is_kept_only_if_finish_has_changed_it(s3, jobs, script, adds):
    command = [sys.executable, script(f"""
        import fsspec, blockwork as bw
        job = bw.Job({{"x": 1}}, blocks=1)
        job.load(lambda: None)
        job.write_table(bw.Table("s3://bucket/out.csv", {{"n": "i4"}}), lambda _: {{"n": [1]}})
        job.run(lambda result: {adds} and fsspec.filesystem("s3").pipe("bucket/out.csv", b"amended"), processes=1)
        """)]
    for _ in range(2):
        subprocess.run(command, cwd=jobs.folder, check=True)
    assert [s3.get(url) for url in s3.list() if "displaced-" in url] == [b"amended"] * adds
    assert len(s3.list()) == 1 + 2 * adds  # with the copy and the marker


def test_so_can_one_whose_finish_has_raised(jobs, amending):
    run = amending("out.nc", "raise ValueError")
    assert run() == 1 and run() == 0 and len(list(jobs.folder.glob("displaced-*"))) == 1


@AMENDED
def test_the_second_holder_takes_over_from_a_finish_that_has_added_to_the_output(jobs, amending, name):
    amending(name, "os.kill(os.getpid(), 9)")
    assert sorted(node.wait() for node in start_nodes(jobs, "ab")) == [-9, 0]
    assert finishes_in(jobs.folder / name) == 1
    assert [path.name[-5:] for path in jobs.folder.glob(".blockwork-*")] == ["-lent"]


@AMENDED
def test_a_resume_does_so_too_and_keeps_what_the_user_may_have_added(jobs, amending, name):
    assert amending(name, "os.kill(os.getpid(), 9)")("--dir", "job") == -9
    add_a_variable(jobs.folder / name)
    resumed = blockwork("resume job", cwd=jobs.folder)
    assert resumed.returncode == 0
    [kept] = jobs.folder.glob("displaced-*")
    assert kept.name in resumed.stderr
    assert loaded(kept).mine == 7 and finishes_in(jobs.folder / name) == 1


# The launcher's log becomes a pipe that is full.
BLOCK_THE_LOG = """[log] = [int(fd) for fd in os.listdir("/proc/self/fd")
                 if "logs/launcher" in os.path.realpath(f"/proc/self/fd/{fd}")]
        os.dup2(os.pipe()[1], log)
        os.write(log, bytes(__import__("fcntl").fcntl(log, 1032)))  # F_GETPIPE_SZ"""


@pytest.mark.parametrize("fault", [BLOCK_THE_LOG, "os.symlink(str(os.getpid()), 'hung'), os.rmdir('scratch')"],
                         ids=["after finish", "in finish"])
def test_a_writer_whose_disk_hangs_is_replaced(jobs, amending, poor_disk, fault):
    poor_disk.setenv("DRAFT_HUNG", str(jobs.folder / "hung"))
    amending("out.nc", fault)
    nodes, first = start_nodes(jobs, "ab"), jobs.folder / "first"
    wait_until(first.is_symlink, "the writer")
    writer, other = sorted(nodes, key=lambda node: node.process.pid != int(os.readlink(first)))
    assert other.wait() == 0 and writer.process.poll() is None
    writer.process.kill()


SLOW_FINISH = """
import os, time, netCDF4, numpy as np, blockwork as bw
job = bw.Job({"x": 20}, blocks=2)
job.load(lambda block: np.ones(block.shape))
job.write_field("out.nc", cells=lambda own: own)

def finish(result):
    os.symlink(str(os.getpid()), "first")  # it fails if `finish` runs again
    while not os.path.exists("go on"):
        time.sleep(0.02)
    with netCDF4.Dataset("out.nc", "a") as file:
        file.finishes = 1

job.run(finish)
"""


def test_a_slow_finish_keeps_its_role_and_is_not_published_again(jobs, script):
    """A writer that shows no progress stops renewing its lease after 8 s, and is replaced after 10. The other holder
    is paused for that long, so that a host which starves the writer cannot cause a takeover."""
    def renewed_at():
        return max((sign.stat().st_mtime for sign in jobs.folder.rglob("publisher-*-[0-9].beside")), default=0)

    script(SLOW_FINISH, "analysis.py")
    nodes, first = start_nodes(jobs, "ab"), jobs.folder / "first"
    wait_until(first.is_symlink, "finish")
    writer, other = sorted(nodes, key=lambda node: node.process.pid != int(os.readlink(first)))
    published = (jobs.folder / "out.nc").stat().st_ino
    other.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: renewed_at() > first.lstat().st_mtime + 12, "a renewal of the lease late in finish")
    other.process.send_signal(signal.SIGCONT)
    (jobs.folder / "go on").touch()
    assert writer.wait() == other.wait() == 0
    assert (jobs.folder / "out.nc").stat().st_ino == published and finishes_in(jobs.folder / "out.nc") == 1
    assert not list(jobs.folder.glob("displaced-*"))


def test_what_a_user_adds_while_finish_runs_is_not_replaced_by_a_later_job(jobs, amending):
    run = amending("out.nc", "while not os.path.exists('edited'): time.sleep(0.02)")
    first = threading.Thread(target=run)
    first.start()
    try:
        wait_until((jobs.folder / "first").is_symlink, "finish")
        add_a_variable(jobs.folder / "out.nc")
    finally:
        (jobs.folder / "edited").touch()
        first.join()
    run()
    assert any("mine" in xr.load_dataset(path) for path in jobs.folder.glob("*.nc*"))


# The kernel kills the launcher as soon as a name leaves its folder, which first happens when two are exchanged.
DIE_AT_THE_EXCHANGE = """
if os.path.exists("die"):
    import fcntl
    os.remove("die")
    folder = os.open(".", os.O_RDONLY)
    fcntl.fcntl(folder, fcntl.F_SETSIG, 9)
    fcntl.fcntl(folder, fcntl.F_NOTIFY, fcntl.DN_DELETE)
job.run(finish)
"""


@AMENDED
def test_nor_is_it_lost_if_the_next_writer_dies_before_it_has_kept_that_version(jobs, script, name):
    text = AMENDING.format(path=name, fault="os.kill(os.getpid(), 9)")
    program = script(text.replace("job.run(finish)", DIE_AT_THE_EXCHANGE))
    first = jobs.spawn([sys.executable, program, "--processes=1", "--dir=job"], jobs.folder / "job")
    assert first.wait() == -9
    add_a_variable(jobs.folder / name)
    (jobs.folder / "die").touch()
    assert jobs.resume(first, "--unchanged").wait() == -9
    assert "mine" not in xr.load_dataset(jobs.folder / name), "it died too early"
    assert jobs.resume(first, "--unchanged").wait() == 0
    assert any("mine" in loaded(path) for path in jobs.folder.glob("displaced-*"))


# The first job reads the setting. The second writes it in one of several ways, and the script's end does so too.
TWO_STARTS = """
import os, pathlib, signal, numpy as np, xarray as xr, blockwork as bw

def stall(place):
    if os.environ.get("STALL") == place:
        os.symlink(str(os.getpid()), os.environ["DRAFT_STOP_AT_SYNC"])
        os.kill(os.getpid(), signal.SIGSTOP)

job = bw.Job(blocks=2)
job.name("reading")
job.load(lambda: int(pathlib.Path("setting").read_text()), rereadable=True)
setting = job.merge(int, max)
setting = job.run().get(setting)
name = os.environ["OUTPUT"]
if name.startswith("mean"):
    bw.reduce(xr.DataArray([float(setting)], dims="x", name="cells"), "mean", output=name)
else:
    job = bw.Job({"x": 8}, blocks=2)
    job.name("writing")
    job.load(lambda block: np.full(block.shape, setting), rereadable=True)
    if name:
        job.write_field(name, cells=lambda own: own)
    job.run(lambda result: stall("finish"))
stall("end")
pathlib.Path("told").write_text(str(setting))
"""


def stall_one_of_two(jobs, poor_disk, options):
    """Returns the machine that has stalled, and the other, which has been killed."""
    folder = jobs.folder
    nodes = {}
    for node in "ab":  # whichever takes over stalls as well
        poor_disk.setenv("DRAFT_STOP_AT_SYNC", str(folder / f"{node}-stalled"))
        nodes[node] = jobs.spawn([BLOCKWORK, "node", "--name", node, "--store", node, *options.split(),
                                  sys.executable, "analysis.py"], folder / node)
    stalled = nodes.pop(wait_until(lambda: next((n for n in nodes if (folder / f"{n}-stalled").is_symlink()), None),
                                   "a machine to stall"))
    # If it were stopped before it has stopped itself, it would do that once it is woken, and then for good.
    status = Path("/proc", os.readlink(f"{stalled.dir}-stalled"), "status")
    wait_until(lambda: "(stopped)" in status.read_text(), "it to stop")
    os.killpg(stalled.process.pid, signal.SIGSTOP)
    [other] = nodes.values()
    wait_until((other.dir / "job.json").exists, lambda: other.stderr)
    other.kill()
    poor_disk.delenv("DRAFT_STOP_AT_SYNC")
    return stalled, other


@pytest.mark.parametrize("name, place", [("out.nc", "draft"), ("out.zarr", "draft"), ("mean.nc", "draft"),
                                         ("", "finish"), ("", "end")])
def test_a_stalled_machine_of_a_dropped_start_replaces_nothing(jobs, poor_disk, name, place):
    folder = jobs.folder
    (folder / "analysis.py").write_text(TWO_STARTS)
    (folder / "setting").write_text("1")
    poor_disk.setenv("OUTPUT", name)
    poor_disk.setenv("STALL", place)
    assert blockwork("secret", folder / "secret").returncode == 0
    options = "--listen 127.0.0.1 --machines 2 --processes 1 --secret secret --ledger ledger --jobs-dir jobs --"
    stalled, other = stall_one_of_two(jobs, poor_disk, options)
    poor_disk.delenv("STALL")
    (folder / "setting").write_text("2")
    again = jobs.spawn([BLOCKWORK, "resume", "--from-start", other.dir], other.dir)
    assert again.wait() == 0, again.stderr
    os.killpg(stalled.process.pid, signal.SIGCONT)
    status = stalled.wait()
    assert not name or (xr.load_dataset(folder / name).cells == 2).all()
    assert (folder / "told").read_text() == "2"
    assert status == 1 and "blockwork resume" in stalled.stderr.splitlines()[-1], stalled.stderr
    assert not list(folder.glob(".blockwork-*"))
    joined = jobs.spawn([BLOCKWORK, "resume", "--from-start", "--unchanged", stalled.dir], stalled.dir)
    assert joined.wait() == 0 and (folder / "told").read_text() == "2", joined.stderr


# A worker dies once, so that the first run gets to a later epoch than the second.
TWO_RUNS = """
import os, pathlib, numpy as np, blockwork as bw

def load(block):
    if os.path.exists("die") and block.id == 0:
        os.remove("die")
        os.kill(os.getpid(), 9)
    return np.full(block.shape, int(pathlib.Path("setting").read_text()))

job = bw.Job({"x": 8}, blocks=2)
job.name("writing")
job.load(load, rereadable=True)
job.write_field("out.nc", cells=lambda own: own)
job.run()
"""


@pytest.mark.parametrize("loss, sequence", [("moved", ""), ("removed", ""), ("moved", "--jobs-dir jobs")])
def test_nor_does_one_whose_ledger_was_lost_meanwhile(jobs, poor_disk, loss, sequence):
    folder = jobs.folder
    (folder / "analysis.py").write_text(TWO_RUNS)
    (folder / "setting").write_text("1")
    (folder / "die").touch()
    assert blockwork("secret", folder / "secret").returncode == 0
    options = f"--listen 127.0.0.1 --machines 2 --processes 1 --secret secret --ledger ledger {sequence} --"
    stalled, other = stall_one_of_two(jobs, poor_disk, options)
    (folder / "setting").write_text("2")
    (folder / "ledger").rename(folder / "old") if loss == "moved" else shutil.rmtree(folder / "ledger")
    again = jobs.spawn([BLOCKWORK, "resume", "--from-start", other.dir], other.dir)
    assert again.wait() == 0, again.stderr
    os.killpg(stalled.process.pid, signal.SIGCONT)
    status = stalled.wait()
    assert (xr.load_dataset(folder / "out.nc").cells == 2).all()
    assert status == 1 and "blockwork resume --from-start" in stalled.stderr.splitlines()[-1], stalled.stderr
    joined = jobs.spawn([BLOCKWORK, "resume", "--from-start", "--unchanged", stalled.dir], stalled.dir)
    assert joined.wait() == 0 and (xr.load_dataset(folder / "out.nc").cells == 2).all(), joined.stderr
