"""Coordinates and attributes that could change what a result means."""

import blockwork as bw
import os

import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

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


@pytest.mark.parametrize("opened", [netCDF4.Dataset, lambda path: {
    name: variable.values for name, variable in xr.load_dataset(path).items()}], ids=["netCDF4", "NumPy"])
def test_arrays_that_are_not_of_xarray_are_broadcast_along_the_right_axes(opened):
    sst, dx = np.arange(16.).reshape(4, 4), np.arange(1., 5)
    xr.Dataset({"sst": (("y", "x"), sst), "dx": ("x", dx), "dy": ("y", dx), "turned": (("x", "y"), sst.T),
                "u": (("y", "x_face"), sst)}).to_netcdf("basin.nc")
    file = opened("basin.nc")
    cases = {"dx": (file["dx"], dx), "u": (file["u"], sst), "array": (dx, dx)}
    if opened is netCDF4.Dataset:
        cases |= {"dy": (file["dy"], dx[:, None]), "turned": (file["turned"], sst)}
    for name, (other, expected) in cases.items():
        found = bw.map_overlap(np.add, file["sst"], other, depth=0, output=f"{name}.nc", **SMALL)
        np.testing.assert_array_equal(found, sst + expected, name)


def on_a_bent_grid(north=0., east=0.):
    j, i = np.meshgrid(np.arange(12.) + north, np.arange(12.) + east, indexing="ij")
    maps = {"nav_lat": 10 + j + i / 10, "nav_lon": (174 + i - j / 10 + 180) % 360 - 180}
    return xr.DataArray(j, {name: (("y", "x"), one) for name, one in maps.items()}, ("y", "x"), "sst")


@pytest.mark.parametrize("other", [on_a_bent_grid()[::-1], on_a_bent_grid()[:, ::-1].chunk(5), on_a_bent_grid(12),
                                   on_a_bent_grid(0, 1)], ids=["upside down", "mirrored", "elsewhere", "shifted"])
def test_fields_whose_maps_of_coordinates_differ_are_refused(other):
    with pytest.raises(bw.BadInput, match="different coordinates in nav_l"):
        bw.label(on_a_bent_grid(), above=-1, measure={"other": other}, **SMALL)


@pytest.mark.parametrize("other", [
    on_a_bent_grid(0.5, -0.5), on_a_bent_grid().T, on_a_bent_grid().assign_coords(nav_lon=lambda a: a.nav_lon % 360),
    on_a_bent_grid().assign_coords(nav_lat=lambda a: a.nav_lat.where(a.x > 8, -1))])
def test_but_not_for_a_stagger_or_for_tiles_of_land(other):
    bw.label(on_a_bent_grid(), above=-1, measure={"other": other}, **SMALL)


@pytest.mark.parametrize("arrange", [lambda one: one.isel(y=3), lambda one: one.transpose(..., "time")],
                         ids=["section", "time last"])
def test_nor_for_a_stagger_of_maps_that_are_repeated_along_time(arrange):
    u, v = (arrange(xr.concat([one, one], "time", coords="all")) for one in (on_a_bent_grid(), on_a_bent_grid(0.5)))
    bw.label(u, above=-1, measure={"v": v}, **SMALL)


@pytest.mark.parametrize("suffix, opened", [("nc", netCDF4.Dataset), ("zarr", zarr.open_group)])
def test_a_variable_of_netcdf4_or_zarr_is_refused_if_its_file_has_another_order(suffix, opened):
    sst = xr.DataArray(np.arange(12.).reshape(3, 4), {"y": [1., 2, 3], "x": [1., 2, 3, 4]}, name="sst")
    for name, field in ("up", sst), ("down", sst[::-1]):
        field.to_zarr(f"{name}.zarr") if suffix == "zarr" else field.to_netcdf(f"{name}.nc")
    up, down = (opened(f"{name}.{suffix}")["sst"] for name in ("up", "down"))
    for first in sst, up, bw.open(f"up.{suffix}", "sst"):
        assert bw.label(first, above=7, measure={"other": up}, **SMALL)["other_sum"].item() == 38
        with pytest.raises(bw.BadInput, match="y in different orders"):
            bw.label(first, above=7, measure={"other": down}, **SMALL)


@pytest.mark.parametrize("calendar", ["standard", "noleap"])
def test_so_it_is_if_the_dates_of_a_dataarray_run_the_other_way(calendar):
    sst = SST.assign_coords(time=xr.date_range("2000", periods=2, calendar=calendar))
    sst.to_netcdf("sst.nc")
    stored = netCDF4.Dataset("sst.nc")["sst"]
    assert bw.label(sst, above=4, measure={"other": stored}, **SMALL)["other_sum"].item() == 5
    with pytest.raises(bw.BadInput, match="time in different orders"):
        bw.label(sst[::-1], above=4, measure={"other": stored}, **SMALL)


def test_a_dataarray_without_names_is_matched_to_a_variable_of_netcdf4():
    xr.DataArray(cells := np.arange(12.).reshape(3, 4), dims=("y", "x"), name="sst").to_netcdf("sst.nc")
    found = bw.map_overlap(np.add, netCDF4.Dataset("sst.nc")["sst"], xr.DataArray(cells), depth=0, output="sum.nc",
                           **SMALL)
    np.testing.assert_array_equal(found, 2 * cells)


@pytest.mark.parametrize("fill", [-999, 9999])
def test_maps_may_have_any_number_for_tiles_of_land(fill):
    other = on_a_bent_grid().assign_coords(nav_lon=lambda a: (a.nav_lon % 360).where(a.x > 8, fill))
    for first, second in (other, on_a_bent_grid()), (on_a_bent_grid(), other):
        bw.label(first, above=-1, measure={"other": second}, **SMALL)


def test_groups_whose_maps_of_coordinates_differ_are_refused():
    sst = on_a_bent_grid()
    basins = (on_a_bent_grid() > 5).rename("basin")
    assert list(bw.reduce(sst, "max", by=basins.T, **SMALL)) == [5, 11]
    with pytest.raises(bw.BadInput, match="different coordinates in nav_l"):
        bw.reduce(sst, "max", by=basins[::-1], **SMALL)
