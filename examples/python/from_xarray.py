"""Common tasks of ocean analysis, each with xarray and Dask and then with Blockwork.

`data` has lazy DataArrays, with NaN on land:

    sst, ssh, u, v   (time, lat, lon), daily
    flow, rho        (time, depth, lat, lon): the northward velocity, and the density
    eddies           (time, lat, lon): the id of each cell's eddy, or -1
    area, dz         (lat, lon) and (depth), in memory

A task returns its answer or, if that is large, writes it to the Zarr store `out`. The first function's docstring is
the task's title and text in docs/from-xarray.md. tests/python/test_tasks.py compares the answers and the numbers of
lines, and bench/tasks.py the times.
"""
from functools import partial

import dask
import gcm_filters
import numpy as np
import pandas as pd
import xarray as xr
import xgcm
from flox.xarray import xarray_reduce
from scipy import fft, ndimage, signal

import blockwork as bw

# Statistics


def weighted_means_with_xarray(data, out):
    """Weighted means

    The global mean temperature of each day. `weights=` also goes with `by=`, and with a Dataset."""
    return data.sst.weighted(data.area).mean(["lat", "lon"]).compute()


def weighted_means_with_blockwork(data, out):
    return bw.reduce(data.sst, "mean", ["lat", "lon"], weights=data.area)


def several_statistics_with_xarray(data, out):
    """Several statistics in one pass

    The list may also hold "median", which is exact."""
    names = ["sum", "mean", "std", "var", "min", "max", "count"]
    each = [getattr(data.sst, name)("time") for name in names]
    return xr.concat(each, xr.DataArray(names, dims="statistic")).compute()


def several_statistics_with_blockwork(data, out):
    names = ["sum", "mean", "std", "var", "min", "max", "count"]
    return bw.reduce(data.sst, names, "time")


# Expressions, and new chunks


def anomalies_with_xarray(data, out):
    """A climatology and its anomalies"""
    climatology = data.sst.groupby("time.month").mean().compute()
    (data.sst.groupby("time.month") - climatology).chunk(time=10).drop_encoding().to_zarr(out)


def anomalies_with_blockwork(data, out):
    climatology = bw.reduce(data.sst, "mean", by="time.month").astype("float32")
    bw.compute(data.sst.groupby("time.month") - climatology, out)


def eddy_kinetic_energy_with_xarray(data, out):
    """Eddy kinetic energy on each day"""
    u, v = (field - field.mean("time").compute() for field in (data.u, data.v))
    ((u**2 + v**2) / 2).rename("eke").to_zarr(out)


def eddy_kinetic_energy_with_blockwork(data, out):
    u, v = (field - bw.reduce(field, "mean", "time").astype("float32") for field in (data.u, data.v))
    bw.compute(((u**2 + v**2) / 2).rename("eke"), out)


def rechunking_with_xarray(data, out):
    """From maps to time series"""
    data.sst.chunk(time=-1, lat=30, lon=30).drop_encoding().to_zarr(out)


def rechunking_with_blockwork(data, out):
    bw.compute(data.sst, out, chunks={"time": -1, "lat": 30, "lon": 30})


def coarsening_with_xarray(data, out):
    """A coarser grid"""
    data.sst.coarsen(lat=4, lon=4).mean().to_zarr(out)


def coarsening_with_blockwork(data, out):
    bw.compute(data.sst.coarsen(lat=4, lon=4).mean(), out)


# Functions of whole time series, and of neighboring cells


def percentiles_with_xarray(data, out):
    """Percentiles by day of the year

    The threshold of a marine heatwave. Dask needs the input rechunked, by hand, to whole time series.
    """
    sst = data.sst.chunk(time=-1, lat=10)
    sst.groupby("time.dayofyear").quantile(0.9).to_zarr(out)


def percentiles_with_blockwork(data, out):
    bw.apply(lambda sst: sst.groupby("time.dayofyear").quantile(0.9), data.sst, whole="time", output=out)


def time_filter_with_xarray(data, out):
    """A filter in time

    A Butterworth filter that keeps periods of more than 30 days.
    """
    low_pass = partial(signal.sosfiltfilt, signal.butter(4, 1 / 30, fs=1, output="sos"))
    ssh = data.ssh.chunk(time=-1, lat=10)
    slow = xr.apply_ufunc(low_pass, ssh, input_core_dims=[["time"]], output_core_dims=[["time"]],
                          dask="parallelized", output_dtypes=["f8"])
    slow.transpose(*ssh.dims).astype("f4").to_zarr(out)


def time_filter_with_blockwork(data, out):
    low_pass = partial(signal.sosfiltfilt, signal.butter(4, 1 / 30, fs=1, output="sos"), axis=0)
    bw.apply(lambda ssh: ssh.copy(data=low_pass(ssh).astype("f4")), data.ssh, whole="time", output=out)


def transport_by_density(flow, rho, dz):
    classes = [1020 + step / 5 for step in range(60)]
    return xarray_reduce(flow * dz, rho, func="nansum", expected_groups=classes, isbin=True, fill_value=0,
                         dim=["time", "depth", "lon"])


def density_classes_with_xarray(data, out):
    """Transport in density classes

    `transport_by_density` has flox sum the transport over time, depth and longitude, in each class.
    """
    return transport_by_density(data.flow, data.rho, data.dz).compute()


def density_classes_with_blockwork(data, out):
    return bw.apply(transport_by_density, data.flow, data.rho, data.dz, combine="sum")


def zonal_power(ssh):
    waves = xr.apply_ufunc(fft.rfft, ssh.fillna(0), input_core_dims=[["lon"]], output_core_dims=[["wavenumber"]],
                           dask="parallelized", dask_gufunc_kwargs={"output_sizes": {
                               "wavenumber": ssh.sizes["lon"] // 2 + 1}}, output_dtypes=["c8"])
    return (abs(waves) ** 2).sum("time")


def spectra_with_xarray(data, out):
    """Spectra

    `zonal_power` takes the Fourier transform along each latitude, and sums its square over time.
    """
    return zonal_power(data.ssh).compute() / data.ssh.sizes["time"]


def spectra_with_blockwork(data, out):
    return bw.apply(zonal_power, data.ssh, whole="lon", combine="sum") / data.ssh.sizes["time"]


def trends_with_xarray(data, out):
    """Trends"""
    return data.sst.chunk(time=-1, lat=10).polyfit("time", 1).compute()


def trends_with_blockwork(data, out):
    return bw.apply(lambda sst: sst.polyfit("time", 1), data.sst, whole="time")


def gcm_filters_with_xarray(data, out):
    """A filter of gcm-filters"""
    gaussian = gcm_filters.Filter(filter_scale=4, dx_min=1, grid_type=gcm_filters.GridType.REGULAR_WITH_LAND,
                                  grid_vars={"wet_mask": data.ssh[0].notnull().astype("f4").compute()})
    gaussian.apply(data.ssh, dims=["lat", "lon"]).astype("f4").to_zarr(out)


def gcm_filters_with_blockwork(data, out):
    gaussian = gcm_filters.Filter(filter_scale=4, dx_min=1, grid_type=gcm_filters.GridType.REGULAR_WITH_LAND,
                                  grid_vars={"wet_mask": data.ssh[0].notnull().astype("f4").compute()})
    bw.apply(lambda h: gaussian.apply(h, dims=["lat", "lon"]).astype("f4"), data.ssh, whole=["lat", "lon"], output=out)


def c_grid(area):
    axes = xr.Dataset(coords={**area.coords, "lon_u": area.lon.values - 0.1, "lat_v": area.lat.values - 0.1})
    return xgcm.Grid(axes, {"X": {"center": "lon", "left": "lon_u"}, "Y": {"center": "lat", "left": "lat_v"}},
                     padding={"X": "periodic", "Y": "fill"}, autoparse_metadata=False)


def xgcm_with_xarray(data, out):
    """An operator of xgcm

    The divergence of the flow on a C-grid, for which `c_grid` makes the `xgcm.Grid`.
    """
    grid, u, v = c_grid(data.area), data.u.rename(lon="lon_u"), data.v.rename(lat="lat_v")
    (grid.diff(u, "X") + grid.diff(v, "Y")).rename("divergence").to_zarr(out)


def xgcm_with_blockwork(data, out):
    grid, u, v = c_grid(data.area), data.u.rename(lon="lon_u"), data.v.rename(lat="lat_v")
    bw.apply(lambda u, v: grid.diff(u, "X") + grid.diff(v, "Y"), u, v, whole=["lat", "lon_u"], output=out)


# Features


def heatwave_tracks_with_xarray(data, out):
    """Heatwave tracks, with their splits and merges

    Each row pairs a warm patch with one that it overlaps on the next day. [The guide](atlas.md) goes on from there.
    """
    def patches(hot, first):
        ids, count = ndimage.label(hot)
        lowest = np.maximum.accumulate(ids.ravel()).searchsorted(np.arange(count + 1))
        return np.where(hot, first + lowest[ids], -1)

    def overlaps(today, tomorrow):
        both = (today >= 0) & (tomorrow >= 0)
        return pd.DataFrame({"id": today[both], "next": tomorrow[both]}).value_counts()

    first = data.sst.time.copy(data=np.arange(len(data.sst)) * data.sst[0].size)
    ids = xr.apply_ufunc(patches, data.sst > 21, first, input_core_dims=[["lat", "lon"], []], vectorize=True,
                         output_core_dims=[["lat", "lon"]], dask="parallelized", output_dtypes=[int])
    days = (one.data.to_delayed().ravel() for one in (ids, ids.shift(time=-1, fill_value=-1)))
    counts = dask.compute(*map(dask.delayed(overlaps), *days))
    return pd.concat(counts).sort_index().reset_index(name="overlap").assign(gap=0)


def heatwave_tracks_with_blockwork(data, out):
    bw.label(data.sst, above=21, track="time", output=out.with_name("patches.zarr"))
    return bw.link(xr.open_zarr(out.with_name("patches.zarr")).label)


def means_inside_eddies_with_xarray(data, out):
    """Means inside eddies

    flox must be told the ids, which takes a pass of its own. `bw.measure` also gives the sums and the extremes.
    """
    ids = np.unique(np.concatenate(dask.compute(*map(dask.delayed(pd.unique), data.eddies.data.ravel().to_delayed()))))
    eddy = xr.groupers.UniqueGrouper(labels=ids[ids >= 0])
    means = data.sst.assign_coords(id=data.eddies).groupby(id=eddy).mean()
    return means.to_dataframe("sst_mean").reset_index()


def means_inside_eddies_with_blockwork(data, out):
    return bw.measure(data.eddies, {"sst": data.sst})[["id", "sst_mean"]]
