"""Made-up NetCDF input for the census, and the reference's verdict on a catalog."""

import csv
import runpy
import subprocess
import sys
from dataclasses import dataclass, field
from unittest import mock

import netCDF4
import numpy as np
from harness import ROOT, words
from scipy import ndimage


@dataclass
class Ocean:
    """Velocities on (time, depth, y, x), NaN on land, and how to store them."""

    u: np.ndarray
    v: np.ndarray
    x: np.ndarray = None  # by default, once around the globe
    y: np.ndarray = None
    depth: np.ndarray = None
    first_day: int = 0
    units: tuple = ("degrees_east", "degrees_north")
    axes: tuple = ("time", "depth", "y", "x")
    format: str = "NETCDF4"
    records: bool = False
    dtype: str = "f4"
    fill: object = None
    attributes: dict = field(default_factory=dict)
    storage: dict = field(default_factory=dict)  # for createVariable

    def __post_init__(self):
        _, nz, ny, nx = self.u.shape
        self.x = np.arange(nx) * 360 / nx if self.x is None else self.x
        self.y = np.linspace(-61, 67, ny) if self.y is None else self.y
        self.depth = 3 + np.arange(nz) ** 1.5 if self.depth is None else self.depth

    def write(self, path):
        coordinates = {"time": (self.first_day + np.arange(len(self.u)), "days since 2001-01-01"),
                       "depth": (self.depth, "m"),
                       "y": (self.y, self.units[1]), "x": (self.x, self.units[0])}
        with netCDF4.Dataset(path, "w", format=self.format) as file:
            for name in self.axes:
                values, units = coordinates[name]
                file.createDimension(name, None if self.records and name == self.axes[0]
                                     else len(values))
                file.createVariable(name, "f8", name).units = units
                file[name][:] = values
            shape = [len(coordinates[name][0]) for name in self.axes]
            for name, values in ("u", self.u), ("v", self.v):
                variable = file.createVariable(name, self.dtype, self.axes, fill_value=self.fill,
                                               **self.storage)
                variable.setncatts(self.attributes)
                variable.set_auto_maskandscale(False)
                variable[:] = self._stored(values).reshape(shape)
        return path

    def _stored(self, values):
        dtype = np.dtype(self.dtype)
        scaled = ((values - self.attributes.get("add_offset", 0))
                  / self.attributes.get("scale_factor", 1))
        stored = np.nan_to_num(scaled.round()) if dtype.kind in "iu" else scaled
        stored = stored.astype(dtype)
        fill = netCDF4.default_fillvals[dtype.str[1:]] if self.fill is None else self.fill
        markers = [fill, *np.atleast_1d(self.attributes.get("missing_value", []))]
        land = np.isnan(values)
        stored[land] = np.resize(np.array([dtype.type(marker) for marker in markers]), land.sum())
        return stored


def swirls(shape, seed=0, size=1.5, land=0.15, **how):
    """Random eddies about `size` cells across that last a few snapshots. Speeds are at most 1."""
    random = np.random.default_rng(seed)

    def noise(*sizes):
        return ndimage.gaussian_filter(random.normal(size=shape), sizes, mode="wrap")

    stream = noise(1, 1, size, size)
    u = np.roll(stream, 1, 2) - np.roll(stream, -1, 2) + 0.2 * noise(1, 1, size, size)
    v = np.roll(stream, -1, 3) - np.roll(stream, 1, 3) + 0.2 * noise(1, 1, size, size)
    u, v = (a / max(np.abs(u).max(), np.abs(v).max()) for a in (u, v))
    ground = noise(3, 2, 3, 3)
    u[ground > np.quantile(ground, 1 - land)] = np.nan
    v[random.random(shape) < land / 30] = np.nan  # either component makes land
    return Ocean(u, v, **how)


def check(catalog, *arguments):
    """Fails unless the reference agrees, given the files and options. Returns the rows."""
    done = subprocess.run([sys.executable, ROOT / "reference/census.py", *words(*arguments),
                           "--check", catalog], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return read_rows(catalog)


def reference_w(path, smooth):
    """W in the first snapshot, and where the sea is."""
    with mock.patch.object(sys, "path", [str(ROOT / "reference"), *sys.path]):  # for the module beside it
        reference = runpy.run_path(str(ROOT / "reference/census.py"))
    with netCDF4.Dataset(path) as file:
        grid = reference["Grid"](file, "u")
        u, v = (reference["read"](file[name], 0, grid) for name in "uv")
    for _ in range(smooth):
        u, v = reference["smooth"](u, grid), reference["smooth"](v, grid)
    return reference["okubo_weiss"](u, v, grid)[0].astype(float), np.isfinite(u)


def read_rows(catalog):
    with open(catalog, newline="") as file:
        return list(csv.DictReader(file))


def census(jobs, *arguments, name="catalog.csv", layout="--processes 3"):
    """Runs a census to its end, and returns the path of its catalog."""
    catalog = jobs.folder / name
    assert jobs.start("census", *arguments, "-o", catalog, layout).outcome()["state"] == "done"
    return catalog


def checked_census(jobs, ocean, options="", decompositions=("",)):
    """The rows of the catalog, which must be right for each decomposition."""
    path = ocean.write(jobs.folder / "ocean.nc")
    for decomposition in decompositions:
        rows = check(census(jobs, path, options, decomposition and f"--blocks {decomposition}"), path, options)
    return rows
