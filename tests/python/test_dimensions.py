"""Variables are matched by the names of their dimensions, also where the grid is square."""

import contextlib
import operator
import os

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr

import blockwork as bw

U = xr.DataArray(np.arange(64.0).reshape(8, 8), dims=("y", "x"), coords={"y": np.arange(8) * 10})
V = U.transpose().copy()


def total_of(job, value_of):
    return job.merge(lambda state, block: abs(value_of(state, block)).sum(), operator.add)


@pytest.fixture(params=["xarray", "dask", "netCDF4", "zarr2", "zarr3", "staggered"])
def transposed(request, tmp_path):
    if request.param == "netCDF4":
        V.to_dataset(name="v").to_netcdf(tmp_path / "v.nc")
        return netCDF4.Dataset(tmp_path / "v.nc")["v"]
    if request.param.startswith("zarr"):
        V.to_dataset(name="v").to_zarr(tmp_path / "v.zarr", zarr_format=int(request.param[-1]), consolidated=False)
        return zarr.open_group(tmp_path / "v.zarr", mode="r")["v"]
    return {"xarray": V, "dask": V.chunk(3), "staggered": V.rename(x="x_face")}[request.param]


@pytest.mark.parametrize("rereadable", [True, [U], xr.Dataset({"v": V, "u": U})], ids=["true", "u", "both"])
def test_a_transposed_variable_is_read_in_the_order_of_the_first(run, transposed, rereadable):
    job = bw.Job(U.shape, (2, 2))
    job.load(lambda block: (block.read(U), block.read(transposed)), rereadable=rereadable)
    error = total_of(job, lambda state, block: np.array(state) - U.values[block.bounds])
    assert run(job).get(error) == 0


def test_the_order_is_known_to_a_worker_that_has_only_restored_blocks(run):
    job = bw.Job(U.shape, (1, 1))
    job.load(lambda block: (block.read(U), os.getpid()))
    with job.repeat(4):
        job.each(lambda state: None)
    error = total_of(job, lambda state, block: state[0] - block.read(V))
    has_moved = job.merge(lambda state: state[1] != os.getpid(), operator.and_)
    result = run(job, machines=3, processes=1, commit=1, kill="m1@3")
    assert result.get(has_moved) and result.get(error) == 0


@pytest.mark.parametrize("grid", [dict(cells={"y": 6, "x": 8}), dict(cells=(6, 8), dims=("y", "x"))])
def test_a_job_may_name_its_axes_and_other_dimensions_come_last(run, grid):
    both = xr.concat([V, -V], "component").isel(y=slice(6))
    expected = both.transpose("y", "x", "component").values
    job = bw.Job(blocks=(2, 2), **grid)
    job.load(both)
    error = total_of(job, lambda state, block: state - expected[block.bounds])
    assert run(job).get(error) == 0


@pytest.mark.parametrize("other, complaint", [
    (U[::-1], "same y in different orders"), (V[:7], r"shape \(7, 8\) along \('x', 'y'\), but the grid \(8, 8\)")])
def test_a_variable_that_does_not_line_up_is_refused(run, other, complaint):
    job = bw.Job(U.shape, (2, 2))
    job.load(U)
    job.each(lambda state, block: block.read(other))
    with pytest.raises(bw.JobFailed, match=complaint):
        run(job)


@pytest.mark.parametrize("source", [U, lambda block: block.read(U)], ids=["array", "function"])
def test_output_has_the_right_names_though_its_model_is_transposed(run, tmp_path, source):
    job = bw.Job(U.shape, (2, 2))
    job.load(source)
    job.write_zarr(tmp_path / "out.zarr", like=V, u=lambda state: state)
    run(job)
    xr.testing.assert_equal(xr.open_zarr(tmp_path / "out.zarr", consolidated=False)["u"], U)


def test_a_field_may_take_the_block(run, tmp_path):
    job = bw.Job(cells=8, blocks=2, ghost=1)
    job.load(lambda block: {block.id: np.full(6, block.id)})
    job.swap_ghosts(lambda state, block: state[block.id])
    job.write_zarr(tmp_path / "out.zarr", right=lambda state, block: state[block.id][2:])
    run(job)
    assert xr.open_zarr(tmp_path / "out.zarr", consolidated=False)["right"].values.tolist() == [0] * 3 + [1] * 5


@pytest.mark.parametrize("periodic", ["lon", ["lon"], {"time": False, "lat": 0, "lon": True}])
def test_only_the_dimensions_that_periodic_names_wrap_around(run, tmp_path, periodic):
    sst = xr.DataArray(np.zeros((4, 4, 4)), dims=("time", "lat", "lon"))
    sst[0, 0, 0] = sst[3, 0, 0] = sst[0, 3, 0] = sst[0, 0, 3] = 1
    assert len(bw.label(sst, above=0, periodic=periodic, processes=1, dir=tmp_path / "call")) == 3
    for job in bw.Job(sst.sizes, blocks=(2, 2, 2), periodic=periodic), bw.Job.like(sst, periodic=periodic):
        job.load(sst)
        regions = job.label(None, above=0)
        assert len(run(job).get(regions)) == 3


@pytest.mark.parametrize("periodic", ["lat", ["no", "yes"], [0, 2], {"x": "no"}, {"lon": False}, True])
def test_periodic_is_refused_unless_it_is_flags_or_names(periodic):
    with pytest.raises(bw.BadInput, match="periodic"):
        bw.Job(U.sizes, blocks=(2, 2), periodic=periodic)


@pytest.mark.parametrize("change", [lambda lat: lat.astype("f4"), lambda lat: lat.round(3), lambda lat: lat])
@pytest.mark.parametrize("opened", [lambda path: bw.open(path, "sst"), lambda path: xr.open_dataset(path).sst])
def test_a_reversed_field_is_refused_however_its_coordinate_is_stored(run, tmp_path, change, opened):
    sst = xr.DataArray(np.arange(24.0), {"lat": -60 + np.arange(24) / 12}, name="sst")
    sst.to_netcdf(tmp_path / "model.nc")
    sst.assign_coords(lat=change(sst.lat.values))[::-1].to_netcdf(tmp_path / "observed.nc")
    model, observed = opened(tmp_path / "model.nc"), opened(tmp_path / "observed.nc")
    job = bw.Job.like(model, blocks={"lat": 2})
    job.load(lambda block: block.read(model) - block.read(observed))
    with pytest.raises((bw.BadInput, bw.JobFailed), match="same lat in different orders"):
        run(job)


@pytest.mark.parametrize("east, message", [(V, "name its axes"), (U[::-1], "same y in different orders")])
def test_workers_that_learn_different_things_fail_the_job(run, east, message):
    job = bw.Job(cells=(8, 8), blocks=(1, 2))
    job.load(lambda block: block.read(east if block.id else U), rereadable=True)
    job.merge(np.sum, operator.add)
    with pytest.raises(bw.BadInput, match=message):
        run(job, machines=1, processes=2)


@pytest.mark.parametrize("knows_names", [True, False])
def test_a_dataarray_in_a_state_is_matched_by_name(run, tmp_path, knows_names):
    job = bw.Job(cells=(8, 8), blocks=(2, 2), dims=U.dims if knows_names else ())
    job.load(lambda block: {"u": U[block.bounds].transpose()})
    job.write_field(tmp_path / "u.nc", like=U, u="u")
    sums = job.reduce("u", "sum", 0)
    result = run(job)
    np.testing.assert_array_equal(xr.load_dataset(tmp_path / "u.nc").u, U)
    np.testing.assert_array_equal(result.get(sums), U.sum("y"))


def test_so_is_one_that_the_function_of_map_overlap_returns(tmp_path):
    found = bw.map_overlap(lambda cells: xr.DataArray(cells, dims=U.dims).transpose(), U, depth=0, blocks={"y": 1},
                           output=tmp_path / "u.nc", processes=1, dir=tmp_path / "job")
    np.testing.assert_array_equal(found, U)


@pytest.mark.parametrize("make_job, load", [
    (lambda: bw.Job.like(U, blocks={"y": 2}), lambda block: U.values[block.bounds]),
    (lambda: bw.Job(cells=(8, 8), blocks=(2, 1), dims=U.dims), lambda block: block.read(U))], ids=["like", "read"])
@pytest.mark.parametrize("declare", [lambda job, y: job.label(None, above=9, measure={"y": y * 1.}),
                                     lambda job, y: job.reduce(None, "sum", ..., by=(y > 30).rename("north"))],
                         ids=["measure", "by"])
def test_a_reversed_measure_or_group_is_refused_also_if_a_callback_reads_the_field(run, make_job, load, declare):
    def run_with(y):
        job = make_job()
        job.load(load)
        declare(job, y)
        run(job)

    run_with(U.y)
    with pytest.raises((bw.BadInput, bw.JobFailed), match="same y in different orders"):
        run_with(U.y[::-1])


def test_groups_are_matched_to_the_coordinates_of_an_opened_variable(tmp_path):
    U.to_dataset(name="u").to_netcdf(tmp_path / "u.nc")
    opened, north = bw.open(tmp_path / "u.nc", "u"), (U.y > 30).rename("north")
    found = bw.reduce(opened, "max", ..., by=north, processes=1, dir=tmp_path / "job")
    assert found.values.tolist() == [31, 63]
    for other in north[::-1], north.assign_coords(y=U.y.values + 100):
        with pytest.raises(bw.BadInput, match="different coordinates along y"):
            bw.reduce(opened, "max", ..., by=other, processes=1, dir=tmp_path / "other")


@pytest.mark.parametrize("options", [{"blocks": {"x": 2}}, {"blocks": {"y": 2}},
                                     {"blocks": {"y": 4}, "windows": "y"}], ids=["whole", "divided", "windows"])
def test_a_tile_that_a_callback_has_sorted_is_written_under_its_own_coordinates(run, tmp_path, options):
    job = bw.Job.like(U, **options)
    job.load(lambda: None)
    with job.each_window() if "windows" in options else contextlib.nullcontext():
        job.write_field(tmp_path / "a.nc", like=U, u=lambda _, block: U[block.bounds].sortby("y", ascending=False))
    run(job)
    xr.testing.assert_equal(xr.load_dataset(tmp_path / "a.nc").u, U)


def test_and_a_step_finds_its_cells_where_they_belong(run):
    job = bw.Job.like(U, blocks={"x": 2})
    job.load(lambda block: U[block.bounds].sortby("y", ascending=False))
    regions = job.label(above=62)
    assert run(job).get(regions).first_y.tolist() == [7]


def job_that_has_sorted():
    job = bw.Job.like(U, blocks={"x": 2})
    job.load(lambda block: U[block.bounds].sortby("y", ascending=False))
    return job


def test_a_sorted_tile_receives_its_reduction_in_its_own_order(run):
    job = job_that_has_sorted()
    job.reduce(None, "mean", "x", receive=lambda tile, mean: tile - mean)
    spread = job.merge(lambda tile: float(abs(tile).max()), max)
    assert run(job).get(spread) == 3.5


@pytest.mark.parametrize("declare", [
    lambda job: job.label(above=62, receive_labels=lambda tile, labels: tile.where(labels >= 0)),
    lambda job: job.reduce(None, "mean", ..., by=(U.y > 30).rename("north"), receive=lambda tile, mean: None)])
def test_it_is_refused_by_other_steps_that_answer_its_block(run, declare):
    declare(job := job_that_has_sorted())
    with pytest.raises((bw.BadInput, bw.JobFailed), match="y in another order"):
        run(job)


@pytest.mark.parametrize("step", ["write_field", "top"])
@pytest.mark.parametrize("rows", [lambda along: np.arange(along.stop, along.start - 2, -1) % 8,
                                  lambda along: np.arange(7, -1, -1)[along]], ids=["ghosts", "of another block"])
def test_so_is_one_that_cannot_be_put_back(run, tmp_path, step, rows):
    job = bw.Job.like(U, blocks={"y": 2}, ghost={"y": 1}, periodic="y")
    job.load(lambda block: U.isel(y=rows(block.bounds[0])))
    job.top(None, 1) if step == "top" else job.write_field(tmp_path / "u.nc", like=U, u=lambda tile: tile)
    with pytest.raises((bw.BadInput, bw.JobFailed), match="y in another order"):
        run(job)


def test_ghosts_may_wrap_around_and_a_tile_may_have_other_labels(run, tmp_path):
    job = bw.Job.like(U, blocks={"y": 1, "x": 2}, ghost={"y": 1}, periodic="y")
    job.load(lambda block: U[:, block.bounds[1]].isel(y=np.arange(-1, 9) % 8))
    job.write_field(tmp_path / "u.nc", like=U, u=lambda tile: tile,
                    later=lambda tile: tile.assign_coords(y=tile.y + 10))
    median = job.quantile(lambda tile: tile[::-1], 0.5)
    assert run(job).get(median) == 31.5
    np.testing.assert_array_equal(xr.load_dataset(tmp_path / "u.nc").to_dataarray(), [U, U])


def test_a_sorted_tile_is_known_by_its_dates_in_a_models_calendar(run, tmp_path):
    dated = U.assign_coords(y=xr.date_range("2000", periods=8, calendar="noleap", use_cftime=True))
    dated.to_dataset(name="u").to_netcdf(tmp_path / "in.nc")
    opened = bw.open(tmp_path / "in.nc", "u")

    def written(make):
        job = bw.Job.like(opened, blocks={"y": 2})
        job.load(lambda block: make(block.bounds))
        job.write_field(tmp_path / "out.nc", like=opened, u=lambda tile: tile)
        run(job)
        return xr.load_dataset(tmp_path / "out.nc").u

    np.testing.assert_array_equal(written(lambda bounds: dated[bounds][::-1]), U)
    with pytest.raises((bw.BadInput, bw.JobFailed), match="y in another order"):
        written(lambda bounds: dated[::-1][bounds])


def test_a_tile_whose_dates_fall_between_seconds_is_put_back_or_refused(run, tmp_path):
    def written(apart, step):
        dated = U.assign_coords(y=xr.date_range("2000", periods=8, freq=apart))
        dated.to_dataset(name="u").to_netcdf(path := tmp_path / f"{apart}{step}.nc")
        opened = bw.open(path, "u")
        job = bw.Job.like(opened, blocks={"y": 2})
        job.load(lambda block: dated[block.bounds][::step])
        job.write_field(tmp_path / "out.nc", like=opened, u=lambda tile: tile)
        run(job)
        return xr.load_dataset(tmp_path / "out.nc").u

    np.testing.assert_array_equal(written("1500ms", -1), U)
    np.testing.assert_array_equal(written("250ms", 1), U)
    with pytest.raises((bw.BadInput, bw.JobFailed), match="y in another order"):
        written("250ms", -1)


def with_dates(seconds, path):
    """Returns U with these dates along y, as xarray has it and as `bw.open` does."""
    U.assign_coords(y=("y", seconds, {"units": "seconds since 2000-01-01"})).to_dataset(name="u").to_netcdf(path)
    return xr.load_dataset(path).u, bw.open(path, "u")


@pytest.mark.parametrize("seconds", [np.arange(8) * 1.5 - 30, np.arange(8)[::-1] / 4], ids=["early", "falling"])
def test_so_is_one_whose_dates_fall_or_precede_the_files_epoch(run, tmp_path, seconds):
    dated, opened = with_dates(seconds, tmp_path / "in.nc")
    job = bw.Job.like(opened, blocks={"y": 2})
    job.load(lambda block: dated[block.bounds][::-1])
    job.write_field(tmp_path / "out.nc", like=opened, u=lambda tile: tile)
    try:
        run(job)
    except (bw.BadInput, bw.JobFailed) as refusal:
        assert "y in another order" in str(refusal)
    else:
        np.testing.assert_array_equal(xr.load_dataset(tmp_path / "out.nc").u, U)


def test_dates_on_a_half_second_are_the_same_in_xarray(tmp_path):
    dated, opened = with_dates(np.arange(8) * 1.5, tmp_path / "in.nc")
    try:
        bw.reduce(opened, "sum", "y", by=(dated.isel(x=0) > 20).rename("late"), processes=1, dir=tmp_path / "job")
    except bw.BadInput as refusal:
        assert "different coordinates" not in str(refusal)
        raise


@pytest.mark.parametrize("seconds", [np.arange(8) * 1.5 - 30, np.arange(8)[::-1] / 4, np.arange(8)[::-1] / 32,
                                     np.array([1, 0, 3, 2, 9, 8, 5, 4]) / 32, np.arange(8) * 86400.001],
                         ids=["early", "falling", "falling within a second", "shuffled", "daily"])
def test_a_tile_with_such_dates_in_the_files_order_is_written(run, tmp_path, seconds):
    dated, opened = with_dates(seconds, tmp_path / "in.nc")
    job = bw.Job.like(opened, blocks={"y": 2})
    job.load(lambda block: dated[block.bounds])
    job.write_field(tmp_path / "out.nc", like=opened, u=lambda tile: tile)
    run(job)
    np.testing.assert_array_equal(xr.load_dataset(tmp_path / "out.nc").u, U)
