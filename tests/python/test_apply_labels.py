"""`apply` on blocks whose results have different labels, or none; and at the seams and holes of an axis."""

import operator

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from changing_input import in_a_folder_of_its_own  # noqa: F401
from refusals import must_not_raise

import blockwork as bw


def rain():
    times = pd.date_range("2001-01-01", periods=4 * 365 * 3, freq="6h")
    field = xr.DataArray(np.random.default_rng(1).random((len(times), 3)), {"time": times}, ("time", "lat"), "rain")
    field[2000, 1] = np.nan
    return field


@pytest.mark.parametrize("count", [2, 7])
@pytest.mark.parametrize("how, combine", [
    ("sum", operator.add), ("sum", operator.iadd), ("max", np.maximum),
    ("sum", lambda a, b: a.copy(data=a.values + b.values))])
def test_a_function_keeps_the_labels_and_the_nan_of_all_blocks(how, combine, count):
    def yearly(cells):
        return getattr(cells.groupby("time.year"), how)(skipna=False)

    result = bw.apply(yearly, rain(), combine=combine, blocks={"time": count, "lat": 2}, processes=2)
    xr.testing.assert_allclose(result, yearly(rain()))


@pytest.mark.parametrize("combine", [operator.add, "sum"])
@pytest.mark.parametrize("value", [np.int64(2**50 + 1), np.timedelta64(21600, "s")])
def test_integers_and_durations_are_exact_under_labels_that_one_block_lacks(value, combine):
    def yearly(cells):
        return (cells * value).groupby("time.year").sum()

    counts = xr.ones_like(rain(), int)
    result = bw.apply(yearly, counts, combine=combine, blocks={"time": 4}, processes=2)
    assert result.dtype.kind == value.dtype.kind and result.equals(yearly(counts))


def test_a_pair_of_labels_that_neither_block_has_does_not_spoil_a_later_block():
    def table(cells):
        return cells.sum().expand_dims(basin=np.unique(cells.basin)[:1], kind=np.unique(cells.kind)[:1])

    cells = xr.DataArray(np.ones(5000), {"basin": ("x", np.repeat([0, 1, 0, 0, 2], 1000)),
                                         "kind": ("x", np.repeat([0, 1, 1, 0, 0], 1000))}, "x")
    result = bw.apply(table, cells, combine=operator.add, blocks={"x": 5}, processes=2)
    np.testing.assert_array_equal(result, [[2000, 1000], [np.nan, 1000], [1000, np.nan]])


def greatest(totals):
    return totals.sortby(totals)[-2:]


@pytest.mark.parametrize("func, combine", [
    (lambda a: a.groupby("time.year").sum(), lambda a, b: xr.concat([a, b], "year").groupby("year").sum()),
    (lambda a: greatest(a.groupby("time.month").max(...)),
     lambda a, b: greatest(xr.concat([a, b], "month").groupby("month").max())),
    (lambda a: a.groupby("time.year").sum().expand_dims(run=[1, 2]).stack(cell=["run", "lat"]), "sum")])
def test_a_function_may_choose_the_labels_itself_and_an_axis_may_be_stacked(func, combine):
    xr.testing.assert_allclose(bw.apply(func, rain(), combine=combine, blocks={"time": 9}, processes=2), func(rain()))


@pytest.mark.parametrize("combine", [operator.add, "sum"])
def test_a_station_that_one_block_drops_gets_no_partial_sum(combine):
    with pytest.raises(bw.BadInput, match="drops other cells of lat"):
        bw.apply(lambda a: a.dropna("lat").sum("time"), rain().assign_coords(lat=[1, 2, 3]), combine=combine,
                 blocks={"time": 9}, processes=2)


def in_bins(a):
    return a.groupby_bins(a, [0, 4, 100]).sum()


@pytest.mark.parametrize("land", [slice(0, 10), slice(10, 40), slice(40, 50)])
@pytest.mark.parametrize("func, combine", [(in_bins, "nansum"), (lambda a: in_bins(a).fillna(0), operator.add)])
def test_bins_are_summed_although_a_block_is_all_land(func, combine, land):
    field = xr.DataArray(np.arange(50.) % 7 + 1, dims="x", name="a")
    field[land] = np.nan
    xr.testing.assert_equal(bw.apply(func, field, combine=combine, blocks={"x": 5}, processes=2), func(field))


@pytest.mark.known_issue("groupby-bins-fails-on-a-block-beyond-the-bins")
def test_and_although_all_values_of_a_block_lie_beyond_them():
    field = xr.DataArray(np.r_[1:41., 101:111.], dims="x", name="a")
    with must_not_raise("None of the data falls within bins"):
        result = bw.apply(in_bins, field, combine="nansum", blocks={"x": 5}, processes=2)
    xr.testing.assert_equal(result, in_bins(field))


def smooth(cells):
    return cells.rolling(lon=3, center=True, min_periods=1).mean()


def along(longitudes, dim="lon"):
    values = np.tile(np.sin(np.radians(longitudes.astype(float))), (3, 1))
    return xr.DataArray(values, {"lon": (dim, longitudes, {"units": "degrees_east"})}, ("lat", dim))


def test_no_halo_reaches_across_a_hole():
    box = along(np.r_[340:360., 0:20.])
    with pytest.raises(bw.BadInput, match=r"hole.*roll\(lon=-20, roll_coords=True\)"):
        bw.apply(smooth, box.sortby("lon"), depth={"lon": 1}, processes=2)
    mended = box.sortby("lon").roll(lon=-20, roll_coords=True)
    xr.testing.assert_allclose(bw.apply(smooth, mended, depth={"lon": 1}, processes=2), smooth(box))


def test_only_the_longitudes_go_on_past_the_seam():
    def shifted(cells):
        return cells.where(cells.column < 30, 0).roll(lon=1)

    globe = along(np.arange(0, 360, 10.)).assign_coords(column=("lon", np.arange(36)))
    result = bw.apply(shifted, globe, depth={"lon": 1}, periodic="lon", blocks={"lon": 3}, processes=2)
    xr.testing.assert_equal(result, shifted(globe))


def test_periodic_is_not_ignored_on_a_dimension_without_a_depth():
    globe = along(np.arange(0, 360, 10.))
    with pytest.raises(bw.BadInput, match="say in `depth`"):
        bw.apply(smooth, globe, whole="lon", periodic="lon", processes=2)
    result = bw.apply(smooth, globe, whole="lon", periodic="lon", depth={"lon": 1}, processes=2)
    xr.testing.assert_allclose(result, (globe.roll(lon=1) + globe + globe.roll(lon=-1)) / 3)


@pytest.mark.parametrize("dim, dtype, step", [("x", "f8", 2), ("lon", "u2", 2), ("lon", "f4", 0.1),
                                              ("lon", "f4", 1 / 12)])
def test_a_derivative_is_right_at_the_seam(dim, dtype, step):
    globe = along((np.arange(round(360 / step)) * step).astype(dtype), dim)
    wave = (np.cos(30 * np.radians(globe.lon.astype(float))) / 30 + globe).astype("f4")
    slope = bw.apply(lambda s: s.differentiate("lon"), wave, depth={dim: 1}, periodic=dim, processes=2)
    np.testing.assert_allclose(np.degrees(slope.isel({dim: 0})), 1, atol=0.01)


@pytest.mark.parametrize("combine", ["sum", operator.add])
def test_months_are_labels_although_a_climatology_has_them_as_a_dimension(combine):
    def squares(cells, normal):
        return ((cells.groupby("time.month") - normal) ** 2).groupby("time.month").sum()

    normal = rain().groupby("time.month").mean()
    result = bw.apply(squares, rain(), normal, combine=combine, blocks={"time": 7}, processes=2)
    xr.testing.assert_allclose(result, squares(rain(), normal))


def test_falling_labels_still_fall_after_they_are_joined():
    def greatest(cells):
        return cells.max("time").dropna("lat")

    field = rain().assign_coords(lat=[50, 40, 30])
    field[:3000, 0] = np.nan
    result = bw.apply(greatest, field, combine="nanmax", blocks={"time": 5}, processes=2)
    xr.testing.assert_equal(result, greatest(field))


def test_a_function_that_selects_by_label_is_given_the_shared_ones():
    def yearly(cells):
        return cells.groupby("time.year").sum()

    result = bw.apply(yearly, rain(), combine=lambda a, b: a + b.sel(year=a.year), blocks={"time": 5}, processes=2)
    xr.testing.assert_allclose(result, yearly(rain()))


def test_bins_that_each_block_chooses_for_itself_are_refused():
    with pytest.raises(bw.BadInput, match="overlap.*edges"):
        bw.apply(lambda cells: cells.groupby_bins(cells, 4).sum(), rain(), combine="nansum", blocks={"time": 5},
                 processes=2)
