"""Whatever a call writes, whole or in parts, xarray, netCDF4 and Blockwork read back as what was computed."""

import itertools
import os

import blockwork as bw
import dask
import numpy as np
import pytest
import xarray as xr
from random_datasets import STEPS, Draw, assert_values, check_file

FIRST = int(os.environ.get("ENCODING_FIRST_SEED", 0))
SEEDS = range(FIRST, FIRST + int(os.environ.get("ENCODING_SEEDS", 16)))
QUICK = dict(processes=1)


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with dask.config.set(scheduler="synchronous"):
        yield


def lazily(dataset):
    return dataset.assign({name: one.variable.chunk(2) for name, one in dataset.items()
                           if isinstance(one.dtype, np.dtype) and one.ndim})


def check_returned(returned, case, end):
    """It is as it was given, so stored numbers stay those, and dates keep their zone."""
    assert returned.indexes["time"].equals(case.given.indexes["time"][:end])
    assert set(returned.coords) == set(case.given.coords)
    for name, given in case.given.variables.items():
        if name == "time" or "time" not in given.dims:
            continue
        meant = xr.Variable(given.dims, given.values if given.dtype == np.int16 else case.meant[name])
        assert_values(returned[name], meant.isel(time=slice(end)), case.errors.get(name, 0), name)


@pytest.mark.parametrize("seed", SEEDS)
def test_compute_writes_it_whole_and_in_parts_that_are_repeated(seed):
    draw = Draw(seed)
    case, ending = draw.case(), draw.one(".nc", ".zarr")
    given = draw.one(case.given, lazily(case.given))
    bw.compute(given, "whole" + ending, encoding=case.encoding, **QUICK)
    check_file("whole" + ending, case.meant, case.errors)
    parts = list(itertools.pairwise(sorted({0, STEPS, *draw.random.integers(1, STEPS, 2).tolist()})))
    later = draw.one(case.encoding, None)
    for number, (first, end) in enumerate([*parts, draw.one(*parts)]):
        returned = bw.compute(given.isel(time=slice(first, end)), "parts" + ending, append_dim="time",
                              chunks=draw.one(None, {"time": 2, "x": 2}), encoding=later if first else case.encoding,
                              exist_ok=True, **QUICK)
        if number:
            check_returned(returned, case, end)
    del returned
    check_file("parts" + ending, case.meant, case.errors)


@pytest.mark.parametrize("seed", SEEDS)
def test_the_other_calls(seed):
    draw = Draw(seed)
    case, path = draw.case(), "out" + draw.one(".nc", ".zarr")
    given, cells = case.given, case.meant["a"]
    field = given.a.astype(float) if cells.dtype.kind in "iu" and cells.itemsize == 8 else given.a
    meant = {name: case.meant[name] for name in field.coords}
    match seed % 9:
        case 0:  # its blocks write no text
            meant = {name: one for name, one in case.meant.items() if np.asarray(one).dtype.kind != "U"
                     and (name == "time" or isinstance(given[name].dtype, np.dtype))}
            bw.apply(lambda block: block, given.drop_vars(case.meant.keys() - meant), whole="x", blocks={"time": 2},
                     output=path, **QUICK)
        case 1:
            bw.compute(given[["a"]], "in.nc", encoding={"a": case.encoding["a"]}, **QUICK)
            opened = bw.open("in.nc", "a")
            bw.apply(lambda block: (block > 9).sum("time"), opened, whole="time", output=path, **QUICK)
            meant = {"a": (opened.values > 9).sum(0)}
        case 2:
            times = bw.map_overlap(np.copy, field, depth=0, output=path, **QUICK).indexes["time"]
            assert times.equals(given.indexes["time"])
            meant["result"] = field.values
        case 3:
            bw.reduce(field, "max", "x", output=path, **QUICK)
            meant = {name: one for name, one in meant.items() if "x" not in given[name].dims} | {"a": field.max("x")}
        case 4:
            bw.reduce(field, "max", output=path, **QUICK)
            meant = {name: one for name, one in meant.items() if not given[name].dims} | {"a": field.max()}
        case 5:
            bw.label(field.copy(data=np.ones(cells.shape)), above=0, output=path, **QUICK)
            meant["label"] = np.zeros(cells.shape, int)
        case 6:  # nothing is left for the blocks
            frame = given.set_coords(list(given)).drop_vars(name for name in "abcd" if given[name].ndim > 1)
            bw.compute(frame, path, encoding={"time": case.encoding["time"]}, **QUICK)
            meant = {name: case.meant[name] for name in frame.variables}
        case 7:
            job = bw.Job.like(field, **QUICK)
            job.load(field)
            job.write_field(path, like=field, a=lambda tile: tile)
            job.run()
            meant["a"] = field.values
        case 8:
            job = bw.Job.like(field, **QUICK)
            job.load(lambda: None)
            job.label(field.copy(data=np.ones(cells.shape)), above=0, output=path)
            job.run()
            meant["label"] = np.zeros(cells.shape, int)
    check_file(path, meant)
