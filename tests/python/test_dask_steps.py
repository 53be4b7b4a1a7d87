"""A step of Dask means what Dask would make of it: whatever its name, and whichever variables share it."""

import dask
import dask.array as da
import numpy as np
import pytest
import xarray as xr
from changing_input import in_a_folder_of_its_own  # noqa: F401

import blockwork as bw
from blockwork._reading._dask import ComputedByDask
from blockwork._reading._xarray import Files


def opened(shape=(4, 6, 6), **options):
    values = np.random.default_rng(0).uniform(5, 25, shape)
    values[:, 0, 1] = np.nan
    xr.Dataset({"sst": (("time", "j", "i"), values)}).to_netcdf("sst.nc")
    return xr.open_dataset("sst.nc", **options).sst


@pytest.mark.parametrize("name", ["transpose", "getitem", "concatenate", "rechunk-merge", "broadcast_to", "reshape",
                                  "mean_agg-aggregate", "_enforce_dtype"])
def test_a_function_with_the_name_of_one_of_dasks_steps_is_run(name):
    def doubled(cells):
        cells *= 2
        return cells

    doubled.__name__ = name
    sst = opened(chunks={"time": 1})
    for field in sst, sst.compute().chunk(time=4):
        twice = field.copy(data=field.data.map_blocks(doubled))
        xr.testing.assert_equal(bw.reduce(twice, "max", "time", blocks={"j": 3}, processes=1), 2 * sst.max("time"))


def test_a_transposition_within_each_chunk_is_run():
    sst = opened(chunks={"time": 1, "j": 3, "i": 3})
    for data in sst.data.map_blocks(np.transpose, (0, 2, 1)), sst.data.map_blocks(np.transpose, axes=(0, 2, 1)):
        np.testing.assert_array_equal(bw.compute(sst.copy(data=data), processes=1), data)


def test_each_of_dasks_own_rearrangements_is_translated():
    a = opened(chunks={"time": 3, "j": 4}).data
    for data in [a[1:, 2], a[::2, ::-1], a[None, :, 1:5], a[[3, 0, 1]], a[[2, 0], ::-1], da.concatenate([a, a[:1], a]),
                 a.rechunk((2, 6, 4)), a.transpose(2, 0, 1), da.broadcast_to(a[:1], (2, 5, 6, 6)),
                 (a - a[0])[::3, [1, 1]], a.blocks[::-1], da.roll(a, 2, 1), da.nanmean(a.reshape(4, 6, 3, 2), -1)]:
        (files := Files()).add([array := xr.DataArray(data)])
        assert not isinstance(view := files.view_of(array), ComputedByDask), data.name
        np.testing.assert_allclose(view.read([0] * data.ndim, data.shape), data, rtol=1e-15)


def mapped(function, field):
    return xr.apply_ufunc(function, field, dask="parallelized", output_dtypes=[float])


CALLS = {"compute": lambda data: bw.compute(data, processes=2),
         "apply": lambda data: bw.apply(lambda block: block, data, whole=list(data.dims), processes=2)}


@pytest.mark.parametrize("call", CALLS)
def test_a_task_that_changes_its_chunk_leaves_other_variables_alone(call):
    sst = opened((12, 8, 10))  # a smaller result would be computed before the job
    both = xr.Dataset({"sst": sst, "filled": mapped(lambda cells: np.nan_to_num(cells, copy=False), sst.chunk(time=2))})
    result, stored = CALLS[call](both), xr.load_dataarray("sst.nc")
    xr.testing.assert_equal(result, xr.Dataset({"sst": stored, "filled": stored.fillna(0)}))


def perturbed(cells):
    return cells + np.random.default_rng().normal(size=cells.shape)


@pytest.mark.parametrize("call", CALLS)
@pytest.mark.parametrize("is_delayed", [False, True])
def test_a_task_that_variables_share_runs_once(call, is_delayed):
    sst = opened((40, 200, 200), chunks={"time": 1})
    member = mapped(perturbed, sst)
    if is_delayed:
        member = sst.copy(data=da.from_delayed(dask.delayed(perturbed)(sst.values), sst.shape, float))
    result = CALLS[call](xr.Dataset({"celsius": member, "kelvin": member + 273.15, "section": member[:, 7]}))
    xr.testing.assert_equal(result.kelvin, result.celsius + 273.15)
    xr.testing.assert_equal(result.section, result.celsius[:, 7])


def test_an_anomaly_is_computed_although_a_step_of_its_climatology_gives_dicts():
    pytest.importorskip("flox")
    sst = xr.DataArray(np.random.default_rng(0).random((36, 20, 30)), dims=("time", "y", "x"), name="sst",
                       coords={"time": xr.date_range("2020", periods=36, freq="MS")}).chunk(time=12)
    anomaly = sst.groupby("time.month") - sst.groupby("time.month").mean()
    xr.testing.assert_allclose(bw.compute(anomaly, processes=2), anomaly.compute())


def test_a_chunk_that_is_larger_than_its_array_says_is_not_cut():
    def total(**stated):
        return bw.reduce(xr.DataArray(da.apply_along_axis(np.cumsum, 1, da.ones((4, 6), chunks=2), **stated)), "sum")

    with pytest.raises(bw.BadInput, match="the `shape` of apply_along_axis"):
        total()
    assert total(shape=(6,), dtype=float) == 84
