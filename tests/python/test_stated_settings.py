"""A codec's setting, a mark or a packing that a file states is used as its writer meant it, or refused by name."""

import json
import sys
from pathlib import Path

import netCDF4
import numcodecs as nc
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from scipy.io import netcdf_file
from writers import DIMS, LAND, WAYS, ocean, run, saved, url

import blockwork as bw

sys.path.append(str(Path(__file__).resolve().parents[2] / "reference"))
import fields  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore")
CELLS = np.arange(24.0)


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def census(source):
    return bw.census(source, processes=1, threshold=-2e-11)


def store(values=CELLS, version=2, change=lambda array: None, **options):
    zarr.open_group("a.zarr", mode="w", zarr_format=version).create_array(
        "a", data=values, **dict(compressors=None, fill_value=None if version == 2 else 0) | options)
    document = Path("a.zarr/a", ".zarray" if version == 2 else "zarr.json")
    change(array := json.loads(document.read_text()))
    document.write_text(json.dumps(array))
    return bw.open("a.zarr")


def shuffled(setting, **options):
    return store(filters=[nc.Shuffle(8)], change=lambda array: array["filters"][0].update(elementsize=setting),
                 **options)


@pytest.mark.parametrize("setting, attributes", [("0", {}), ("8", {}), (0, {"_nczarr_array": {"storage": "chunked"}})])
def test_each_version_of_the_netcdf_library_shuffles_by_the_size_of_the_cells(setting, attributes):
    np.testing.assert_array_equal(shuffled(setting, attributes=attributes)["a"].values, CELLS)


@pytest.mark.parametrize("setting", [0, -8, 8.5, "eight", [8], True, 2 ** 32 + 8])
def test_another_size_is_refused(setting):
    with pytest.raises(bw.BadInput, match="'a' .*elementsize"):
        shuffled(setting)["a"]


def test_version_3_shuffles_by_the_size_of_the_cells_unless_it_says_otherwise():
    data = store(version=3, compressors=[dict(name="numcodecs.shuffle", configuration=dict(elementsize=8))],
                 change=lambda array: array["codecs"][1]["configuration"].clear())
    np.testing.assert_array_equal(data["a"].values, zarr.open_array("a.zarr/a")[:])


@pytest.mark.parametrize("options, change, says", [
    ({}, lambda array: array["codecs"][0]["configuration"].update(endian="BIG"), 'endian "BIG"'),
    (dict(chunks=(2,), shards=(4,)), lambda array: array["codecs"][0]["configuration"].update(index_location="front"),
     'index_location "front"'),
    ({}, lambda array: array.update(offset=dict(must_understand=True)), "unknown extension 'offset'"),
    (dict(filters=[dict(name="numcodecs.fixedscaleoffset", configuration=dict(scale=2, offset=0, astype="i2"))]),
     lambda array: array["codecs"][0]["configuration"].update(scale=0), "scale 0")])
def test_a_setting_of_unknown_meaning_is_refused(options, change, says):
    with pytest.raises(bw.BadInput, match=says):
        store(version=3, change=change, **options)["a"]


def test_an_extension_that_need_not_be_understood_is_passed_over():
    data = store(version=3, change=lambda array: array.update(note=dict(must_understand=False)))
    np.testing.assert_array_equal(data["a"].values, CELLS)


def test_names_of_dimensions_are_found_wherever_they_are_stated():
    assert store(version=3, attributes=dict(_ARRAY_DIMENSIONS=["depth"]))["a"].dims == ("depth",)
    assert store(attributes=dict(_nczarr_array=dict(dimension_references=["/depth"])))["a"].dims == ("depth",)
    assert store(change=lambda array: array.update(_NCZARR_ARRAY=dict(dimrefs=["/depth"])))["a"].dims == ("depth",)


def test_the_netcdf_librarys_scalars_and_types_of_attributes_are_kept():
    with netCDF4.Dataset(url("a.zarr"), "w") as file:
        file.createVariable("depth", "f8", ())[...] = 5
        file.createDimension("x", 3)
        packed = file.createVariable("a", "i2", ("x",))
        packed.setncatts(dict(scale_factor=0.5, valid_max=np.float32(100)))
        packed[:] = 1, 100, 101
    data = bw.open("a.zarr", apply_valid_range=True)
    assert data["depth"].dims == () and data["depth"].values == 5
    np.testing.assert_array_equal(data["a"].values, [1, 100, np.nan])


@pytest.mark.parametrize("dtype", ["f4", "f8", "i2", "u8"])
@pytest.mark.parametrize("others", [{}, dict(missing_value=5), dict(missing_value="5")])
def test_both_fill_values_of_a_zarr_array_count(dtype, others):
    data = store(CELLS.astype(dtype), fill_value=3, attributes=dict(_FillValue=4) | others)
    assert list(np.flatnonzero(np.isnan(data["a"].values))) == [3, 4, 5][:2 + len(others)]


@pytest.mark.parametrize("attributes, says", [
    (dict(_FillValue=dict(value=3)), "_FillValue that is not a number"),
    (dict(missing_value=[3, "none"]), "missing_value that is not a number"),
    (dict(scale_factor=[1, 2]), "several values of scale_factor"), (dict(scale_factor=np.nan), "scale_factor nan"),
    (dict(scale_factor=2, _FillValue=np.nan), "_FillValue of NaN"),
    (dict(add_offset=np.inf), "add_offset inf"), (dict(_Unsigned="yes"), "_Unsigned")])
def test_an_attribute_that_cannot_be_used_is_refused(attributes, says):
    with pytest.raises(bw.BadInput, match=says):
        store(CELLS.astype("i2"), attributes=attributes)["a"]


def test_attributes_of_json_mean_what_they_say():
    data = store(np.int8([-1, 1]), attributes=dict(_Unsigned=True, scale_factor=None, missing_value=None))
    assert list(data["a"].values) == [255, 1]


STORED = [0, 7168, -999, -31073, -32767, 5, -1]


@pytest.mark.parametrize("attributes, missing", [
    (dict(_FillValue=np.int16(-32767), missing_value=np.float32(1e20)), [-32767]),
    (dict(_FillValue=np.int16(-32767), missing_value=np.float32(-1e10)), [-32767]),
    (dict(_FillValue=np.int16(-32767), missing_value=np.float32(-999.9)), [-32767]),
    (dict(_FillValue=np.int16(-32767), missing_value=np.int32(99999)), [-32767]),
    (dict(_FillValue=np.int16(-32767), missing_value=np.int32(65535)), [-32767]),
    (dict(_FillValue=np.int16(-32767), missing_value=np.float32([1e20, -999])), [-999, -32767]),
    (dict(_FillValue=np.int16(-32767), missing_value=np.int32(65535), _Unsigned="true"), [-32767, -1]),
    (dict(_FillValue=np.float32(1e37), missing_value=np.int16(5)), [-32767, 5]),
    (dict(missing_value=np.float32([1e20, 5])), [-32767, 5]),
    (dict(_FillValue=np.float32(1e37), missing_value=np.float32(1e37)), [0]),
    (dict(_FillValue=np.float32(-1e10)), [7168]),
    (dict(valid_range="-1000, 10"), [7168, -31073, -32767]), (dict(valid_min="-0.4"), [-999, -31073, -32767, -1])])
def test_a_mark_that_the_type_cannot_hold_counts_only_if_there_is_no_other(attributes, missing):
    with netcdf_file("a.nc", "w") as file:  # the NetCDF library refuses to write such a fill value
        file.createDimension("x", len(STORED))
        variable = file.createVariable("a", "i2", ("x",))
        variable[:] = STORED
        for name, value in attributes.items():
            setattr(variable, name, value)
    with netCDF4.Dataset("a.nc") as file:
        for values in bw.open("a.nc", "a", apply_valid_range=True).values, fields.unpacked(file["a"]):
            assert list(np.array(STORED)[np.isnan(values)]) == missing


def as_datasets(path):
    """The census reads the first where it lies, gets the second from the files, and the third from xarray."""
    def opened():
        return xr.open_dataset(path, engine="zarr" if path.endswith(".zarr") else None)

    return opened(), opened().isel(time=slice(4)), opened().isel(time=slice(4)).load()


def check(found, expected):
    pd.testing.assert_frame_equal(found, expected[:len(found)])
    assert len(found) >= 8


def test_a_dataset_has_no_land_where_a_mark_was_left_over():
    expected = census(saved(ocean() - 0.01, fill=-32767, dtype="i2", scale_factor=1e-3))
    with netCDF4.Dataset("source.nc", "a") as file:
        file["u"].setncattr("missing_value", np.float32(1e20))
    for data in as_datasets("source.nc"):
        check(census(data), expected)
        assert bw.reduce(data.u.isel(time=0), "count", processes=1) == (~LAND).sum()


def test_a_dataset_of_signed_numbers_in_an_unsigned_type():
    path = WAYS["xarray netcdf4 marked signed"].write()
    expected = census(saved(xr.load_dataset(path, decode_times=False).drop_encoding()))
    for data in as_datasets(path):
        check(census(data), expected)
        assert bw.reduce(data.u, "min", processes=1) == data.u.min() < 0


def with_two_fills(path, fill_value):
    """A store with the numbers and the attributes of a file."""
    group = zarr.open_group("sea.zarr", mode="w", zarr_format=2)
    for name, one in xr.load_dataset(path, decode_cf=False).variables.items():
        attributes = {key: np.array(value).item() for key, value in one.attrs.items()}
        group.create_array(name, data=one.values, fill_value=fill_value if one.dims == DIMS else None,
                           attributes=attributes | dict(_ARRAY_DIMENSIONS=one.dims))
    return "sea.zarr"


@pytest.mark.parametrize("fill_value, encoding", [(9.96921e36, {}), (-32767, dict(dtype="i2", scale_factor=1e-3))])
def test_a_dataset_gets_the_fill_value_that_xarray_drops(fill_value, encoding):
    path = saved(ocean(), fill=-9999 if encoding else -99, **encoding)
    expected = bw.census(path, processes=1)  # whose threshold follows the deviation of all cells
    for data in as_datasets(with_two_fills(path, fill_value)):
        check(bw.census(data, processes=1), expected)


def test_so_does_a_variable_that_is_measured():
    sea = ocean()
    sea["sst"] = xr.full_like(sea.u, 20).where(sea.lat != 35).assign_attrs(units="degC")
    sea.sst.encoding["_FillValue"] = -99
    for data in as_datasets(with_two_fills(saved(sea), 9.96921e36)):
        assert set(bw.census(data, measure="sst", processes=1).sst_mean) == {20}


def test_zarrs_default_fill_of_0_is_water_beside_another_mark():
    expected = census(path := saved(ocean() - 0.01, fill=-32767, dtype="i2", scale_factor=1e-3))
    assert np.isnan(bw.open(with_two_fills(path, 0), "u").values[0]).sum() == LAND.sum()
    whole, *parts = as_datasets("sea.zarr")
    for source in "sea.zarr", whole:
        check(census(source), expected)
    for part in parts:
        with pytest.raises(bw.BadInput, match="masks its zeros. Pass the paths"):
            census(part)


def test_a_dataset_does_not_hide_that_ncpdq_has_lost_the_land():
    run(f"ncpdq {saved(ocean(), fill=np.nan)} packed.nc")
    for data in as_datasets("packed.nc"):
        with pytest.raises(bw.BadInput, match="cannot hold its _FillValue of NaN"):
            census(data)
    assert len(census(data.where(xr.DataArray(~LAND, dims=DIMS[1:])))) == 8


@pytest.mark.parametrize("mark, units, scale", [(-99.99, "m s-1", 1), (-9999, "cm s-1", 100)])
def test_land_that_misses_a_mark_within_the_bound_is_refused_too(mark, units, scale):
    sea = ocean() * scale
    sea.u.attrs = sea.v.attrs = dict(units=units)
    assert len(bw.census(saved(sea, fill=mark), processes=1)) == 10
    rounded = nc.BitRound(7).encode(np.float32([mark])).view("f4")[0]
    with pytest.raises(bw.BadInput, match="land whose mark was rounded"):
        bw.census(saved(sea.fillna(rounded), "rounded.nc", fill=mark), processes=1)


@pytest.mark.parametrize("mode", ["nczarr", "zarr"])
def test_what_xarray_has_left_shuffled_is_refused(mode):
    with netCDF4.Dataset(url("sea.zarr", mode), "w") as file:
        for name, one in reversed([*ocean().variables.items()]):
            if one.ndim == 1:
                file.createDimension(name, one.size)
            file.createVariable(name, one.dtype, one.dims, zlib=one.ndim > 1).setncatts(one.attrs)
            file[name][:] = one.values
    whole, _, loaded = as_datasets("sea.zarr")
    check(census(whole), census(saved(ocean())))
    with pytest.raises(bw.BadInput, match="shuffle .* Pass the paths"):
        census(loaded)


def test_a_dataset_with_a_scale_of_nan_is_refused():
    saved(ocean(), fill=-32767, dtype="i2", scale_factor=1e-3)
    with netCDF4.Dataset("source.nc", "a") as file:
        file["u"].scale_factor = np.nan
    for data in as_datasets("source.nc"):
        with pytest.raises(bw.BadInput, match="scale_factor nan"):
            census(data)


def test_an_axis_that_cannot_be_read_is_not_taken_for_none():
    ocean().expand_dims(depth=[5.0, 50], axis=1).to_zarr("sea.zarr", encoding=dict(depth=dict(dtype="f2")))
    with pytest.raises(bw.BadInput, match="'depth' does not hold integers"):
        census("sea.zarr")
    assert set(census(xr.open_zarr("sea.zarr")).top) == {5}
