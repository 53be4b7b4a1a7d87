"""A job publishes all of its output or none, and nothing that a writer does late harms a later output."""

import os
import signal
import subprocess
import sys
import threading

import pytest
import xarray as xr
from harness import BLOCKWORK, blockwork, wait_until
from request_hook import hooked, refusal
from test_several_jobs import start_nodes

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
CENSUS = "census --synthetic 3,2,200,200 --processes 1"
URL = "s3://bucket/out.zarr"
FIELD = f"""
import numpy as np, blockwork as bw
blocks, value = map(int, bw.arguments())
job = bw.Job({{"x": 10 * blocks}}, blocks=blocks)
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


def test_a_job_may_have_more_outputs_than_the_soft_limit_of_open_files_allows(tmp_path, script):
    subprocess.run([sys.executable, script(MANY_FILES)], cwd=tmp_path, check=True)
    assert len(list(tmp_path.glob("day*.nc"))) == 60


@pytest.mark.known_issue("failed-map-lies-beside-a-new-catalog")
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
    assert cells() == 1 and not [url for url in s3.list() if ".blockwork" in url]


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
    assert cells() == [3] * 40 and len(s3.list(f"{URL}/")) == 4 + 2


def test_a_refusal_after_the_switch_does_not_fail_the_job(s3, monkeypatch, write_store, cells):
    def keep_the_earlier_chunks(request):
        return refusal(403, "AccessDenied") if "/cells/c." in request.target else request.send()

    assert write_store(8, 1) == 0
    with hooked(s3, monkeypatch, keep_the_earlier_chunks):
        assert write_store(8, 2) == 0
    assert cells() == [2] * 80
    assert write_store(4, 3) == 0
    assert cells() == [3] * 40 and len(s3.list(f"{URL}/")) == 4 + 2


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
