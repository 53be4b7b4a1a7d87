"""Random lazy expressions of xarray, and random ways to group them."""

import blockwork as bw
import numpy as np
import xarray as xr
from xarray.groupers import BinGrouper, SeasonGrouper, SeasonResampler, TimeResampler, UniqueGrouper


def pick(random, options):
    return options[random.integers(len(options))]


def opened_ocean(random, folder):
    """A Dataset of new files, which are opened in one of several ways."""
    sizes = dict(time=int(random.integers(14, 30)), lat=int(random.integers(4, 9)), lon=int(random.integers(4, 9)))
    shape = list(sizes.values())
    time = xr.date_range("2001-11-20", periods=sizes["time"], freq="23D", calendar=pick(random, ["standard", "noleap"]))
    sea = xr.Dataset({name: (list(sizes), np.where(random.random(shape) < 0.1, np.nan, random.normal(9, 3, shape)))
                      for name in ("sst", "salt")},
                     dict(time=time, lat=np.arange(sizes["lat"]) * 0.5, lon=np.arange(sizes["lon"]) * 2.))
    chunks = {dim: int(random.integers(2, length + 1)) for dim, length in sizes.items()}
    match random.integers(3):
        case 0:
            sea.to_netcdf(path := folder / "sea.nc")
        case 1:
            sea.chunk(chunks).to_zarr(path := folder / "sea.zarr", zarr_format=pick(random, [2, 3]))
        case _:
            for first in range(0, sizes["time"], 9):
                sea.isel(time=slice(first, first + 9)).to_netcdf(folder / f"{first:02}.nc")
            return bw.open_dataset(str(folder / "*.nc"))
    return bw.open_dataset(path, chunks=pick(random, [None, {}, chunks, chunks]))


def _named(function, name):
    function.__name__ = name
    return function


def random_step(random, a, other):
    """`other` has the dimensions and labels that `a` began with."""
    dim = pick(random, a.dims)
    length, lazy = a.sizes[dim], a if a.chunks else a.chunk()
    name = pick(random, ["transpose", "getitem", "rechunk-merge", "broadcast_to", "concatenate"])
    steps = [
        lambda: a.isel({dim: slice(1, None)}),
        lambda: a.isel({dim: slice(None, None, pick(random, [-2, -1, 2, 3]))}),
        lambda: a.isel({dim: random.permutation(length)[:max(length - 2, 2)]}),
        lambda: a.isel({dim: int(random.integers(length))}),
        lambda: a.sortby(dim, ascending=pick(random, [False, True])),
        lambda: a.transpose(*random.permutation(a.dims).tolist()),
        lambda: a.chunk({dim: int(random.integers(2, length + 2))}),
        lambda: a.roll({dim: 2}, roll_coords=pick(random, [False, True])),
        lambda: a.shift({dim: 1}),
        lambda: a.diff(dim),
        lambda: a.cumsum(dim),
        lambda: a.rolling({dim: 2}, min_periods=1).mean(),
        lambda: a.coarsen({dim: 2}, boundary="trim").mean(),
        lambda: xr.concat([a.isel({dim: slice(1, None)}), a.isel({dim: [0]})], dim),
        lambda: a - a.mean(dim),
        lambda: a - a.isel({dim: 0}, drop=True),
        lambda: a.where(a > 7),
        lambda: np.hypot(a, 2).clip(3, 12),
        lambda: a * other if set(a.dims) == set(other.dims) else -a,
        lambda: a * xr.DataArray(random.random(length), dims=dim),
        lambda: a.expand_dims(member=2) if "member" not in a.dims else a,
        lambda: a.sortby("time").resample(time="2MS").max() if "time" in a.dims else a,
        lambda: lazy.copy(data=lazy.data.map_blocks(_named(lambda cells: cells + 1, name)))]
    result = pick(random, steps)() if dim in a.indexes else a
    return result if result.ndim > 1 and min(result.shape) > 1 else a


def random_expression(random, sea):
    field = sea.sst
    for _ in range(random.integers(1, 6)):
        field = random_step(random, field, sea.salt)
    return field.rename("sst")


def random_grouping(random, data):
    """A function that gives `by`, since xarray changes the groupers that it is given. `data` has a map of basins."""
    options = [lambda: None, lambda: "basin", lambda: data.basin, lambda: data.basin > 0,
               lambda: {"basin": BinGrouper([-1, 0.5, 5])}, lambda: {"basin": UniqueGrouper()}]
    if "time" in data.dims and data.indexes["time"].is_monotonic_increasing:
        options += [lambda: "time.month", lambda: data.time.dt.year, lambda: {"time": TimeResampler("YS")},
                    lambda: ["time.season", "time.year"]]
        if len(set(data.time.dt.month.values)) == 12:
            options += [lambda: {"time": SeasonGrouper(["DJFM", "MAMJ", "JJAS", "SOND"])},
                        lambda: {"time": SeasonGrouper(["JFM", "JAS"])},
                        lambda: {"time": SeasonResampler(["DJF", "MAM", "JJA", "SON"], drop_incomplete=False)}] * 2
    return pick(random, options)
