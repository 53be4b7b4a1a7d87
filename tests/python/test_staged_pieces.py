"""Committed pieces of an output, from one launch of a local job to the next."""

import json
import shutil
import subprocess
import sys

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from harness import BLOCKWORK

JOB = """
import os, sys, numpy as np, blockwork as bw

def fail_if_asked(cells):
    assert not os.path.exists("fail")

job = bw.Job({"x": 40_000}, blocks=4)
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
        self.resume = [BLOCKWORK, "resume", "job"]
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

job, path = bw.Job({"x": 660_000}, blocks=6), sys.argv[2]
job.load(lambda block: np.random.default_rng(1).random(660_000)[block.bounds], rereadable=True)
if sys.argv[1] == "table":
    job.write_table(bw.Table(path, {"cells": "f8"}), lambda cells: {"cells": cells})
else:
    job.write_field(path, cells=lambda cells: cells)
job.run(machines=3, processes=1, dir="job")
"""


@pytest.mark.parametrize("output", ["table.csv", "table.nc", "table.zarr", "field.nc", "field.zarr"])
def test_on_local_machines_the_replicas_have_the_bytes(tmp_path, script, output):
    def run(*command):
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)

    def is_right():
        path = tmp_path / output
        written = pd.read_csv(path, float_precision="round_trip") if path.suffix == ".csv" else xr.load_dataset(path)
        return np.array_equal(written["cells"], np.random.default_rng(1).random(660_000))

    assert run(sys.executable, script(NOISE), output.partition(".")[0], output).returncode == 0 and is_right()
    assert not list(tmp_path.glob(".blockwork-*"))

    assert run(BLOCKWORK, "resume", "job").returncode == 0 and is_right()
    (tmp_path / output).rename(tmp_path / "moved")
    assert run(BLOCKWORK, "resume", "job").returncode == 0 and is_right()
