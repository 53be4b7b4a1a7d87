"""Input that is missing, out of sight or changed under its old size and time is never taken for data."""

import os
import shutil
import tempfile
from pathlib import Path

import numpy as np
import pytest
from harness import BLOCKWORK, blockwork, wait_until, words
from test_datasets import JOB, NAMES, delivered, write_days, write_store, write_zeros_as_of_old
from test_shared_file_systems import mount  # noqa: F401

VALUES = np.random.default_rng(1).integers(1, 100, (2048, 1024))


def write_sparse_store(path):
    """Every other chunk is land, and was never written. Returns the sum of the others."""
    write_store(path, VALUES, rows=16)
    for chunk in range(0, 128, 2):
        (path / f"sst/{chunk}.0").unlink()
    return VALUES.reshape(64, 2, -1)[:, 1].sum()


def later_chunks(store):
    return [store / f"sst/{chunk}.0" for chunk in range(65, 128, 2)]


def start_held(jobs, *paths):
    for name in "hold", "linger":
        (jobs.folder / name).touch()
    job = jobs.start("sst", *paths, "--machines 2 --processes 1 --commit every", program=JOB)
    wait_until((jobs.folder / "held").exists, "a block to begin loading")
    return job


def let_it_read(jobs, job):
    (jobs.folder / "hold").unlink()
    wait_until(lambda: (now := job.status()) and (now["state"] == "failed" or (now["committed_round"] or 0) > 2),
               "the job to read")


def homes_of(jobs):
    assert blockwork("secret", jobs.folder / "secret").returncode == 0
    for name in NAMES:
        (jobs.folder / name).mkdir()
    return [jobs.folder / name for name in NAMES]


def start_in(jobs, home, arguments):
    return jobs.spawn(words(
        BLOCKWORK, f"node --machines 3 --processes 1 --name {home.name} --listen 127.0.0.{2 + NAMES.index(home.name)}",
        "--store store --secret ../secret --ledger ../ledger --", JOB, "sst", arguments, "--json"),
        home / "store", cwd=home)


@pytest.mark.parametrize("what", ["store", "chunks"])
def test_what_is_out_of_sight_for_a_moment_does_not_become_land(jobs, what):
    write_sparse_store(store := jobs.folder / "sst.zarr")
    job = start_held(jobs, store)
    hidden = [store] if what == "store" else later_chunks(store)
    for path in hidden:
        path.rename(jobs.folder / f"away-{path.name}")
    let_it_read(jobs, job)
    for path in hidden:
        (jobs.folder / f"away-{path.name}").rename(path)
    (jobs.folder / "linger").unlink()
    assert "sst.zarr" in job.outcome(exit_status=2)["reason"]


def test_a_machine_that_loses_its_mount_leaves_its_blocks_to_the_others(jobs, mount):  # noqa: F811
    total = write_sparse_store(jobs.folder / "server/sst.zarr")
    homes = homes_of(jobs)
    for home in homes:
        (home / "mount").symlink_to(jobs.folder / "server")
        (home / "hold").touch()
    mount("nfs")
    nodes = [start_in(jobs, home, "mount/sst.zarr") for home in homes]
    wait_until(lambda: all((home / "held").exists() for home in homes), "each machine to see some land")
    (homes[2] / "mount").unlink()
    for home in homes:
        (home / "hold").unlink()
    assert delivered(nodes[:2])["sum"] == total


def test_a_resume_does_not_publish_what_was_read_while_the_input_was_damaged(jobs):
    write_sparse_store(store := jobs.folder / "sst.zarr")
    shutil.copytree(store, jobs.folder / "backup")
    job = start_held(jobs, store)
    for chunk in later_chunks(store):
        chunk.unlink()
    let_it_read(jobs, job)
    (jobs.folder / "linger").unlink()
    assert job.wait() == 2
    for chunk in later_chunks(store):
        shutil.copy2(jobs.folder / "backup/sst" / chunk.name, chunk)
    assert jobs.resume(job).wait() == 2


@pytest.mark.parametrize("is_resumed", [False, True])
def test_a_file_that_gets_its_size_and_time_back_is_refused(jobs, is_resumed):
    (path,), _ = write_days(jobs.folder, 1, (1024, 1024), format="NETCDF3_CLASSIC")
    job = start_held(jobs, path)
    if is_resumed:
        let_it_read(jobs, job)
        job.kill()
    before = path.stat()
    with path.open("r+b") as file:
        file.seek(1000)
        file.write(bytes(before.st_size - 1000))
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
    for name in "hold", "linger":
        (jobs.folder / name).unlink(missing_ok=True)
    assert (jobs.resume(job) if is_resumed else job).wait() == 2


def test_copies_are_compared_by_their_contents(jobs):
    homes = homes_of(jobs)
    write_store(homes[0] / "sst.zarr", VALUES, rows=128)
    for home in homes[1:]:
        shutil.copytree(homes[0] / "sst.zarr", home / "sst.zarr")
    for chunk in (homes[2] / "sst.zarr/sst").glob("*.0"):
        write_zeros_as_of_old(chunk)
    nodes = [start_in(jobs, home, "sst.zarr") for home in homes[:2]]
    nodes[0].wait_for(lambda status: status["coordinator"])
    assert start_in(jobs, homes[2], "sst.zarr").wait() == 2
    assert delivered(nodes)["sum"] == VALUES.sum()


def test_an_incomplete_copy_does_not_outvote_a_whole_one(jobs):
    homes = homes_of(jobs)
    write_store(homes[2] / "sst.zarr", VALUES, rows=16)
    for home in homes[:2]:
        shutil.copytree(homes[2] / "sst.zarr", home / "sst.zarr")
        (home / "hold").touch()
        for chunk in later_chunks(home / "sst.zarr"):
            chunk.unlink()
    nodes = [start_in(jobs, home, "sst.zarr") for home in homes[:2]]
    nodes[0].wait_for(lambda status: status["coordinator"])
    assert start_in(jobs, homes[2], "sst.zarr").wait() == 2
    for home in homes[:2]:
        (home / "hold").unlink()
    assert [node.wait() for node in nodes] == [2, 2] and "incomplete copy" in nodes[0].stderr


def test_a_copy_beside_a_shared_store_is_listed_by_its_own_machine(jobs, mount):  # noqa: F811
    homes = homes_of(jobs)
    write_store(homes[0] / "late.zarr", VALUES, rows=16)
    for home in homes[1:]:
        shutil.copytree(homes[0] / "late.zarr", home / "late.zarr")
    for chunk in (homes[2] / "late.zarr/sst").glob("*.0"):
        chunk.unlink()
    shutil.copystat(homes[0] / "late.zarr/sst", homes[2] / "late.zarr/sst")
    shutil.copystat(homes[0] / "late.zarr", homes[2] / "late.zarr")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as server:
        write_store(Path(server, "early.zarr"), VALUES, rows=16)
        mount("served")
        stores = f"{server}/early.zarr /proc/self/cwd/late.zarr"  # the same words on all machines
        nodes = [start_in(jobs, home, stores) for home in homes[:2]]
        nodes[0].wait_for(lambda status: status["coordinator"])
        assert start_in(jobs, homes[2], stores).wait() == 2
        assert delivered(nodes)["sum"] == 2 * VALUES.sum()


def test_a_listing_that_never_returns_names_its_folder(jobs, mount, monkeypatch):  # noqa: F811
    write_sparse_store(jobs.folder / "sst.zarr")
    mount("unlisted")
    monkeypatch.setenv("BLOCKWORK_INPUT_TIMEOUT", "2")
    job = jobs.start("sst sst.zarr --processes 1", program=JOB)
    assert job.wait() == 1 and "sst.zarr/sst: its storage does not answer" in job.stderr, job.stderr
