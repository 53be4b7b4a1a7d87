"""Random fields, in every form that the analysis library takes."""

import numpy as np
import xarray as xr

DIMS = ("time", "depth", "lat", "lon")
TYPES = ["f4", "f4", "f8", "f8", "f2", "?", "i1", "u2", "i4", "i8", "u8", ">f4"]


def random_values(random, shape, dtype):
    """With ties, absent cells and whole absent rows; far from zero; or too wide for a float64."""
    dtype = np.dtype(dtype)
    if dtype.kind == "b":
        return random.random(shape) < 0.4
    if dtype.kind in "iu":
        limits = np.iinfo(dtype)
        low, high = [(limits.min, limits.max), (limits.max - 9, limits.max), (0, 5)][random.integers(3)]
        return random.integers(low, high, shape, dtype, endpoint=True)
    values = random.normal(random.choice([0, 290]), random.choice([0.01, 3]), shape)
    values = values.round(1) if random.random() < 0.3 else values
    values[random.random(shape) < random.choice([0, 0.1, 0.9])] = np.nan
    values[..., :random.integers(2)] = np.nan
    return values.astype(dtype)


def random_field(random, ndim=None, dtype=None):
    ndim = ndim or random.integers(1, 5)
    dims = ["time", *random.permutation(DIMS[1:])[:ndim - 1].tolist()]
    dims = random.permutation(dims).tolist()
    shape = random.integers(1, [0, 3000, 150, 30, 14][ndim], ndim)
    coords = {dim: np.arange(length) * 0.5 for dim, length in zip(dims, shape) if dim != "depth"}
    coords["time"] = xr.date_range("2001-11-20", periods=len(coords["time"]), freq="9D")
    return xr.DataArray(random_values(random, shape, dtype or random.choice(TYPES)), coords, dims, "sst",
                        {"units": "K"})


def stored(random, field, path):
    """The same field: in memory, or lazily opened from a file with random chunks, with or without Dask."""
    form = int(random.integers(5)) if field.dtype not in ("f2", ">f4") else 0
    chunks = tuple(int(random.integers(max(length // 5, 1), length + 1)) for length in field.shape)
    if form == 0:
        return field if random.random() < 0.7 else field.chunk(dict(zip(field.dims, chunks)))
    if form < 3:
        field.to_netcdf(path.with_suffix(".nc"), encoding={"sst": dict(zlib=True, chunksizes=chunks)})
    else:
        field.to_zarr(path.with_suffix(".zarr"), encoding={"sst": dict(chunks=chunks)}, zarr_format=2 + form % 2)
    return xr.open_dataset(path.with_suffix(".nc" if form < 3 else ".zarr"), chunks={} if form % 2 else None).sst


def random_blocks(random, field):
    if random.random() < 0.2:
        return None
    return {dim: int(random.integers(1, min(length, 5) + 1)) for dim, length in field.sizes.items()}
