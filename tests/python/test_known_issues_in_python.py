"""The lesser open bugs that show from Python. Each test asserts what is right, and is expected to fail.

Once a bug is fixed, its test loses the mark and moves to the file of its subject.
"""

import gc
import operator
import subprocess
import sys
import textwrap
import weakref
from pathlib import Path

import numpy as np
import pytest
from refusals import must_not_raise
from harness import BLOCKWORK, TIMEOUT_SECONDS, blockwork, words
from test_census_append import Record
from test_sliding import SST, sliding_job

import blockwork as bw

known_issue = pytest.mark.known_issue
pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@known_issue("a-sliding-job-is-refused-for-a-variable-that-it-does-not-read")
def test_a_sliding_job_reads_only_one_of_two_variables_that_run_opposite_ways(run):
    north = SST.assign_coords(lat=np.arange(12))
    south = north.sortby("lat", ascending=False)
    for is_north_read in False, True:
        job = sliding_job()
        with job.slide():
            job.each(lambda cells, block, pick=is_north_read: block.read(north if pick else south).sum())
        job.join_windows(int, sum)
        total = job.scan_windows(int, 0, operator.add)
        with must_not_raise("different orders"):
            assert run(job, machines=1, processes=1).get(total) == SST.sum()


@known_issue("a-job-that-its-callbacks-name-is-never-freed")
def test_a_job_that_its_callbacks_name_frees_its_input(run):
    def analyse():
        cells, job = np.ones(4), bw.Job(blocks=2)
        job.load(lambda block: cells.sum() / job.grid.block_count)
        run(job, machines=1, processes=1)
        return weakref.ref(cells)

    cells = analyse()
    gc.collect()
    assert cells() is None


def fail_once(script, calls, *options):
    """Runs a script that fails after its `calls`, and that prints "ended" in any later run."""
    path = script("import os, blockwork as bw, xarray as xr\n"
                  "sst = xr.DataArray([1., 2], {'time': [0, 1]}, name='sst')\n" + textwrap.dedent(calls) +
                  "\nif not os.path.exists('mended'):\n    raise KeyError('a mistake')\nprint('ended')\n")
    failed = subprocess.run([sys.executable, path, "--processes", "1", *options], capture_output=True, text=True,
                            timeout=TIMEOUT_SECONDS)
    if "KeyError: 'a mistake'" not in failed.stderr:
        pytest.fail(failed.stderr)
    Path("mended").touch()
    return failed


@known_issue("a-script-is-not-resumed-after-it-extends-its-own-catalog")
def test_a_script_is_resumed_although_it_has_extended_its_own_catalog(jobs, script):
    Record(jobs, shape=(3, 1, 30, 40))
    fail_once(script, """
        bw.census(["day00.nc", "day01.nc"], output="eddies.csv")
        bw.census(["day01.nc", "day02.nc"], output="eddies.csv", append=True)
    """, "--dir", "job")
    resumed = blockwork("resume job")
    assert resumed.stdout == "ended\n", resumed.stderr


@known_issue("a-node-repeats-the-last-append")
def test_a_node_appends_nothing_if_nothing_is_new(jobs, start_node):
    days = Record(jobs, shape=(3, 1, 30, 40))
    days.run(0, 2)
    days.run(1, 3)
    node = start_node("a", [BLOCKWORK, *words(*days.words(1, 3), "--append")], machines=1, processes=1)
    assert node.wait() == 0 and "appending 1 " not in node.stderr
