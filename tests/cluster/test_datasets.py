"""An analyst's C++ job on files: how often it opens them, and what happens when they change."""

import json
import os
import re
import shutil
from collections import Counter, defaultdict

import netCDF4
import numpy as np
import pytest
from harness import BLOCKWORK, blockwork, wait_until, words

JOB = BLOCKWORK.parent / "dataset_job"
NAMES = ["ash", "birch", "cedar"]


def write_days(folder, days, shape=(40, 60), format="NETCDF4", **storage):
    """Returns the paths, and the sum of all values."""
    paths = [folder / f"day{day:03}.nc" for day in range(days)]
    values = np.random.default_rng(1).integers(0, 100, (days, *shape))
    for path, day in zip(paths, values):
        with netCDF4.Dataset(path, "w", format=format) as file:
            for name, length in zip("yx", shape):
                file.createDimension(name, length)
            file.createVariable("sst", "f4", ("y", "x"), **storage)[:] = day
    return paths, values.sum()


def delivered(nodes):
    return next(outcome for outcome in [node.outcome() for node in nodes] if "sum" in outcome)


needs_strace = pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
TRACE = "strace -f --seccomp-bpf -y -e trace=openat,%%stat,flock -o"


def calls_on_files(traces):
    """For each file: how many processes inspected it, and the opens and stats of all the others."""
    calls = defaultdict(list)
    for trace in traces:
        for found in filter(None, (re.match(r"(\d+) +(\w+)\((\w+).*(day\d+\.nc)", line) for line in trace.open())):
            thread, call, first_argument, file = found.groups()
            kind = call if call in ("openat", "flock") else "stat" if first_argument == "AT_FDCWD" else "fstat"
            calls[file].append((thread, kind))
    for its_calls in calls.values():
        inspectors = {thread for thread, kind in its_calls if kind == "flock"}  # HDF5 locks a file
        yield len(inspectors), Counter(kind for thread, kind in its_calls if thread not in inspectors)


@needs_strace
def test_a_worker_opens_and_stats_a_file_once(jobs):
    paths, total = write_days(jobs.folder, 12, (200, 300), zlib=True, chunksizes=(20, 30))
    job = jobs.spawn(words(TRACE, "trace", JOB, "sst", *paths, "--processes 2 --json --dir job"), jobs.folder / "job")
    assert job.outcome()["sum"] == total
    files = list(calls_on_files([jobs.folder / "trace"]))
    assert len(files) == len(paths)
    for inspections, others in files:
        assert inspections == others["stat"] == 1 and 1 <= others["openat"] == others["fstat"] <= 2


@needs_strace
def test_the_machines_of_a_job_inspect_each_file_once(jobs, start_node):
    paths, total = write_days(jobs.folder, 150, zlib=True, chunksizes=(20, 30))
    traces = [jobs.folder / f"{name}.trace" for name in NAMES]
    assert delivered([start_node(name, words(TRACE, trace, JOB, "sst", *paths, "--json"))
                      for name, trace in zip(NAMES, traces)])["sum"] == total
    files = list(calls_on_files(traces))
    assert len(files) == len(paths)
    # On a very busy host, another machine may have taken over a part, or the writing of the output.
    assert sum(inspections for inspections, _ in files) < 2 * len(paths)
    assert sum(others["stat"] for _, others in files) <= 2 * len(paths) + 4 * len(NAMES)
    assert max(others["openat"] for _, others in files) <= 2 * len(NAMES)


def test_machines_of_different_sizes_declare_the_same_blocks_also_when_resumed(jobs):
    paths, total = write_days(jobs.folder, 8, (512, 512))
    assert blockwork("secret", jobs.folder / "secret").returncode == 0

    def start(number, processes):
        dir = jobs.folder / NAMES[number]
        return jobs.spawn(words(
            BLOCKWORK, f"node --machines 3 --processes {processes} --name {NAMES[number]} --store", dir,
            f"--listen 127.0.0.{2 + number} --secret secret --ledger ledger --", JOB, "sst", *paths, "--json"), dir)

    (jobs.folder / "hold").touch()
    nodes = [start(0, 1)]
    nodes[0].wait_for(lambda status: status["coordinator"])
    nodes += [start(1, 2), start(2, 4)]
    wait_until((jobs.folder / "held").exists, "a block to begin loading")
    jobs.end_all()
    (jobs.folder / "hold").unlink()
    shutil.rmtree(nodes[0].dir)
    outcome = delivered([start(0, 3), jobs.resume(nodes[1]), jobs.resume(nodes[2])])
    assert (outcome["sum"], outcome["workers"], outcome["blocks"]) == (total, 1, 16)


def test_a_file_that_is_corrected_is_inspected_again(jobs, start_node):
    paths, total = write_days(jobs.folder, 12)
    command = [JOB, "sst", *paths, "--json"]
    good = paths[5].read_bytes()
    (jobs.folder / "other").mkdir()
    shutil.copy(write_days(jobs.folder / "other", 1, (41, 60))[0][0], paths[5])
    for node in [start_node(name, command) for name in NAMES]:
        assert node.wait() == 2 and "day005.nc does not match" in node.stderr
    paths[5].write_bytes(good)
    assert delivered([start_node(name, command) for name in NAMES])["sum"] == total


def test_what_was_read_from_one_machines_changed_copy_is_never_used(jobs):
    assert blockwork("secret", jobs.folder / "secret").returncode == 0
    homes = [jobs.folder / name for name in NAMES]
    homes[0].mkdir()
    (path,), total = write_days(homes[0], 1, (2048, 2048), format="NETCDF3_CLASSIC")
    (homes[0] / "hold").touch()
    (homes[0] / "linger").touch()
    for home in homes[1:]:
        shutil.copytree(homes[0], home)
    nodes = [jobs.spawn(words(
        BLOCKWORK, f"node --machines 3 --processes 1 --name {home.name} --listen 127.0.0.{2 + i} --store store",
        "--secret ../secret --ledger ../ledger --", JOB, "sst", path.name, "--commit every --json"),
        home / "store", cwd=home) for i, home in enumerate(homes)]
    wait_until(lambda: all((home / "held").exists() for home in homes), "each machine to open its copy")
    with (homes[1] / path.name).open("r+b") as file:
        file.seek(1000)
        file.write(bytes(path.stat().st_size - 1000))
    for home in homes:
        (home / "hold").unlink()
    nodes[0].wait_for_commit(2)
    for home in homes:
        (home / "linger").unlink()
    assert delivered([nodes[0], nodes[2]])["sum"] == total


def write_store(path, values, rows):
    (path / "sst").mkdir(parents=True)
    (path / ".zgroup").write_text(json.dumps({"zarr_format": 2}))
    (path / "sst/.zattrs").write_text(json.dumps({"_ARRAY_DIMENSIONS": ["y", "x"]}))
    (path / "sst/.zarray").write_text(json.dumps({
        "zarr_format": 2, "shape": values.shape, "chunks": [rows, values.shape[1]], "dtype": "<f4", "order": "C",
        "compressor": None, "filters": None, "fill_value": "NaN"}))
    for chunk, first in enumerate(range(0, len(values), rows)):
        values[first:first + rows].astype("<f4").tofile(path / f"sst/{chunk}.0")


def write_zeros_as_of_old(path):
    before = path.stat()
    path.write_bytes(bytes(before.st_size))
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


@pytest.mark.parametrize("change", [os.unlink, write_zeros_as_of_old])
def test_nor_are_the_chunks_of_one_machines_changed_store(jobs, change):
    assert blockwork("secret", jobs.folder / "secret").returncode == 0
    homes = [jobs.folder / name for name in NAMES]
    values = np.random.default_rng(1).integers(0, 100, (2048, 1024))
    write_store(homes[0] / "sst.zarr", values, rows=128)
    (homes[0] / "hold").touch()
    for home in homes[1:]:
        shutil.copytree(homes[0], home)
    nodes = [jobs.spawn(words(
        BLOCKWORK, f"node --machines 3 --processes 1 --name {home.name} --listen 127.0.0.{2 + i} --store store",
        "--secret ../secret --ledger ../ledger --", JOB, "sst sst.zarr --json"), home / "store", cwd=home)
        for i, home in enumerate(homes)]
    wait_until(lambda: all((home / "held").exists() for home in homes), "each machine to open its copy")
    for chunk in (homes[1] / "sst.zarr/sst").glob("*.0"):
        change(chunk)
    for home in homes:
        (home / "hold").unlink()
    assert delivered([nodes[0], nodes[2]])["sum"] == values.sum()


def overwrite(path):
    with path.open("r+b") as file:
        file.seek(-200, os.SEEK_END)
        file.write(bytes(100))


def replace(path):
    shutil.copy(path.with_name("day000.nc"), path.with_suffix(".new"))
    path.with_suffix(".new").replace(path)


@pytest.mark.sanitized
@pytest.mark.parametrize("how", [dict(format="NETCDF3_CLASSIC"), dict(zlib=True)])
@pytest.mark.parametrize("change", [overwrite, replace, os.unlink, lambda path: os.truncate(path, 7000)])
def test_a_file_that_changes_during_the_run_is_named(jobs, how, change):
    paths, _ = write_days(jobs.folder, 4, **how)
    (jobs.folder / "hold").touch()
    job = jobs.start("sst", *paths, "--machines 2 --processes 1", program=JOB)
    wait_until((jobs.folder / "held").exists, "a block to begin loading")
    change(paths[2])
    (jobs.folder / "hold").unlink()
    outcome = job.outcome(exit_status=2)
    assert "sum" not in outcome
    assert re.fullmatch(r".*day002\.nc: (changed while|cannot be read: No such file).*", outcome["reason"])


def test_unsigned_numbers_in_a_signed_type_are_not_unpacked_as_signed(jobs):
    with netCDF4.Dataset(jobs.folder / "ice.nc", "w") as file:
        file.createDimension("x", 40)
        file.createVariable("ice", "i1", ("x",))[:] = -56
        file["ice"]._Unsigned = "true"
    job = jobs.start("ice ice.nc --processes 2", program=JOB)
    assert job.outcome()["sum"] == 40 * 200
