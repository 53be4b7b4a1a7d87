"""An analyst's C++ job on files: how often it opens them, and what happens when they change."""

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


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_a_file_is_inspected_once_and_a_worker_opens_and_checks_it_once(jobs, start_node):
    paths, total = write_days(jobs.folder, 150, zlib=True, chunksizes=(20, 30))
    trace = "strace -f --seccomp-bpf -y -e trace=openat,%%stat,flock -o"
    nodes = [start_node(name, words(trace, jobs.folder / f"{name}.trace", JOB, "sst", *paths, "--json"))
             for name in NAMES]
    assert delivered(nodes)["sum"] == total

    calls = defaultdict(Counter)  # for each file, by process or thread and by kind of call
    for name in NAMES:
        for line in (jobs.folder / f"{name}.trace").open():
            if found := re.match(r"(\d+) +(\w+)\(.*(day\d+\.nc)", line):
                calls[found[3]][found[1], found[2]] += 1
    assert len(calls) == len(paths)
    inspections = 0
    for path in paths[1:-1]:
        inspectors = {pid for pid, kind in calls[path.name] if kind == "flock"}  # HDF5 locks a file
        inspections += len(inspectors)
        others = {key: count for key, count in calls[path.name].items() if key[0] not in inspectors}
        opens = sum(count for (_, kind), count in others.items() if kind == "openat")
        assert 1 <= opens <= 2 * len(NAMES)
        # Besides the workers: the check before the output, and each launcher's look at a few files.
        assert sum(others.values()) <= 2 * opens + 2 + len(NAMES)
        assert max(count for (_, kind), count in others.items() if kind == "openat") == 1
    # On a very busy host, another machine may have taken over a part.
    assert inspections < 2 * len(paths[1:-1])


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
