"""The input of the tasks in examples/python/from_xarray.py, and their comparison. bench/tasks.py uses this too."""

import ast
import runpy
from pathlib import Path

import dask.array
import numpy as np
import pandas as pd
import xarray as xr

import blockwork as bw

EXAMPLE = Path(__file__).resolve().parents[2] / "examples/python/from_xarray.py"
FUNCTIONS = {node.name: node for node in ast.parse(EXAMPLE.read_text()).body if isinstance(node, ast.FunctionDef)}
TASKS = [name.removesuffix("_with_xarray") for name in FUNCTIONS if name.endswith("_with_xarray")]

# The mean, the amplitudes of the seasons and of the eddies, and the units.
STORED = {"sst": (18, 3, 1.5, "degC"), "ssh": (0, 0.02, 0.2, "m"), "u": (0.1, 0.02, 0.3, "m s-1"),
          "v": (0, 0.02, 0.3, "m s-1"), "flow": (0.01, 0.01, 0.1, "m s-1"), "rho": (1026, 0.2, 0.6, "kg m-3")}


def function_of(task, side):
    return runpy.run_path(str(EXAMPLE))[f"{task}_with_{side}"]


def lines_of(task, side):
    function = FUNCTIONS[f"{task}_with_{side}"]
    return function.end_lineno - function.body[ast.get_docstring(function) is not None].lineno + 1


def variables_of(task):
    return {node.attr for side in ("xarray", "blockwork") for node in ast.walk(FUNCTIONS[f"{task}_with_{side}"])
            if isinstance(node, ast.Attribute) and node.attr in (*STORED, "eddies")}


def _cells(name, shape, block_info):
    """Seasons, eddies that drift west, and noise, around two continents."""
    corners = block_info[None]["array-location"]
    day, *level, y, x = np.ix_(*(np.arange(*along, dtype="f4") for along in corners))
    mean, seasons, eddies, _ = STORED[name]
    phase = list(STORED).index(name)
    cells = np.random.default_rng([phase, corners[0][0]]).standard_normal(block_info[None]["chunk-shape"], "f4")
    cells *= eddies / 20
    cells += eddies * np.sin(y / 3 + phase + day / 47) * np.sin((x + day / 5) / 4 + 2 * phase)
    cells += mean + seasons * np.sin(day / 58.13) * (2 * y / shape[-2] - 1) + sum(level) * eddies / 4
    return np.where(np.sin(4 * np.pi * x / shape[-1]) * np.sin(np.pi * y / shape[-2]) > 0.7, np.nan, cells)


class Ocean:
    """Each variable is written to a compressed Zarr store in `folder` when it is first asked for."""

    def __init__(self, folder, days, rows, days_per_chunk, days_per_task):
        self._folder, self._days_per_chunk, self._days_per_task = Path(folder), days_per_chunk, days_per_task
        self._coords = {"time": pd.date_range("2001-01-01", periods=days), "depth": 10 * np.arange(1.0, 11) ** 2,
                        "lat": (np.arange(rows) + 0.5) * 160 / rows - 80, "lon": np.arange(2 * rows) * 180 / rows}
        grid = xr.Dataset(coords=self._coords)
        self.area = (np.cos(np.deg2rad(grid.lat)) * 1e10 + 0 * grid.lon).rename("area")
        self.dz = grid.depth.copy(data=np.diff(grid.depth, prepend=0)).rename("dz")

    @property
    def eddies(self):
        """The id of each cell's hill of the sea surface, or -1, as `bw.label` writes it."""
        if not (path := self._folder / "eddies.zarr").exists():
            bw.label(self.ssh, above=0.1, track="time", output=path)
        return xr.open_zarr(path, chunks={"time": self._days_per_task, "lat": -1, "lon": -1}, consolidated=False).label

    def __getattr__(self, name):
        if name not in STORED:
            raise AttributeError(name)
        coords, path = dict(self._coords), self._folder / f"{name}.zarr"
        levels = len(coords["depth"]) if name in ("flow", "rho") else 1
        coords["time"] = coords["time"][:len(coords["time"]) // levels]
        if levels == 1:
            del coords["depth"]
        if not path.exists():
            shape = tuple(map(len, coords.values()))
            chunks = dask.array.core.normalize_chunks((max(self._days_per_chunk // levels, 1), *shape[1:]), shape)
            cells = dask.array.map_blocks(_cells, name, shape, chunks=chunks, meta=np.empty((0,) * len(shape), "f4"))
            xr.DataArray(cells, coords, list(coords), name, {"units": STORED[name][3]}).to_zarr(
                path, consolidated=False)
        return xr.open_zarr(path, chunks={"time": max(self._days_per_task // levels, 1)}, consolidated=False)[name]


def answer_of(returned, out):
    if Path(out).exists():
        return xr.open_zarr(out, consolidated=False)
    assert not dask.is_dask_collection(returned), "the task has neither computed its answer nor written it"
    return returned


def assert_same(ours, theirs):
    """To the precision of float32, in which xarray sums. The name of a lone variable is left out."""
    ours, theirs = (next(iter(one.values())) if isinstance(one, xr.Dataset) and len(one) == 1 else one
                    for one in (ours, theirs))
    if isinstance(theirs, pd.DataFrame):
        pd.testing.assert_frame_equal(ours, theirs, check_dtype=False, rtol=1e-4)
    elif isinstance(theirs, xr.Dataset):
        assert set(ours) == set(theirs)
        for name in theirs:
            assert_same(ours[name], theirs[name])
    else:
        xr.testing.assert_equal(*(xr.Dataset(coords={dim: one[dim].variable for dim in one.dims})
                                  for one in (ours, theirs)))
        assert ours.dims == theirs.dims
        scale = float(abs(theirs).mean())
        assert scale > 0, "the answer is empty"
        is_close = (abs(ours - theirs) <= 1e-4 * (abs(theirs) + scale)) | (ours.isnull() & theirs.isnull())
        assert is_close.all(), f"they differ by up to {float(abs(ours - theirs).max())}, or in where they are NaN"
