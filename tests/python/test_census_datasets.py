"""`bw.census` on a model's files, on Zarr, and on xarray Datasets."""

import contextlib
import subprocess
import sys
import time

import dask
import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from harness import ROOT

import blockwork as bw
from blockwork._eddies._census_in_place import files_of

sys.path.append(str(ROOT / "reference"))
import grid_fields  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")


def write(folder, layout, grid="bent"):
    return grid_fields.write(folder / layout, grid_fields.GRIDS[grid], layout, grid_fields.vortices)


def census(source, **options):
    return bw.census(source, processes=2, blocks=(1, 1, 2, 2), **options)


def test_files_and_options(tmp_path):
    files = write(tmp_path, "nemo")
    table = census(files, stagger="after", components="grid", output=tmp_path / "kept.csv")
    subprocess.run([sys.executable, ROOT / "reference/census_grids.py", *files, "--check", tmp_path / "kept.csv"],
                   check=True)
    assert list(table["date"].dt.day) == [1] * 4 + [2] * 4
    from_netcdf = census(files, output=tmp_path / "kept.nc")
    pd.testing.assert_frame_equal(from_netcdf, table, check_like=True, check_dtype=False)


def test_a_date_that_only_a_model_has_stays_text(tmp_path):
    (path,) = write(tmp_path, "pop")
    with netCDF4.Dataset(path, "a") as file:
        file["time"].setncatts(dict(units="days since 2001-02-29", calendar="360_day"))
    assert census(path)["date"].iloc[-1] == "2001-02-30T00:00:00"
    assert census(xr.open_dataset(path).isel(time=[1]))["date"].iloc[-1] == "2001-02-30T00:00:00"


def as_zarr(path):
    xr.open_dataset(path).to_zarr(f"{path}.zarr")
    return f"{path}.zarr"


def in_two_files(path):
    for t in 0, 1:
        xr.open_dataset(path).isel(time=[t]).to_netcdf(f"{path}.{1 - t}.nc")
    return xr.open_mfdataset(f"{path}.?.nc", data_vars="all")


@pytest.mark.parametrize("layout, opened, is_read_in_place", [
    ("roms", xr.open_dataset, True),
    ("pop", lambda path: xr.open_dataset(path, chunks={"time": 1}), True),
    ("mitgcm", lambda path: xr.open_zarr(as_zarr(path)), True),
    ("mom6", lambda path: xr.open_dataset(as_zarr(path), engine="zarr"), True),
    ("roms", in_two_files, True),
    ("roms", lambda path: in_two_files(path) * 1.0, False),
    ("pop", xr.load_dataset, False),
    ("eastward", lambda path: xr.load_dataset(path, mask_and_scale=False, decode_times=False), False),
    ("mom6", lambda path: xr.open_dataset(path).rename(uo="u", vo="v"), False),
])
def test_a_dataset_gives_the_catalog_of_its_file(tmp_path, layout, opened, is_read_in_place):
    (path,) = write(tmp_path, layout)
    dataset = opened(path)
    assert (files_of(dataset, ()) is not None) == is_read_in_place
    pd.testing.assert_frame_equal(census(dataset), census(path))


def test_a_zarr_store_by_its_path(tmp_path):
    (path,) = write(tmp_path, "mom6-symmetric", "ring2")
    pd.testing.assert_frame_equal(census(as_zarr(path)), census(path))


def set_a_value(dataset):
    dataset["u"][0, 0, 5, 5] = 3
    return dataset


def set_units(dataset):
    dataset["u"].attrs["units"] = "cm/s"
    return dataset


@pytest.mark.parametrize("chunks", [None, {"time": 1}])
@pytest.mark.parametrize("change", [
    lambda data: data.isel(time=[1, 0]), lambda data: data.isel(depth=slice(1, 2)), set_a_value, set_units,
    lambda data: data.isel(y=slice(None, None, -1), y_v=slice(None, None, -1)), lambda data: data.assign(u=-data.u),
    lambda data: data.assign_coords(depth=data.depth * 2), lambda data: data.assign(lon_rho=data.lon_rho + 1),
    lambda data: data.drop_vars("lat_rho"), lambda data: data.rename(u="v", v="u"), lambda data: data.transpose()])
def test_a_changed_dataset_is_never_taken_for_its_file(tmp_path, change, chunks):
    (path,) = write(tmp_path, "roms")
    assert files_of(change(xr.open_dataset(path, chunks=chunks)), ()) is None


@pytest.mark.parametrize("correction", [{"scale_factor": np.float32(-1)}, {"missing_value": np.float32(0.5)}])
def test_a_dataset_that_is_decoded_otherwise_is_not_taken_for_its_file(tmp_path, correction):
    (path,) = write(tmp_path, "roms")
    raw = xr.open_dataset(path, decode_cf=False)
    assert files_of(xr.decode_cf(raw), ()) and files_of(xr.decode_cf(raw).drop_encoding(), ()) is None
    raw["u"].attrs.update(correction)
    assert files_of(xr.decode_cf(raw), ()) is None


def test_a_time_that_is_changed_in_a_later_file_is_noticed(tmp_path):
    data = in_two_files(*write(tmp_path, "roms"))
    later = data.time.copy(data=data.time.values + np.array([0, 5], "m8[D]"))
    assert files_of(data.assign_coords(time=later), ()) is None


def write_unsigned(folder):
    packed = dict(dtype="i2", _Unsigned="true", scale_factor=2 ** -13, add_offset=-4, _FillValue=np.int16(-1))
    xr.load_dataset(*write(folder, "roms")).to_netcdf(path := folder / "packed.nc", encoding={"u": packed})
    return path


@pytest.mark.parametrize("mask_and_scale", [True, False])
def test_a_dataset_of_unsigned_values_in_a_signed_type(tmp_path, mask_and_scale):
    path = write_unsigned(tmp_path)
    pd.testing.assert_frame_equal(census(xr.open_dataset(path, mask_and_scale=mask_and_scale)),
                                  census(xr.load_dataset(path)))


def test_the_census_of_such_a_file_is_that_of_its_values(tmp_path):
    path = write_unsigned(tmp_path)
    pd.testing.assert_frame_equal(census(path), census(xr.load_dataset(path).drop_encoding()))


def test_a_slice_and_an_expression(tmp_path):
    (path,) = write(tmp_path, "roms")
    whole, data = census(path), xr.open_dataset(path, chunks={}).isel(time=1)
    part = census(data.assign(east=-data.u, north=-data.v), u="east", v="north")
    np.testing.assert_array_equal(part["mean_vorticity"], -whole["mean_vorticity"][4:])
    with pytest.raises(bw.BadInput, match="no variable 'zeta'"):
        census(data, ssh="zeta")


def open_sea():
    """With three levels, and a ridge that reaches the second."""
    noise, km = np.random.default_rng(0).normal(size=(2, 4, 3, 20, 30)).astype("f4"), {"units": "km"}
    sea = xr.Dataset({name: (("T", "Z", "y", "x"), values) for name, values in zip("uv", noise)}, {
        "T": ("T", 86400. * np.arange(4), {"units": "s"}), "Z": [5., 15, 25],
        "y": ("y", np.arange(20.), km), "x": ("x", np.arange(30.), km)})
    return sea.where((sea.Z < 10) | (sea.x > 8))


def test_land_that_dask_has_as_a_mask_stays_land():
    sea = open_sea()
    masked = sea.copy(data={name: sea[name].fillna(-999).chunk().data.map_blocks(
        np.ma.masked_equal, -999, meta=np.empty((0,) * 4, "f4")) for name in "uv"})
    expected = bw.census(sea, processes=1)
    assert bw.census(masked, processes=1).equals(expected) and len(expected) > 0


def test_a_fill_value_that_arithmetic_has_moved_is_refused_below_the_surface_too():
    unmasked = open_sea().fillna(np.float32(netCDF4.default_fillvals["f4"]))
    assert bw.census(unmasked, processes=1).equals(bw.census(open_sea(), processes=1))
    with pytest.raises(bw.BadInput, match="holds a fill value"):
        bw.census(unmasked * 0.5, processes=1)


@pytest.mark.parametrize("axis, factor", [("Z", None), ("Z", 2), ("T", None)])
def test_a_level_or_a_snapshot_that_is_picked_keeps_the_meaning_of_the_other_axis(tmp_path, axis, factor):
    open_sea().to_netcdf(tmp_path / "sea.nc")
    with xr.open_dataset(tmp_path / "sea.nc") as sea:
        sea = sea * factor if factor else sea
        picked, kept = (bw.census(sea.isel({axis: key}), processes=1) for key in (0, [0]))
    assert picked[["snapshot", "cells"]].equals(kept[["snapshot", "cells"]]) and len(kept) > 0


@pytest.mark.parametrize("axis", ["Z", "record"])
def test_also_if_the_fields_have_been_renamed(tmp_path, axis):
    open_sea().drop_vars("T").rename(T="record", u="uo", v="vo").to_netcdf(
        tmp_path / "sea.nc", unlimited_dims=["record"])
    with xr.open_dataset(tmp_path / "sea.nc") as sea:
        sea = (sea * 2).rename(uo="u", vo="v")
        picked, kept = (bw.census(sea.isel({axis: key}), processes=1, leading="time") for key in (0, [0]))
    assert picked[["snapshot", "cells"]].equals(kept[["snapshot", "cells"]]) and len(kept) > 0


def assert_right_or_refused(source, reference):
    expected = bw.census(reference, processes=1)[["snapshot", "cells"]]
    with contextlib.suppress(bw.BadInput):
        assert bw.census(source, processes=1)[["snapshot", "cells"]].equals(expected)


def test_also_if_the_dataset_has_forgotten_its_file():
    sea = open_sea().drop_vars("T").rename(T="record")
    for key in 0, [0]:
        with pytest.raises(bw.BadInput, match='leading="time"'):
            bw.census(sea.isel(Z=key), processes=1)
    picked, kept = (bw.census(sea.isel(Z=key), leading="time", processes=1) for key in (0, [0]))
    assert picked[["snapshot", "cells"]].equals(kept[["snapshot", "cells"]]) and len(kept) > 0


def test_velocities_on_axes_that_a_merge_has_interleaved_are_refused():
    sea = open_sea()
    shifted = sea.u.assign_coords(x=sea.x.copy(data=sea.x + 0.5))
    with pytest.raises(bw.BadInput, match="no cell has both"):
        bw.census(xr.merge([shifted, sea.v], join="outer"), processes=1)


@pytest.mark.parametrize("level", [slice(None), 0])
def test_a_snapshot_that_a_join_has_padded_for_one_velocity_is_refused(level):
    sea = open_sea().isel(Z=level)
    with pytest.raises(bw.BadInput, match="snapshot 2 has values of u but none of v"):
        bw.census(xr.merge([sea.u, sea.v.isel(T=[0, 1, 3])], join="outer"), processes=1)


def test_so_is_one_of_lazy_files_unless_the_file_itself_has_no_values_there(tmp_path):
    sea = open_sea()
    sea.isel(T=[0, 1]).to_netcdf(tmp_path / "0.nc")
    sea.isel(T=[2, 3]).drop_vars("v").to_netcdf(tmp_path / "1.nc")
    with pytest.raises(bw.BadInput, match="snapshot 2 has values of u but none of v"):
        bw.census(xr.open_mfdataset(str(tmp_path / "?.nc"), combine="nested", concat_dim="T") * 2, processes=1)
    sea.assign(v=sea.v.where(sea["T"] > 0)).to_netcdf(tmp_path / "gap.nc")
    assert set(bw.census(xr.open_dataset(tmp_path / "gap.nc").isel(T=[0, 1]), processes=1).snapshot) == {1}


def test_but_not_a_level_that_only_one_velocity_reaches_nor_a_snapshot_without_either():
    sea = open_sea()
    sea = sea.assign(v=sea.v.where(sea.Z < 20)).where(sea["T"] != 86400)
    assert set(bw.census(sea, processes=1).snapshot) == {0, 2, 3}
    assert len(bw.census(sea.isel(T=0), processes=1)) > 0


@pytest.mark.parametrize("axis, shift", [("x", 1e-6), ("y", 1e-6), ("Z", 1e-6), ("x", 0.5)])
def test_axes_that_a_join_has_doubled_are_refused(axis, shift):
    early, late = open_sea().isel(T=[0, 1]), open_sea().isel(T=[2, 3])
    late[axis] = late[axis].copy(data=late[axis] + shift)
    with pytest.raises(bw.BadInput, match=f"stripes of NaN along {axis}"):
        bw.census(xr.concat([early, late], "T", join="outer"), processes=1)


def sea_on_maps():
    sea, (j, i) = open_sea().drop_vars(["x", "y"]), np.mgrid[:20, :30]
    return sea.assign(geolon=(("y", "x"), i / 4), geolat=(("y", "x"), 30 + j / 4), wet=(("y", "x"), np.ones(j.shape)))


@pytest.mark.parametrize("factor", [0, np.nan])
def test_maps_without_a_position_and_a_mask_without_sea_are_refused(tmp_path, factor):
    sea = sea_on_maps()
    sea.assign(geolon=sea.geolon * factor, geolat=sea.geolat * factor).to_netcdf(tmp_path / "nowhere.nc")
    with pytest.raises(bw.BadInput, match="give no cell a position"):
        bw.census(tmp_path / "nowhere.nc", processes=1)
    with pytest.raises(bw.BadInput, match="has no sea"):
        bw.census(sea.assign(wet=sea.wet * factor), mask="wet", processes=1)
    tile_of_land = sea.assign({name: sea[name] * factor for name in ("u", "v", "wet")})
    with pytest.raises(bw.BadInput, match="found no sea at all"):
        bw.census(tile_of_land, mask="wet", processes=1)


@pytest.mark.parametrize("has_coordinate", [True, False])
@pytest.mark.parametrize("axis, factor", [("Z", None), ("Z", 2), ("record", 2)])
def test_an_axis_of_records_stays_time_in_one_level_and_depth_stays_depth(tmp_path, has_coordinate, axis, factor):
    sea = open_sea().drop_vars("T").rename(T="record")
    sea.assign_coords({"record": [10, 20, 30, 40]} if has_coordinate else {}).to_netcdf(
        tmp_path / "sea.nc", unlimited_dims=["record"])
    with xr.open_dataset(tmp_path / "sea.nc") as sea:
        sea = sea * factor if factor else sea
        picked, kept = (bw.census(sea.isel({axis: key}), processes=1, leading="time") for key in (0, [0]))
    assert picked[["snapshot", "cells"]].equals(kept[["snapshot", "cells"]]) and len(kept) > 0


@pytest.mark.parametrize("name, units", [("relative_vorticity", ""), ("u_alongshore", "meter second-1")])
def test_a_field_with_lat_or_lon_in_its_name_is_no_moving_grid(name, units):
    sea = open_sea()
    more = sea.assign({name: sea.u.isel(Z=0, drop=True).assign_attrs(units=units)})
    assert bw.census(more, processes=1).equals(bw.census(sea, processes=1))


@pytest.mark.parametrize("degrees", [2, 60])
def test_eastward_velocities_are_not_taken_to_point_along_the_axes_of_a_projection(tmp_path, degrees):
    sea = open_sea()
    place = (sea.y * 1j + sea.x).values * np.exp(1j * np.radians(degrees)) / 111
    sea = sea.assign_coords(lon=(("y", "x"), place.real * 2, {"units": "degrees_east"}),
                            lat=(("y", "x"), 60 + place.imag, {"units": "degrees_north"}))
    sea.u.attrs["standard_name"] = "eastward_sea_water_velocity"
    sea.to_netcdf(path := tmp_path / "sea.nc")
    expected = bw.census(path, x="lon", y="lat", processes=1)
    assert len(expected) > 0 and all(bw.census(source, processes=1).equals(expected) for source in (path, sea))
    if degrees > 5:
        with pytest.raises(bw.BadInput, match='give x="lon", y="lat"'):
            bw.census(path, x="x", y="y", processes=1)
    else:
        assert bw.census(path, x="x", y="y", processes=1).equals(bw.census(open_sea(), processes=1))


def test_nor_along_those_of_a_projection_without_maps(tmp_path):
    """A patch of the Arctic about 60 degrees east, where the east is that far from x."""
    sea = open_sea()
    sea = sea.assign_coords(x=sea.x.copy(data=sea.x + 1732), y=sea.y.copy(data=sea.y - 1000))
    flow = (sea.u + 1j * sea.v) * np.exp(-1j * np.arctan2(sea.x, -sea.y))
    turned = sea.assign(u=flow.real, v=flow.imag, crs=((), 0, dict(
        grid_mapping_name="polar_stereographic", straight_vertical_longitude_from_pole=0.,
        latitude_of_projection_origin=90., scale_factor_at_projection_origin=1.)))
    turned.u.attrs = dict(standard_name="eastward_sea_water_velocity", grid_mapping="crs")
    turned.v.attrs = dict(standard_name="northward_sea_water_velocity", grid_mapping="crs")
    turned.to_netcdf(tmp_path / "turned.nc")
    assert_right_or_refused(tmp_path / "turned.nc", sea)


def projected_sea(mapping, x, y, units="km"):
    """With eastward velocities, and its first cell at `x` and `y`."""
    sea, step = open_sea().isel(T=[0], Z=[0]), 1 if units == "km" else 0.01
    sea = sea.assign_coords({name: (name, first + step * sea[name].values, {"units": units})
                             for name, first in [("x", x), ("y", y)]})
    sea.u.attrs = dict(standard_name="eastward_sea_water_velocity", grid_mapping="crs")
    return sea.assign(crs=((), 0, mapping))


def projection(name, origin, **others):
    return dict(grid_mapping_name=name, latitude_of_projection_origin=origin, **others)


@pytest.mark.parametrize("mapping, aligned, turned", [
    (projection("polar_stereographic", 90.), (0, -2000), (0, 2000)),
    (projection("polar_stereographic", -90.), (0, 2000), (300, 2000)),
    (projection("lambert_azimuthal_equal_area", 52.), (300, 0), (600, 0)),
    (projection("lambert_conformal_conic", 45., standard_parallel=[30., 60.]), (400, 0), (700, 0)),
    (projection("albers_conical_equal_area", -45., standard_parallel=[-30., -60.]), (400, 0), (700, 0)),
    (projection("transverse_mercator", 0., false_easting=500_000.), (700, 6600), (1000, 6600))],
    ids=lambda value: value["grid_mapping_name"] if isinstance(value, dict) else "")
def test_a_projection_is_refused_only_where_its_axes_are_turned(tmp_path, mapping, aligned, turned):
    projected_sea(mapping, *aligned, "km").to_netcdf(tmp_path / "aligned.nc")
    projected_sea(mapping, *turned, "km").to_netcdf(tmp_path / "turned.nc")
    bw.ModelGrid(tmp_path / "aligned.nc")
    with pytest.raises(bw.BadInput, match="the axes do not point east and north"):
        bw.ModelGrid(tmp_path / "turned.nc")
    bw.ModelGrid(tmp_path / "turned.nc", components="east")


@pytest.mark.parametrize("route", [
    lambda path: xr.load_dataset(path).drop_encoding(), lambda path: xr.open_dataset(path)[["u", "v"]],
    lambda path: xr.load_dataset(path, decode_coords="all").drop_encoding()], ids=["loaded", "dropped", "decoded"])
def test_a_dataset_keeps_its_projection(tmp_path, route):
    projected_sea(dict(grid_mapping_name="mercator"), 2000, 2000).to_netcdf(tmp_path / "mercator.nc")
    assert len(bw.census(route(tmp_path / "mercator.nc"), processes=1)) > 0
    projected_sea(projection("polar_stereographic", 90.), 2000, 2000).to_netcdf(tmp_path / "polar.nc")
    with pytest.raises(bw.BadInput, match="the axes do not point east and north"):
        bw.census(route(tmp_path / "polar.nc"), processes=1)


@pytest.mark.parametrize("mapping, aligned, turned", [
    (dict(grid_mapping_name="Mercator"), (2000, 6600), None),
    (dict(spatial_ref='PROJCS["World",PROJECTION["Mercator_1SP"]]'), (2000, 6600), None),
    (dict(crs_wkt='PROJCRS["Coast",METHOD["Hotine Oblique Mercator (variant A)"]]'), None, (0, 0)),
    (dict(grid_mapping_name="universal_transverse_mercator", utm_zone_number=31), (700, 6600), (1000, 6600)),
    (dict(spatial_ref='PROJCS["WGS 84 / UTM zone 31N"]'), (700, 6600), (1000, 6600)),
    (dict(spatial_ref='PROJCS["WGS 84 / UTM zone 31S"]'), (800, 9000), (1000, 3400)),
    (projection("oblique_stereographic", 52.), (300, 0), (600, 0))])
def test_so_is_one_in_other_words_than_those_of_cf(tmp_path, mapping, aligned, turned):
    for place, outcome in (aligned, contextlib.nullcontext()), (turned, pytest.raises(bw.BadInput, match="eastward")):
        if place:
            projected_sea(mapping, *place).to_netcdf(path := tmp_path / f"{place[0]}.nc")
            with outcome:
                bw.ModelGrid(path)


def test_a_projection_may_have_attributes_that_no_file_could():
    sea = projected_sea(dict(grid_mapping_name="mercator", corners=[1, [2, 3]], scale=np.float16(1)), 0, 0)
    sea.v.attrs["grid_mapping"] = {"epsg": 3395}
    assert len(bw.census(sea, processes=1)) > 0


def test_a_projection_that_is_unknown_or_missing_is_not_guessed():
    sea = projected_sea(dict(grid_mapping_name="mollweide"), 0, 0)
    for source, reason in (sea, "not one that is known"), (sea.drop_vars("crs"), "missing"):
        with pytest.raises(bw.BadInput, match=f"{reason}.*components=.east"):
            bw.census(source, processes=1)


def test_nor_along_those_of_a_projection_that_the_file_does_not_name():
    sea = open_sea()
    flow = (sea.u + 1j * sea.v) * np.exp(-1j * np.radians(60))
    turned = sea.assign(u=flow.real.assign_attrs(standard_name="eastward_sea_water_velocity"), v=flow.imag)
    with pytest.raises(bw.BadInput, match="nothing says where the east lies.*components=.east"):
        bw.census(turned, processes=1)
    along_x = sea.assign(u=sea.u.assign_attrs(turned.u.attrs))
    assert bw.census(along_x, components="east", processes=1).equals(bw.census(sea, processes=1))


def test_a_mask_does_not_excuse_land_that_has_become_a_value_on_the_faces_of_a_c_grid():
    sea = sea_on_maps()
    is_sea = xr.DataArray(np.arange(30) > 8, dims="x")
    sea = sea.assign(u=sea.u.where(is_sea, 9), v=sea.v.where(is_sea, 9))
    masked = sea.assign(wet=sea.wet * is_sea)
    with pytest.raises(bw.BadInput, match=r"sharp edge.*\.where\(\)\. If"):
        bw.census(masked, mask="wet", stagger="after", processes=1)
    assert len(bw.census(masked, mask="wet", stagger="none", processes=1)) > 0
    bw.census(sea, mask="wet", stagger="after", processes=1)  # this mask says that the patch is water


def test_nor_is_the_default_fill_of_packed_integers_water_once_xarray_has_written_it_unpacked(tmp_path):
    packed = (open_sea().isel(Z=[1]) * 1000).fillna(netCDF4.default_fillvals["i2"]).astype("i2")
    packed.u.attrs["scale_factor"] = packed.v.attrs["scale_factor"] = 0.001
    packed.to_netcdf(tmp_path / "packed.nc")
    assert len(bw.census(tmp_path / "packed.nc", processes=1)) > 0
    xr.load_dataset(tmp_path / "packed.nc").drop_encoding().to_netcdf(tmp_path / "again.nc")
    with pytest.raises(bw.BadInput, match="-32.767 all over a patch"):
        bw.census(tmp_path / "again.nc", processes=1)


def write_packed_without_fill_value(sea, path):
    packed = (sea * 1000).fillna(netCDF4.default_fillvals["i2"]).astype("i2")
    packed.u.attrs["scale_factor"] = packed.v.attrs["scale_factor"] = 0.001
    packed.to_netcdf(path)


def test_nor_once_it_has_written_it_unpacked_as_zarr(tmp_path):
    write_packed_without_fill_value(open_sea().isel(Z=[1]), tmp_path / "packed.nc")
    xr.load_dataset(tmp_path / "packed.nc").drop_encoding().to_zarr(tmp_path / "again.zarr")
    with pytest.raises(bw.BadInput, match="-32.767 all over a patch"):
        bw.census(tmp_path / "again.zarr", processes=1)


@pytest.mark.parametrize("is_packed", [True, False])
def test_nor_is_the_default_fill_water_where_the_first_plane_has_no_land(tmp_path, is_packed):
    if is_packed:
        write_packed_without_fill_value(open_sea(), tmp_path / "model.nc")
    else:
        filled = open_sea().fillna(np.float32(netCDF4.default_fillvals["f4"]))
        filled.to_netcdf(tmp_path / "model.nc", encoding=dict.fromkeys("uv", {"_FillValue": None}))
    xr.load_dataset(tmp_path / "model.nc").drop_encoding().to_netcdf(tmp_path / "again.nc")
    assert_right_or_refused(tmp_path / "again.nc", tmp_path / "model.nc")


@pytest.mark.parametrize("land", [netCDF4.default_fillvals["f4"], -32.767, 65.535])
@pytest.mark.parametrize("coast, blocks", [("x", (1, 1, 1, 3)), ("y", (2, 3, 2, 1))])
def test_nor_where_it_falls_dry_later_and_its_coast_is_the_side_of_a_block(tmp_path, land, coast, blocks):
    sea = open_sea().isel(Z=[0, 0, 0]).assign_coords(Z=[5., 15, 25])
    is_sea = (sea[coast] >= 10) | (sea.Z != 15) | (sea["T"] < 3 * 86400)
    sea.where(is_sea, np.float32(land)).assign(wet=is_sea.isel(T=3, drop=True).broadcast_like(sea.u[0]) * 1.,
                                               top=sea.u[0, 0].drop_vars(["T", "Z"]) * 0 + 1
                                               ).to_netcdf(path := tmp_path / "again.nc")
    for mask in None, "top":
        with pytest.raises(bw.BadInput, match=r"mask the land with \.where"):
            bw.census(path, output=tmp_path / "eddies.csv", mask=mask, blocks=blocks, window=2, processes=2)
        assert not (tmp_path / "eddies.csv").exists()
    assert len(bw.census(path, mask="wet", blocks=blocks, processes=2)) > 0


def test_nor_beside_another_fill_value_nor_in_a_job_of_ones_own(tmp_path):
    filled = open_sea().fillna(np.float32(netCDF4.default_fillvals["f4"]))
    filled.to_netcdf(tmp_path / "other.nc", encoding=dict.fromkeys("uv", {"_FillValue": -999.}))
    with pytest.raises(bw.BadInput, match="level 1 of snapshot"):
        bw.census(tmp_path / "other.nc", processes=1)
    filled.to_netcdf(tmp_path / "again.nc")
    with pytest.raises(bw.BadInput, match="holds a fill value"):
        bw.ModelGrid(tmp_path / "again.nc").velocities((slice(0, 1), slice(1, 2), slice(0, 20), slice(0, 30)))
    filled.assign(v=open_sea().v).to_netcdf(tmp_path / "harmless.nc")
    assert bw.census(tmp_path / "harmless.nc", processes=1).equals(bw.census(open_sea(), processes=1))


@pytest.mark.parametrize("change", [lambda one: one.clip(-0.5, 0.5), lambda one: one.round(1)], ids=["clip", "round"])
def test_but_water_whose_extremes_fill_patches_is_not_taken_for_land(tmp_path, change):
    sea = open_sea()
    x, y = sea.x.values / 4, sea.y.values[:, None] / 4
    waves = sea.assign(u=sea.u * 0 - np.sin(x) * np.cos(y), v=sea.v * 0 + np.cos(x) * np.sin(y))
    change(waves.where(sea.Z > 10, sea / 100)).to_netcdf(tmp_path / "sea.nc")
    assert len(bw.census(tmp_path / "sea.nc", processes=1)) > 0


@pytest.mark.parametrize("size, is_refused", [(2, False), (3, True)])
def test_whether_an_islet_is_taken_for_packed_land_does_not_depend_on_the_blocks(tmp_path, size, is_refused):
    sea = open_sea().fillna(0)
    for name in "uv":  # where four blocks meet
        sea[name][:, 1:, 9:9 + size, 14:17] = -32.767
    sea.to_netcdf(tmp_path / "again.nc")
    for blocks in (1, 1, 1, 1), (1, 1, 2, 1), (2, 3, 2, 2):
        with pytest.raises(bw.BadInput, match="all over a patch") if is_refused else contextlib.nullcontext():
            bw.census(tmp_path / "again.nc", blocks=blocks, processes=1)


def test_a_record_that_was_never_written_is_not_refused(tmp_path):
    sea, fill = open_sea(), np.float32(netCDF4.default_fillvals["f4"])
    filled = sea.where(sea["T"] < 3 * 86400, fill)
    filled.to_netcdf(tmp_path / "unwritten.nc")
    assert census(tmp_path / "unwritten.nc").equals(census(sea.where(sea["T"] < 3 * 86400)))
    filled.v[3, 2, -1, -1] = 1
    filled.to_netcdf(tmp_path / "begun.nc")
    with pytest.raises(bw.BadInput, match="level 2 of snapshot 3"):
        census(tmp_path / "begun.nc")


@pytest.mark.parametrize("land", [netCDF4.default_fillvals["f4"], -32.767])
def test_nor_is_land_that_has_no_position(tmp_path, land):
    sea = sea_on_maps()
    sea = sea.assign({name: sea[name].where(sea.x > 8) for name in ("geolon", "geolat")})
    sea.to_netcdf(tmp_path / "masked.nc")
    sea.assign({name: sea[name].fillna(np.float32(land)) for name in "uv"}).to_netcdf(tmp_path / "again.nc")
    assert census(tmp_path / "again.nc", stagger="none").equals(census(tmp_path / "masked.nc", stagger="none"))


def test_the_land_of_roms_is_seen_in_the_outer_rows_of_a_large_plane(tmp_path):
    j, i = np.mgrid[:1100, :1000].astype("f4")
    flow = np.where(j < 20, 0.125, np.sin(i / 50) * np.cos(j / 50))
    xr.Dataset({name: (("y", "x"), values) for name, values in dict(
        u=flow, v=flow, lon_rho=i / 100, lat_rho=j / 100).items()}).to_netcdf(tmp_path / "again.nc")
    with pytest.raises(bw.BadInput, match="0.125 all over a patch"):
        bw.ModelGrid(tmp_path / "again.nc", stagger="after")


def test_a_lone_cell_that_nothing_marks_means_what_it_says(tmp_path):
    sea = open_sea().isel(Z=[0])
    write_packed_without_fill_value(sea.where((sea.x != 9) | (sea.y != 9)), tmp_path / "model.nc")
    xr.load_dataset(tmp_path / "model.nc").drop_encoding().to_netcdf(tmp_path / "again.nc")
    marked, stated = (bw.ModelGrid(tmp_path / name).velocities()[0] for name in ("model.nc", "again.nc"))
    is_lone = np.isnan(marked) & (stated == np.float32(-32.767))
    assert is_lone.sum() == len(marked)
    assert len(bw.census(tmp_path / "again.nc", threshold=-1e-12, processes=1)) > 0


def currents_in_centimetres():
    y, x = np.meshgrid(np.arange(24.), np.arange(32.), indexing="ij")
    dims, ones = ("time", "lat", "lon"), np.ones((3, 1, 1), "f4")
    return xr.Dataset({"u": (dims, ones * -30 * np.sin(x / 4) * np.cos(y / 4), {"units": "cm/s"}),
                       "v": (dims, ones * 30 * np.cos(x / 4) * np.sin(y / 4), {"units": "cm/s"})},
                      {"time": pd.date_range("2000-01-01", periods=3),
                       "lat": ("lat", 20 + y[:, 0] / 4, {"units": "degrees_north"}),
                       "lon": ("lon", x[0] / 4, {"units": "degrees_east"})})


@pytest.mark.parametrize("change", [lambda one: one.load(), lambda one: one.where(one.lat > 0)], ids=["load", "where"])
@pytest.mark.parametrize("suffix", ["nc", "zarr"])
@pytest.mark.parametrize("layout", ["whole", "apart", "snapshots"])
def test_centimetres_are_converted_as_in_the_files_or_refused(tmp_path, layout, suffix, change):
    whole = currents_in_centimetres()
    parts = {"whole": [whole], "apart": [whole[["u"]], whole[["v"]]],
             "snapshots": [whole.isel(time=t, drop=True) for t in range(3)]}[layout]
    paths = [tmp_path / f"{number}.{suffix}" for number in range(len(parts))]
    for part, path in zip(parts, paths):
        part.to_zarr(path) if suffix == "zarr" else part.to_netcdf(path)
    stacked = dict(combine="nested", concat_dim="time") if layout == "snapshots" else {}
    opener, given = (xr.open_dataset, paths[0]) if layout == "whole" else (xr.open_mfdataset, paths)
    dataset = change(opener(given, engine="zarr" if suffix == "zarr" else None, chunks={}, **stacked))
    try:
        options, ours = {}, census(dataset)
    except bw.BadInput as error:
        assert layout != "whole" and "stagger=" in str(error)
        options, ours = {"stagger": "none"}, census(dataset, stagger="none")
    assert len(ours) > 0
    np.testing.assert_allclose(ours["min_w"], census(paths, **options)["min_w"], rtol=1e-5)


@pytest.mark.parametrize("times, about", [
    (730000 + np.arange(3) * 5 / 24, {"units": "days since 0001-01-01 00:00:00", "calendar": "NOLEAP"}),
    (730000. + np.arange(3), {"units": "days since 0000-01-01"}),
    (1e12 * np.arange(3), {"units": "nanoseconds since 2000-01-01"})])
def test_the_dates_do_not_depend_on_the_format_of_the_output(tmp_path, times, about):
    currents_in_centimetres().assign_coords(time=("time", times, about)).to_netcdf(path := tmp_path / "in.nc")
    pd.testing.assert_series_equal(census(path, output=tmp_path / "eddies.nc")["date"], census(path)["date"])


@pytest.mark.parametrize("shift", [0.5, 1e-4], ids=["staggered", "rounded"])
def test_so_are_stores_whose_staggered_axes_a_merge_has_overridden(tmp_path, shift):
    sea = open_sea()
    sea[["u"]].to_zarr(tmp_path / "u.zarr")
    sea[["v"]].assign_coords(x=sea.x.copy(data=sea.x + shift)).to_zarr(tmp_path / "v.zarr")
    merged = xr.merge([bw.open_dataset(tmp_path / f"{name}.zarr") for name in "uv"], join="override")
    parts = [one.copy(deep=True).isel(T=slice(1, None), x=slice(2, None)) for one in (merged, merged.compute())]
    for same in merged.compute(), *parts:
        with pytest.raises(bw.BadInput, match="may have been merged"):
            bw.census(same, processes=1)
    expected = bw.census(sea, processes=1)
    assert bw.census(merged.compute(), stagger="none", processes=1).equals(expected)
    with pytest.raises(bw.BadInput, match="stagger") if shift == 0.5 else contextlib.nullcontext():
        assert bw.census(merged, processes=1).cells.equals(expected.cells)  # from its stores, where they lie


def test_a_snapshot_of_a_file_that_has_depth_first_keeps_its_levels(tmp_path):
    sea = open_sea().rename(T="time")
    sea.transpose("Z", ...).to_zarr(tmp_path / "sea.zarr")
    picked = bw.census(xr.open_zarr(tmp_path / "sea.zarr").isel(time=0), processes=1)
    kept = bw.census(sea.isel(time=[0]), processes=1)
    assert picked[["snapshot", "cells"]].equals(kept[["snapshot", "cells"]]) and len(kept) > 0


def test_a_mask_whose_sea_is_the_default_fill_is_not_taken_for_land(tmp_path):
    sea = open_sea()
    is_sea = ((sea.x > 5) & (sea.y >= 0)).transpose("y", "x")
    sea.assign(sea=is_sea * np.uint8(255)).to_netcdf(tmp_path / "sea.nc")
    expected = bw.census(sea.assign(sea=is_sea), mask="sea", processes=1)
    for source in tmp_path / "sea.nc", xr.load_dataset(tmp_path / "sea.nc"):
        assert bw.census(source, mask="sea", processes=1).equals(expected)
    unwritten_land = sea.assign(sea=is_sea.copy(data=np.where(is_sea, 1, 255).astype("u1")))
    with pytest.raises(bw.BadInput, match="both 1 and 255.* a _FillValue"):
        bw.census(unwritten_land, mask="sea", processes=1)
    unwritten_land.sea.attrs["_FillValue"] = np.uint8(255)
    assert bw.census(unwritten_land, mask="sea", processes=1).equals(expected)


@pytest.mark.parametrize("change", [lambda one: one, lambda one: one.where(one.lat > 0),
                                    lambda one: xr.merge([one.u, one.v])], ids=["load", "where", "merge"])
@pytest.mark.parametrize("times", [[[0, 1, 2]], [[0], [1, 2]]], ids=["one store", "series"])
def test_centimetres_are_not_refused_if_each_store_has_both_velocities(tmp_path, times, change):
    paths = [tmp_path / f"{part[0]}.zarr" for part in times]
    for part, path in zip(times, paths):
        currents_in_centimetres().isel(time=part).to_zarr(path)
    dataset = change(xr.open_mfdataset(paths, engine="zarr")).load()
    # Once loaded, it may as well have been merged from a store of each.
    pd.testing.assert_frame_equal(census(dataset, stagger="none"), census(paths))


@pytest.mark.parametrize("scheduler", ["synchronous", lambda *arguments, **options: dask.get(*arguments, **options)],
                         ids=["synchronous", "another"])
def test_one_thread_makes_the_copy_for_a_script_that_has_turned_off_those_of_dask(scheduler):
    running, counts = [], []

    def noting(chunk):
        running.append(None)
        time.sleep(0.01)  # so that a pool would start another thread
        counts.append(len(running))
        running.pop()
        return chunk

    whole = currents_in_centimetres()
    lazy = whole.assign(u=whole.u.copy(data=whole.u.chunk(time=1).data.map_blocks(noting, meta=whole.u.data)))
    with dask.config.set(scheduler=scheduler):
        pd.testing.assert_frame_equal(census(lazy), census(whole))
    assert max(counts) == 1


def random_currents(names, plane, *attrs):
    cells = np.random.default_rng(1).normal(size=(2, 2, 30, 40)).astype("f4")
    return {name: (("time", *plane), one, {"units": "m/s"} | own) for name, one, own in zip(names, cells, attrs)} | {
        "time": ("time", [0., 1.], {"units": "days since 2000-01-01"})}


def bent_maps(x, y, plane, shift=0.):
    j, i = np.mgrid[:30, :40] + shift
    return {x: (plane, -40 + .25 * i + .15 * j, {"units": "degrees_east"}),
            y: (plane, 66 + .1 * j - .05 * i, {"units": "degrees_north"})}


@pytest.mark.parametrize("change, x, y", [
    (lambda one: one.assign(u=one.u * 2, v=one.v * 2), "geolon_c", "geolat_c"),
    (lambda one: one.rename(geolon_c="lon", geolat_c="lat"), "lon", "lat")], ids=["computed", "renamed"])
def test_nominal_axes_are_not_taken_for_the_grid_once_a_field_has_lost_its_maps(tmp_path, change, x, y):
    plane, named = ("yu_ocean", "xu_ocean"), {"coordinates": "geolon_c geolat_c"}
    xr.Dataset(random_currents("uv", plane, named, named) | bent_maps("geolon_c", "geolat_c", plane), {
        "xu_ocean": ("xu_ocean", -40 + .25 * np.arange(40), {"units": "degrees_east"}),
        "yu_ocean": ("yu_ocean", 66 + .1 * np.arange(30), {"units": "degrees_north"})}).to_netcdf(tmp_path / "a.nc")
    changed = change(xr.open_dataset(tmp_path / "a.nc"))
    with pytest.raises(bw.BadInput, match='give x=.* y='):
        census(changed.reset_coords())
    columns = ["id", "cells", "x", "y", "area"]  # which doubling does not change
    for catalog in census(changed), census(changed.reset_coords(), x=x, y=y):
        pd.testing.assert_frame_equal(catalog[columns], census(tmp_path / "a.nc")[columns])


def with_two_maps(path):
    plane, named = ("nlat", "nlon"), {"coordinates": "ULONG ULAT"}
    xr.Dataset(bent_maps("TLONG", "TLAT", plane, -.5) | bent_maps("ULONG", "ULAT", plane)
               | random_currents(["UVEL", "VVEL"], plane, named, named)).to_netcdf(path)
    return xr.open_dataset(path).set_coords(["TLONG", "TLAT"])


def test_nor_is_another_fields_map_taken_for_one_that_was_renamed(tmp_path):
    with pytest.raises(bw.BadInput, match="its longitude. give x= and y="):
        census(with_two_maps(tmp_path / "a.nc").rename(ULONG="lon", ULAT="lat"))


def test_nor_for_one_that_xarray_has_written_with_both(tmp_path):
    pop = with_two_maps(tmp_path / "a.nc")
    pop.assign(UVEL=pop.UVEL * 1, VVEL=pop.VVEL * 1).to_netcdf(tmp_path / "again.nc")
    expected = census(tmp_path / "a.nc")
    with contextlib.suppress(bw.BadInput):
        assert census(tmp_path / "again.nc").equals(expected)


def test_a_known_grid_is_no_less_known_for_a_field_whose_own_maps_were_dropped(tmp_path):
    plane, named = ("y", "x"), {"coordinates": "nav_lon nav_lat"}
    xr.Dataset(random_currents(["uo", "vo"], plane, named, named) | bent_maps("nav_lon", "nav_lat", plane)
               | bent_maps("glamt", "gphit", plane)
               | bent_maps("glamf", "gphif", plane, .5)).to_netcdf(tmp_path / "a.nc")
    without = xr.open_dataset(tmp_path / "a.nc").drop_vars(["nav_lon", "nav_lat"]).isel(x=slice(1, None))
    pd.testing.assert_frame_equal(census(without, stagger="after"),
                                  census(without, stagger="after", x="glamt", y="gphit"))


def test_uneven_levels_of_which_the_first_is_empty_are_not_taken_for_an_outer_join():
    sea = xr.Dataset(random_currents("uv", ("y", "x"), {}, {}), bent_maps("lon", "lat", ("y", "x")))
    sea = sea.expand_dims(depth=[0., 5., 1000.], axis=1)
    assert len(census(sea.where(sea.depth > 0))) == len(census(sea.isel(depth=[1, 2]))) > 0


def test_two_longitudes_do_no_harm_if_they_agree_or_the_first_is_known_to_be_right(tmp_path):
    plane = "nlat", "nlon"
    maps = bent_maps("TLONG", "TLAT", plane, -.5) | bent_maps("ULONG", "ULAT", plane) | bent_maps("lon", "lat", plane)
    maps["lon360"] = plane, maps["lon"][1] + 360, maps["lon"][2]
    found = []
    for number, names in enumerate(["ULONG ULAT", "ULONG ULAT TLONG TLAT", "lon lon360 lat"]):
        named = {"coordinates": names}
        xr.Dataset(maps | random_currents("uv", plane, named, named)).to_netcdf(tmp_path / f"{number}.nc")
        found.append(census(tmp_path / f"{number}.nc"))
    assert len(found[0]) and found[1].equals(found[0]) and found[2].equals(found[0])


def test_a_map_in_radians_is_no_second_longitude_but_one_without_units_may_be(tmp_path):
    sea = xr.Dataset(random_currents("uv", ("y", "x"), {}, {}), bent_maps("lon", "lat", ("y", "x")))
    sea.assign_coords(lon_rad=(("y", "x"), np.radians(sea.lon.values))).to_netcdf(tmp_path / "radians.nc")
    assert census(tmp_path / "radians.nc").equals(census(sea))
    sea.assign_coords(lonu=(("y", "x"), sea.lon.values + .125)).to_netcdf(tmp_path / "faces.nc")
    with pytest.raises(bw.BadInput, match="names both"):
        census(tmp_path / "faces.nc")


@pytest.mark.parametrize("route", ["dropped", "renamed and written"])
def test_nominal_axes_are_not_taken_for_the_cells_of_a_c_grid_that_has_lost_their_maps(tmp_path, route):
    axes = {name: (name, first + step * np.arange(size), {"units": f"degrees_{way}"}) for name, first, step, size, way
            in [("xh", -40, .25, 40, "east"), ("xq", -39.875, .25, 40, "east"),
                ("yh", 66, .1, 30, "north"), ("yq", 66.05, .1, 30, "north")]}
    xr.Dataset(random_currents(["uo"], ("yh", "xq"), {}) | random_currents(["vo"], ("yq", "xh"), {})
               | bent_maps("geolon", "geolat", ("yh", "xh")), axes).to_netcdf(tmp_path / "a.nc")
    expected, whole = census(tmp_path / "a.nc"), xr.open_dataset(tmp_path / "a.nc")
    whole.rename(geolon="lon", geolat="lat").to_netcdf(tmp_path / "again.nc")
    with contextlib.suppress(bw.BadInput):
        assert census(whole[["uo", "vo"]] if route == "dropped" else tmp_path / "again.nc").equals(expected)


def write_tripolar(path):
    """A C-grid of MOM6 whose axes are true in its first 20 rows, and which has left out a tile there."""
    axes = {name: (name, first + .25 * np.arange(size), {"units": f"degrees_{way}"}) for name, first, size, way in [
        ("xh", -40, 40, "east"), ("xq", -39.875, 40, "east"), ("yh", 60, 30, "north"), ("yq", 60.125, 30, "north")]}
    j, i = np.mgrid[:30, :40]
    maps = {name: (("yh", "xh"), np.where((j < 5) & (i < 5), -1, values), {"units": f"degrees_{way}"})
            for name, values, way in [("geolon", 320 + .25 * i + .2 * np.maximum(j - 20, 0), "east"),
                                      ("geolat", 60 + .25 * j, "north")]}
    xr.Dataset(random_currents(["uo"], ("yh", "xq"), {}) | random_currents(["vo"], ("yq", "xh"), {})
               | random_currents(["zos"], ("yh", "xh"), {"units": "m"}) | maps, axes).to_netcdf(path)
    return xr.open_dataset(path)


@pytest.mark.parametrize("change, options", [
    (lambda one: one[["uo", "vo"]], {}), (lambda one: one[["zos"]], {"ssh": "zos"}),
    (lambda one: one.rename(geolon="lon", geolat="lat").load().drop_encoding(), {})], ids=["dropped", "ssh", "renamed"])
def test_but_they_are_taken_where_they_are_true(tmp_path, change, options):
    whole = write_tripolar(tmp_path / "a.nc")
    with pytest.raises(bw.BadInput, match="the maps of (its|the|their) cells"):
        census(change(whole), **options)
    assert len(census(change(whole.isel(yh=slice(20), yq=slice(20))), **options or dict(x="xh", y="yh"))) > 0


def test_nor_are_nominal_axes_taken_for_the_cells_once_no_file_has_the_maps(tmp_path):
    write_tripolar(tmp_path / "a.nc")[["uo", "vo"]].to_netcdf(tmp_path / "again.nc")
    with pytest.raises(bw.BadInput, match="may be only nominal.*x=.xh., y=.yh"):
        census(tmp_path / "again.nc")


@pytest.mark.parametrize("x, y", [("lon_rho", "lat_rho"), ("geolon", "geolat")])
def test_nor_are_faces_taken_for_the_cells_of_a_c_grid_whose_maps_were_renamed(tmp_path, x, y):
    def part(names, plane, shift):
        currents = random_currents(names[0], plane, {"coordinates": " ".join(names[1:])})
        return xr.Dataset(currents | bent_maps(*names[1:], plane, np.reshape(shift, (2, 1, 1))))

    xr.merge([part(["u", "lon_u", "lat_u"], ("y", "x_u"), (0, .5)).isel(x_u=slice(-1)),
              part(["v", "lon_v", "lat_v"], ("y_v", "x"), (.5, 0)).isel(y_v=slice(-1)),
              xr.Dataset(bent_maps(x, y, ("y", "x")))]).to_netcdf(tmp_path / "a.nc")
    renamed = xr.open_dataset(tmp_path / "a.nc").rename({x: "lon", y: "lat"})
    with pytest.raises(bw.BadInput, match=f"lon seems to be {x}.*give x= and y="):
        census(renamed)
    pd.testing.assert_frame_equal(census(renamed, x="lon", y="lat"), census(tmp_path / "a.nc"))
    renamed.to_netcdf(tmp_path / "again.nc")
    with pytest.raises(bw.BadInput, match='give x="lon", y="lat"'):
        census(tmp_path / "again.nc")
    with pytest.raises(bw.BadInput, match=f"lacks {x} and {y}"):
        census(xr.open_dataset(tmp_path / "a.nc")[["u", "v"]])


@pytest.mark.parametrize("key, values, remedy", [
    ("standard_name", ["eastward_sea_water_velocity", "northward_sea_water_velocity"], 'components="east"'),
    ("units", ["cm/s"] * 2, "lost its units")])
def test_a_product_that_has_dropped_an_attribute_that_matters_is_refused(tmp_path, key, values, remedy):
    xr.Dataset(random_currents("uv", "yx", *({key: value} for value in values)),
               bent_maps("lon", "lat", ("y", "x"))).to_netcdf(tmp_path / "a.nc")
    opened = xr.open_dataset(tmp_path / "a.nc")
    mask = xr.DataArray(np.ones((30, 40), "f4"), dims=("y", "x"), attrs={key: "1"})
    with pytest.raises(bw.BadInput, match=remedy):
        census(opened.assign(u=opened.u * mask, v=opened.v * mask))


@pytest.mark.parametrize("route", ["again.nc", "joined", "again.zarr"])
def test_the_default_fill_is_not_water_once_xarray_has_given_its_field_another(tmp_path, route):
    sea = xr.Dataset(random_currents("uv", ("lat", "lon"), {}, {}), {
        "lon": ("lon", np.arange(40.), {"units": "degrees_east"}),
        "lat": ("lat", np.arange(30.), {"units": "degrees_north"})})
    sea.isel(time=[0]).to_netcdf(tmp_path / "0.nc", encoding={name: {"_FillValue": 1e20} for name in "uv"})
    sea.isel(time=[1]).where(sea.lon > 5, netCDF4.default_fillvals["f4"]).to_netcdf(
        tmp_path / "1.nc", encoding={name: {"_FillValue": None} for name in "uv"})
    xr.open_dataset(tmp_path / "1.nc").to_netcdf(tmp_path / "again.nc")
    xr.open_dataset(tmp_path / "1.nc").to_zarr(tmp_path / "again.zarr")
    joined = xr.open_mfdataset([tmp_path / "0.nc", tmp_path / "1.nc"]).load()
    try:
        found = census(joined if route == "joined" else tmp_path / route)
    except bw.BadInput as refusal:
        found = refusal
    assert "fill value" in str(found)
