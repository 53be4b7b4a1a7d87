"""Zarr's filters on numbers are undone as Zarr undoes them, and the census leaves what we lack to xarray."""

import blockwork as bw
import numcodecs as nc
import numpy as np
import pytest
import xarray as xr
import zarr

pytestmark = pytest.mark.filterwarnings("ignore")

FILTERS = {
    "bitround": ("f4", [nc.BitRound(9)]), "quantize": ("f8", [nc.Quantize(2, "f8")]),
    "narrowed": ("f8", [nc.Quantize(2, "f8", "f4")]), "astype": ("f4", [nc.AsType("i2", "f4")]),
    "delta": ("f4", [nc.Delta("f4")]), "wrapping delta": ("i1", [nc.Delta("i1")]),
    "scaled": ("f4", [nc.FixedScaleOffset(0.3, 70, "f4", "i2"), nc.Delta("i2")]),
    "narrow delta": ("i4", [nc.Delta("i4", "i2")]), "narrow real delta": ("f8", [nc.Delta("f8", "f4")]),
    "widened": ("f4", [nc.FixedScaleOffset(0.3, 70, "f4", "i8")])}
BIG_ENDIAN = {"big delta": (">i4", [nc.Delta(">i4")]), "big astype": (">f8", [nc.AsType(">f4", ">f8")]),
              "big scaled": ("f4", [nc.FixedScaleOffset(0.3, 70, "f4", ">i2")])}


# In version 3, Zarr itself cannot read what quantize has narrowed.
@pytest.mark.parametrize("name, version", [(name, version) for name in FILTERS for version in (2, 3)
                                           if (name, version) != ("narrowed", 3)])
def test_filters_give_the_values_that_zarr_does(tmp_path, name, version):
    dtype, filters = FILTERS[name]
    if version == 3:
        filters = [dict(name="numcodecs." + (config := one.get_config()).pop("id"), configuration=config)
                   for one in filters]
    array = zarr.open_group(tmp_path / "a.zarr", zarr_format=version).create_array(
        "a", shape=(9, 11), chunks=(4, 5), dtype=dtype, filters=filters, fill_value=None if version == 2 else 0)
    array[:] = np.random.default_rng(0).uniform(-120, 120, array.shape)
    np.testing.assert_array_equal(np.asarray(bw.open(tmp_path / "a.zarr", "a")), array[:])


@pytest.mark.parametrize("name, order", [*((name, "C") for name in BIG_ENDIAN), ("delta", "F"), ("scaled", "F")])
def test_so_they_do_in_any_order_of_bytes_or_axes(tmp_path, name, order):
    dtype, filters = (FILTERS | BIG_ENDIAN)[name]
    array = zarr.open_group(tmp_path / "a.zarr", zarr_format=2).create_array(
        "a", shape=(9, 11), chunks=(4, 5), dtype=dtype, filters=filters, fill_value=None, order=order)
    array[:] = np.random.default_rng(0).uniform(-120, 120, array.shape)
    np.testing.assert_array_equal(np.asarray(bw.open(tmp_path / "a.zarr", "a")), array[:])


@pytest.mark.parametrize("encoding", [dict(dtype="f2"), dict(filters=[nc.LZMA()])], ids=["float16", "lzma"])
def test_the_census_takes_what_only_xarray_can_read(tmp_path, encoding):
    y, x = np.mgrid[-5:5:0.25, -5:5:0.25]
    swirl = np.exp(-x * x - y * y)
    sea = xr.Dataset(dict(u=(("lat", "lon"), 0.01 - y * swirl), v=(("lat", "lon"), 0.01 + x * swirl)),
                     dict(lon=("lon", 40 + x[0], dict(units="degrees_east")),
                          lat=("lat", 35 + y[:, 0], dict(units="degrees_north"))))
    sea.to_zarr(tmp_path / "a.zarr", zarr_format=2, encoding=dict(u=encoding, v=encoding))
    assert len(bw.census(xr.open_zarr(tmp_path / "a.zarr"), threshold=-2e-11, processes=1)) == 1
