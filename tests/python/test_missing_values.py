"""What is missing where the library reads a file itself, and where xarray has."""

import netCDF4
import numpy as np
import pytest
import xarray as xr

import blockwork as bw
from stored_oceans import StoredOcean

NAN = np.nan


def netcdf(path, cells, dtype, attrs=(), name="f", format="NETCDF4", **how):
    with netCDF4.Dataset(path, "w", format=format) as file:
        file.createDimension("x", len(cells))
        variable = file.createVariable(name, dtype, ("x",), **how)
        variable.set_auto_maskandscale(False)
        variable[:] = np.array(cells, dtype)
        for key, value in dict(attrs).items():
            variable.setncatts({key: value})
    return path


def zarr(path, cells, dtype, attrs=(), version=3):
    xr.Dataset({"f": ("x", np.array(cells, dtype), dict(attrs))}).to_zarr(
        path, zarr_format=version, consolidated=False, encoding={"f": {"_FillValue": None}})
    return path


@pytest.mark.parametrize("dtype", "i1 u1 i2 u2 i4 f4 f8".split())
def test_the_default_fill_is_missing_just_where_netcdf4_and_zarr_say_so(dtype, tmp_path):
    cells = np.array([1, netCDF4.default_fillvals[dtype]], dtype)
    formats = ["NETCDF4"] + ["NETCDF3_CLASSIC"] * (dtype[0] != "u")
    for number, (format, fill) in enumerate((format, fill) for format in formats for fill in (None, False)):
        path = netcdf(tmp_path / f"{number}.nc", cells, dtype, format=format, fill_value=fill)
        is_number = dtype[1] == "1"
        with netCDF4.Dataset(path) as file:
            assert np.ma.is_masked(file["f"][:]) != is_number
        np.testing.assert_array_equal(bw.open(path, "f").values, [1, cells[1] if is_number else NAN])
    for version in 2, 3:
        path = zarr(tmp_path / f"{version}.zarr", cells, dtype, version=version)
        np.testing.assert_array_equal(bw.open(path, "f").values, cells)


@pytest.mark.parametrize("fill, value", [(None, NAN), (False, 127.5)])
def test_packed_bytes_have_a_default_fill_if_they_were_filled(fill, value, tmp_path):
    path = netcdf(tmp_path / "f.nc", [255], "u1", dict(scale_factor=0.5), fill_value=fill)
    np.testing.assert_array_equal(bw.open(path, "f").values, [value])


@pytest.mark.parametrize("cells, dtype, attrs, values", [
    ([-9999, 0, 40, 41], "f4", dict(valid_range=np.float32([0, 40])), [NAN, 0, 40, NAN]),
    ([-9, 1, 2], "f4", dict(valid_min=0.0, missing_value=np.float32([1, -9])), [NAN, NAN, 2]),
    ([-1, 0.1, np.inf], "f4", dict(valid_min=0.1), [NAN, 0.1, np.inf]),
    ([-1, 2, 3], ">f8", dict(valid_max=2), [-1, 2, NAN]),
    ([-1, 2, 9], "f4", dict(valid_range=[0.0, 5.0], valid_max=1.0), [NAN, 2, NAN]),
    ([-11, -10, 10, 11], "i2", dict(valid_range=np.int16([-10, 10]), scale_factor=0.5), [NAN, -5, 5, NAN]),
    ([-11, -10, 10, 11], "i2", dict(valid_range=np.int32([-10, 10]), scale_factor=0.5), [NAN, -5, 5, NAN]),
    ([0, -56, -55], "i1", dict(valid_range=np.int8([1, -56]), _Unsigned="true"), [NAN, 200, NAN]),
    # In unpacked units, as NCEP's reanalyses have it.
    ([-201, -200, 200, 201], "i2", dict(valid_range=np.float32([150, 350]), scale_factor=0.5, add_offset=250.0),
     [NAN, 150, 350, NAN]),
    ([-11, -10, 99], "i2", dict(valid_max=5.0, scale_factor=-0.5), [NAN, 5, -49.5]),
    ([-641, 640, 641], "i2", dict(valid_min=-5, valid_max=5, scale_factor=2.0 ** -7), [NAN, 5, NAN]),
    # These cannot be meant for the cells.
    ([1, 2], "f4", dict(valid_range=[5.0, 0.0]), [1, 2]),
    ([1, 2], "f4", dict(valid_range="0, 1"), [1, NAN]),
    ([1, 2], "f4", dict(valid_min=NAN), [1, 2]),
    ([-1, 2], "i1", dict(valid_range=np.int16([0, 255])), [-1, 2]),
])
def test_a_value_outside_the_valid_range_is_missing(cells, dtype, attrs, values, tmp_path):
    how = dict(endian="big") if dtype[0] == ">" else {}
    for path in netcdf(tmp_path / "f.nc", cells, dtype, attrs, **how), zarr(tmp_path / "f.zarr", cells, dtype, attrs):
        found = bw.open(path, "f", apply_valid_range=True).values
        np.testing.assert_array_equal(found, np.array(values, found.dtype))
        if (np.isnan(found) & ~np.isin(cells, attrs.get("missing_value", []))).any():
            with pytest.raises(bw.BadInput, match="outside its valid range"):
                bw.open(path, "f").values
        else:
            np.testing.assert_array_equal(bw.open(path, "f"), found)


@pytest.mark.parametrize("name, cells, attrs, values", [
    ("f", [290], dict(valid_range=np.int8([-127, 127])), [290]),  # xarray saved the cells unpacked
    ("x", [0, 1], dict(valid_range=[0.0, 0.0]), [0, 1]),
    ("date", [0, 1], dict(valid_max=0.0, units="days since 2000-01-01"), [0, 1]),  # files were joined
    ("lon", [-999, 10, 350], dict(valid_range=[-180.0, 180.0], units="degrees_east"), [NAN, 10, 350]),
])
def test_a_range_that_was_left_over_hides_nothing(name, cells, attrs, values, tmp_path):
    path = netcdf(tmp_path / "f.nc", cells, "f4", attrs, name)
    np.testing.assert_array_equal(bw.open(path, name, apply_valid_range=np.isnan(values).any()).values, values)


def test_a_call_heeds_the_range_unless_xarray_has_opened_the_file(tmp_path):
    path = netcdf(tmp_path / "f.nc", [2, -10], "f4", dict(valid_range=np.float32([0, 40])))
    fields = bw.open(path, "f", apply_valid_range=True), xr.open_dataset(path).f, xr.open_dataset(path, chunks={}).f
    assert [bw.reduce(field, "mean", "x", processes=1).item() for field in fields] == [2, -4, -4]


def test_the_census_of_a_dataset_keeps_xarrays_values(tmp_path):
    data = next(one for one in map(StoredOcean, range(1000)) if one.ways["region"] == "box" and not one.remedies
                and one.container == "Dataset" and not one.ways["packed"] and one.names == ("u", "v")).decoded()
    data.to_netcdf(tmp_path / "plain.nc")
    data.u.attrs["valid_max"] = np.float32(data.u.max() / 2)
    data.to_netcdf(tmp_path / "range.nc")
    data.assign(u=data.u.where(data.u <= data.u.valid_max).drop_attrs(deep=False).assign_attrs(data.u.attrs)
                ).to_netcdf(tmp_path / "masked.nc")

    def areas(source, **options):
        return bw.census(source, processes=1, **options).area.tolist()

    whole = areas(tmp_path / "plain.nc")
    assert areas(tmp_path / "range.nc", apply_valid_range=True) == areas(tmp_path / "masked.nc") != whole
    assert areas(xr.open_dataset(tmp_path / "range.nc")) == areas(data) == whole
