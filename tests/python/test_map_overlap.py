"""bw.map_overlap, against the same function on the whole of a padded array."""

import json

import numpy as np
import pytest
import xarray as xr

import blockwork as bw
from random_fields import random_blocks, random_field, stored

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")


def stencil(depths):
    """It uses the furthest corners of the halo, and tells them apart."""
    def apply(*arrays):
        axes = range(len(depths))
        return sum((number + 1.0) * (np.roll(array, depths, axes).astype("f8") - 3 * np.roll(array, np.negative(
            depths), axes).astype("f8")) for number, array in enumerate(arrays))
    return apply


def on_the_whole(func, fields, depths, periodic, fill):
    arrays = []
    for field in fields:
        array = field.broadcast_like(fields[0]).transpose(*fields[0].dims).values.astype("f8")
        for axis, (dim, depth) in enumerate(zip(fields[0].dims, depths)):
            widths = [(depth, depth) if other == axis else (0, 0) for other in range(array.ndim)]
            array = np.pad(array, widths, "wrap") if dim in periodic else np.pad(array, widths, constant_values=fill)
        arrays.append(array)
    return func(*arrays)[tuple(slice(depth, -depth or None) for depth in depths)]


@pytest.mark.parametrize("seed", range(24))
def test_a_stencil_on_random_fields_and_seams(tmp_path, seed):
    random = np.random.default_rng(seed)
    field = random_field(random)
    fields = [field, field.fillna(1).max(field.dims[0]).T][:random.integers(1, 3)]
    depths = random.choice([0, 1, 2, 17 if field.ndim < 4 else 3], field.ndim).tolist()
    periodic, fill = [dim for dim in field.dims if random.random() < 0.5], [np.nan, 0, 1][seed % 3]
    output = tmp_path / ("out.nc" if seed % 2 else "out.zarr")
    result = bw.map_overlap(stencil(depths), stored(random, field, tmp_path / "in"), *fields[1:],
                            depth=dict(zip(field.dims, depths)), periodic=periodic, fill=fill, output=output,
                            blocks=random_blocks(random, field), processes=2, dir=tmp_path / "job")
    expected = field.copy(data=on_the_whole(stencil(depths), fields, depths, periodic, fill)).rename("result")
    assert not result.variable._in_memory
    xr.testing.assert_identical(result, expected)
    xr.testing.assert_identical(xr.open_dataset(output)["result"], expected)


@pytest.mark.parametrize("dtype, fill, given", [("i2", 0, "i2"), ("i2", np.nan, "f8"), ("?", 0, "?"), ("u8", 7, "u8"),
                                                ("f4", np.nan, "f4"), ("u1", -1, "f8")])
def test_the_function_gets_the_fields_own_type_if_that_holds_the_fill(tmp_path, dtype, fill, given):
    field = random_field(np.random.default_rng(0), 2, dtype)
    result = bw.map_overlap(lambda array: array, field, depth=1, fill=fill, output=tmp_path / "out.nc", processes=2,
                            dir=tmp_path / "job")
    np.testing.assert_array_equal(result.values, field.values.astype(given), strict=True)


@pytest.mark.parametrize("blocks, options", [
    (None, dict(machines=3, kill="m1@2")),
    ({"time": 64, "lat": 32, "lon": 32}, {}),
])
@pytest.mark.long
def test_windows_through_a_death_and_65536_blocks(tmp_path, capfd, blocks, options):
    values = np.random.default_rng(0).normal(size=(64, 130, 300) if options else (64, 32, 64)).astype("f4")
    field = xr.DataArray(values, dims=("time", "lat", "lon"), name="u")
    field.to_netcdf(tmp_path / "u.nc", encoding={"u": dict(zlib=True, complevel=1, chunksizes=(3, 30, 60))})
    func = stencil([1, 2, 2]) if options else lambda array: np.roll(array, 2, 2)
    result = bw.map_overlap(func, xr.open_dataarray(tmp_path / "u.nc"), depth={"time": 1, "lat": 2, "lon": 2},
                            periodic="lon", output=tmp_path / "out.nc", blocks=blocks, processes=2, json=True,
                            dir=tmp_path / "job", **options)
    np.testing.assert_array_equal(result, on_the_whole(func, [field], [1, 2, 2], ["lon"], np.nan))
    assert json.loads(capfd.readouterr().out)["recoveries"] >= len(options) // 2


@pytest.mark.parametrize("func, arguments, message", [
    (lambda array: array[1:-1], {}, r"given arrays of shape \(\d+, \d+\), and must return that shape"),
    (lambda array: None, {}, "must return an array, and not a NoneType"),
    (lambda u, v: u, {}, "an array for each field, 1 in all"),
    (abs, dict(depth={"y": 1}), "`depth` names 'y'"),
    (abs, dict(depth={"time": -1}), "depth along time must be a whole number, 0 or more"),
    (abs, dict(depth=(1, 1)), "depth along .* must be a whole number"),
    (abs, dict(fill="reflect"), "`fill` must be a number"),
    (abs, dict(output=None), "`output` must be a path"),
])
def test_a_mistake_is_refused_and_leaves_no_output(tmp_path, func, arguments, message):
    arguments = dict(depth=1, output=tmp_path / "out.zarr", processes=2, dir=tmp_path / "job") | arguments
    with pytest.raises(bw.BadInput, match=message):
        bw.map_overlap(func, random_field(np.random.default_rng(0), 2), **arguments)
    assert not (tmp_path / "out.zarr").exists()


@pytest.mark.parametrize("name", ["series.zarr", "series.nc"])
def test_large_blocks_give_chunks_that_are_whole_time_series(tmp_path, name):
    field = xr.DataArray(np.random.default_rng(0).random((1500, 47, 64), "f4"), dims=("time", "lat", "lon"))
    series = bw.map_overlap(lambda cells: cells, field, depth=0, blocks={"lat": 2, "lon": 2}, output=tmp_path / name,
                            processes=2, dir=tmp_path / "job")
    assert series.encoding["preferred_chunks"]["time"] == 1500
    assert (series - field).chunks, "arithmetic on a result must not load it"
    np.testing.assert_array_equal(series, field)
