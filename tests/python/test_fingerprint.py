"""The fingerprint changes with all that a callback or a lazy field uses, and with nothing else."""

import contextlib
import functools
import inspect
import json
import operator
import os
import random
import subprocess
import sys
import time
import weakref

import dask
import h5py
import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr
from scipy import stats

import blockwork as bw
from blockwork._fingerprint._digest import digest_of

PRELUDE = """
import argparse, collections, dataclasses, datetime, functools, json, logging, pathlib, sys, threading, time, uuid
import dask, dask.array as da, numba, numpy as np, pandas as pd, xarray as xr
from scipy import interpolate, ndimage, sparse, spatial
import configparser, types, random as pyrandom, blockwork as bw, settings, zarr
from scipy import stats
import array, ctypes, decimal, enum, io, math, re, statistics, string, zoneinfo, model.inner.settings
import matplotlib, matplotlib.figure, matplotlib.patches, matplotlib.path, matplotlib.tri
from scipy import linalg, optimize, signal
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

def described(value):
    digest = bw._fingerprint._digest.Digest()
    return [digest.of(value), *digest.uncompared]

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
def limit_in(module): return module.n
def figure():
    (axes := matplotlib.figure.Figure().subplots()).plot([0, n])
    return axes
np.savez(table_file := uuid.uuid4().hex + ".npz", a=[n])
remarks = dict(history=uuid.uuid4().hex, made=str(today), source=table_file)
dated = xr.DataArray(0, attrs=dict(remarks, start=f"{n}2:00"))
key = "n"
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
lambda: (log, lock, n)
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
lambda: own.random()
from_text.random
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
lazy.weighted(lazy.x * n).mean("x")
lazy.expand_dims(z=2, y=2).weighted(lazy * n).mean(["t", "x", "y"])
xr.dot(lazy, lazy, dim="tx"[n - 1]).data
da.einsum("ij,jk->ik" if n == 1 else "ij,kj->ik", lazy.data, lazy.data)
zarr.array(np.arange(3) * n)
xr.DataArray(0, name=str(n))
xr.DataArray(0, attrs=dict(units=str(n)))
xr.DataArray(0, attrs=dict(valid_range=np.array([0, n])))
bw.CurvilinearGrid(*np.mgrid[:4, :4] * n, units="km")
bw.Grid(cells=6, blocks=2, boundaries=[[n]])
bw.Grid(blocks=3).links(lambda block: [n])
lambda: model.inner.settings.n
lambda: limit_in(model.inner.settings)
lambda: getattr(settings, key)
(lambda: settings.n, lambda bounds: bounds.stop)
lambda: globals()["n"]
lambda: eval("n + 1")
xr.DataArray(0, attrs=dict(remarks, positive=str(n)))
xr.Dataset(attrs=dict(remarks, levels=[0, n]))
lambda: dated.start
xr.DataArray((lazy * n).data)
np.ma.array([0.], fill_value=n)
np.load(table_file)
open(table_file, "rb")
np.poly1d([n, 0])
np.polynomial.Chebyshev([n, 0])
np.matrix([n])
np.dtype([("a", f"f{4 * n}")])
(np.errstate(all="ignore"), np.finfo(float), np.add.reduce, np.linalg.norm, linalg.blas.daxpy, math.sin, n)
stats.norm(n)
stats.gaussian_kde([0, n, 3])
stats.multivariate_normal([0, n])
stats.linregress([0, 1, 2], [0, n, 5])
interpolate.interp1d([0, 1], [0, n])
interpolate.RegularGridInterpolator([[0, 1]], [0, n])
interpolate.UnivariateSpline(range(5), [0, n, 0, 0, 0])
interpolate.RectBivariateSpline(range(4), range(4), np.eye(4) * n)
interpolate.make_interp_spline(range(5), [0, n, 0, 0, 0])
interpolate.LinearNDInterpolator([(0, 0), (0, 1), (1, 0)], [0, n, 0])
interpolate.RBFInterpolator([(0, 0), (0, 1), (1, 0), (2, 2)], [0, n, 0, 0])
spatial.Delaunay([(0, 0), (0, n), (1, 0), (3, 3)])
spatial.ConvexHull([(0, 0), (0, n), (1, 0), (3, 3)])
spatial.transform.Rotation.from_rotvec([0, 0, n])
signal.TransferFunction([n], [1, 1])
optimize.minimize_scalar(lambda x: (x - n) ** 2)
pd.Categorical(["a", str(n)])
pd.MultiIndex.from_product([["a"], [n]])
pd.interval_range(0, n)
pd.date_range("2000", periods=n, tz="Europe/Oslo")
pd.period_range("2000", periods=n, freq="M")
pd.offsets.MonthEnd(n)
pd.Series([1, n], dtype="Int64")
pd.DataFrame(dict(a=["u", "v"], b=[0, n])).groupby("a")
pd.Series([1, 2, 3]).rolling(n)
xr.date_range("2000", periods=n, calendar="noleap", use_cftime=True)
plain.groupby_bins("x", [0, n, 9])
plain.weighted(plain.x * n)
plain.rolling(x=n)
xr.DataTree(xr.Dataset(dict(a=n)))
matplotlib.path.Path([(0, 0), (n, 0), (0, 1)])
matplotlib.patches.Polygon([(0, 0), (n, 0), (0, 1)])
matplotlib.patches.Circle((0, 0), n)
matplotlib.transforms.Affine2D().scale(n) + matplotlib.transforms.Affine2D().rotate(1)
matplotlib.tri.Triangulation([0, n, 0], [0, 0, 1])
matplotlib.colors.Normalize(0, n)
matplotlib.colormaps["viridis"].resampled(n + 1)
matplotlib.cm.ScalarMappable(matplotlib.colors.LogNorm(0.1, n))
figure()
statistics.NormalDist(n)
string.Template(str(n))
re.compile(str(n))
decimal.Decimal(n)
datetime.datetime(2000, 1, n, tzinfo=zoneinfo.ZoneInfo("UTC"))
enum.IntEnum("Kind", dict(a=n))
array.array("d", [n])
ctypes.c_double(n)
io.StringIO(str(n))
types.MappingProxyType(dict(a=n))
dict(a=n).values()
memoryview(bytes([n]))
collections.ChainMap(dict(a=n))
functools.singledispatch(helper)
""".strip().splitlines()

# These have a generator that the system may have seeded. The first depend on n by its seed, and the others besides.
SEEDS_OUT_OF_SIGHT = """
lambda: used.gauss()
np.random.default_rng(2**127 + n)
np.random.Generator(np.random.PCG64(0).jumped(n))
np.random.Generator(np.random.MT19937(0).jumped(n))
""".strip().splitlines()
UNSEEDED = """
lambda: (random, np.random.rand(), n)
lambda: unseeded.rand() + n
lambda: wild.random() + pyrandom.random() + stats.norm.rvs() + n
(np.random.Generator(np.random.SFC64()), np.random.Generator(np.random.Philox()), random.spawn(2), n)
""".strip().splitlines()
VALUES += SEEDS_OUT_OF_SIGHT + UNSEEDED


@pytest.fixture(scope="module")
def digests(tmp_path_factory):
    """From three interpreters, of which the last has another setting."""
    folder = tmp_path_factory.mktemp("digests")
    xr.DataArray(np.arange(36.).reshape(6, 6), dict(x=range(6)), ("t", "x"), "sst").to_netcdf(folder / "sst.nc")
    (folder / "settings.py").write_text(
        f"import sys, time\nn, now, stop = int(sys.argv[1]), {time.time() + 3600}, time.time()\n"
        "def limit(cells): return cells > n\n")
    (folder / "model/inner").mkdir(parents=True)
    (folder / "model/inner/settings.py").write_text("from settings import n")
    (folder / "job.py").write_text(PRELUDE + f"print(json.dumps(list(map(described, [{', '.join(VALUES)}]))))")
    runs = [subprocess.Popen([sys.executable, "job.py", n], cwd=folder, stdout=subprocess.PIPE,
                             env=os.environ | {"PYTHONHASHSEED": str(seed)}) for seed, n in enumerate("112", 1)]
    return dict(zip(VALUES, zip(*[json.loads(run.communicate()[0]) for run in runs])))


def test_two_machines_agree(digests):
    assert [value for value, (one, other, _) in digests.items() if one != other] == []


def test_another_setting_is_noticed(digests):
    assert [value for value, (one, _, changed) in digests.items() if one == changed] == SEEDS_OUT_OF_SIGHT


def test_all_of_those_can_be_compared_but_for_such_generators(digests):
    assert [value for value, (one, *_) in digests.items() if one[1:]] == SEEDS_OUT_OF_SIGHT + UNSEEDED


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


@pytest.mark.parametrize("prepared", [lambda ds: ds, lambda ds: 2 * ds, xr.Dataset.compute])
@pytest.mark.parametrize("consolidated", [False, True])
def test_the_order_in_which_a_zarr_store_is_listed_counts_unless_it_is_chance(tmp_path, consolidated, prepared):
    xr.Dataset(dict(u=("x", [1]), v=("x", [2]))).to_zarr(tmp_path / "a.zarr", consolidated=consolidated, zarr_format=2)
    both = [prepared(xr.open_zarr(tmp_path / "a.zarr", consolidated=consolidated)[list(names)])
            for names in ("uv", "vu")]

    digests = [bw._fingerprint._digest.Digest() for _ in both]
    assert len({digest.of(one) for digest, one in zip(digests, both)}) == 1 + consolidated
    assert bool(digests[0].uncompared) != consolidated


def test_a_variable_that_is_nested_too_deeply_is_refused(tmp_path):
    with pytest.raises(bw.BadInput, match="nested too deeply"):
        reading(functools.reduce(lambda inner, _: [inner], range(200_000), [])).run(dir=tmp_path, processes=1)


@pytest.mark.parametrize("seed, callback", [
    (random.seed, lambda: random.random()), (random.seed, random.random), (np.random.seed, lambda: stats.norm.rvs()),
    (np.random.seed, lambda: np.random.normal())])
def test_the_seed_of_a_global_generator_counts(seed, callback):
    first, again, other = (seed(n) or digest_of(callback) for n in (1, 1, 2))
    random.seed(), np.random.set_bit_generator(np.random.MT19937())
    assert first == again != other
    assert digest_of(callback) == (callback(), digest_of(callback))[1]


def test_a_string_from_an_array_counts():
    first, again, other = (digest_of({"basin": name}) for name in np.array(["Pacific", "Pacific", "Indian"]))
    assert first == again != other


def test_a_delayed_call_counts_by_what_it_computes():
    def difference(a, b, function=sum):
        return dask.delayed(function)([a, 1]) - dask.delayed(sum)([dask.delayed(b), 1])

    assert digest_of(difference(1, 2)) == digest_of(difference(1, 2))
    assert len({digest_of(difference(*given)) for given in [(1, 2), (2, 1), (1, 3), (3, 2), (1, 2, max)]}) == 5


def writable(kind, path):
    if kind == "zarr":
        return zarr.open(path, shape=2, dtype=float)
    if not path.exists():
        np.ones(2).tofile(path)
    return np.memmap(path, float)


@pytest.mark.parametrize("kind, is_recent", [("zarr", True), ("memmap", True), ("memmap", False)])
def test_an_array_that_is_open_for_writing_counts_unless_it_is_assigned_to(tmp_path, monkeypatch, kind, is_recent):
    monkeypatch.setattr(bw._fingerprint._identity, "is_recent", lambda path: is_recent)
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


@pytest.mark.parametrize("kind, statement", [
    ("memmap", "cells[:][0] = 5"), ("memmap", "cells[len(cells) - 1] = cells.nbytes"),
    ("zarr", "cells[:] = cells.fill_value + 5"), ("zarr", "cells[:] = cells.attrs.get('gain', 5)"),
    ("zarr", "cells[:] = 5; cells.attrs['done'] = True")])
def test_an_array_whose_cells_are_only_assigned_to_is_no_input(tmp_path, monkeypatch, kind, statement):
    monkeypatch.setattr(bw._fingerprint._identity, "is_recent", lambda path: False)
    exec(f"def store(_): {statement}", names := dict(np=np, cells=writable(kind, tmp_path / "cells")))

    def fingerprint(name):
        job = bw.Job(cells=1, blocks=1)
        job.load(lambda: 0)
        job.each(names["store"])
        return fingerprint_of(tmp_path / name, job)

    assert fingerprint("first") == fingerprint("again") and max(names["cells"][:]) >= 5


@pytest.mark.parametrize("statement", [
    "put(out, source)", "put(values=source, to=out)", "put(out, abs(source[:]))", "pass_on(source, out)",
    "both['out'][:] = source[:]", "outs[0][:] = source", "np.add(source, 0, out=out[:])",
    "(lambda to: to.fill(source[0]))(out)"])
def test_a_map_that_is_filled_in_any_other_way_is_no_input_once_it_is_left_out(tmp_path, monkeypatch, statement):
    monkeypatch.setattr(bw._fingerprint._identity, "is_recent", lambda path: False)
    source, out = (writable("memmap", tmp_path / name) for name in ("source", "out"))
    exec(f"def put(to, values): to[:] = values\ndef pass_on(a, b): put(b, a)\ndef store(_): {statement}",
         names := dict(np=np, source=source, out=out, outs=[out], both=dict(out=out)))

    def fingerprint(name):
        job = bw.Job(cells=1, blocks=1)
        job.load(lambda: 0)
        job.each(names["store"])
        job.leave_out_of_fingerprint("out", "outs", "both")
        return fingerprint_of(tmp_path / name, job)

    first, again = fingerprint("first"), fingerprint("again")
    source[:] = 2
    source.flush()
    os.utime(source.filename, (0, 0))
    assert first == again != fingerprint("changed") and list(out) == [2, 2]


def test_a_group_may_be_read_and_written_under_different_names(tmp_path):
    group = zarr.open_group(tmp_path / "group")
    for name in "source", "target":
        group.create_array(name, shape=2, dtype=float)[:] = 1

    def copy(_):
        group["target"][:] = 3 * group["source"][:]

    def fingerprint(name):
        job = bw.Job(cells=1, blocks=1)
        job.load(lambda: 0)
        job.each(copy)
        return fingerprint_of(tmp_path / name, job)

    first, again = fingerprint("first"), fingerprint("again")
    group["source"][:] = 2
    assert first == again != fingerprint("changed")


@pytest.mark.parametrize("declared", [lambda path: path, zarr.open_array])
def test_every_file_of_a_folder_counts(tmp_path, declared):
    (cells := zarr.create_array(tmp_path / "days", shape=400, chunks=(1,), dtype=float))[:] = 1

    def fingerprint(name):
        job = bw.Job(cells=1, blocks=1)
        job.load(lambda: 0, rereadable=declared(tmp_path / "days"))
        return fingerprint_of(tmp_path / name, job)

    first, again = fingerprint("first"), fingerprint("again")
    (tmp_path / "days/c/399").write_bytes((tmp_path / "days/c/0").read_bytes())
    assert cells[399] == 1 and first == again != fingerprint("changed")


@pytest.mark.parametrize("rereadable", [None, True, False, __file__])
def test_the_loaded_array_counts(tmp_path, rereadable):
    def fingerprint(name, last):
        job = bw.Job(cells=2, blocks=1)
        job.load(np.array([0, last]), rereadable)
        return fingerprint_of(tmp_path / name, job)

    assert fingerprint("first", 1) == fingerprint("again", 1) != fingerprint("changed", 2)


def test_an_earlier_result_counts_by_its_job(tmp_path):
    def fingerprint(name, value):
        first = bw.Job(blocks=1)
        first.load(lambda: value)
        total = first.merge(int, max)
        result = first.run(dir=tmp_path / f"{name}-first", processes=1)
        return fingerprint_of(tmp_path / name, reading([result, total]))

    assert fingerprint("first", 1) == fingerprint("again", 1) != fingerprint("changed", 2)


# Two values for every argument of every step, and of every call of the library.
CUBE = xr.DataArray(np.arange(48.).reshape(3, 4, 4), {"time": [0, 1, 2], "y": [0, 1, 2, 3], "x": [0, 1, 2, 3]})
CUBES, ONE_OR_TWO, CALLBACKS = (CUBE, CUBE + 1), (1, 2), (lambda *_: 1, lambda *_: 2)
LINKS = tuple(map(bw.Grid(blocks=(1, 2, 2)).adjacent, ["all", "faces"]))
OUTPUTS, SCHEDULES, BLOCKS, PERIODIC = ("a.nc", "a.zarr"), ((4,), (2, 2)), ({"x": 1}, {"x": 2}), ((), "x")
EXCHANGE, FOLD = dict(send=CALLBACKS, receive=CALLBACKS), dict(value_of=CALLBACKS, combine=(max, min))
ARRAYS = dict(FOLD, shape=ONE_OR_TWO, dtype=("f8", "i8"), schedule=SCHEDULES, split=(True, False))
AS_EDGE = None, "edge"
LABEL = dict(above=(0, 1), below=(8, 9), connectivity=ONE_OR_TWO, min_cells=ONE_OR_TWO, output=OUTPUTS,
             measure=({"a": CUBE}, {"b": CUBE}), track=(None, "time"), fold=AS_EDGE)
PERSISTENCE = dict(of=("maxima", "minima"), min_persistence=ONE_OR_TWO, fold=AS_EDGE)
HISTOGRAM = dict(bins=ONE_OR_TWO, range=((0, 1), (0, 2)))
REDUCE = dict(how=("sum", "mean"), dim=("time", ["time", "y"]), by=(CUBE.time % 2, CUBE.time // 2), weights=CUBES,
              q=(None, 0.5))
ADVECT = dict(u=CUBES, v=CUBES, x=ONE_OR_TWO, y=ONE_OR_TWO, step=(0.5, 0.25), start=(0, 1), end=(None, 1),
              duration=(None, 1), record_every=ONE_OR_TWO, sphere=(None, False))
CALL = dict(field=CUBES, periodic=PERIODIC, blocks=BLOCKS)
ARGUMENTS = {
    bw.Job.add_to_fingerprint: dict(text=("a", "b")),
    bw.Job.order: dict(blocks=([0, 1, 2, 3], "morton")),
    bw.Job.load: dict(source=CUBES, rereadable=(True, False)),
    bw.Job.each: dict(work=CALLBACKS),
    bw.Job.read: dict(work=CALLBACKS),
    bw.Job.swap_ghosts: dict(fields=(["a"], ["b"]), neighbors=("all", "faces"), fold=AS_EDGE, like=(None, CUBE)),
    bw.Job.exchange: dict(EXCHANGE, links=LINKS),
    bw.Job.exchange_until_quiet: dict(EXCHANGE, links=LINKS),
    bw.Job.redistribute: dict(EXCHANGE, ways=(2, 4)),
    bw.Job.merge: dict(FOLD, schedule=SCHEDULES),
    bw.Job.merge_along: dict(FOLD, axes=ONE_OR_TWO, receive=CALLBACKS, to=("all", "first"), ways=(2, 4)),
    bw.Job.scan: dict(FOLD, initial=ONE_OR_TWO, receive=CALLBACKS, schedule=SCHEDULES),
    bw.Job.merge_arrays: dict(ARRAYS, finish=CALLBACKS),
    bw.Job.scatter_arrays: dict(ARRAYS, keep=CALLBACKS),
    bw.Job.gather: dict(list_of=CALLBACKS),
    bw.Job.repeat: dict(count=ONE_OR_TWO),
    bw.Job.each_window: {},
    bw.Job.join_windows: dict(kept_of=CALLBACKS, join=CALLBACKS, seam_of=CALLBACKS),
    bw.Job.scan_windows: dict(value_of=CALLBACKS, initial=ONE_OR_TWO, combine=(max, min), receive=CALLBACKS),
    bw.Job.write_windows: dict(table=(dict(a="f8", b="f8"), dict(b="f8", a="f8")), rows_of=CALLBACKS),
    bw.Job.repeat_while: dict(again=CALLBACKS),
    bw.Job.when: dict(holds=CALLBACKS),
    bw.Job.every: dict(period=ONE_OR_TWO),
    bw.Job.write_table: dict(table=(dict(a="f8", b="f8"), dict(b="f8", a="f8")), rows_of=CALLBACKS),
    bw.Job.write_field: dict(path=OUTPUTS, like=(CUBE, CUBE.assign_coords(x=CUBE.x + 1)), along=("a", "b"),
                             attrs=(dict(title="a"), dict(title="b")), fields=(dict(c="c"), dict(c="d"))),
    bw.Job.quantile: dict(cells=CUBES, q=(0, 1)),
    bw.Job.histogram: dict(HISTOGRAM, cells=("a", "b")),
    bw.Job.top: dict(cells=CUBES, k=ONE_OR_TWO),
    bw.Job.reduce: dict(REDUCE, cells=CUBES, receive=CALLBACKS),
    bw.Job.label: dict(LABEL, cells=tuple(one.values for one in CUBES), like=(None, CUBE), receive_labels=CALLBACKS,
                       receive_regions=CALLBACKS),
    bw.Job.persistence: dict(PERSISTENCE, cells=CUBES),
    bw.Job.advect: ADVECT,
    bw.apply: dict(func=(np.add, np.subtract), fields=([CUBE, 1], [CUBE + 1, 1]), whole=("time", "y"), fold=AS_EDGE,
                   depth=({"x": 1}, {"x": 2}), periodic=PERIODIC, combine=("min", "max"), output=OUTPUTS,
                   chunks=({"y": 1}, {"y": 2}), blocks=BLOCKS, kwargs=({}, dict(casting="safe")), tolerance=ONE_OR_TWO),
    bw.compute: dict(lazy=CUBES, output=OUTPUTS, chunks=({"y": 1}, {"y": 2}), append_dim=("time", "y"),
                     encoding=(dict(scale_factor=1), dict(scale_factor=2))),
    bw.advect: dict(ADVECT, periodic=PERIODIC, blocks=BLOCKS, dims=(None, ["time", "y", "x"])),
    bw.histogram: dict(CALL | HISTOGRAM, weights=CUBES, dim=("x", "y")),
    bw.label: CALL | LABEL,
    bw.link: dict(labels=CUBES, along=("time", "y"), gap=ONE_OR_TWO, within=({0: 1}, {1: 1}), blocks=BLOCKS),
    bw.map_overlap: dict(func=(np.sin, np.cos), fields=([CUBE], [CUBE + 1]), depth=ONE_OR_TWO, periodic=PERIODIC,
                         fill=ONE_OR_TWO, output=OUTPUTS, blocks=BLOCKS, tolerance=ONE_OR_TWO, dtype=("f4", "f8"),
                         fold=AS_EDGE),
    bw.persistence: CALL | PERSISTENCE,
    bw.measure: dict(labels=CUBES, fields=({"a": CUBE}, {"a": CUBE + 1}), weights=CUBES, blocks=BLOCKS),
    bw.quantile: dict(CALL, q=(0, 1)),
    bw.reduce: dict(CALL | REDUCE, output=OUTPUTS),
    bw.tracks: dict(catalog=("a.csv", "b.csv"), output=("a.nc", None), min_length=ONE_OR_TWO, links=(None, "b.csv"),
                    format=("cf", "py-eddy-tracker"), polarity=(None, "cyclonic"), calendar=(None, "noleap"),
                    xy_units=(None, "degrees")),
    bw.top: dict(CALL, k=ONE_OR_TWO),
}
# These change no answer; or they start no job; or it is the census, whose cases are in test_census_in_process.py.
# Those of a job's name are in test_skipped_jobs.py, and `carry` and `update` have one of their own below.
# Those of `contours` are in test_contours.py.
WITHOUT_STEPS = {"block_memory", "leave_out_of_fingerprint", "like", "name_steps", "placement_hints", "record_settings",
                 "run", "self_contained", "slide", "arguments", "census", "connect", "faces_to_cells", "open",
                 "open_dataset", "open_labels", "name", "may_differ", "write_by_rename", "carry", "update",
                 "contours"}


def test_every_argument_of_every_step_has_a_case():
    public = [getattr(owner, name) for owner, names in [(bw, bw.__all__), (bw.Job, dir(bw.Job))] for name in names
              if name[0] != "_" and name not in WITHOUT_STEPS]

    def arguments_of(function):
        common = {"self"} if "." in function.__qualname__ else {"options", "rereadable", "self_contained", "name"}
        return set(inspect.signature(function).parameters) - common

    assert {one.__qualname__: arguments_of(one) for one in public if inspect.isroutine(one)} == {
        one.__qualname__: set(cases) for one, cases in ARGUMENTS.items()}


class Launched(Exception):
    pass


def identity_with(function, arguments):
    """What Python adds to the fingerprint, which tests/unit/fingerprint_test.cpp tests further."""
    listed, keywords = [], {}
    if function.__name__ == "reduce" and arguments["q"]:  # test_closed_calls.py varies `q` alone
        arguments = arguments | dict(how="quantile", weights=None)
    for name, parameter in inspect.signature(function).parameters.items():
        if name in arguments and parameter.kind is parameter.VAR_POSITIONAL:
            listed += arguments[name]
        elif name in arguments and parameter.kind is parameter.VAR_KEYWORD:
            keywords |= arguments[name]
        elif name in arguments and parameter.kind is parameter.KEYWORD_ONLY:
            keywords[name] = arguments[name]
        elif name in arguments:
            listed.append(bw.Table("a.csv", arguments[name]) if name == "table" else arguments[name])
    with pytest.raises(Launched) as launched:
        if "." not in function.__qualname__:
            function(*listed, **keywords)
        if function in (bw.Job.join_windows, bw.Job.scan_windows, bw.Job.write_windows):
            job = bw.Job(blocks=(5, 2), windows=bw.Windows())
            job.load(lambda: 0, rereadable=True)
            with job.slide():
                job.each(abs)
            if function is not bw.Job.join_windows:
                job.join_windows(abs, list)
            function(job, *listed, **keywords)
            job.run()
        job = bw.Job(CUBE.sizes, blocks=(1, 2, 2), ghost=int(function is bw.Job.swap_ghosts))
        if function is not bw.Job.load:
            job.load(lambda: 0)
        with job.repeat(4) if function in (bw.Job.every, bw.Job.write_field) else contextlib.nullcontext():
            declared = function(job, *listed, **keywords)
            with declared if hasattr(declared, "__enter__") else contextlib.nullcontext():
                job.merge(int, max)
        job.run()
    return launched.value.args


def test_both_merges_of_an_update_count(monkeypatch):
    def launch(job, options, identity, *_):
        raise Launched(identity)

    def identity(carried, value):
        job = bw.Job(blocks=2)
        job.load(lambda: 0)
        merges = [job.merge(int, max) for _ in range(3)]
        job.update(job.carry(merges[carried]), merges[value])
        with pytest.raises(Launched) as launched:
            job.run()
        return launched.value.args

    monkeypatch.setattr(bw.Job, "_launch", launch)
    assert identity(0, 1) == identity(0, 1) not in (identity(0, 2), identity(2, 1))


@pytest.mark.parametrize("function", [one for one, cases in ARGUMENTS.items() if cases],
                         ids=operator.attrgetter("__qualname__"))
def test_every_argument_of_every_step_counts(function, tmp_path, monkeypatch):
    def launch(job, options, identity, *_):
        raise Launched(identity)

    monkeypatch.setattr(bw.Job, "_launch", launch)
    monkeypatch.chdir(tmp_path)
    for name in ("a.csv", "b.csv") if function is bw.tracks else ():
        (tmp_path / name).write_text("id,track,snapshot,x,y,radius,area,polarity,next,overlap,gap\n")
    usual = {name: values[0] for name, values in ARGUMENTS[function].items()}
    first = identity_with(function, usual)
    assert identity_with(function, usual) == first
    assert [name for name, (_, other) in ARGUMENTS[function].items()
            if (function, name) != (bw.tracks, "output")  # which has only one format
            and identity_with(function, usual | {name: other}) == first] == []


class Settings:
    def total(self, cells):
        return cells.sum()


@pytest.mark.parametrize("gone", ["object", "netCDF4", "h5py"])
def test_a_callback_may_reach_what_no_longer_exists(run, tmp_path, gone):
    """As Numba's tables reach the functions that have been defined again."""
    settings = Settings()
    xr.Dataset({"a": ("x", np.ones(4))}).to_netcdf(tmp_path / "a.nc")
    with (h5py.File if gone == "h5py" else netCDF4.Dataset)(tmp_path / "a.nc") as file:
        settings.unused = [weakref.proxy(Settings()) if gone == "object" else file["a"]]
    job = bw.Job(cells=4, blocks=2)
    job.load(np.ones(4))
    total = job.merge(settings.total, max)
    assert run(job).get(total) == 2


def test_a_masked_table_counts_by_its_cells_and_its_mask():
    def table(row):
        return np.genfromtxt(["depth,salt", "1,35", row], delimiter=",", names=True, usemask=True)

    assert digest_of(table("2,")) == digest_of(table("2,"))
    assert len({digest_of(table(row)) for row in ("2,", "3,", "2,34", ",34")}) == 4
    assert digest_of(table("2,")[1]) != digest_of(table("3,")[1])
