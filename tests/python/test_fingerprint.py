"""The fingerprint changes with all that a callback or a lazy field uses, and with nothing else."""

import functools
import json
import os
import random
import subprocess
import sys
import time

import h5py
import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr
from scipy import stats

import blockwork as bw
from blockwork._digest import digest_of

PRELUDE = """
import argparse, collections, dataclasses, datetime, functools, json, logging, pathlib, sys, threading, time, uuid
import dask, dask.array as da, numba, numpy as np, pandas as pd, xarray as xr
from scipy import interpolate, ndimage, sparse, spatial
from blockwork._digest import digest_of
import configparser, types, random as pyrandom, blockwork as bw, settings, zarr
from scipy import stats
n = settings.n
lazy, plain = xr.open_dataarray("sst.nc", chunks=dict(t=2, x=3)), xr.open_dataarray("sst.nc")
log, lock, random = logging.getLogger(uuid.uuid4().hex), threading.Lock(), np.random.default_rng()
started, ticks, today = time.time(), time.perf_counter(), datetime.datetime.now()
cutoff = datetime.datetime.fromtimestamp(settings.now - 86400 * n)
deadline = settings.now + n

@dataclasses.dataclass
class Model:
    depth: int = 0
    def __call__(self, cells): return cells + self.depth

class Limits:
    top = n

def helper(cells): return cells > n

def with_attribute(): return with_attribute.limit
with_attribute.limit = n

def importing():
    import settings
    return settings.n

weights, table = dict.fromkeys("uv"[::3 - 2 * n], 1), {name: n for name in {"u", "v", "w", "x", "y", "z"}}
fields, legacy, unseeded = xr.Dataset(weights), np.random.RandomState(n), np.random.RandomState()
own, from_text, used, wild = pyrandom.Random(n), pyrandom.Random(f"run {n}"), pyrandom.Random(n), pyrandom.Random()
used.randbytes(10**6), pyrandom.randbytes(10**5)
def first(cells, of): return cells * (next(iter(of)) == "u")
by_name = xr.Dataset(table)
config = configparser.ConfigParser(dict(limit=str(n)))
shared = functools.reduce(lambda pair, _: (pair, pair), range(60), n)
"""

# Each depends on n.
VALUES = """
lambda cells: cells > n
lambda cells, k=n: cells > k
(lambda k: lambda cells: cells > k)(n)
lambda cells: helper(cells)
lambda cells: cells > settings.n
lambda cells: settings.limit(cells)
lambda cells: cells > Limits.top
lambda: (log, lock, random, np.random.rand(), n)
lambda: (time.time() - started, time.perf_counter() - ticks, datetime.datetime.now() - today, n)
lambda cells: cells.time > cutoff
lambda: time.time() > deadline
functools.partial(ndimage.gaussian_filter, sigma=n)
numba.njit(helper)
functools.cache(helper)
np.vectorize(helper)
Model(n)
Model(n).__call__
collections.namedtuple("Pair", "a b")(0, n)
collections.defaultdict(list, a=[n])
argparse.Namespace(limit=n)
{"u", "v", "w", str(n)}
pathlib.Path(str(n))
np.arange(4) == n
np.float32(n)
np.array([n], "M8[D]")
np.array(["u", n], object)
np.ma.masked_equal(np.arange(4), n)
np.array([(1, n)], np.dtype("i1, f8", align=True))
np.random.default_rng(n)
pd.DataFrame(dict(a=["u", "v"], b=[0, n]), pd.date_range("2000", periods=2))
pd.Timestamp(2000, 1, n)
interpolate.CubicSpline([0, 1, 2], [0, n, 0])
sparse.eye(3, format="csr") * n
spatial.KDTree(np.arange(99.).reshape(33, 3) * n)
plain[n]
plain.isel(t=xr.DataArray([0, n]), x=xr.DataArray([1, 2]))
plain.assign_coords(x=plain.x + n).to_dataset()
lazy.cumsum("t")[n:n + 2]
lazy.rolling(t=n + 1).mean()
getattr(lazy.rolling(t=2), ["", "min", "max"][n])()
lazy.shift(x=n).chunk(t=-1, x=1)
lazy.roll(x=n).coarsen(t=2).mean()
lazy.groupby(xr.DataArray([0, 1, n, 0, 1, 2], dims="t", name="g")).mean()
lazy.interp(x=[0.5, n + 0.5])
lazy.pad(x=1, constant_values=n)
lazy.isel(x=[4, n, 0]).sortby("x")
lazy.data.map_blocks(lambda cells: cells * n)
lazy.data.map_overlap(helper, depth=1, boundary="reflect")
lazy.data.reshape(-1)[n:][:9]
xr.apply_ufunc(Model(n), lazy, dask="parallelized")
[None, lazy.cumsum("t") - lazy.cumsum("x"), lazy.cumsum("x") - lazy.cumsum("t")][n]
da.from_delayed(dask.delayed(np.full)(3, n), (3,), int)
da.from_array(np.arange(4) * n, 2, name=False).cumsum(0)
(lazy * n).persist()
functools.reduce(lambda field, _: field + n, range(600), lazy.data)
with_attribute
importing
lambda: getattr(settings, "n")
config
shared
lambda: list(weights)
lambda: [name for name in fields]
lambda: fields.to_dataarray()
functools.partial(helper, weights)
Model(weights).__call__
lambda name: table[name + "u"] if name in table else table.get(name)
lambda: legacy.rand()
lambda: unseeded.rand() + n
lambda: own.random()
from_text.random
lambda: used.gauss()
lambda: wild.random() + pyrandom.random() + stats.norm.rvs() + n
np.random.default_rng([0, n])
np.random.default_rng(0).spawn(3)[n]
np.random.SeedSequence(n)
types.SimpleNamespace(bits=np.random.PCG64(0).advance(n))
lazy.data.map_blocks(first, weights, dtype=float)
lazy.data.map_blocks(first, of=weights, dtype=float)
xr.apply_ufunc(first, lazy, kwargs=dict(of=weights), dask="parallelized", output_dtypes=[float])
da.from_delayed(dask.delayed(first)(1, weights), (), int)
pd.Series([weights])
lambda: first(1, fields)
lambda: first(1, fields.isel())
Model(fields).__call__
lambda: (by_name.u, by_name["v"], by_name.isel().w, n)
lazy.map_blocks(lambda part: part * n, template=lazy)
(lazy.to_dataset().assign(a=lazy, b=lazy * n).map_blocks(lambda part: part)).b
lazy.quantile(n / 4, "t")
lazy.polyfit("x", n).polyfit_coefficients
lazy.stack(z=["t", "x"]).where(lambda z: z > n).unstack()
lazy.data.rechunk(1).std(0, ddof=n)
da.einsum("ij,kj", lazy.data, lazy.data * n)
zarr.array(np.arange(3) * n)
xr.DataArray(0, name=str(n))
xr.DataArray(0, attrs=dict(units=str(n)))
xr.DataArray(0, attrs=dict(valid_range=np.array([0, n])))
bw.CurvilinearGrid(*np.mgrid[:4, :4] * n, units="km")
""".strip().splitlines()


@pytest.fixture(scope="module")
def digests(tmp_path_factory):
    """From three interpreters, of which the last has another setting."""
    folder = tmp_path_factory.mktemp("digests")
    xr.DataArray(np.arange(36.).reshape(6, 6), dict(x=range(6)), ("t", "x"), "sst").to_netcdf(folder / "sst.nc")
    (folder / "settings.py").write_text(
        f"import sys\nn, now = int(sys.argv[1]), {time.time() + 3600}\ndef limit(cells): return cells > n\n")
    (folder / "job.py").write_text(PRELUDE + f"print(json.dumps(list(map(digest_of, [{', '.join(VALUES)}]))))")
    runs = [subprocess.Popen([sys.executable, "job.py", n], cwd=folder, stdout=subprocess.PIPE,
                             env=os.environ | {"PYTHONHASHSEED": str(seed)}) for seed, n in enumerate("112", 1)]
    return dict(zip(VALUES, zip(*[json.loads(run.communicate()[0]) for run in runs])))


def test_two_machines_agree(digests):
    assert [value for value, (one, other, _) in digests.items() if one != other] == []


def test_another_setting_is_noticed(digests):
    assert [value for value, (one, _, changed) in digests.items() if one == changed] == []


def test_a_variable_can_be_left_out(tmp_path):
    def run(scratch, limit):
        job = bw.Job(cells=2, blocks=2)
        job.load(lambda: (scratch, limit)[1])
        job.leave_out_of_fingerprint("scratch")
        job.run(dir=tmp_path / f"{scratch}{limit}", processes=1)
        return json.loads((tmp_path / f"{scratch}{limit}" / "job.json").read_text())["fingerprint"]

    assert run("a", 1) == run("b", 1) != run("b", 2)


def fingerprint_of(folder, job):
    job.run(dir=folder, processes=1)
    return json.loads((folder / "job.json").read_text())["fingerprint"]


def reading(source):
    job = bw.Job(cells=1, blocks=1)
    job.load(lambda: source is None)
    return job


@pytest.fixture
def runs(tmp_path):
    """Two files of one name and size, as a control and an experiment have."""
    paths = [tmp_path / name / "flow.nc" for name in ("control", "experiment")]
    for day, path in enumerate(paths):
        path.parent.mkdir()
        cells = ("time", "y", "x"), np.full((1, 4, 4), day + 1.0)
        axes = {axis: (axis, np.arange(4.0), {"units": "km"}) for axis in "yx"}
        xr.Dataset({"u": cells, "v": cells}, axes).to_netcdf(path)
        os.utime(path, (day, day))
    return paths


@pytest.mark.parametrize("source", [
    lambda a, b: bw.open([a, b], "u"), lambda a, b: bw.open([a, b]), lambda a, b: bw.ModelGrid([a, b]),
    lambda a, b: xr.open_dataset(a, chunks={}).u - xr.open_dataset(b, chunks={}).u,
    lambda a, b: (xr.open_dataset(a, chunks={}).u - xr.open_dataset(b, chunks={}).u).cumsum("x"),
    lambda a, b: bw.ModelGrid(min(a, b), zero_is_land=a < b)])
def test_it_counts_which_file_plays_which_part(tmp_path, runs, source):
    first, again, swapped = (fingerprint_of(tmp_path / str(i), reading(source(*paths)))
                             for i, paths in enumerate([runs, runs, runs[::-1]]))
    assert first == again != swapped


@pytest.mark.parametrize("opened", [netCDF4.Dataset, h5py.File])
def test_the_file_of_another_librarys_dataset_counts(tmp_path, runs, opened):
    def fingerprint(name):
        with opened(runs[0]) as file:
            return fingerprint_of(tmp_path / name, reading(file))

    first, again = fingerprint("first"), fingerprint("again")
    os.utime(runs[0])
    assert first == again != fingerprint("changed")


def test_the_order_of_a_dataset_that_is_only_declared_does_not_count(tmp_path, runs):
    def fingerprint(names):
        job = bw.Job(cells=1, blocks=1)
        job.load(lambda: 0, rereadable=xr.open_dataset(runs[0])[list(names)])
        return fingerprint_of(tmp_path / names, job)

    assert fingerprint("uv") == fingerprint("vu")


def test_a_variable_that_is_nested_too_deeply_is_refused(tmp_path):
    with pytest.raises(bw.BadInput, match="nested too deeply"):
        reading(functools.reduce(lambda inner, _: [inner], range(50_000), [])).run(dir=tmp_path, processes=1)


@pytest.mark.parametrize("seed, callback", [
    (random.seed, lambda: random.random()), (random.seed, random.random), (np.random.seed, lambda: stats.norm.rvs()),
    (np.random.seed, lambda: np.random.normal())])
def test_the_seed_of_a_global_generator_counts(seed, callback):
    first, again, other = (seed(n) or digest_of(callback) for n in (1, 1, 2))
    random.seed(), np.random.set_bit_generator(np.random.MT19937())
    assert first == again != other
    assert digest_of(callback) == (callback(), digest_of(callback))[1]


def writable(kind, path):
    if kind == "zarr":
        return zarr.open(path, shape=2, dtype=float)
    if not path.exists():
        np.ones(2).tofile(path)
    return np.memmap(path, float)


@pytest.mark.parametrize("kind, is_recent", [("zarr", True), ("memmap", True), ("memmap", False)])
def test_an_array_that_is_open_for_writing_counts_unless_it_is_assigned_to(tmp_path, monkeypatch, kind, is_recent):
    monkeypatch.setattr(bw._identity, "is_recent", lambda path: is_recent)
    source, target = (writable(kind, tmp_path / name) for name in ("source", "target"))

    def copy(_):
        target[:] = source[:]

    def fingerprint(name):
        job = bw.Job(cells=1, blocks=1)
        job.load(lambda: target.shape)
        job.each(copy)
        return fingerprint_of(tmp_path / name, job)

    first, again = fingerprint("first"), fingerprint("again")
    writable(kind, tmp_path / "source")[:] = 2
    assert first == again != fingerprint("changed")


@pytest.mark.parametrize("kind", ["zarr", "memmap"])
def test_an_array_that_is_both_read_and_assigned_to_is_refused(tmp_path, kind):
    cells = writable(kind, tmp_path / "cells")

    def add(_):
        cells[0] += 1

    def double(_):
        cells[:] = 2 * cells[:]

    def store(state):
        cells[:] = state

    for load, each in (lambda: 0, add), (lambda: 0, double), (lambda: cells[:].copy(), store), (cells, store):
        job = bw.Job(cells=2, blocks=1)
        job.load(load)
        job.each(each)
        with pytest.raises(bw.BadInput, match="both reads and assigns to `cells`"):
            job.run(processes=1)
