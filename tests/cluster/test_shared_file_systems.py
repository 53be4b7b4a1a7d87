"""The ledger and the stores on a file system that caches lookups or has no locks: see shared_fs.cpp."""

import os

import pytest
from harness import BLOCKWORK, wait_until
from oceans import check, swirls
from probe import Probe

NAMES = ["ash", "birch", "cedar", "dogwood"]


@pytest.fixture
def mount(monkeypatch):
    def set_habits(habits):
        monkeypatch.setenv("LD_PRELOAD", str(BLOCKWORK.parent / "libshared_fs.so"))
        monkeypatch.setenv("SHARED_FS", habits)

    return set_habits


@pytest.mark.parametrize("habit", ["lookups", "nocto"])
def test_the_job_outlives_its_coordinator_though_absent_names_are_cached_for_ever(jobs, start_node, mount, habit):
    probe = Probe(jobs, 300).set("slow")
    mount(habit)
    nodes = {name: start_node(name, probe.command("--json --commit 2"), machines=4) for name in NAMES}
    first = nodes["ash"].wait_for_commit(4)["coordinator"]
    nodes.pop(first).kill()
    next(iter(nodes.values())).wait_for(lambda status: status["recoveries"] > 0)
    probe.clear("slow")
    assert {node.outcome().get("answer") for node in nodes.values()} == {None, probe.answer()}


@pytest.mark.parametrize("habit", ["no-locks", "localflock"])
def test_without_locks_a_second_node_on_a_store_is_refused_until_the_first_has_died(jobs, start_node, mount, habit):
    (jobs.folder / "mounts").touch()
    device = (jobs.folder / "mounts").stat().st_dev
    (jobs.folder / "mounts").write_text(
        f"30 1 {os.major(device)}:{os.minor(device)} / /work rw - lustre 10.0.0.1@tcp:/work rw,{habit}\n")
    mount(habit)
    probe = Probe(jobs, 300).set("slow")
    command = probe.command("--json --commit 2")
    nodes = {name: start_node(name, command) for name in NAMES[:3]}
    nodes["ash"].wait_for_commit()
    second = start_node("birch", command)
    assert second.wait() == 2 and "still running" in second.stderr
    for node in nodes.values():
        node.kill()
    probe.clear("slow")
    nodes = [start_node(name, command) for name in NAMES[:3]]
    assert {node.outcome().get("answer") for node in nodes} == {None, probe.answer()}


def test_without_locks_status_knows_whether_a_job_runs(jobs, mount):
    mount("no-locks")
    probe = Probe(jobs, 300).set("slow")
    job = probe.start("--machines 2 --processes 1 --commit 2")
    assert job.wait_for_commit()["running"]
    assert jobs.resume(job).wait() == 2
    job.kill()
    wait_until(lambda: not job.status()["running"], "status to say that nothing runs")
    probe.clear("slow")
    assert jobs.resume(job).outcome()["answer"] == probe.answer()


@pytest.mark.parametrize("layout", ["--processes 2", "--machines 3 --processes 1"])
def test_a_read_that_never_returns_names_its_file_and_leaves_the_job_resumable(jobs, mount, monkeypatch, layout):
    ocean = swirls((3, 2, 200, 300), storage=dict(zlib=True)).write(jobs.folder / "ocean.nc")
    mount("nfs stalls")
    monkeypatch.setenv("BLOCKWORK_INPUT_TIMEOUT", "2")
    job = jobs.start("census", ocean, "-o c.csv", layout)
    assert job.wait() == 1 and f"{ocean}: its storage does not answer" in job.stderr, job.stderr
    mount("nfs")
    monkeypatch.delenv("BLOCKWORK_INPUT_TIMEOUT")
    jobs.resume(job).outcome()
    assert check(jobs.folder / "c.csv", ocean)
