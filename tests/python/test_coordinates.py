"""Coordinates and attributes that could change what a result means."""

import blockwork as bw
import os

import numpy as np
import pandas as pd
import pytest
import xarray as xr

SMALL = {"machines": 1, "processes": 2}
SST = xr.DataArray(np.arange(6.).reshape(2, 3), {"time": [0., 1.], "lat": [0., 10., 20.]}, name="sst")


@pytest.fixture(autouse=True)
def job_directories_in_scratch(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.mark.parametrize("declare", [
    lambda job, by_lat: job.label(SST, above=0, measure={"area": by_lat}),
    lambda job, by_lat: job.reduce(None, "max", "lat", by=by_lat.rename("band")),
])
def test_a_step_refuses_a_broadcast_field_whose_coordinate_is_in_another_order(declare):
    job = bw.Job.like(SST, **SMALL)
    job.load(SST)
    declare(job, SST.lat[::-1])
    with pytest.raises(bw.BadInput, match="lat in different orders"):
        job.run()


@pytest.mark.parametrize("dims", [("time", "lon", "lat"), ("lat", "lon", "time")])
def test_a_job_with_its_axes_in_another_order_refuses_particles(dims):
    u = SST.expand_dims(lon=[0., 10.]).transpose(*dims)
    job = bw.Job.like(u, blocks={"lat": 1}, **SMALL)
    job.load(lambda: None)
    with pytest.raises(bw.BadInput, match="in that order"):
        job.advect(u, u, [1], [2], step=0.5, sphere=False)


def test_a_duration_is_in_the_unit_of_time_however_many_snapshots_there_are():
    u = xr.ones_like(SST).expand_dims(lon=[0., 10.], axis=2)
    u["time"].attrs["units"] = "days since 2000-01-01"
    one, two = (bw.advect(flow, flow, [1], [2], step=0.5, duration=1, **SMALL) for flow in (u[:1], u))
    xr.testing.assert_allclose(one, two)


@pytest.mark.parametrize("output", ["out.nc", "out.zarr"])
@pytest.mark.parametrize("attrs", [{"units": "days since 2000-01-01", "calendar": "noleap"}, {"_Encoding": "utf-8"}])
def test_labels_and_counts_are_read_back_as_numbers(output, attrs):
    onset = SST.assign_attrs(attrs)
    bw.label(onset, above=3, output=output, **SMALL)
    with xr.open_dataset(output) as written:
        assert written.label.dtype == np.int64 and written.label.values.tolist() == [[-1, -1, -1], [-1, 4, 4]]
    assert bw.reduce(onset, "count", "time", output=f"count-{output}", **SMALL).values.tolist() == [2, 2, 2]


@pytest.mark.parametrize("basins", [pd.Categorical([3, 1, 2]), np.array([3, 1, 2], object)])
def test_categories_that_are_numbers_are_written_as_numbers(basins):
    means = bw.reduce(SST.assign_coords(lat=basins), "mean", "time", output="out.nc", **SMALL)
    assert means.lat.values.tolist() == [3, 1, 2]


@pytest.mark.parametrize("output", ["out.nc", "out.zarr"])
def test_bins_of_a_coordinate_with_a_fill_value_can_be_read_back(output):
    sst = SST.assign_coords(lat=SST.lat.assign_attrs(_FillValue=np.nan))
    sums = bw.reduce(sst, "sum", ..., by={"lat": xr.groupers.BinGrouper([-5, 5, 25])}, output=output, **SMALL)
    assert sums.values.tolist() == [3, 12]


def test_unsigned_numbers_in_a_signed_type_are_not_unpacked_as_signed():
    xr.DataArray(np.int8([-56]), name="ice", attrs={"_Unsigned": "true"}).to_netcdf("ice.nc")
    assert bw.open("ice.nc", "ice").values[0] == 200
    assert bw.top(xr.open_dataarray("ice.nc"), 1, **SMALL).value[0] == 200


@pytest.mark.parametrize("chunks", [None, {}])
def test_a_file_that_was_repacked_after_it_was_opened_is_refused(chunks):
    for path, scale in ("sst.nc", 0.01), ("repacked.nc", 0.001):
        SST.rename("sst").to_netcdf(path, encoding={"sst": dict(dtype="i2", scale_factor=scale, _FillValue=-1)})
    sst = xr.open_dataset("sst.nc", chunks=chunks).sst
    assert bw.quantile(sst, 1, **SMALL) == pytest.approx(SST.max())
    os.replace("repacked.nc", "sst.nc")
    with pytest.raises(bw.BadInput, match="sst.nc was replaced"):
        bw.quantile(sst, 1, **SMALL)
