"""The code of docs/tasks.md, its input, and the comparison of its answers. bench/tasks.py uses this too."""

import re
from pathlib import Path

import dask.array
import numpy as np
import pandas as pd
import xarray as xr

import blockwork as bw

_START, *_SECTIONS = (Path(__file__).resolve().parents[2] / "docs/tasks.md").read_text().split("\n## ")


def _code_in(text):
    return re.findall(r"^```python[^\n]*\n(.*?)^```", text, re.S | re.M)


PREAMBLE, = _code_in(_START)
TASKS = {section.partition("\n")[0]: dict(zip(("xarray", "blockwork"), _code_in(section), strict=True))
         for section in _SECTIONS if _code_in(section)}

# The mean, the amplitudes of the seasons and of the eddies, and the units.
STORED = {"sst": (18, 3, 1.5, "degC"), "ssh": (0, 0.02, 0.2, "m"), "u": (0.1, 0.02, 0.3, "m s-1"),
          "v": (0, 0.02, 0.3, "m s-1"), "flow": (0.01, 0.01, 0.1, "m s-1"), "rho": (1026, 0.2, 0.6, "kg m-3")}


def lines_of(code):
    return len(list(filter(None, code.splitlines())))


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


def write_ocean(folder, days, rows, days_per_chunk):
    """A store for each variable, compressed as xarray does by default."""
    for name, (*_, units) in STORED.items():
        levels = 10 if name in ("flow", "rho") else 1
        coords = {"time": pd.date_range("2001-01-01", periods=days // levels), "depth": 10 * np.arange(1.0, 11) ** 2,
                  "lat": (np.arange(rows) + 0.5) * 160 / rows - 80, "lon": np.arange(2 * rows) * 180 / rows}
        if levels == 1:
            del coords["depth"]
        shape = tuple(map(len, coords.values()))
        chunks = dask.array.core.normalize_chunks((max(days_per_chunk // levels, 1), *shape[1:]), shape)
        cells = dask.array.map_blocks(_cells, name, shape, chunks=chunks, meta=np.empty((0,) * len(shape), "f4"))
        xr.DataArray(cells, coords, list(coords), name, {"units": units}).to_zarr(folder / f"{name}.zarr")
    bw.label(xr.open_dataarray(folder / "ssh.zarr"), above=0.1, track="time", output=folder / "eddies.zarr",
             dir=folder / "labelling")


def link_ocean(source, folder):
    for store in source.glob("*.zarr"):
        (folder / store.name).symlink_to(store)


def answer_in(folder, names):
    """`names` are the variables that a task has left."""
    if "answer" not in names:
        return xr.open_zarr(folder / "out.zarr", chunks="auto")
    assert not dask.is_dask_collection(names["answer"]), "the task has not computed its answer"
    return names["answer"]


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
        assert ours.shape == theirs.shape and ours.dims == tuple(dim.replace("_bins", "_bin") for dim in theirs.dims)
        for dim in set(ours.dims) & set(theirs.dims):
            np.testing.assert_array_equal(ours[dim], theirs[dim])
        found, expected = (dask.array.from_array(one.values.ravel(), 1 << 20, name=False) for one in (ours, theirs))
        scale = float(np.nanmean(abs(expected)))
        assert scale > 0, "the answer is empty"
        assert dask.array.allclose(found, expected, 1e-4, 1e-4 * scale, equal_nan=True), (
            f"they differ by up to {float(np.nanmax(abs(found - expected)))}, or in where they are NaN")
