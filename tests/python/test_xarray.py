"""Lazily opened variables in, Zarr out."""

import os
import shutil

import dask.array
import netCDF4
import numpy as np
import pytest
import xarray as xr

import blockwork as bw


@pytest.fixture
def ocean():
    heat = np.random.default_rng(3).random((3, 50, 70)).round(2)
    heat[:, :5, :9] = np.nan
    coordinates = {"time": np.arange("2020-01-01", "2020-01-04", dtype="M8[D]").astype("M8[ns]"),
                   "lat": np.linspace(-60, 60, 50), "lon": np.arange(70.)}
    return xr.DataArray(heat, coordinates, name="heat")


def doubling(heat, output, **grid):
    job = bw.Job(heat.shape, ghost=(0, 1, 1), **grid)
    job.load(heat)
    job.swap_ghosts()
    job.write_zarr(output, like=heat, double=lambda tile: 2 * tile,
                   warm=lambda tile: tile[job.grid.interior] > 0.5)
    return job


def check(output, heat):
    with xr.open_zarr(output, consolidated=False) as written:
        xr.testing.assert_equal(written["double"], 2 * heat)
        xr.testing.assert_equal(written["warm"], heat > 0.5)


@pytest.mark.parametrize("chunks", [None, {"time": 3}])
@pytest.mark.parametrize("kind", ["NETCDF4", "NETCDF3_CLASSIC", "zarr"])
def test_a_lazy_variable_is_read_again_after_a_kill(run, tmp_path, ocean, kind, chunks):
    path = tmp_path / ("input.zarr" if kind == "zarr" else "input.nc")
    if kind == "zarr":
        ocean.to_zarr(path, consolidated=False)
    else:
        packed = {"dtype": "int16", "scale_factor": 0.01, "_FillValue": -1}
        ocean.to_netcdf(path, format=kind, encoding={"heat": packed})
    options = {"engine": "zarr", "consolidated": False} if kind == "zarr" else {}
    with xr.open_dataset(path, chunks=chunks, **options) as dataset:
        heat = dataset["heat"]
        heat[0, 0].load()  # the library's handles and threads are now in use in this process
        result = run(doubling(heat, tmp_path / "out.zarr", blocks=(3, 4, 6)),
                     machines=3, kill="m1@2")
        assert result.recoveries >= 1 and not heat.variable._in_memory
        check(tmp_path / "out.zarr", heat)
    assert [entry.name for entry in [*tmp_path.glob("out*"), *tmp_path.glob(".block*")]] == ["out.zarr"]


@pytest.mark.parametrize("grid", [
    {"blocks": (1, 1, 1)},
    {"blocks": (2, 11, 3)},  # ten chunks of five rows cover the eleven blocks
    {"blocks": (1, 3, 2), "boundaries": ([], [1, 48], [69])},
])
def test_any_decomposition_can_be_written(run, tmp_path, ocean, grid):
    run(doubling(ocean, tmp_path / "out.zarr", **grid))
    check(tmp_path / "out.zarr", ocean)


def test_a_failed_job_leaves_the_earlier_output_and_nothing_that_opens(run, tmp_path, ocean):
    output = tmp_path / "out.zarr"
    run(doubling(ocean, output, blocks=(1, 2, 2)))
    failing = doubling(-ocean, output, blocks=(1, 2, 2))
    failing.each(lambda tile: 1 / 0)
    with pytest.raises(bw.JobFailed):
        run(failing)
    check(output, ocean)
    for temporary in tmp_path.glob(".blockwork-*"):
        with pytest.raises(FileNotFoundError):
            xr.open_zarr(temporary, consolidated=False)

    run(doubling(ocean + 1, output, blocks=(3, 1, 2)))
    check(output, ocean + 1)


def test_no_chunk_is_kept_only_beside_the_output(run, tmp_path, ocean):
    def look_for_chunks(tile):
        assert not list(tmp_path.glob(".blockwork-*staged/pieces-*"))

    job = doubling(ocean, tmp_path / "out.zarr", blocks=(1, 2, 2))
    job.each(look_for_chunks)
    run(job)
    check(tmp_path / "out.zarr", ocean)


def test_masked_cells_are_written_as_nan(run, tmp_path):
    job = bw.Job(cells=4, blocks=2)
    job.load(np.arange(4.))
    job.write_zarr(tmp_path / "out.zarr", heat=lambda tile: np.ma.masked_equal(tile, 1))
    run(job)
    with xr.open_zarr(tmp_path / "out.zarr", consolidated=False) as written:
        np.testing.assert_equal(written["heat"].values, [0, np.nan, 2, 3])


def test_the_mask_of_a_dask_array_is_read_as_nan(run):
    job = bw.Job(cells=4, blocks=2)
    job.load(dask.array.ma.masked_equal(dask.array.arange(4.), 1))
    cells = job.merge(list, list.__add__)
    np.testing.assert_equal(run(job).get(cells), [0, np.nan, 2, 3])


def test_fields_that_could_not_all_be_written_are_refused_before_the_run(tmp_path, ocean):
    job = doubling(ocean, tmp_path / "out.zarr")
    with pytest.raises(bw.BadInput, match="in one call"):
        job.write_zarr(tmp_path / "out.zarr", more=np.negative)
    with pytest.raises(bw.BadInput, match="lat is a coordinate"):
        job.write_zarr(tmp_path / "other.zarr", like=ocean, lat=np.negative)


def test_the_output_of_other_input_is_not_taken_for_this_jobs(run, tmp_path):
    def lose_the_temporaries(tile):
        for temporary in tmp_path.glob(".blockwork-*"):
            shutil.rmtree(temporary)

    def copying(cells):
        np.save(tmp_path / "input.npy", np.arange(cells))
        job = bw.Job(cells=4, blocks=1)
        job.load(lambda block: np.load(tmp_path / "input.npy")[-4:], rereadable=tmp_path / "input.npy")
        job.write_zarr(tmp_path / "out.zarr", heat=np.asarray)
        return job

    run(copying(4))
    job = copying(5)
    job.each(lose_the_temporaries)
    run(job)  # from the replicas
    assert xr.open_zarr(tmp_path / "out.zarr")["heat"].values.tolist() == [1, 2, 3, 4]


def test_a_store_that_is_not_a_jobs_output_is_never_replaced(run, tmp_path, ocean):
    ocean.to_zarr(tmp_path / "precious.zarr", consolidated=False)
    with pytest.raises(bw.BadInput, match="not an earlier job's output"):
        run(doubling(ocean, tmp_path / "precious.zarr"))


@pytest.mark.parametrize("changed, opening", [
    ("day0.nc", lambda: xr.open_dataset("day0.nc")),
    ("day2.nc", lambda: xr.open_mfdataset("day*.nc")),
    ("all.zarr/heat/c/0/0/0", lambda: xr.open_zarr("all.zarr", consolidated=False)),
    ("all.zarr/heat/c/0/0/0", lambda: xr.open_zarr("all.zarr", consolidated=False, chunks=None)),
])
def test_input_that_changes_under_the_job_is_noticed(run, tmp_path, monkeypatch, ocean, changed,
                                                     opening):
    monkeypatch.chdir(tmp_path)
    ocean.to_zarr("all.zarr", consolidated=False)
    for day in range(3):
        ocean[day:day + 1].to_netcdf(f"day{day}.nc")
    with opening() as dataset:
        job = bw.Job(blocks=1)
        job.load(lambda block: os.utime(changed, (0, 0)), rereadable=dataset["heat"][:, 1:])
        with pytest.raises((bw.BadInput, bw.JobFailed), match="changed"):
            run(job)


@pytest.mark.parametrize("name, opening", [
    ("heat.nc", lambda: netCDF4.Dataset("heat.nc")["heat"]),
    ("heat.nc", lambda: netCDF4.MFDataset(["heat.nc"])["heat"]),
    ("heat.npy", lambda: np.load("heat.npy", mmap_mode="r")),
    ("heat.npy", lambda: xr.DataArray(np.load("heat.npy", mmap_mode="r")[1:])),
])
def test_the_file_behind_other_kinds_of_array_is_watched(run, tmp_path, monkeypatch, ocean, name, opening):
    monkeypatch.chdir(tmp_path)
    ocean.to_netcdf("heat.nc", format="NETCDF4_CLASSIC", unlimited_dims=["time"])
    np.save("heat.npy", ocean)
    job = bw.Job(blocks=1)
    job.load(lambda block: os.utime(name, (0, 0)), rereadable=opening())
    with pytest.raises((bw.BadInput, bw.JobFailed), match="changed"):
        run(job)


def doubled(cells):
    cells *= 2
    return cells


def in_tasks(func, *fields):
    return xr.apply_ufunc(func, *fields, dask="parallelized", output_dtypes=[float], keep_attrs=True)


def less_twice_the_mean(field):
    return in_tasks(lambda cells, mean: cells - doubled(mean), field, field.mean("time"))


def delayed_halves(path, delay=lambda half: dask.delayed(doubled)(half)):
    field = xr.load_dataarray(path)
    return field.copy(data=dask.array.concatenate([dask.array.from_delayed(delay(half.copy()), half.shape, float)
                                                   for half in np.split(field.values, 2, axis=2)], axis=2))


def cached(path):
    field = xr.open_dataarray(path)
    field.values
    return field


@pytest.mark.parametrize("derive", [
    lambda path: in_tasks(doubled, xr.load_dataarray(path).chunk(lon=35)),
    lambda path: in_tasks(doubled, xr.open_dataarray(path, chunks={"lon": 35}).persist(scheduler="synchronous")),
    lambda path: in_tasks(doubled, cached(path).chunk(lon=35)),
    lambda path: dask.optimize(in_tasks(doubled, xr.load_dataarray(path).chunk(lon=35)))[0], delayed_halves,
    lambda path: less_twice_the_mean(xr.open_dataarray(path, chunks={"lon": 35}))])
@pytest.mark.parametrize("is_bare", [False, True])
def test_a_task_that_changes_its_argument_does_so_once(run, ocean, tmp_path, derive, is_bare):
    xr.concat([ocean] * 4, "time").to_netcdf(path := tmp_path / "heat.nc")
    field = derive(path).data if is_bare else derive(path)
    job = bw.Job(field.shape, blocks=(3, 1, 2))
    job.load(field)
    total = job.merge(lambda cells: np.nansum(cells), np.add)
    assert run(job, machines=1, processes=1).get(total) == pytest.approx(np.nansum(derive(path).values))


def test_so_does_one_that_changes_an_array_which_its_function_holds(run, ocean, tmp_path):
    def derive(path):
        return delayed_halves(path, lambda half: dask.delayed(lambda: doubled(half))())

    test_a_task_that_changes_its_argument_does_so_once(run, ocean, tmp_path, derive, is_bare=False)


def test_so_does_one_under_the_census(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    y, x = np.mgrid[:30, :40] / 3
    axes = {name: (name, np.arange(length), {"units": "km"}) for name, length in (("y", 30), ("x", 40))}
    flow = xr.Dataset({"u": (("y", "x"), np.sin(x) * np.cos(y)), "v": (("y", "x"), -np.cos(x) * np.sin(y))}, axes)
    expected = bw.census(2 * flow, processes=2)
    assert len(expected) > 0 and bw.census(in_tasks(doubled, flow.chunk(x=20)), processes=2).equals(expected)


def test_a_variable_that_the_netcdf_library_misreads_is_refused(tmp_path):
    with netCDF4.Dataset(tmp_path / "short.nc", "w") as file:
        for name in "time", "x":
            file.createDimension(name, None)
        for name, records in ("whole", 4), ("short", 1):
            file.createVariable(name, "f4", ("time", "x"), fill_value=9)[:records, :3] = np.ones((records, 3))
        file.createVariable("unwritten", "f4", ("time", "x"), fill_value=9)

    def count(name, engine):
        with xr.open_dataset(tmp_path / "short.nc", engine=engine) as dataset:
            return bw.reduce(dataset[name], "count", processes=1, dir=tmp_path / f"{name}-{engine}")

    with pytest.raises(bw.BadInput, match="stops short.*h5netcdf"):
        count("short", "netcdf4")
    assert [count("short", "h5netcdf"), count("whole", "netcdf4"), count("unwritten", "netcdf4")] == [3, 12, 0]


class NeverCopiedWhole(np.ndarray):
    def copy(self, order="C"):
        assert self.ndim < 4 or self.shape[1] < 8
        return np.array(self)


def levels_of_chunks(cells):
    array = dask.array.from_array(cells[:, None].repeat(8, 1), chunks=-1)
    chunks = {(array.name, 0, 0, 0, 0): array.compute().view(NeverCopiedWhole)}
    return dask.array.Array(chunks, array.name, array.chunks, meta=array._meta)[:, 0]


def parts_of_an_argument(cells):
    parts = [dask.delayed(lambda whole, i: whole[i])(cells, i) for i in range(len(cells))]
    return dask.array.stack([dask.array.from_delayed(part, cells.shape[1:], float) for part in parts])


def doubled_unless_it_holds_more(cells):
    assert not isinstance(cells.base, np.ndarray) or cells.base.nbytes == cells.nbytes
    return doubled(cells)


@pytest.mark.parametrize("derive", [levels_of_chunks, parts_of_an_argument])
def test_a_small_part_does_not_keep_a_large_copy_in_memory(run, ocean, derive):
    field = derive(ocean.values.copy()).map_blocks(doubled_unless_it_holds_more, meta=np.empty((0, 0, 0)))
    job = bw.Job(field.shape, blocks=(1, 1, 2))
    job.load(field)
    total = job.merge(lambda cells: np.nansum(cells), np.add)
    assert run(job, machines=1, processes=1).get(total) == pytest.approx(2 * np.nansum(ocean))
