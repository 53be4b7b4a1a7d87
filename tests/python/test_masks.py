"""Every way in for an array keeps its mask and its integers, or refuses it."""

import contextlib
import threading
import time

import dask.array
import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr

import blockwork as bw

TIMES = 1_700_000_000_000_000_001 + 2 * np.arange(4)
LAND = [False, True, False, False]


@pytest.fixture(autouse=True)
def in_scratch(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def in_netcdf4(cells):
    with netCDF4.Dataset("in.nc", "w") as file:
        file.createDimension("x", len(cells))
        file.createVariable("cells", cells.dtype, "x", fill_value=-999)[:] = cells
    return netCDF4.Dataset("in.nc")["cells"]


def through_a_job(declare):
    def highest(source):
        job = bw.Job(cells=4, blocks=2)
        job.load(lambda block: dask.compute(source[block.bounds])[0])
        read = declare(job, source)
        return read(job.run(processes=1))

    return highest


@through_a_job
def by_block_read(job, source):
    cells = job.gather(lambda state, block: block.read(source))
    return lambda result: np.nanmax(result.get(cells))


@through_a_job
def by_a_step(job, source):
    top = job.top(source, 1)
    return lambda result: result.get(top).value[0]


@through_a_job
def by_a_table(job, source):
    kind = "i8" if source.dtype == np.int64 else "f8"
    job.write_table(bw.Table("out.csv", {"cell": kind, "one": "i1"}), lambda own: {"cell": own, "one": [1, 1]})
    return lambda result: pd.read_csv("out.csv").cell.max()


@through_a_job
def by_a_field(job, source):
    job.write_field("out.nc", cells=lambda own: own)
    return lambda result: xr.load_dataset("out.nc").cells.max()


def by_a_call(source):
    return bw.reduce(source, "max", processes=1)


ENTRIES = pytest.mark.parametrize("highest", [by_block_read, by_a_step, by_a_table, by_a_field, by_a_call],
                                  ids=["read", "step", "table", "field", "call"])
HOLDERS = pytest.mark.parametrize("hold", [np.ma.asarray, in_netcdf4, lambda cells: dask.array.from_array(cells, 2)],
                                  ids=["numpy", "netCDF4", "dask"])


@ENTRIES
@HOLDERS
@pytest.mark.parametrize("dtype", ["f4", "i2"])
def test_masked_cells_do_not_count(highest, hold, dtype):
    assert highest(hold(np.ma.array([-3000, 7, -2000, -4000], dtype, mask=LAND))) == -2000


@ENTRIES
@HOLDERS
@pytest.mark.parametrize("mask", [False, LAND])
def test_large_integers_are_exact_or_refused(highest, hold, mask):
    try:
        assert int(highest(hold(np.ma.array(TIMES, mask=mask)))) == int(TIMES.max())
    except bw.BadInput as error:
        assert ".filled" in str(error) and (mask or highest in (by_a_step, by_a_call))


def test_the_top_of_a_state_keeps_its_large_integers():
    job = bw.Job(cells=4, blocks=2)
    job.load(TIMES)
    top = job.top(None, 2)
    assert job.run(processes=1).get(top).value.tolist() == TIMES[:1:-1].tolist()


@pytest.mark.parametrize("path", ["out.nc", "out.zarr"])
def test_a_field_of_small_and_large_masked_integers_is_exact_or_refused(path):
    cells = np.ma.array([1, 2, *TIMES[:2]])
    job = bw.Job(cells=4, blocks=2)
    job.load(lambda block: cells[block.bounds])
    job.write_field(path, cells=lambda own: own)
    with contextlib.suppress(bw.BadInput, bw.JobFailed):
        job.run(processes=2)
        assert xr.load_dataset(path).cells.values.tolist() == cells.tolist()


def test_a_packed_variable_of_netcdf4_has_the_type_that_it_unpacks_to():
    variable = in_netcdf4(np.arange(4, dtype="i2"))
    variable.group().close()
    with netCDF4.Dataset("in.nc", "a") as file:
        file["cells"].setncatts({"scale_factor": 1e-5, "add_offset": 1027.8})
    variable = netCDF4.Dataset("in.nc")["cells"]
    assert float(by_a_step(variable)) == variable[:].max()
    with pytest.raises(bw.BadInput, match="astype"):
        by_a_call(lazy := dask.array.from_array(variable, 2))
    assert by_a_call(lazy.astype("float64")) == variable[:].max()


def test_a_bare_variable_of_netcdf4_is_read_on_one_thread():
    threads = set()

    def noting(chunk):
        threads.add(threading.get_ident())
        time.sleep(0.01)  # so that a pool would start another thread
        return np.asarray(chunk)

    lazy = dask.array.from_array(in_netcdf4(np.arange(8.)), 1).map_blocks(noting, meta=np.empty(0))
    assert by_a_call(dask.array.zeros(4) + lazy.max()) == 7
    assert len(threads - {threading.get_ident()}) == 1


def test_doubles_are_rounded_to_the_float32_that_a_lazy_field_declares(tmp_path):
    cells = xr.DataArray(np.arange(4, dtype="f4"), dims="x").chunk(2)
    lazy = xr.apply_ufunc(lambda chunk: 1027 - chunk.astype(float) / 10, cells, dask="parallelized",
                          output_dtypes=["f4"])
    rounded = lazy.values.astype("f4")
    assert float(bw.reduce(lazy, "min", processes=1)) == float(rounded[3]) != lazy.values[3]
    assert bw.quantile(lazy, 0, processes=1) == float(rounded[3])
    copy = bw.map_overlap(lambda chunk: chunk, lazy, depth=0, output=tmp_path / "copy.nc", processes=1)
    np.testing.assert_array_equal(copy.values, rounded, strict=True)


@pytest.mark.parametrize("dtype", ["f4", "i2", "i8"])
def test_a_lazy_field_is_not_forced_into_a_declared_type_that_cannot_hold_it(dtype):
    cells = xr.DataArray(np.arange(4, dtype=dtype), dims="x").chunk(2)

    def declared_alike(func):
        return xr.apply_ufunc(lambda chunk: func(chunk.astype(float)), cells, dask="parallelized",
                              output_dtypes=[dtype])

    lazy = declared_alike(lambda chunk: chunk / (1e-40 if dtype == "f4" else 2))
    with pytest.raises(bw.BadInput, match="output_dtypes"):
        by_a_call(lazy)
    assert by_a_call(lazy.astype("float64")) == lazy.values.max()
    assert by_a_call(declared_alike(lambda chunk: chunk * 2)) == 6


@pytest.mark.parametrize("then", [lambda field: field, lambda field: (field - 1).astype("f4")], ids=["bare", "formula"])
def test_an_interpolation_has_the_doubles_that_xarray_computes_though_it_declares_floats(then):
    cells = xr.DataArray(np.float32([1, 2, 4, 8]), {"x": np.arange(4.)}).chunk(2)
    lazy = then(cells.interp(x=[0.1, 1.1, 2.1, 2.7]))
    assert lazy.dtype == np.float32
    assert by_a_call(lazy) == float(lazy.values.max())


@pytest.mark.parametrize("make", [
    lambda cells: cells.where(cells.interp(x=cells.x) > 0), lambda cells: cells.interp(x=cells.x, method="nearest"),
    lambda cells: cells.interp(x=cells.x).astype("f8").astype("f4")], ids=["mask", "nearest", "cast"])
def test_but_floats_are_compared_as_floats_though_their_graph_has_an_interpolation(make):
    lazy = make(xr.DataArray(np.float32([28.1, 28.1, 1, 29]), {"x": np.arange(4.)}).chunk(2))
    assert bw.label(lazy, above=28.1, processes=1).cells.sum() == (lazy.values > 28.1).sum() == 1


@pytest.mark.parametrize("then", [lambda cells: cells.shift(t=1), lambda cells: cells.pad(t=1)], ids=["shift", "pad"])
def test_an_interpolation_whose_first_chunk_is_of_floats_is_rounded_as_dask_does(then):
    cells = xr.DataArray(np.float32([[0.1, 0.7, 0.9]] * 3), {"t": range(3), "x": np.arange(3.)}).chunk(t=1)
    lazy = then(cells.interp(x=[0.3, 1.3]))
    assert by_a_call(lazy) == float(np.nanmax(lazy.values))


def masked_without_saying_so():
    cells = np.ma.masked_equal([[1, -999, 3, 4], [3, -999, 5, -999]], -999).astype("f4")
    return dask.array.stack([dask.array.from_delayed(dask.delayed(row), (4,), "f4") for row in cells])


@pytest.mark.parametrize("derive", [
    lambda field: field[0], lambda field: field.mean("time"), lambda field: field.max("time"),
    lambda field: field - field.mean("time"), lambda field: field[0].copy(data=dask.array.ma.filled(field.data, 9)[0])])
def test_a_mask_survives_what_is_computed_before_the_job(derive):
    lazy = derive(xr.DataArray(masked_without_saying_so(), dims=("time", "x")))
    for how in "count", "sum":
        assert bw.reduce(lazy, how, processes=1).item() == getattr(lazy.compute(), how)().item()


def test_and_an_untested_version_of_xarray(monkeypatch):
    monkeypatch.setattr("blockwork._reading._xarray.Files.view_of", lambda self, source: None)
    assert bw.reduce(xr.DataArray(masked_without_saying_so()), "count", processes=1).item() == 5


@pytest.mark.parametrize("setting", [{"scheduler": "synchronous"}, {"scheduler": "processes"}, {"num_workers": 1}])
def test_one_thread_computes_for_a_script_that_has_turned_off_those_of_dask(setting):
    threads = set()

    def noting(chunk):
        threads.add(threading.get_ident())
        time.sleep(0.01)  # so that a pool would start another thread
        return chunk

    lazy = dask.array.arange(8., chunks=1).map_blocks(noting, meta=np.empty(0))
    with dask.config.set(setting):
        assert by_a_call(dask.array.zeros(4) + lazy.max()) == 7
    assert len(threads) == 1
