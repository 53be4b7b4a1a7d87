"""bw.label and Job.label against SciPy. tests/unit/labelling_test.cpp tries many more grids in one process."""

import itertools
import sys
from types import SimpleNamespace

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from labelling_reference import assert_same, expected
from scipy import ndimage

import blockwork as bw

DIMS = "time", "depth", "lat", "lon"


@pytest.fixture
def label(tmp_path):
    numbers = itertools.count()

    def label(*arguments, **keywords):
        return bw.label(*arguments, **(dict(machines=2, processes=2, dir=tmp_path / f"job{next(numbers)}") | keywords))

    return label


def blobs(shape, seed=0, size=1.5):
    values = ndimage.gaussian_filter(np.random.default_rng(seed).normal(size=shape), size, mode="wrap")
    return xr.DataArray((values / values.std()).astype("f4"), dims=("time", "lat", "lon")[-len(shape):], name="sst")


def random_case(random):
    rank = random.integers(1, 5)
    dims = tuple(map(str, random.permutation(DIMS)[:rank]))
    shape = random.integers(1, [3000, 150, 30, 12][rank - 1], rank)
    values = ndimage.uniform_filter(random.uniform(0, 100, shape), random.integers(1, 4))
    values = values.astype(random.choice(["f4", "f8", "f2", "i1", "u1", "i2", "i4", "u4", "i8", "u8", ">f4"]))
    if values.dtype.kind == "f":
        values[random.random(shape) < 0.1] = np.nan
    field = xr.DataArray(values, dims=dims, coords={dims[-1]: 0.5 * np.arange(shape[-1])})
    track = dims[random.integers(rank)] if random.random() < 0.5 else None
    along_some = tuple(reversed([dim for dim in dims if random.random() < 0.7]))
    other = xr.DataArray(random.choice([1.5, -2, 7, np.nan], [field.sizes[dim] for dim in along_some]), dims=along_some)
    return field, dict(
        above=[None, 50, 55.5, 62.3][random.integers(4)], below=[None, None, 70, 80.5][random.integers(4)],
        periodic=[dim for dim in dims if dim != track and random.random() < 0.4], track=track,
        connectivity=int(random.integers(1, rank + 1)), min_cells=int(random.choice([1, 1, 2, 5])),
        measure={"other": other} if random.random() < 0.6 else {})


@pytest.mark.parametrize("seed", range(40))
def test_random_shapes_types_blocks_and_seams(label, tmp_path, seed):
    random = np.random.default_rng(seed)
    field, how = random_case(random)
    blocks = {dim: int(random.integers(1, min(size, 6) + 1)) for dim, size in field.sizes.items()}
    output = tmp_path / random.choice(["labels.nc", "labels.zarr"])
    table, ids = expected(field, **how)
    assert_same(label(field, **how, blocks=blocks if seed % 5 else None, output=output), table)
    with xr.open_dataset(output) as written:
        xr.testing.assert_equal(written.label, field.copy(data=ids))
        assert written.label.dtype == np.int64


def worst_case(name, rows=96, columns=130):
    y, x = np.ogrid[:rows, :columns]
    return xr.DataArray(1.0 * {
        "winding": (y % 2 == 0) | (x == y % 4 // 2 * (columns - 1)), "checkerboard": (y + x) % 2,
        "plateau": 1 + 0 * (y + x), "nothing": 0 * (y + x), "absent": np.nan * (y + x),
        "noise": np.random.default_rng(1).random((rows, columns)) < 0.593}[name], dims=("lat", "lon"))


@pytest.mark.parametrize("how", [{}, dict(connectivity=2, periodic=["lat", "lon"]), dict(track="lat")], ids=str)
@pytest.mark.parametrize("name", ["winding", "checkerboard", "plateau", "nothing", "absent", "noise"])
def test_the_worst_cases(label, name, how):
    field = worst_case(name)
    assert_same(label(field, above=0.5, blocks={"lat": 12, "lon": 9}, **how), expected(field, above=0.5, **how)[0])


@pytest.mark.parametrize("name", ["winding", "noise"])
def test_65536_blocks(label, name):
    field = worst_case(name, 512, 768)
    assert_same(label(field, above=0.5, blocks={"lat": 256, "lon": 256}), expected(field, above=0.5)[0])


@pytest.mark.parametrize("values, above, below", [
    (np.float32([0.1, 0, 0.2, 0, 0.3]), 0.1, 0.3), (np.float32([0.1, 0, 0.7]), np.float64(0.1), np.float64(0.7)),
    (np.float16([0.1, 0, 0.3, 0, 0.2]), 0.1, 0.3), (np.int16([3, 0, 5]), 2.99999999, 5.00000001),
    (2 ** 62 + np.int64([1, 0, 2, 0, 3]), 2 ** 62 + 1, 2 ** 62 + 3), (np.uint64([0, 2 ** 64 - 1, 7]), -1, None),
    (np.float64([np.inf, np.nan, -np.inf, np.nan, 1]), None, None), (np.int64([-2 ** 63, 5]), None, -2 ** 63),
    (np.float64([np.inf, np.nan, -np.inf, np.nan, 1]), -np.inf, np.inf)])
def test_bounds_compare_as_in_numpy(label, values, above, below):
    field = xr.DataArray(values, dims="x")
    assert_same(label(field, above, below), expected(field, above, below)[0])


def test_a_mask_needs_no_bounds(label):
    field = blobs((40, 50))
    assert list(label(field > 1).id) == list(expected(field, above=1)[0].id)


@pytest.mark.parametrize("name", ["sst.nc", "sst.zarr"])
def test_a_lazy_expression_of_sliced_files(label, tmp_path, name):
    sst = blobs((14, 40, 60)).assign_coords(time=pd.date_range("2001-01-01", periods=14)).assign_attrs(units="K")
    sst.to_netcdf(tmp_path / name, encoding={"sst": dict(zlib=True, chunksizes=(3, 40, 25))}) if name.endswith(
        ".nc") else sst.chunk(time=3, lon=25).to_zarr(tmp_path / name)
    lazy = xr.open_dataset(tmp_path / name, chunks={}).sst.isel(time=slice(1, 12))
    how = dict(above=1, periodic="lon", track="time", measure={"sst": lazy})
    table, ids = expected(lazy ** 2, **how)
    assert_same(label(lazy ** 2, **how, output=tmp_path / "labels.zarr"), table)
    xr.testing.assert_equal(xr.open_dataset(tmp_path / "labels.zarr").label, lazy.copy(data=ids))
    assert table.track.nunique() < len(table)


@pytest.mark.parametrize("track, rounds", [(None, range(1, 7)), ("time", range(1, 13, 2)), ("lat", range(1, 13, 2))],
                         ids=["tree", "tracks", "tracks that do not slide"])
def test_a_death_changes_no_bit(tmp_path, track, rounds):
    field = blobs((24, 30, 40))
    how = dict(above=0.3, periodic="lon", connectivity=2, track=track)
    table, ids = expected(field, **how)
    blocks = {"time": 12, "lat": 2, "lon": 3}
    undisturbed = bw.label(field, **how, blocks=blocks, processes=1, dir=tmp_path / "alone")
    assert_same(undisturbed, table)
    for round in rounds:
        folder, victim = tmp_path / f"job{round}", f"m{round % 3}"
        found = bw.label(field, **how, blocks=blocks, output=tmp_path / f"{round}.nc", machines=3, processes=2,
                         kill=f"{victim}@{round}", commit="every" if round % 4 < 2 else "auto", dir=folder)
        assert not (folder / victim).exists()
        pd.testing.assert_frame_equal(found, undisturbed, check_exact=True)
        np.testing.assert_array_equal(xr.load_dataset(tmp_path / f"{round}.nc").label, ids)


LARGE = """
    import dask.array, numpy as np, xarray as xr, blockwork as bw
    track, = bw.arguments()
    row = xr.DataArray((np.arange(1024) % 4 < 2).astype("f4"), dims="lon")
    field = xr.DataArray(dask.array.ones((128, 1024, 1), "f4", chunks=(1, -1, 1))[..., 0], dims=("time", "lat")) * row
    if track == "time":
        regions = bw.label(field, above=0, track="time")
        assert (regions.cells == 2048).all() and list(regions.track) == 128 * list(range(0, 1024, 4))
    else:
        regions = bw.label(field, above=0, output="labels.zarr", blocks={"time": 16, "lat": 16})
        assert (regions.cells == 128 * 2048).all() and list(regions.id) == list(range(0, 1024, 4))
        assert (xr.open_dataset("labels.zarr").label[77, 5] == np.where(row, np.arange(1024) // 4 * 4, -1)).all()
"""


@pytest.mark.parametrize("track", ["time", "none"])
def test_an_input_larger_than_memory(jobs, script, track):
    """It has 512 MB of cells, and as much again in runs, which only the labels need to the end."""
    job = jobs.start(script(LARGE), track, "--processes 2 --memory 450M", program=sys.executable)
    assert (job.outcome().get("spilled_bytes", 0) > 0) == (track == "none")


@pytest.mark.parametrize("how, complaint", [
    (dict(track="day"), "`track` names 'day'.*time, lat, lon"), (dict(periodic="x"), "`periodic` names 'x'"),
    (dict(track="time", periodic="time"), "cannot be periodic"), (dict(connectivity=0), "`connectivity`"),
    (dict(min_cells=2.5), "`min_cells`"), (dict(above="warm"), "`above` must be a number"),
    (dict(below=np.nan), "`below` must be a number"), (dict(above=blobs((4, 5))), "threshold that varies"),
    (dict(measure={"u": xr.DataArray(np.ones(4), dims="lat_u")}), "have different dimensions"),
    (dict(measure=[blobs((4, 5))]), "maps names to fields"), (dict(output="labels.csv"), "ends in .zarr or .nc"),
    (dict(measure={"salt": blobs((4, 6))}), r"measure\['salt'\] has 6 cells along lon")])
def test_mistakes_are_refused_before_the_work(tmp_path, how, complaint):
    with pytest.raises(bw.BadInput, match=complaint):
        bw.label(blobs((3, 4, 5)), **how, dir=tmp_path / "job")
    assert not (tmp_path / "job").exists()


def test_a_step_between_the_analysts_own(run, tmp_path):
    """It labels an array with ghosts in the state, and the next step uses the labels."""
    field = blobs((50, 70))
    job = bw.Job.like(field, blocks={"lat": 3, "lon": 4}, ghost=1, periodic="lon")
    job.load(lambda block: SimpleNamespace(squared=block.read(field) ** 2), rereadable=field)
    regions = job.label("squared", above=1, measure={"sst": field}, output=tmp_path / "labels.nc",
                        receive_labels=lambda tile, labels: setattr(tile, "labels", labels))
    largest = job.merge(lambda tile: tile.labels.max(), max)
    result = run(job, machines=3, kill="m1@2")
    table, ids = expected(field ** 2, above=1, periodic="lon", measure={"sst": field})
    assert_same(result.get(regions), table)
    assert result.get(largest) == ids.max() and result.recoveries >= 1
    np.testing.assert_array_equal(xr.load_dataset(tmp_path / "labels.nc").label, ids)


def test_a_step_in_windows_writes_its_rows_as_it_goes(run, tmp_path):
    field = blobs((23, 20, 30))
    job = bw.Job(field.sizes, blocks=(8, 2, 2), windows=bw.Windows("time", 3))
    job.load(lambda: {}, rereadable=True)
    with pytest.raises(bw.BadInput, match="each_window"):
        job.label(field, above=1, track="time")
    rows = bw.Table(tmp_path / "rows.csv", {"id": "i8", "track": "i8"})
    with job.each_window():
        job.label(field, above=1, track="time", receive_regions=lambda state, regions: regions[["id", "track"]])
        job.write_table(rows, lambda regions: regions)
    run(job)
    assert_same(pd.read_csv(tmp_path / "rows.csv"), expected(field, above=1, track="time")[0][["id", "track"]])


def test_a_step_in_a_loop_gives_its_last_answer(run):
    field = blobs((30, 40))
    job = bw.Job.like(field, blocks={"lat": 3, "lon": 2})
    job.load(field)
    with job.repeat(3):
        job.each(lambda cells: 2 * cells)
        regions = job.label(above=4)
    assert_same(run(job).get(regions), expected(8 * field, above=4)[0])


@pytest.mark.parametrize("scope", [lambda job: job.repeat(2), lambda job: job.when(lambda now: now.iteration != 2),
                                   lambda job: job.every(2)])
def test_labelling_must_run_once_in_each_window(scope):
    job = bw.Job(cells=(6, 8), blocks=(3, 2), dims=["time", "x"], windows=bw.Windows("time", 1))
    with pytest.raises(bw.BadInput, match="once in each"), job.each_window(), scope(job):
        job.label(None, above=0, track="time")


@pytest.mark.parametrize("dtype", ["f2", "f4", "f8", "i2"])
@pytest.mark.parametrize("bound", [0.1, np.float64(0.1), 0.3, np.float32(0.3), 2.99999999])
def test_a_bound_selects_the_cells_of_a_state_that_numpy_does(run, dtype, bound):
    cells = np.array([0, 0.1, 0.1, 0, 0.3, 0, 3, 3]).astype(dtype)
    job = bw.Job(cells=8, blocks=2)
    job.load(cells)
    above, below = job.label(None, above=bound), job.label(None, below=bound)
    result = run(job, machines=1, processes=1)
    assert [result.get(one).cells.sum() for one in (above, below)] == [(cells > bound).sum(), (cells < bound).sum()]


@pytest.mark.parametrize("first", [np.int64(2 ** 60), np.int64(-2 ** 63), np.uint64(2 ** 64 - 9)])
def test_the_extremes_of_large_integers_are_exact(tmp_path, first):
    cells = first + np.array([3, 1, 5, 2], first.dtype)
    regions = bw.label(xr.DataArray(cells), above=first, blocks={"dim_0": 2}, processes=1, dir=tmp_path / "job")
    assert [regions["min"].tolist(), regions["max"].tolist()] == [[int(cells.min())], [int(cells.max())]]
