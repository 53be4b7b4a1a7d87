"""A call on packed or marked numbers writes a file that means the same, or is refused."""

import numpy as np
import pytest
import xarray as xr
from scipy.io import netcdf_file

import blockwork as bw

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def stored(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    xr.DataArray([[np.nan, 0.25, 0.5], [np.nan, 1, 0.75]], dims=("time", "x"), name="u").to_netcdf(
        "u.nc", encoding={"u": dict(dtype="i2", scale_factor=0.25, add_offset=2., _FillValue=-32767)})
    return xr.open_dataarray("u.nc", mask_and_scale=False)


@pytest.mark.parametrize("output", ["out.nc", "out.zarr"])
@pytest.mark.parametrize("how, dim", [("max", "time"), ("min", "time"), ("max", None)])
def test_a_reduction_keeps_a_fill_value(stored, output, how, dim):
    stored = xr.DataArray(stored.values, dims=stored.dims, name="u", attrs={"_FillValue": np.int16(-32767)})
    returned = bw.reduce(stored, how, dim, output=output, processes=1)
    xr.testing.assert_equal(returned, getattr(stored, how)(dim))
    xr.testing.assert_equal(xr.load_dataarray(output), getattr(stored.where(stored != -32767), how)(dim))


@pytest.mark.parametrize("call", [lambda u: bw.reduce(u, "max", "time", output="out.zarr", processes=1),
                                  lambda u: bw.reduce(u, "mean", "x", output="out.nc", processes=1),
                                  lambda u: bw.map_overlap(np.negative, u, depth=0, output="out.nc", processes=1)])
def test_scaled_numbers_are_refused_until_they_are_decoded_or_meant(stored, call):
    with pytest.raises(bw.BadInput, match="stored numbers.*decode_cf.*drop_attrs"):
        call(stored)
    call(xr.decode_cf(stored.to_dataset()).u)
    call(stored.drop_attrs(deep=False).drop_encoding())
    call(xr.load_dataarray("u.nc").assign_attrs(_FillValue=np.nan, scale_factor=1., add_offset=0.))


def test_so_is_an_extreme_of_unsigned_numbers_in_a_signed_type(tmp_path):
    with pytest.raises(bw.BadInput, match="_Unsigned"):
        bw.reduce(xr.DataArray(np.int8([60, -56]), attrs={"_Unsigned": "true"}), "max", output=tmp_path / "out.nc")


def test_compute_refuses_the_unmasked_land_of_any_variable(tmp_path):
    with netcdf_file(tmp_path / "roms.nc", "w") as file:  # netCDF4 would not write a real fill value beside integers.
        file.createDimension("x", 2)
        file.createVariable("h", "f8", ["x"])[:] = 100
        (zeta := file.createVariable("zeta", "i2", ["x"]))[:] = 1000, 0
        zeta.scale_factor, zeta._FillValue = np.float32(0.001), np.float32(1e37)
    with pytest.raises(bw.BadInput, match="land of the variable zeta"):
        bw.compute(xr.open_dataset(tmp_path / "roms.nc", chunks={}), tmp_path / "copy.nc")
