"""Every variable of a module that a pool imports equals the client's, or the job is refused. Ordinary modules pass."""

import sysconfig

import pytest
from stopped_job import compiled
from test_one_answer import EXTENSION, pool  # noqa: F401
from test_state_on_a_pool import run

import blockwork as bw

GRID = """
    import os, xarray
    os.path.exists("grid.nc") or xarray.Dataset({"h": ("x", [3., 4]), "mask": ("x", [1, 0])}, {"x": [0, 1]}).to_netcdf(
        "grid.nc", encoding={"h": {"dtype": "i2", "scale_factor": .5, "_FillValue": -1}})
"""

# The script tries each of these before it sends a job.
ORDINARY = {
    "classes": ("""
        import abc, collections, dataclasses, enum, typing
        @dataclasses.dataclass(frozen=True)
        class Planet:
            g: float = 9.8
            moons: list = dataclasses.field(default_factory=list)
            scale: typing.Optional[typing.Callable[[float], float]] = lambda x: x
        class Kind(enum.Enum): SEA = 1
        class Side(enum.Flag): EAST = 1; WEST = 2
        class Cell(typing.NamedTuple): x: "int"
        class Scheme(abc.ABC):
            __slots__ = "order",
            @abc.abstractmethod
            def step(self): ...
        class Upwind(Scheme):
            step = property(lambda self: 2)
            area = functools.cached_property(lambda self: 3)
        Pair, EARTH, T, LAND = collections.namedtuple("Pair", "a b"), Planet(), typing.TypeVar("T"), object()
        def density():
            return EARTH.g + Kind.SEA.value + Cell(1).x + (~Side.EAST | Side.EAST).value + Upwind().area + isinstance(
                Upwind(), Scheme) + len(Upwind.__annotations__)
    """),
    "a logger, a pattern and a parser": """
        import argparse, logging, pathlib, re, threading, warnings
        from os import environ
        from sys import stderr
        log, handler, lock = logging.getLogger(__name__), logging.StreamHandler(), threading.Lock()
        handler.setFormatter(layout := logging.Formatter("%(message)s"))
        log.addHandler(handler)
        HERE, NAME, parser = pathlib.Path(__file__).parent, re.compile("a"), argparse.ArgumentParser("sea")
        parser.add_argument("--depth", type=int, default=3)
        def density():
            log.warning(str(HERE / "a")), warnings.warn("deep")
            return len(NAME.findall("aa")) + parser.parse_args([]).depth
    """,
    "imports with a star": """
        from numpy import *
        from math import *
        from scipy.constants import *
        from scipy.ndimage import *
        from scipy.stats import norm
        from typing import *
        def density(): return g * r_[1, 2].sum() * norm.cdf(0)
    """,
    "a module that also plots": """
        import matplotlib.pyplot as plt
        from matplotlib import colors, rcParams
        COLOURS, SCALE = plt.get_cmap("viridis"), colors.LogNorm(1, 10)
        def density(): return COLOURS.N
    """,
    "a grid that is read": GRID + """
    grid = xarray.open_dataset("grid.nc")
    depth = grid.h
    def density(): return grid.h.values[0] + float(depth.sel(x=1))
    """,
    "a grid that is loaded": GRID + """
    grid = xarray.open_dataset("grid.nc")
    def density(): return float(grid.load().h[0])
    """,
    "a grid under Dask": GRID + """
    grid = xarray.open_dataset("grid.nc", chunks={})
    wet = grid.h.where(grid.mask)
    def density(): return float(wet.sum().compute(scheduler="sync"))
    """,
    "files that were read and closed": GRID + """
    import configparser, json, netCDF4
    with xarray.open_dataset("grid.nc") as grid: depth = grid.h.load()
    with netCDF4.Dataset("grid.nc") as file: mask = file["mask"][:]
    with open("flags.py") as text: flags = text.read()
    (settings := configparser.ConfigParser()).read_dict({"sea": {"base": 2}})
    def density(): return float(depth[0]) + mask[0] + len(flags) + settings["sea"].getint("base")
    """,
    "files that stay open": GRID + """
    import blockwork, netCDF4, zarr
    os.path.exists("grid.zarr") or (xarray.open_dataset("grid.nc").to_zarr("grid.zarr"), np.save("a.npy", [1.]))
    own, file, mapped = blockwork.open("grid.nc", "h"), netCDF4.Dataset("grid.nc"), np.load("a.npy", mmap_mode="r")
    store, stored = xarray.open_zarr("grid.zarr"), zarr.open("grid.zarr", mode="r")
    def density(): return own.values[0] + mapped[0]
    """,
    "a table and splines": """
        import pandas
        from scipy.interpolate import CubicSpline, RegularGridInterpolator, UnivariateSpline, interp1d
        from scipy.spatial import KDTree
        TABLE = pandas.DataFrame({"a": [1., 2, 4], "name": list("abc")}, pandas.date_range("2020", periods=3))
        x = np.arange(5.)
        curves = interp1d(x, x), CubicSpline(x, x), UnivariateSpline(x, x)
        tree, grid = KDTree(x[:, None]), RegularGridInterpolator([x], x)
        def density():
            return TABLE.a.loc["2020-01-02"] + sum(one(1) for one in curves) + tree.query([1])[1] + grid([2])[0]
    """,
    "functions of Numba": """
        import numba
        from numba import float64, prange
        GAIN = 2.
        scaled = numba.njit(lambda x: GAIN * x)
        @numba.njit(float64(float64), fastmath=True)
        def kernel(x): return scaled(x)
        @numba.vectorize
        def twice(x): return 2 * x
        def density(): return kernel(1.) + scaled(1) + twice(np.ones(1))[0]
    """,
    "a class of Numba": """
        import numba
        @numba.experimental.jitclass([("depth", numba.f8)])
        class Parcel:
            def __init__(self): self.depth = 1.
        def density(): return Parcel().depth
    """,
    "a store without consolidated metadata": GRID + """
    os.path.exists("grid.zarr") or xarray.open_dataset("grid.nc").to_zarr("grid.zarr", consolidated=False)
    grid = xarray.open_zarr("grid.zarr", consolidated=False, chunks=None)
    def density(): return float(grid.h[0] + grid.mask.values[0])
    """,
    "generators": """
        import random
        seeded, unseeded, plain = np.random.default_rng(1), np.random.default_rng(), random.Random()
        def density(): return seeded.random() + (unseeded.random() + plain.random() < 2)
    """,
    "wrapped functions": """
        import contextlib
        @functools.singledispatch
        def size(value): return 1
        size.register(str, len)
        @contextlib.contextmanager
        def quiet(): yield
        @functools.lru_cache(4)
        def table(): return [2]
        table()
        plus, half = np.vectorize(lambda x: x + 1), functools.partial(np.multiply, .5)
        def density():
            with quiet(): return size("ab") + size(1) + table()[0] + half(2)
    """,
    "sets, views and dates": """
        import datetime, decimal
        class Basin: pass
        NAMES, ATLANTIC, PACIFIC = {"u", "v", ("thetao", "so")}, Basin(), Basin()
        OCEANS, padded, masked = {ATLANTIC, PACIFIC}, np.arange(6.), np.ma.masked_less([1, 2], 2)
        parts, EPOCH, DAY = {"inner": padded[1:-1]}, datetime.date(1950, 1, 1), np.timedelta64(1, "D")
        def density(): return ("u" in NAMES) + parts["inner"].sum() + EPOCH.year
    """,
    "compiled code": """
        import ctypes, physics
        maths = ctypes.CDLL("libm.so.6")
        maths.cbrt.restype, maths.cbrt.argtypes = ctypes.c_double, [ctypes.c_double]
        def density(): return physics.gain() + maths.cbrt(8) + maths.abs(-1)
    """,
}


@pytest.mark.parametrize("row", ORDINARY)
def test_an_ordinary_module_needs_no_word(tmp_path, pool, row):  # noqa: F811
    if row == "compiled code":
        compiled(EXTENSION, "-shared", "-DGAIN=2", "-I" + sysconfig.get_path("include"))(tmp_path / "physics.so")
    # No job may read a store that it does not name, on any host.
    script = "sea.density()\nshow(sea.density)" + ("" if row.startswith("a store") else "\nshow(hidden)")
    done, here = run(tmp_path, ORDINARY[row], script, "--pool", pool), run(tmp_path, ORDINARY[row], script)
    assert (here.returncode, done.returncode, done.stdout) == (0, 0, here.stdout), here.stderr + done.stderr


# The module, a change that no fingerprint sees, and the answer once the remedy has undone that.
CHANGED = {
    "a thread's own": ("import threading\nown = threading.local()\ndef density(): return getattr(own, 'k', 1)",
                       "sea.own.k = 2", "1"),
    "a context's own": ("import contextvars\nk = contextvars.ContextVar('k', default=1)\ndensity = lambda: k.get()",
                        "sea.k.set(2)", "1"),
    "a function's attribute": ("def density(): return getattr(density, 'k', 1)", "sea.density.k = 2", "1"),
    "a counter": ("import itertools\ncount = itertools.count(1)\ndensity = lambda: next(count)", "sea.density()", "1"),
    "a name in underscores": ("__scale__ = 1\ndensity = lambda: __scale__", "sea.__scale__ = 2", "1"),
    "a private attribute of a class": (
        "class Water:\n    __k = 1\n    @classmethod\n    def get(kind): return kind.__k\ndensity = Water.get",
        "sea.Water._Water__k = 2", "1"),
    "what a pickle leaves out": (
        "class Water:\n    k = 1\n    def __getstate__(self): return {}\nwater = Water()\ndensity = lambda: water.k",
        "sea.water.k = 2", "1"),
    "a closure": ("""
        def make(k=1):
            def put(value):
                nonlocal k
                k = value
            return lambda: k, put
        density, put = make()
    """, "sea.put(2)", "1"),
    "a cache that the import has filled": (
        "@functools.cache\ndef table(): return [1]\ndensity = lambda: table()[0]\ntable()", "sea.table()[0] = 2", "1"),
    "a bounded cache": ("@functools.lru_cache(4)\ndef table(): return [1]\ndensity = lambda: table()[0]",
                        "sea.table()[0] = 2", "1"),
    "a cached method": ("class Water:\n    @functools.cache\n    def table(self): return [1]\nwater = Water()\n"
                        "density = lambda: water.table()[0]", "sea.water.table()[0] = 2", "1"),
    "a cached function of a package": ("import json\nread = functools.cache(json.loads)\n"
                                       "density = lambda: read('[1]')[0]", "sea.read('[1]')[0] = 2", "1"),
    "a choice by type": ("@functools.singledispatch\ndef of(x): return 1\ndensity = lambda: of(0)",
                         "sea.of.register(int, lambda x: 2)", "1"),
    "a remark": ("import xarray\nh = xarray.DataArray(1, attrs={'history': 1})\ndensity = lambda: h.history",
                 "sea.h.attrs['history'] = '12:00'", "1"),
    "a table": ("import pandas\nT = pandas.DataFrame({'a': [1]})\ndensity = lambda: T.a[0]", "sea.T.loc[0] = 2", "1"),
    "a table's attribute": ("import pandas\nT = pandas.DataFrame()\ndensity = lambda: getattr(T, 'k', 1)",
                            "sea.T.k = 2", "1"),
    "a cell of a grid": (GRID + "    grid = xarray.open_dataset('grid.nc')\n    density = lambda: float(grid.h[0])",
                         "sea.grid.h.values[0] = 9", "3.0"),
    "a cell of an unread grid": (GRID + "    grid = xarray.open_dataset('grid.nc')\n"
                                 "    density = lambda: float(grid.h[0])", "sea.grid.h[0] = 9", "3.0"),
    "a part of a grid": (GRID + "    h = xarray.open_dataset('grid.nc').h\n    part = h[:1].variable\n"
                         "    density = lambda: float(part[0])", "sea.part = sea.h[1:].variable", "3.0"),
    "the packing of a file": (GRID + "    import netCDF4\n    file = netCDF4.Dataset('grid.nc')\n"
                              "    density = lambda: int(file['h'].scale)", "sea.file.set_auto_scale(False)", "1"),
    "one function for another": ("a, b = (lambda: 1), (lambda: 2)\ndensity = a", "sea.density = sea.b", "1"),
    "one marker for another": ("A, B = object(), object()\nmode = A\ndensity = lambda: int(mode is A)",
                               "sea.mode = sea.B", "1"),
    "a marker in a set": ("A, B = object(), object()\nmodes = {A}\ndensity = lambda: int(A in modes)",
                          "sea.modes = {sea.B}", "1"),
    "a deleted variable": ("K = 1\ndensity = lambda: globals().get('k'.upper(), 2)", "del sea.K", "1"),
    "an added variable": ("density = lambda: globals().get('k'.upper(), 1)", "sea.K = 2", "1"),
    "an array that has become a view": ("""
        whole = np.ones(4)
        parts = {"inner": np.ones(2)}
        def density():
            parts["inner"][:] = 2
            return whole[1]
    """, "sea.parts['inner'] = sea.whole[1:3]", "1.0"),
    "a view that has moved": ("""
        whole = np.ones(4)
        parts = {"inner": whole[2:]}
        def density():
            parts["inner"][:] = 2
            return whole[1]
    """, "sea.parts['inner'] = sea.whole[:2]", "1.0"),
    "two lists that have become one": ("a, b = [], []\ndensity = lambda: a.append(0) or 1 + len(b)", "sea.b = sea.a",
                                       "1"),
    "a module that was loaded from a path": ("""
        import importlib.util, runpy
        spec = importlib.util.spec_from_file_location("settings", "flags.py")
        spec.loader.exec_module(settings := importlib.util.module_from_spec(spec))
        del spec
        density = lambda: 1 + settings.is_loaded
    """, "sea.settings.is_loaded = True", "1"),
    "a number in compiled code": ("import numba\nK = 1\nkernel = numba.njit(lambda: K)\ndensity = lambda: kernel()",
                                  "sea.K = 2\nsea.kernel()\nsea.K = 1", "1"),
    "another module": ("import flags\ndensity = lambda: 1 + getattr(flags, 'IS_LOADED'.lower())",
                       "sea.flags.is_loaded = True", "1"),
}


@pytest.mark.parametrize("row", CHANGED)
def test_any_change_is_refused_and_the_first_remedy_undoes_it(tmp_path, pool, row):  # noqa: F811
    module, change, fresh = CHANGED[row]
    done = run(tmp_path, module, f"{change}\nshow(hidden)", "--pool", pool, REMEDY="undo")
    assert (done.returncode, done.stdout.split()) == (0, ["refused", fresh]), done.stderr


def test_a_setting_reaches_the_machines_as_an_argument(tmp_path, pool):  # noqa: F811
    done = run(tmp_path, "BASE = 1\ndef density(base=None): return base or BASE", """
        sea.BASE = base = 1025
        show(lambda: sea.density(base))
    """, "--pool", pool, REMEDY="undo")
    assert done.stdout == "refused 1025\n", done.stderr


@pytest.mark.parametrize("opened", ["xarray.open_dataset('grid.nc').h", "netCDF4.Dataset('grid.nc')['h']",
                                    "np.load('h.npy', mmap_mode='r')", "blockwork.open('grid.nc', 'h')"])
def test_a_grid_that_was_replaced_after_the_import_is_refused(tmp_path, pool, opened):  # noqa: F811
    done = run(tmp_path, GRID + f"""
    import blockwork, netCDF4
    os.path.exists("h.npy") or np.save("h.npy", [3.])
    h = {opened}
    def density(): return float(np.asarray(h[0]))
    """, """
        import xarray
        xarray.Dataset({"h": ("x", [6., 8])}).to_netcdf("new.nc"), np.save("new.npy", [6.])
        os.replace("new.nc", "grid.nc"), os.replace("new.npy", "h.npy")
        show(hidden)
    """, "--pool", pool, REMEDY="undo")
    assert done.stdout == "refused 6.0\n", done.stderr


def test_a_module_that_a_callback_imports_is_compared_although_it_catches_errors(tmp_path, pool):  # noqa: F811
    done = run(tmp_path, "", """
        import flags
        def load():
            try: return __import__("FLAGS".lower()).is_loaded
            except Exception: return None
        show(load)
        flags.is_loaded = True
        show(lambda: "unused")
        show(load)
    """, "--pool", pool)
    assert done.returncode and done.stdout == "False\nunused\n", done.stderr
    assert "bw.may_differ('flags.is_loaded')" in done.stderr


CATCHING = """
    import threading
    def read(found):
        try:
            import flags
            found.append(flags.is_loaded)
        except:
            pass
    def density():
        found = ["a fallback"]
        CALL
        return found[-1]
"""


@pytest.mark.parametrize("call", ["read(found)",
                                  "(one := threading.Thread(target=read, args=[found])).start(); one.join()"])
def test_and_although_it_catches_everything(tmp_path, pool, call):  # noqa: F811
    done = run(tmp_path, CATCHING.replace("CALL", call), "import flags\nflags.is_loaded = True\nshow(hidden)",
               "--pool", pool, REMEDY="undo")
    assert (done.returncode, done.stdout) == (0, "refused False\n"), done.stderr


def test_and_so_is_what_that_import_sets_in_another_module(tmp_path, pool):  # noqa: F811
    (tmp_path / "defaults.py").write_text("import sea\nsea.BASE = 7")
    done = run(tmp_path, "BASE = 1\ndef density():\n    import defaults\n    return BASE",
               "import defaults\nsea.BASE = 1\nshow(hidden)", "--pool", pool)
    assert done.returncode and not done.stdout and "your sea.BASE" in done.stderr, done.stderr


def test_a_plugin_that_the_function_imports_fills_its_registry(tmp_path, pool):  # noqa: F811
    (tmp_path / "upwind.py").write_text("import sea\nsea.SCHEMES['upwind'] = lambda: 7")
    done = run(tmp_path, "SCHEMES = {}\ndef density(): return SCHEMES['upwind']()", """
        import upwind
        def load():
            import upwind
            return sea.density()
        show(load)
        show(sea.density)
    """, "--pool", pool)
    assert (done.returncode, done.stdout) == (2, "7\n") and "import it inside your function" in done.stderr


def test_modules_are_to_be_reloaded_after_those_that_they_import(tmp_path, pool):  # noqa: F811
    (tmp_path / "tables.py").write_text("LEVELS = [1]")
    done = run(tmp_path, "from tables import LEVELS\ndef density(): return sum(LEVELS)",
               "sea.LEVELS.append(3)\nshow(hidden)", "--pool", pool, REMEDY="undo")
    assert (done.returncode, done.stdout) == (0, "refused 1\n"), done.stderr


@pytest.mark.parametrize("word", ["sea.handle", "sea"])
def test_the_word_covers_only_what_it_names_and_the_module_may_give_it(tmp_path, pool, word):  # noqa: F811
    done = run(tmp_path, f"""
        import blockwork, flags, sqlite3
        blockwork.may_differ({word!r})
        handle = sqlite3.connect(":memory:", check_same_thread=False)
        def density(): return handle.total_changes
    """, "show(sea.density)\nsea.flags.handle = 1\nshow(sea.density)", "--pool", pool)
    assert (done.returncode, done.stdout) == (2, "0\n") and "may_differ('flags.handle')" in done.stderr, done.stderr


def test_a_cached_function_of_a_module_counts_as_the_analysts_code(tmp_path, pool):  # noqa: F811
    done = run(tmp_path, "@functools.cache\ndef table(): return [1]", """
        sea.table()[0] = 2
        job = bw.Job(blocks=1)
        job.self_contained()
        job.load(sea.table, rereadable=True)
        job.run()
    """, "--pool", pool)
    assert done.returncode == 2 and "sea.table.cache_clear()" in done.stderr, done.stderr


def test_the_word_is_given_by_names():
    with pytest.raises(bw.BadInput, match="names as text"):
        bw.may_differ(pytest)
