"""Files of five axes are read if one axis has a single cell, however they are chunked."""

import h5netcdf
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from refusals import must_not_raise

import blockwork as bw

FIELD = xr.DataArray(np.arange(3 * 2 * 5 * 7.0).reshape(3, 2, 5, 7), dims=("time", "depth", "lat", "lon"), name="u")


@pytest.mark.parametrize("place", [0, 2])
@pytest.mark.parametrize("zlib", [False, True])
def test_five_axes_with_chunks_beyond_the_one_member(tmp_path, place, zlib):
    chunks = np.insert([2, 2, 3, 4], place, 4).tolist()
    FIELD.expand_dims("member", place).to_netcdf(tmp_path / "u.nc", unlimited_dims=["member"],
                                                 encoding={"u": {"chunksizes": chunks, "zlib": zlib}})
    np.testing.assert_array_equal(bw.open(tmp_path / "u.nc", "u"), FIELD)


@pytest.mark.known_issue("a-zarr-array-with-chunks-beyond-a-fifth-axis-is-refused")
def test_so_is_such_an_array_of_zarr(tmp_path):
    FIELD.expand_dims("member").to_zarr(tmp_path / "u.zarr", encoding={"u": {"chunks": (4, 2, 2, 3, 4)}},
                                        consolidated=False)
    with must_not_raise("its chunks reach beyond"):
        np.testing.assert_array_equal(bw.open(tmp_path / "u.zarr", "u").values, FIELD)


@pytest.mark.parametrize("unlimited", [[], ["time"], ["member"], ["time", "member"]], ids="+".join)
def test_five_axes_with_the_newer_chunk_indexes(tmp_path, unlimited):
    field = FIELD.expand_dims("member", 1)
    with h5netcdf.File(tmp_path / "u.nc", "w", libver="v110") as file:
        file.dimensions = dict(field.sizes) | dict.fromkeys(unlimited)
        for dim in unlimited:
            file.resize_dimension(dim, field.sizes[dim])
        file.create_variable("u", field.dims, data=field.values, chunks=(1, 1, 1, 3, 4))
    np.testing.assert_array_equal(bw.open(tmp_path / "u.nc", "u"), FIELD)


@pytest.mark.parametrize("cut", [1, 2])
def test_five_axes_are_joined_although_one_file_has_a_single_snapshot(tmp_path, cut):
    field = FIELD.rename(time="MT").assign_coords(MT=pd.date_range("2020", periods=3)).expand_dims("run", 2)
    field[:cut].to_netcdf(tmp_path / "a.nc")
    field[cut:].to_netcdf(tmp_path / "b.nc")
    joined = bw.open([tmp_path / "a.nc", tmp_path / "b.nc"], "u")
    assert joined.dims == ("MT", "depth", "lat", "lon")
    np.testing.assert_array_equal(joined, FIELD)
