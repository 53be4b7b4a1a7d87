"""bw.map_overlap, against the same function on the whole of a padded array."""

import functools
import json

import numpy as np
import pytest
import xarray as xr
from scipy import ndimage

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
    if field.dtype.kind != "f" and np.isnan(fill):
        fill = 0
    output = tmp_path / ("out.nc" if seed % 2 else "out.zarr")
    result = bw.map_overlap(stencil(depths), stored(random, field, tmp_path / "in"), *fields[1:],
                            depth=dict(zip(field.dims, depths)), periodic=periodic, fill=fill, output=output,
                            blocks=random_blocks(random, field), processes=2, dir=tmp_path / "job")
    expected = field.copy(data=on_the_whole(stencil(depths), fields, depths, periodic, fill)).rename("result")
    assert not result.variable._in_memory
    xr.testing.assert_identical(result, expected)
    xr.testing.assert_identical(xr.open_dataset(output)["result"], expected)


@pytest.fixture
def overlap(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return functools.partial(bw.map_overlap, output=tmp_path / "out.nc", processes=2, dir=tmp_path / "job")


@pytest.mark.parametrize("dtype, arguments", [
    ("i2", dict(depth=1, fill=0)), ("u8", dict(depth=1, fill=7)), ("?", dict(depth=1)), ("f4", dict(depth=1)),
    ("i8", dict(depth=0)), ("i8", dict(depth={"y": 0, "x": 1}, periodic="x"))])
def test_the_function_gets_the_fields_own_type(overlap, dtype, arguments):
    field = xr.DataArray((np.arange(12).reshape(3, 4) * (2 ** 55 + 1)).astype(dtype), dims=("y", "x"))
    np.testing.assert_array_equal(overlap(lambda array: array, field, **arguments).values, field.values, strict=True)


@pytest.mark.parametrize("fill, halo", [(np.nan, False), (-999, False), (0, False), (True, True)])
def test_the_halo_of_a_mask_is_false_unless_the_fill_is_true(overlap, fill, halo):
    mask = xr.DataArray(np.zeros((40, 60), bool), dims=("lat", "lon"))
    mask[20, 30] = True
    grown = overlap(lambda cells: ndimage.binary_dilation(cells), mask, depth=1, fill=fill)
    np.testing.assert_array_equal(grown.values, ndimage.binary_dilation(mask, border_value=halo), strict=True)


def test_a_float_field_beside_a_mask_still_gets_nan(overlap):
    field = xr.DataArray([1.0, 2, 3], dims="x")
    found = overlap(lambda cells, mask: np.roll(np.where(~mask, cells, -1), 1), field, field > 1, depth=1)
    np.testing.assert_array_equal(found, [np.nan, 1, -1])


@pytest.mark.parametrize("dtype, fill", [("i1", np.nan), ("u1", -1), ("i8", 0.5)])
def test_integers_that_cannot_hold_the_fill_are_refused(overlap, dtype, fill):
    with pytest.raises(bw.BadInput, match=r"cannot hold .* such as fill=0, or call .astype\(float\)"):
        overlap(abs, xr.DataArray(np.zeros(4, dtype), dims="x"), depth=1, fill=fill)


@pytest.mark.parametrize("depth, periodic", [({"x": 0}, ()), ({"x": 1}, "x"), ({}, ())])
def test_a_dimension_that_the_depth_does_not_name_stays_whole(overlap, depth, periodic):
    """No trial could show this reach, since only one rare value sets it off."""
    def flagged(cells):
        return np.concatenate([np.zeros_like(cells[:30_000]), cells[:-30_000]])[:len(cells)] > 1000

    series = xr.DataArray(np.ones((40_000, 16), "f4"), dims=("time", "x"))
    series[250, 3] = 2000
    assert np.argwhere(overlap(flagged, series, depth=depth, periodic=periodic).values).tolist() == [[30_250, 3]]


def test_a_block_that_does_not_fit_is_refused_with_the_depth_to_give(overlap, tmp_path):
    field = xr.DataArray(np.broadcast_to(np.float32(1), (1 << 30, 16, 16)), dims=("time", "lat", "lon"))
    with pytest.raises(bw.BadInput, match='give depth={"lat": 2, "lon": 2, "time": 0}'):
        overlap(abs, field, depth={"lat": 2, "lon": 2})
    assert not (tmp_path / "out.nc").exists()


@pytest.mark.parametrize("blocks, options", [
    (None, dict(machines=3, kill="m1@2")),
    ({"time": 64, "lat": 32, "lon": 32}, {}),
])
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
    (abs, dict(fill="nearest"), "`fill` must be a number"),
    (abs, dict(tolerance=-1), "`tolerance` must be a number"),
    (abs, dict(dtype="text"), "`dtype` must be a type"),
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


@pytest.mark.parametrize("blocks", [None, {"y": 5, "x": 3}, {"x": 2}])
@pytest.mark.parametrize("depths", [[1, 2], [12, 0]])
def test_a_halo_may_mirror_the_edges(overlap, blocks, depths):
    field = xr.DataArray(np.random.default_rng(0).integers(99, size=(5, 14)), dims=("y", "x"))
    for periodic, mode in ((), "symmetric"), ("x", "wrap"):
        padded = np.pad(np.pad(field, [depths[:1] * 2, (0, 0)], "symmetric"), [(0, 0), depths[1:] * 2], mode)
        found = overlap(stencil(depths), field, depth=dict(zip("yx", depths)), fill="reflect", periodic=periodic,
                        blocks=blocks, dir=None)
        np.testing.assert_array_equal(found, stencil(depths)(padded)[depths[0]:, depths[1]:][:5, :14])


def test_a_tolerance_allows_the_tail_of_a_gaussian_and_no_more(overlap):
    field = xr.DataArray(np.random.default_rng(0).normal(size=(60, 60)), dims=("y", "x"))
    smooth, options = functools.partial(ndimage.gaussian_filter, sigma=3), dict(blocks={"y": 3, "x": 2}, fill="reflect")
    with pytest.raises(bw.BadInput, match="`tolerance`"):
        overlap(smooth, field, depth=4, tolerance=1e-2, dir=None, **options)
    np.testing.assert_allclose(overlap(smooth, field, depth=9, tolerance=1e-2, **options), smooth(field), atol=1e-2)


def test_doubles_are_rounded_to_the_declared_type(overlap):
    field = xr.DataArray(np.arange(9, dtype="f4"), dims="x")
    found = overlap(lambda cells: cells / np.float64(7), field, depth=0, dtype="f4")
    np.testing.assert_array_equal(found.values, (np.arange(9) / 7).astype("f4"), strict=True)
    with pytest.raises(bw.BadInput, match="a wider `dtype`"):
        overlap(lambda cells: cells * np.float64(1e300), field, depth=0, dtype="f4", dir=None)


@pytest.mark.parametrize("blocks", [{"time": 4, "y": 2, "x": 2}, {"time": 64}])
def test_the_check_of_every_block_costs_a_small_share_of_its_cells(overlap, tmp_path, blocks):
    def counted(cells):
        with open(tmp_path / "cells", "a") as log:
            print(cells.size, file=log)
        return cells + np.roll(cells, (1, 1), (1, 2))

    field = xr.DataArray(np.random.default_rng(0).integers(0, 99, (64, 600, 600), "u1"), dims=("time", "y", "x"))
    overlap(counted, field, depth={"time": 0, "y": 1, "x": 1}, periodic="x", fill=0, blocks=blocks, processes=1)
    assert np.loadtxt(tmp_path / "cells").sum() < 1.25 * field.size
