"""A C++ job that slides, on real processes, against the same work in NumPy."""

import json

import netCDF4
import numpy as np
import pytest
from harness import BLOCKWORK, blockwork
from outputs import read_output

U = np.random.default_rng(1).integers(0, 1000, (47, 20, 32))
SLOPES = np.roll(U, -1, 2) - np.roll(U, 1, 2)


def start(jobs, options, in_window=1, at_once=0, machines_per_window=1, table="table.csv", chunk=1):
    with netCDF4.Dataset(path := jobs.folder / "input.nc", "w") as file:
        axes = [file.createDimension(name, length) for name, length in zip("tyx", U.shape)]
        file.createVariable("u", "f4", axes, zlib=True, chunksizes=(chunk, 20, 32))[:] = U
    return jobs.start(path, len(U), in_window, at_once, machines_per_window, table, options,
                      program=BLOCKWORK.parent / "sliding_job")


def check(jobs, outcome, in_window=1, table="table.csv", **_):
    assert np.array_equal(read_output(jobs.folder / "field.nc")["slope"], SLOPES)
    if table == "-":
        return
    sums = np.abs(SLOPES).reshape(len(U), 2, 10, 4, 8).sum((2, 4))
    sums = np.pad(sums, [(0, -len(U) % in_window), (0, 0), (0, 0)]).reshape(-1, 2 * in_window, 4)
    kept = (sums.sum(2, keepdims=True) + sums.max((1, 2), keepdims=True)).repeat(4, 2).reshape(len(sums), -1)
    totals = kept @ np.arange(1, kept.shape[1] + 1)
    expected = dict(number=range(len(sums)), total=totals, rises=[0, *(sums[1:] > sums[:-1]).sum((1, 2))],
                    before=7 + totals.cumsum() - totals)
    rows = read_output(jobs.folder / table)
    assert {name: list(rows[name]) for name in expected} == {name: list(one) for name, one in expected.items()}
    assert outcome["total"] == 7 + totals.sum()


@pytest.mark.parametrize("options, shape", [
    ("--processes 1", {}),
    ("--processes 3", dict(chunk=6, table="table.nc")),
    ("--processes 3", dict(in_window=5, at_once=1, table="-")),
    ("--machines 3 --processes 2", dict(in_window=2, table="table.zarr")),
    ("--machines 3 --processes 2", dict(in_window=47)),
    ("--machines 4 --processes 2", dict(in_window=3, machines_per_window=2))])
def test_every_team_gives_the_same(jobs, options, shape):
    outcome = start(jobs, options, **shape).outcome()
    check(jobs, outcome, **shape)
    if "--machines" not in options:
        assert outcome["input"]["chunks_inflated"] == -(-len(U) // shape.get("chunk", 1))


@pytest.mark.parametrize("fault, shape", [
    ("--kill m1@3", {}),
    ("--kill m0@12 --commit every", dict(at_once=1)),
    ("--freeze m2@2", dict(in_window=3, machines_per_window=2)),
    ("--kill m3@2", dict(in_window=47))])
def test_a_death_in_mid_work_changes_nothing(jobs, fault, shape):
    outcome = start(jobs, f"--machines 4 --processes 2 {fault}", **shape).outcome()
    check(jobs, outcome, **shape)
    assert outcome["recoveries"] >= 1


@pytest.mark.parametrize("option, schedule", [("", [8, 2]), ("--schedule 2,4,2", [2, 4, 2])])
def test_the_schedule_applies_to_the_blocks_of_a_window(jobs, option, schedule):
    job = start(jobs, f"--processes 2 {option}", in_window=2)
    check(jobs, outcome := job.outcome(), in_window=2)
    assert outcome["schedules"] == [schedule]
    assert json.loads(blockwork("status", job.dir, "--json").stdout)["progress"] == 1
    assert blockwork("report", job.dir, "-o", jobs.folder / "report.html").returncode == 0


def test_a_failure_names_its_window(jobs):
    job = start(jobs, "throws --machines 2 --processes 2")
    job.outcome(1)
    assert "block 3 of window 5 failed in round 2: no good" in job.stderr
    assert not (jobs.folder / "table.csv").exists()


def test_the_check_passes_a_sound_job(jobs):
    job = start(jobs, "--check", in_window=4)
    check(jobs, job.outcome(), in_window=4)
    assert "check passed" in job.stderr


def test_the_check_finds_a_scan_that_is_not_associative(jobs):
    job = start(jobs, "subtracts --check", in_window=4)
    job.outcome(1)
    assert "the scan of the windows is not associative" in job.stderr
