"""A resumed script finds each of its jobs again, although it appends or skips some, and takes none for another."""

import os
import re
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest
import xarray as xr
from harness import TIMEOUT_SECONDS, blockwork
from pools import start_pool
from scripts import printed, start_nodes

import blockwork as bw

HEAD = """
import contextlib, os, pathlib, blockwork as bw, xarray as xr
sst = xr.DataArray([1., 2, 6], {"time": [0, 1, 2]}, name="sst")
append = lambda day: bw.compute(sst[day:day + 1], "out.nc", append_dim="time", exist_ok=True)

def fail_once():
    if not os.path.exists("mended"):
        raise KeyError("a mistake")
"""


@pytest.fixture(autouse=True)
def in_the_folder_of_the_jobs(jobs, monkeypatch):
    monkeypatch.chdir(jobs.folder)


def fail_here(body, *options):
    Path("script.py").write_text(HEAD + textwrap.dedent(body))
    failed = subprocess.run([sys.executable, "script.py", "--processes", "1", *options], capture_output=True, text=True,
                            timeout=TIMEOUT_SECONDS)
    if "KeyError: 'a mistake'" not in failed.stderr:
        pytest.fail(failed.stderr)
    Path("mended").touch()
    return failed


def resumed_on_nodes(jobs, body):
    Path("script.py").write_text(HEAD + body)
    if {node.wait() for node in start_nodes(jobs)} != {1}:
        pytest.fail("the script has not failed")
    Path("mended").touch()
    return printed(jobs, ["resume", "a"], ["resume", "b"])


END = "\nprint(append(2).values.tolist())"
APPENDS = {
    "just after an append": "append(0)\nfail_once()\nappend(1)" + END,
    "after the last": "append(0)\nappend(1)\nappend(2)\nfail_once()" + END,
    "after one with nothing new": "append(0)\nappend(0)\nfail_once()\nappend(1)" + END,
}
BETWEEN = "mean = float(bw.reduce(append(0), 'mean'))\nappend(1)\nfail_once()\nassert mean == 1" + END


@pytest.mark.parametrize("body", [*APPENDS.values(), BETWEEN], ids=[*APPENDS, "after a job between two"])
def test_a_script_that_appends_is_resumed_wherever_it_has_stopped(jobs, body):
    fail_here(body, "--dir", "job")
    for _ in range(2):
        assert printed(jobs, ["resume", "job"]) == "[1.0, 2.0, 6.0]\n"


@pytest.mark.parametrize("row", APPENDS)
def test_so_it_is_on_separate_machines_and_its_end_runs_on_one(jobs, row):
    assert resumed_on_nodes(jobs, APPENDS[row]) == "[1.0, 2.0, 6.0]\n"


def test_a_slow_machine_does_not_take_a_finished_append_for_the_same_call_after_it(jobs):
    body = """
import time
if os.path.exists("mended"):
    try:
        os.mkdir("first")
    except FileExistsError:
        while not os.path.exists("jobs/job-2/ledger"):
            time.sleep(.05)
append(0)
fail_once()
print(append(0).values.tolist())"""
    assert resumed_on_nodes(jobs, body) == "[1.0]\n"


def test_so_it_is_on_separate_machines_although_a_job_lies_between_its_appends(jobs):
    assert resumed_on_nodes(jobs, BETWEEN) == "[1.0, 2.0, 6.0]\n"


def test_an_append_with_nothing_new_gives_the_record_on_a_pool_and_on_one_of_two_nodes(jobs):
    sst = xr.DataArray([1., 2, 6], {"time": [0, 1, 2]}, name="sst")
    bw.compute(sst, "out.nc", append_dim="time", processes=1).close()
    xr.testing.assert_equal(bw.compute(sst, "out.nc", append_dim="time", exist_ok=True, pool=start_pool(jobs, 2).dir),
                            sst)
    Path("script.py").write_text(HEAD + END)
    nodes = start_nodes(jobs)
    assert [node.wait() for node in nodes] == [0, 0] and "".join(node.stdout for node in nodes) == "[1.0, 2.0, 6.0]\n"


LOOP = """
def by_callback(load):
    job = bw.Job(blocks=1)
    job.name(member)
    job.load(load, rereadable=True)
    total = job.merge(float, max)
    return job.run().get(total)

def in_its_folder():
    with contextlib.chdir(member):
        return by_callback(lambda: pathlib.Path("heat").read_text())

def by_variable():
    os.environ["MEMBER"] = member[-1]
    return by_callback(lambda: os.environ["MEMBER"])

def by_file():
    return float(bw.reduce(xr.open_dataarray(f"{member}/sst.nc"), "max"))

for member in "tmp1", "tmp2":
    if not os.path.exists(f"{member}/done"):
        print(WAY())
        pathlib.Path(f"{member}/done").touch()
        fail_once()
"""


@pytest.mark.parametrize("way", ["in_its_folder", "by_variable", "by_file"])
def test_a_job_is_not_given_the_result_of_one_that_the_script_skips(jobs, way):
    for member in "tmp1", "tmp2":  # which are not temporary
        os.mkdir(member)
        Path(member, "heat").write_text(member[-1])
        xr.DataArray([float(member[-1])], name="sst").to_netcdf(f"{member}/sst.nc")
        os.utime(f"{member}/sst.nc", (1, 1))
    fail_here(LOOP.replace("WAY", way), "--dir", jobs.folder / "job")
    resumed = blockwork("resume job --unchanged")
    if way != "by_file":
        assert (resumed.returncode, resumed.stdout) == (0, "2.0\n"), resumed.stderr
        return
    assert (resumed.returncode, resumed.stdout) == (2, "") and re.search("another directory", resumed.stderr)
    anew = jobs.spawn([sys.executable, "script.py", "--processes", "1"], jobs.folder)
    assert (anew.wait(), anew.stdout) == (0, "2.0\n")


def test_a_script_that_fails_names_the_folder_that_it_keeps_and_its_resume_removes_that():
    """A call names it too if the host is slow, so only what follows the call counts."""
    failed = fail_here("bw.reduce(sst, 'sum')\nbw.reduce(sst, 'max')\nos.write(2, b'after the call')\nfail_once()")
    folder, = Path().glob("blockwork-*")
    assert folder.name in failed.stderr.partition("after the call")[2]
    blockwork("resume", folder, check=True)
    assert not folder.exists()


def test_a_script_is_resumed_although_its_children_have_made_calls(jobs):
    fail_here("""
        import multiprocessing
        def of_all(how): return float(bw.reduce(sst, how))
        least = of_all("min")
        with multiprocessing.get_context("fork").Pool(1) as children:
            print(least, *children.map(of_all, ["mean"]), of_all("max"))
        fail_once()
    """)
    assert printed(jobs, ["resume", *Path().glob("blockwork-*")]) == "1.0 3.0 6.0\n"
