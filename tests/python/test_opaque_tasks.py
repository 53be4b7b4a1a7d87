"""An array whose cells come from tasks of Dask is computed once, or else needs its files to be declared."""

import functools
import operator
import os
import shutil
import signal
import subprocess
import sys

import blockwork as bw
import dask.array
import numpy as np
import pytest
import xarray as xr
from blockwork._reading import _dask, _opaque
from changing_input import create, currents, in_a_folder_of_its_own  # noqa: F401
from harness import BLOCKWORK

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def stacked(read, days=8, shape=(40, 50)):
    parts = [dask.array.from_delayed(dask.delayed(read)(day), shape, "f8") for day in range(days)]
    km = {"units": "km"}
    return xr.DataArray(dask.array.stack(parts), {"y": ("y", range(40), km), "x": ("x", range(50), km)},
                        ("time", "y", "x"))


def write_day(day, value):
    xr.Dataset({"sst": (("y", "x"), np.full((40, 50), float(value)))}).to_netcdf(f"new{day}.nc", engine="netcdf4")
    np.full(2000, float(value)).tofile(f"new{day}.bin")
    for kind in "nc", "bin":
        os.replace(f"new{day}.{kind}", f"days/{day}.{kind}")


@pytest.fixture
def days():
    os.mkdir("days")
    for day in range(8):
        write_day(day, day)


@pytest.fixture(params=["small", "large"])
def declared(request, monkeypatch, days):
    """The argument that an array of that size needs."""
    if request.param == "small":
        return {}
    monkeypatch.setattr(_opaque, "MAX_COMPUTED_BYTES", 0)
    return {"rereadable": "days"}


ONE_AT_A_TIME = dask.utils.SerializableLock()  # netCDF4 is not safe for threads


def read_day(day):
    with ONE_AT_A_TIME:
        return xr.load_dataset(f"days/{day}.nc", engine="netcdf4").sst.values


def through_scratch(put):
    def read(day):
        with ONE_AT_A_TIME:
            put(f"days/{day}.bin", scratch := f"scratch{os.getpid()}")
            cells = np.fromfile(scratch).reshape(40, 50)
            os.remove(scratch)
        return cells

    return read


READERS = {"netCDF4": read_day,
           "fromfile": lambda day: np.fromfile(f"days/{day}.bin").reshape(40, 50),
           "memmap": lambda day: np.memmap(f"days/{day}.bin", "f8", "r", shape=(40, 50)),
           "a program with no environment": lambda day: np.frombuffer(
               subprocess.check_output(["/bin/cat", f"days/{day}.bin"], env={})).reshape(40, 50),
           "a copy": through_scratch(shutil.copy), "a link": through_scratch(os.symlink)}


def is_right_or_refused(answer, *right):
    try:
        return answer() in right
    except bw.BadInput as refusal:
        return "changed" in str(refusal)


def job_of(field, declared, **blocks):
    job = bw.Job.like(field, blocks=blocks)
    job.load(field, **declared)
    return job


@pytest.mark.parametrize("reader", READERS)
def test_tasks_may_read_their_files_by_any_route(declared, reader):
    sst = stacked(READERS[reader])
    assert bw.reduce(sst - sst.mean("time"), "max", blocks={"time": 8}, processes=2, **declared) == 3.5


@pytest.mark.parametrize("reader", READERS)
def test_no_output_mixes_two_versions_of_a_tasks_file(declared, reader):
    def copy(cells):
        if (cells == 2).all() and os.getpid() != script:
            np.full(2000, 7.).tofile("days/3.bin")
            write_day(2, 7)
        return cells

    def answer():
        out = bw.map_overlap(copy, stacked(READERS[reader]), depth={"time": 0}, blocks={"time": 8}, output="out.zarr",
                             processes=2, **declared)
        return out.mean(["y", "x"]).values.tolist()

    script = os.getpid()
    assert is_right_or_refused(answer, list(range(8))) and os.path.exists("out.zarr") != bool(declared)


@pytest.mark.parametrize("when", ["before the run", "before its task ends", "before a worker dies"])
def test_nor_is_a_mean_used_that_tasks_computed_from_another_version(run, declared, when):
    def change(now):
        if now == when and not os.path.exists("has changed"):
            os.mkdir("has changed")
            write_day(2, 10)
            return True

    def read(day):
        cells = READERS["a program with no environment"](day)
        if day == 2:
            with ONE_AT_A_TIME:
                change("before its task ends")
        return cells

    def change_and_die(tile, block):
        if block.id == 0 and change("before a worker dies"):
            os.kill(os.getpid(), signal.SIGKILL)

    sst = stacked(read)
    job = job_of(sst - sst.mean("time"), declared, time=2)
    job.merge(lambda tile: 0, max)
    job.each(change_and_die)
    total = job.merge(lambda tile: float(np.sum(tile)), operator.add)
    change("before the run")
    assert is_right_or_refused(lambda: run(job, commit=1000).get(total), 0)


def test_nor_does_the_census_read_two_versions(monkeypatch, declared):
    def launch(*arguments, plain=bw.Job._launch):
        np.random.default_rng(0).normal(size=2000).tofile("days/2.bin")
        return plain(*arguments)

    sea = xr.Dataset({"u": stacked(READERS["fromfile"]), "v": stacked(READERS["a copy"])})
    assert bw.census(sea, processes=1, **declared).empty
    monkeypatch.setattr(bw.Job, "_launch", launch)
    assert is_right_or_refused(lambda: len(bw.census(sea, processes=1, **declared)), 0)


@pytest.mark.parametrize("call", [lambda sst: bw.reduce(sst, "max", processes=1),
                                  lambda sst: bw.census(xr.Dataset({"u": sst, "v": sst}), processes=1),
                                  lambda sst: job_of(sst, {}).run(processes=1)], ids=["reduce", "census", "job"])
def test_a_large_array_is_refused_without_its_files_before_any_task_runs(call):
    huge = dask.array.from_delayed(dask.delayed(pytest.fail)("a task ran"), (20_000, 40, 50), "f8")
    with pytest.raises(bw.BadInput, match=r"over 256 MB.*rereadable="):
        call(xr.DataArray(huge, stacked(print).coords, ("time", "y", "x")))


class Holder:
    def __init__(self, cells):
        self.cells = cells


@pytest.mark.parametrize("route", ["block.read", "a slice", "values", "Dask's own", "an attribute"])
def test_each_task_of_a_small_array_runs_once_whatever_the_callbacks_do(run, route):
    def read(day):
        os.mkdir(f"has read {day}")  # which fails the second time
        return np.full((40, 50), float(day))

    sst = stacked(read)
    bare, holder = sst.data, Holder(sst)
    job = bw.Job.like(sst, blocks={"y": 2})
    job.load({"block.read": lambda block: block.read(sst), "a slice": lambda block: block.read(sst[:, ::-1] * 1),
              "values": lambda block: sst[block.bounds].values, "Dask's own": lambda block: block.read(bare),
              "an attribute": lambda block: block.read(holder.cells)}[route], rereadable=True)
    job.merge(lambda tile: 0, max)
    total = job.merge(lambda tile: float(tile.sum()), operator.add)
    assert run(job, kill="m1@1", commit=1000).get(total) == 28 * 2000


def test_its_cells_are_in_the_fingerprint(script, days):
    job = script("""
        import dask, dask.array, numpy as np, blockwork as bw
        cells = dask.array.from_delayed(dask.delayed(np.fromfile)("days/2.bin"), (2000,), "f8")
        job = bw.Job(cells=2000, blocks=2)
        job.self_contained()
        job.load(cells)
        largest = job.merge(lambda tile: float(tile.max()), max)
        print(job.run(processes=1, dir="job").get(largest))
        """)

    def resumed():
        return subprocess.run([BLOCKWORK, "resume", "job"], capture_output=True, text=True)

    assert subprocess.check_output([sys.executable, job], text=True) == resumed().stdout == "2.0\n"
    write_day(2, 7)
    assert resumed().returncode == 2


class Reader:
    shape, dtype, ndim = (4,), np.dtype("f8"), 1

    def __getitem__(self, key):
        return np.fromfile("a.bin")[key]


def from_file(name=None):
    read = dask.delayed(np.fromfile)("a.bin", dask_key_name=name)
    return dask.array.from_delayed(read, (4,), "f8", name=name and "x")


@pytest.mark.parametrize("make, is_opaque", [
    (from_file, True), (lambda: from_file("ones-1"), True), (lambda: dask.optimize(from_file() + 1)[0], True),
    (lambda: dask.array.map_blocks(lambda: np.fromfile("a.bin"), chunks=((4,),), meta=np.empty(0)), True),
    (lambda: dask.array.from_array(Reader(), meta=np.empty(0)), True),
    (lambda: dask.array.from_array(Reader(), meta=np.empty(0), inline_array=True), True),
    (lambda: dask.array.from_delayed(dask.delayed(lambda mask: np.fromfile("a.bin"))(dask.array.ones(4)), (4,), "f8"),
     True),
    (lambda: dask.array.Array({("array-1", 0): (np.fromfile, "a.bin")}, "array-1", ((4,),), float), True),
    (lambda: dask.array.ones(4, name="mine") + dask.array.arange(4) + dask.array.eye(4), False),
    (lambda: dask.array.random.default_rng(0).normal(size=4) + dask.array.random.random(4), False),
    (lambda: dask.array.from_array(np.ones(4), name="mine").map_blocks(lambda cells: cells), False),
    (lambda: dask.array.from_array(create(), inline_array=True), False),
    (lambda: dask.optimize(dask.array.from_array(create()) + 1)[0], False),
    (lambda: currents().u.rolling(x=2).mean().interp(y=[0.5]).data, False)])
def test_a_source_is_judged_by_its_tasks_and_not_by_its_name(make, is_opaque):
    assert _opaque.has_opaque_source(make()) == is_opaque


def doubled(cells):
    cells *= 2
    return cells


@pytest.mark.parametrize("delay", [
    lambda day: dask.delayed(lambda: doubled(day))(), lambda day: dask.delayed(doubled)(cells=day),
    lambda day: dask.delayed(lambda held: doubled(held["day"]))({"day": day}),
    lambda day: dask.delayed(lambda held: doubled(held.cells))(Holder(day)),
    lambda day: dask.delayed(functools.partial(doubled, day))(), lambda day: dask.delayed(doubled)(day)],
    ids=["closure", "keyword", "container", "object", "partial", "large argument"])
def test_a_task_that_changes_what_it_holds_is_not_applied_twice(run, monkeypatch, declared, delay):
    monkeypatch.setattr(_dask, "_MAX_COPIED_BYTES", 0)
    cells = dask.array.from_delayed(delay(np.ones((40, 50))), (40, 50), "f8")
    job = bw.Job(cells.shape, blocks=(4, 1))
    job.load(cells, **declared)
    total = job.merge(lambda tile: float(tile.sum()), operator.add)
    try:
        assert run(job, machines=1, processes=1).get(total) == 4000
    except bw.JobFailed as refusal:
        assert declared and "read-only" in str(refusal)
