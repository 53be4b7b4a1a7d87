"""Committed pieces of an output: where they are kept, and from one launch of a job to the next."""

import json
import shutil
import subprocess
import sys

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from harness import BLOCKWORK, blockwork
from shim import FOR_EVER, Shim

JOB = """
import os, sys, numpy as np, blockwork as bw

def fail_if_asked(cells):
    assert not os.path.exists("fail")

job = bw.Job({"x": 40_000}, blocks=4)
job.name("cells")
job.load(lambda block: np.load("cells.npy")[block.bounds], rereadable=True)
job.write_field(sys.argv[1], cells=lambda cells: cells)
job.merge(lambda cells: 1, max)
with job.repeat_while(lambda now: not os.path.exists("go")):
    job.merge(lambda cells: 1, max)
job.each(fail_if_asked)
job.run()
"""


class Launches:
    def __init__(self, folder, script, output):
        self.folder, self.output = folder, folder / output
        self.start = [sys.executable, script, output, *"--machines 2 --processes 1 --commit every --dir job".split()]
        self.resume = [BLOCKWORK, "resume", "job", "--unchanged"]
        self.new_cells(1)

    def new_cells(self, seed):
        np.save(self.folder / "cells.npy", np.random.default_rng(seed).random(40_000))

    def fail_after_a_commit(self, command):
        (self.folder / "go").unlink(missing_ok=True)
        (self.folder / "fail").touch()
        with subprocess.Popen(command, cwd=self.folder, stderr=subprocess.DEVNULL) as job:
            status = [BLOCKWORK, "status", "job", "--json"]
            while job.poll() is None and not is_committed(subprocess.run(status, cwd=self.folder, capture_output=True)):
                pass
            (self.folder / "go").touch()
        assert job.returncode == 1
        (self.folder / "fail").unlink()

    def run(self, command):
        (self.folder / "go").touch()
        return subprocess.run(command, cwd=self.folder, capture_output=True, text=True)

    def is_right(self):
        return np.array_equal(xr.load_dataset(self.output).cells, np.load(self.folder / "cells.npy"))


def is_committed(status):
    about = json.loads(status.stdout) if status.returncode == 0 else {}
    return about.get("state") == "running" and (about["committed_round"] or 0) >= 2


@pytest.fixture(params=["out.zarr", "out.nc"])
def launches(tmp_path, script, request):
    return Launches(tmp_path, script(JOB), request.param)


def test_a_failed_job_keeps_its_committed_pieces_for_a_resume(launches):
    launches.fail_after_a_commit(launches.start)
    for area in launches.folder.glob(".blockwork-*"):
        shutil.rmtree(area)
    assert launches.run(launches.resume).returncode == 0 and launches.is_right()
    assert not list(launches.folder.glob(".blockwork-*"))


def test_the_output_of_an_earlier_run_does_not_stand_in_for_that_of_a_later_one(launches):
    launches.run(launches.start).check_returncode()
    launches.new_cells(2)
    from_start = [*launches.resume, "--from-start"]
    launches.fail_after_a_commit(from_start)
    assert launches.run(launches.resume).returncode == 0 and launches.is_right()


NOISE = """
import sys, numpy as np, blockwork as bw

kind, path, cells = sys.argv[1], sys.argv[2], int(sys.argv[3])
job = bw.Job({"x": cells}, blocks=6)
job.self_contained()
job.load(lambda block: np.random.default_rng(1).random(cells)[block.bounds], rereadable=True)
if kind == "table":
    job.write_table(bw.Table(path, {"cells": "f8"}), lambda cells: {"cells": cells})
else:
    job.write_field(path, cells=lambda cells: cells)
job.run(%s)
"""
OUTPUTS = ["table.csv", "table.nc", "table.zarr", "field.nc", "field.zarr"]


def holds_noise(path, cells):
    written = pd.read_csv(path, float_precision="round_trip") if path.suffix == ".csv" else xr.load_dataset(path)
    return np.array_equal(written["cells"], np.random.default_rng(1).random(cells))


def bytes_in(folder):
    return sum(file.stat().st_size for file in folder.glob("**/*") if file.is_file())


@pytest.mark.parametrize("output", OUTPUTS)
def test_on_local_machines_two_replicas_have_the_bytes_and_either_is_enough(tmp_path, script, output):
    def gives_the_output(*command):
        subprocess.run(command, cwd=tmp_path, check=True)
        return holds_noise(tmp_path / output, cells) and not list(tmp_path.glob(".blockwork-*"))

    cells = 600_000
    program = script(NOISE % 'machines=3, processes=1, dir="job"')
    assert gives_the_output(sys.executable, program, output.partition(".")[0], output, str(cells))
    holders = [store for store in tmp_path.glob("job/m?") if bytes_in(store) > 6 * cells]  # noise hardly shrinks
    assert len(holders) >= 2

    assert gives_the_output(BLOCKWORK, "resume", "job")
    for store in holders:
        (tmp_path / output).rename(tmp_path / f"moved-{store.name}")
        away = store.rename(tmp_path / "away")
        assert gives_the_output(BLOCKWORK, "resume", "job")
        shutil.rmtree(store, ignore_errors=True)
        away.rename(store)


@pytest.mark.parametrize("output", OUTPUTS)
def test_on_a_file_server_the_bytes_of_large_pieces_pass_through_no_replica(jobs, tmp_path, script, output):
    cells, names = 660_000, ["a", "b", "c"]  # which leaves no piece under 16 KiB
    shim = Shim.create(tmp_path / "dials")
    shim.allow(FOR_EVER)
    shim.is_nfs = True
    assert blockwork("secret", tmp_path / "secret").returncode == 0
    program = [sys.executable, script(NOISE % ""), output.partition(".")[0], tmp_path / output, str(cells)]
    nodes = [jobs.spawn([*shim.prefix, BLOCKWORK, "node", "--name", name, "--listen", "127.0.0.1", "--machines", "3",
                         "--processes", "1", "--store", tmp_path / name, "--secret", tmp_path / "secret",
                         "--ledger", tmp_path / "ledger", "--", *program], tmp_path / name) for name in names]
    assert [node.wait() for node in nodes] == [0, 0, 0] and holds_noise(tmp_path / output, cells)
    assert 0 < sum(bytes_in(tmp_path / name / name) for name in names) < 100_000
    assert not list(tmp_path.glob(".blockwork-*"))
