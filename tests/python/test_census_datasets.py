"""`bw.census` on a model's files, on Zarr, and on xarray Datasets."""

import subprocess
import sys

import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from harness import ROOT

import blockwork as bw
from blockwork._census_in_place import files_of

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
