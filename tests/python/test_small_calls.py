"""A call on a small input: how many workers it has, what it prints, and what it leaves behind."""

import gc
import json
import os
import subprocess
import sys
import weakref
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from harness import BLOCKWORK

import blockwork as bw

CORES = len(os.sched_getaffinity(0))

TWO_CALLS = """
    import os
    import xarray as xr
    import blockwork as bw

    field = xr.DataArray([[1.0, 2.0], [3.0, 5.0]], dims=["time", "x"])
    means = bw.reduce(field, "mean", "time")
    print(float(bw.reduce(means, "sum", "y" if os.path.exists("mistake") else "x")))
"""


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(sys, "argv", ["pytest"])  # A worker of xdist would pass for one long script.


def ones(days):
    return xr.DataArray(np.broadcast_to(np.float32(1), (days, 256, 256)), dims=["time", "y", "x"], name="ones")


def total(field, **options):
    return bw.reduce(field, "sum", blocks={"time": 2}, dir="job", **options)


def in_a_file(field):
    field.to_netcdf("ones.nc")
    return xr.open_dataarray("ones.nc", chunks={})


@pytest.mark.parametrize("call, workers", [
    (lambda: total(ones(4)), 1),
    (lambda: total(2 * in_a_file(ones(4))), 1),
    (lambda: total(ones(4), processes=3), 3),
    (lambda: total(ones(300)), min(CORES, 2)),
    (lambda: total(in_a_file(ones(80))[:, :1]), min(CORES, 2)),
    (lambda: total(xr.apply_ufunc(lambda a: a, in_a_file(ones(4)), dask="parallelized")), min(CORES, 2)),
    (lambda: bw.apply(lambda a: a, ones(4), blocks={"time": 2}, dir="job"), min(CORES, 2)),
], ids=["memory", "file", "as asked", "large", "slice of a large file", "function in Dask", "function"])
def test_only_work_that_is_known_to_be_small_gets_fewer_workers_than_blocks(call, workers):
    call()
    assert json.loads(Path("job/job.json").read_text())["processes"] == workers


def test_workers_do_not_each_try_the_function_on_all_of_a_small_field():
    def noting_sizes(block):
        with open("sizes", "a") as sizes:
            print(block.size, file=sizes)
        return block - block.mean("time")

    bw.apply(noting_sizes, field := ones(16), whole="time", processes=4)
    assert sum(map(int, Path("sizes").read_text().split())) < 2 * field.size


@pytest.mark.parametrize("call", [
    lambda a: bw.apply(abs, a, whole="time"),
    lambda a: bw.apply(abs, a, whole="time", output="out.zarr"),
    lambda a: bw.compute(a, "out.zarr"),
    lambda a: bw.map_overlap(abs, a, depth=0, output="out.zarr"),
    lambda a: bw.reduce(a, "mean", "time", output="out.zarr"),
    lambda a: bw.label(a, above=0, output="out.zarr"),
], ids=["apply", "apply with an output", "compute", "map_overlap", "reduce", "label"])
def test_a_call_holds_neither_its_input_nor_a_descriptor_afterwards(call):
    cells = np.ones((2, 3))
    alive = weakref.ref(cells)
    call(xr.DataArray(cells, dims=["time", "x"]))
    del cells
    while gc.collect():
        pass
    assert alive() is None
    assert not [one for one in Path("/proc/self/fd").iterdir() if one.resolve().is_relative_to(Path.cwd())]


def test_in_a_notebook_it_leaves_nothing_and_speaks_of_no_copies(capfd):
    assert bw.quantile(ones(2), 0.5) == 1
    assert os.listdir() == [] and "copy" not in capfd.readouterr().err


def test_nor_does_a_script(script):
    done = subprocess.run([sys.executable, script(TWO_CALLS)], capture_output=True, text=True, check=True)
    assert done.stdout == "5.5\n" and "copy" not in done.stderr and os.listdir() == ["job.py"]


def test_a_script_that_fails_shows_its_line_and_keeps_its_finished_calls(script):
    Path("mistake").touch()
    done = subprocess.run([sys.executable, script(TWO_CALLS)], capture_output=True, text=True)
    *_, place, line, message, kept = done.stderr.splitlines()
    assert done.returncode == 2 and place.endswith('job.py", line 8, in <module>')
    assert line.startswith("    print(float(bw.reduce(means") and message.startswith("blockwork: ") and "'y'" in message
    os.remove("mistake")
    folder, = Path().glob("blockwork-*")
    assert folder.name in kept
    os.link(folder / "logs/m0.jsonl", "log")  # which outlasts the folder
    log = Path("log").read_text()
    assert subprocess.run([BLOCKWORK, "resume", folder], capture_output=True, text=True).stdout == "5.5\n"
    assert Path("log").read_text() == log


def test_a_call_that_fails_names_its_folder(capfd):
    def fail_in_worker(block, script=os.getpid()):
        assert os.getpid() == script
        return block

    with pytest.raises(bw.JobFailed):
        bw.apply(fail_in_worker, ones(2), whole="time")
    folder, = Path().glob("blockwork-*")
    assert f"the job's directory is {folder.absolute()}" in capfd.readouterr().err


def test_the_folder_of_a_call_stays_if_that_of_a_job_lies_in_it(script):
    subprocess.run([sys.executable, script(TWO_CALLS + """
    job = bw.Job(blocks=1)
    job.load(lambda block: 0)
    job.run(processes=1)
    """)], check=True)
    folder, = Path().glob("blockwork-*")
    assert {path.parent for path in folder.rglob("job.json")} == {folder, folder / "job-3"}
