"""Tables and fields from Python, as pandas and xarray read them with no special argument."""

import contextlib
import warnings

import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

import blockwork as bw

COLUMNS = {"turn": "i2", "id": np.uint64, "speed": ("f4", {"units": "m/s"}), "mass": float, "odd": bool,
           "kind": ["warm", "cold, deep"]}


def opened(path):
    with warnings.catch_warnings():
        warnings.simplefilter("error")
        with xr.open_dataset(path) as dataset:
            return dataset.load()


def rows_of(turn, block):
    """Most blocks have none."""
    ids = np.arange(block * 7 if (block + turn) % 3 == 0 else 0, dtype=np.uint64) + np.uint64(2**63)
    return pd.DataFrame({"turn": np.int16(turn), "id": ids, "speed": np.float32(np.arange(len(ids)) / 7),
                         "mass": np.where(ids % 5 == 0, np.nan, -1e-300 / 3), "odd": ids % 2 == 1,
                         "kind": np.where(ids % 3 == 0, "warm", "cold, deep")})


@pytest.mark.parametrize("name", ["out.csv", "out.nc", "out.zarr"])
def test_a_table_is_in_the_order_of_iterations_and_then_of_blocks(run, tmp_path, name):
    order = [3, 1, 4, 0, 5, 2]
    table = bw.Table(tmp_path / name, COLUMNS, "peak", attrs={"title": "peaks", "version": 3})
    job = bw.Job(blocks=6)
    job.order(order)
    job.load(lambda block: block.id, rereadable=True)
    with job.repeat(5):
        job.write_table(table, lambda id, block: rows_of(block.iteration, id))
        job.merge(lambda id: id, max)
    assert run(job, machines=3, kill="m1@5").recoveries >= 1

    expected = pd.concat([rows_of(turn, id) for turn in range(5) for id in order], ignore_index=True)
    assert table.row_count == len(expected)
    if name == "out.csv":
        written = pd.read_csv(tmp_path / name, dtype={"turn": "i2", "speed": "f4"})
    else:
        dataset = opened(tmp_path / name)
        assert dataset.attrs["title"] == "peaks" and dataset.attrs["version"] == 3
        assert dataset["speed"].attrs == {"units": "m/s"} and dataset["kind"].flag_meanings == "warm cold,_deep"
        written = dataset.to_dataframe().reset_index(drop=True)[list(COLUMNS)]
        written["kind"] = np.array(COLUMNS["kind"])[written["kind"]]
    pd.testing.assert_frame_equal(written, expected, rtol=1e-15, atol=0, check_dtype=False)
    assert list(written.dtypes)[:5] == list(expected.dtypes)[:5]


@pytest.mark.parametrize("name", ["out.nc", "out.zarr"])
def test_a_table_may_be_empty(run, tmp_path, name):
    job = bw.Job(blocks=2)
    job.load(lambda block: 0)
    job.write_table(bw.Table(tmp_path / name, COLUMNS), lambda state: None)
    run(job)
    assert opened(tmp_path / name).sizes == {"row": 0}


@pytest.mark.parametrize("rows, complaint", [
    ({"a": [1]}, "but the table has"),
    ({"a": [1, 2], "b": ["x"]}, "differ in length"),
    ({"a": [0.5], "b": ["x"]}, "would change its values"),
    ({"a": [300], "b": ["x"]}, "would change its values"),
    ({"a": [1], "b": ["z"]}, "not in its list"),
    ([(1, "x")], "not a list"),
])
def test_rows_that_do_not_fit_fail_the_job(run, tmp_path, rows, complaint):
    job = bw.Job(blocks=1)
    job.load(lambda block: 0)
    job.write_table(bw.Table(tmp_path / "out.csv", {"a": "i1", "b": ["x", "y"]}), lambda state: rows)
    with pytest.raises(bw.JobFailed, match=complaint):
        run(job, machines=1)
    assert not (tmp_path / "out.csv").exists()


def test_mistakes_in_a_table_are_refused_before_the_run(tmp_path):
    with pytest.raises(bw.BadInput, match="must end in"):
        bw.Table(tmp_path / "out.txt", {"a": int})
    with pytest.raises(bw.BadInput, match="cannot write"):
        bw.Table(tmp_path / "absent/out.zarr", {"a": int})
    with pytest.raises(bw.BadInput, match="cannot hold"):
        bw.Table(tmp_path / "out.csv", {"a": str})
    with pytest.raises(bw.BadInput, match="cannot name"):
        bw.Table(tmp_path / "out.nc", {"a/b": int})


@pytest.mark.parametrize("name", ["out.nc", "out.zarr"])
@pytest.mark.parametrize("calendar", ["standard", "noleap"])
def test_a_field_has_its_coordinates_and_attributes(run, tmp_path, name, calendar):
    values = np.random.default_rng(1).integers(-1, 9, (3, 2, 37, 53))
    like = xr.DataArray(values, dims=("time", "run", "j", "i"), coords={
        "time": xr.date_range("2001-02-27", periods=3, calendar=calendar), "run": ["a", "bé"], "depth": 5.5,
        "lon": (("i", "j"), np.arange(53.0 * 37).reshape(53, 37), {"units": "degrees_east"})})
    job = bw.Job(like.shape, (2, 1, 4, 5))
    job.load(like)
    job.write_field(tmp_path / name, like=like, attrs={"title": "t"}, big=lambda tile: tile.astype(">f4"),
                    label=(np.asarray, {"_FillValue": -1, "long_name": "label"}), positive=lambda tile: tile > 0,
                    real=(lambda tile: tile * 1.0, {"_FillValue": 8.0}))
    run(job)
    written = opened(tmp_path / name)
    assert written.attrs["title"] == "t" and written["lon"].units == "degrees_east"
    xr.testing.assert_equal(written["big"], like)
    xr.testing.assert_equal(written["positive"], like > 0)
    xr.testing.assert_equal(written["real"], like.where(like != 8))
    xr.testing.assert_equal(written["label"], like.where(like >= 0))
    assert written["label"].attrs == {"long_name": "label"} and written["label"].encoding["dtype"] == np.int64
    assert written["positive"].dtype == bool and written["big"].dtype == np.float32


def test_zarr_holds_types_that_netcdf_refuses(run, tmp_path):
    def writing(name):
        job = bw.Job(cells=6, blocks=2, dims=["x"])
        job.load(np.arange(6))
        job.write_field(tmp_path / name, half=np.float16, wave=lambda tile: tile * 1j)
        return job

    run(writing("out.zarr"))
    written = opened(tmp_path / "out.zarr")
    assert written["half"].dtype == np.float16 and written["wave"].dims == ("x",)
    np.testing.assert_array_equal(written["wave"], np.arange(6) * 1j)
    with pytest.raises(bw.BadInput, match="write Zarr"):
        run(writing("out.nc"))


def test_blocks_must_agree_about_a_fields_type(run, tmp_path):
    job = bw.Job(cells=6, blocks=2)
    job.load(lambda block: np.zeros(3, ["f4", "i4"][block.id]))
    job.write_field(tmp_path / "out.zarr", heat=np.asarray)
    with pytest.raises(bw.JobFailed, match="another type"):
        run(job)
    assert not (tmp_path / "out.zarr").exists()


@pytest.mark.parametrize("name", ["out.nc", "out.zarr"])
def test_a_field_is_written_window_by_window(run, tmp_path, name):
    sst = xr.DataArray(np.random.default_rng(1).random((23, 41, 12)), dims=("time", "lat", "lon"))
    job = bw.Job(sst.sizes, blocks=(7, 3, 3), windows=bw.Windows("time", 3, max_block_cells=3))
    job.load(lambda: {}, rereadable=sst)
    with pytest.raises(bw.BadInput, match="each_window"):
        job.write_field(tmp_path / name, sst="cells")
    with job.each_window():
        job.read(lambda state, block: state.update(cells=block.read(sst)))
        job.write_field(tmp_path / name, sst="cells")
    assert run(job, machines=3, kill="m1@2").recoveries >= 1
    xr.testing.assert_equal(opened(tmp_path / name)["sst"], sst)


def test_rows_that_compress_to_their_own_size_are_not_taken_for_plain_text(run, tmp_path):
    """The 46 bytes of these two rows are also 46 bytes long as zstd, which once reached the file."""
    ids = np.array([4444423474529154082, 4444423474529154083])
    job = bw.Job(blocks=1)
    job.load(lambda: 0, rereadable=True)
    job.write_table(bw.Table(tmp_path / "out.csv", {"turn": "i8", "id": "i8"}), lambda _: {"turn": [46, 46], "id": ids})
    run(job)
    assert (tmp_path / "out.csv").read_bytes() == b"turn,id\n46,%d\n46,%d\n" % tuple(ids)


@pytest.mark.parametrize("name", ["out.nc", "out.zarr"])
@pytest.mark.parametrize("period, written_in", [(None, list(range(7))), (3, [2, 5, 6])])
def test_a_field_in_a_loop_gets_a_dimension_for_it(run, tmp_path, name, period, written_in):
    """The blocks are uneven, so that they share chunks."""
    start = xr.DataArray(np.arange(37.0 * 23).reshape(37, 23), dims=("y", "x"), coords={"x": np.arange(23) / 2})
    job = bw.Job.like(start, blocks={"y": 5, "x": 3})
    job.load(start)
    with job.repeat(7):
        job.each(lambda tile: 2 * tile)
        with job.every(period) if period else contextlib.nullcontext():
            job.write_field(tmp_path / name, like=start, along="step", heat=lambda tile: tile)
    assert run(job, machines=3, kill="m1@2").recoveries > 0
    step = xr.DataArray(written_in, {"step": written_in})
    xr.testing.assert_equal(opened(tmp_path / name)["heat"], 2 ** (step + 1) * start)


def test_a_field_whose_length_is_unknown_is_refused(tmp_path):
    job = bw.Job(cells=6)
    with job.repeat(2), pytest.raises(bw.BadInput, match="give it `along`"):
        job.write_field(tmp_path / "out.nc", heat="heat")
    with job.repeat_while(lambda now: False), pytest.raises(bw.BadInput, match="inside repeat_while"):
        job.write_field(tmp_path / "out.nc", along="step", heat="heat")


def test_an_empty_word_keeps_its_rows_and_the_meanings_of_the_others(run, tmp_path):
    kinds, job = np.array(["warm", "", "cold", ""]), bw.Job(blocks=1)
    job.load(lambda: None)
    for name in "kinds.csv", "kinds.nc":
        job.write_table(bw.Table(tmp_path / name, {"kind": ["", "warm", "cold"]}), lambda _: {"kind": kinds})
    run(job)
    assert pd.read_csv(tmp_path / "kinds.csv").kind.fillna("").tolist() == kinds.tolist()
    assert xr.load_dataset(tmp_path / "kinds.nc").kind.flag_meanings.split() == ["_", "warm", "cold"]


def test_blocks_of_a_prime_length_do_not_give_chunks_of_one_cell(tmp_path):
    job = bw.Job({"x": (cells := 2 * 600_011)}, blocks=2)
    job.load(lambda block: np.arange(cells)[block.bounds])
    job.write_field(tmp_path / "out.nc", cell=np.asarray)
    job.run(processes=1)
    written = xr.load_dataset(tmp_path / "out.nc").cell
    assert written.encoding["chunksizes"][0] > 1000 and (written == np.arange(cells)).all()


def test_uneven_windows_that_would_give_them_are_refused(tmp_path):
    job = bw.Job({"x": 1_300_001}, blocks=12, windows=bw.Windows("x", 4))
    job.load(lambda: None)
    with pytest.raises(bw.BadInput, match="no common length"), job.each_window():
        job.write_field(tmp_path / "out.nc", cell=lambda _, block: np.ones(block.shape))


@pytest.mark.parametrize("ending", [".nc", ".zarr"])
@pytest.mark.parametrize("dtype", ["f4", "i2"])
def test_a_field_with_the_attributes_of_a_packed_variable_is_unpacked_once(tmp_path, run, ending, dtype):
    cells = 20 + np.arange(24.).reshape(4, 6) / 4
    cells[0, 0] = np.nan
    packing = dict(dtype="i2", scale_factor=0.25, add_offset=-5., _FillValue=21)
    attrs = {"units": "degC", "valid_range": np.int16([100, 200])}
    xr.Dataset({"sst": (("y", "x"), cells, attrs)}).to_netcdf(tmp_path / "packed.nc", encoding={"sst": packing})
    sst = bw.open(tmp_path / "packed.nc", "sst").astype(dtype)
    job = bw.Job.like(sst)
    job.load(sst)
    job.write_field(tmp_path / f"out{ending}", like=sst, sst=(lambda tile: tile, sst.attrs))
    run(job, machines=1)
    written = opened(tmp_path / f"out{ending}").sst
    assert written.units == "degC" and np.array_equal(written, cells, equal_nan=True)
    assert ("valid_range" in written.attrs) == (dtype == "i2")


def test_an_output_inside_another_is_refused_before_the_job_runs(tmp_path):
    (tmp_path / "out.parquet").mkdir()
    job = job_of_ones()
    job.write_table(bw.Table(tmp_path / "out.parquet", {"one": "f8"}), lambda tile: {"one": tile})
    with pytest.raises(bw.BadInput, match="inner.nc lies inside another output"):
        job.write_field(tmp_path / "out.parquet/inner.nc", one=lambda tile: tile)


def job_of_ones():
    job = bw.Job({"x": 4}, blocks=2)
    job.load(lambda block: np.ones(block.shape))
    return job


def test_another_files_bookkeeping_is_left_out_of_netcdf(tmp_path):
    notes = {"CLASS": "DIMENSION_SCALE", "NAME": "x", "_Netcdf4Dimid": 0, "_ARRAY_DIMENSIONS": ["x"], "units": "m"}
    like = xr.DataArray(np.zeros(4), {"x": ("x", np.arange(4), notes)})
    job = job_of_ones()
    job.write_field(tmp_path / "out.nc", like, {"_NCProperties": "version=2"}, cells=lambda own: own)
    job.run(processes=1, dir=tmp_path / "job")
    assert opened(tmp_path / "out.nc").x.attrs == {"units": "m"}


@pytest.mark.parametrize("name", ["NAME", "CLASS", "mm/day"])
def test_an_attribute_that_netcdf_cannot_name_is_refused_as_it_is_declared(tmp_path, name):
    path, attrs = tmp_path / "out.nc", {name: "mine"}
    like = xr.DataArray(np.zeros(4), {"x": ("x", np.arange(4), attrs)})
    for declare in (lambda: bw.Table(path, {"id": int}, attrs=attrs), lambda: bw.Table(path, {"id": (int, attrs)}),
                    lambda: job_of_ones().write_field(path, attrs=attrs, cells="cells"),
                    lambda: job_of_ones().write_field(path, like, cells="cells"),
                    lambda: job_of_ones().write_field(path, cells=("cells", attrs))):
        with pytest.raises(bw.BadInput, match=f"no attribute named '{name}'"):
            declare()
    bw.Table(tmp_path / "out.zarr", {"id": (int, attrs)})


@pytest.mark.parametrize("name, stored", [("x", "x"), ("mare\u0301e", "mar\u00e9e")])
def test_a_variable_that_netcdf_stores_under_another_name_is_written(tmp_path, name, stored):
    job = job_of_ones()
    with job.repeat(2):
        job.write_field(tmp_path / "out.nc", along="step", **{name: lambda own: own})
    job.run(processes=1, dir=tmp_path / "job")
    assert opened(tmp_path / "out.nc")[stored].values.tolist() == [[1] * 4] * 2


@pytest.mark.parametrize("name", ["out.nc", "out.zarr"])
def test_a_nan_among_the_missing_values_leaves_the_others_in_force(tmp_path, name):
    job = job_of_ones()
    job.write_field(tmp_path / name, cells=(lambda own: own, {"missing_value": [np.nan, 1]}))
    job.run(processes=1, dir=tmp_path / "job")
    assert xr.load_dataset(tmp_path / name).cells.isnull().all()


def test_an_infinity_among_them_is_refused_in_zarr(tmp_path):
    cells = (lambda own: own, {"missing_value": [np.inf, 1]})
    with pytest.raises(bw.BadInput, match="leave the infinity out"):
        job_of_ones().write_field(tmp_path / "out.zarr", cells=cells)
    job = job_of_ones()
    job.write_field(tmp_path / "out.nc", cells=cells)
    job.run(processes=1, dir=tmp_path / "job")
    assert xr.load_dataset(tmp_path / "out.nc").cells.isnull().all()


def test_two_outputs_that_are_one_file_are_refused_before_the_job_starts(tmp_path):
    (tmp_path / "latest.nc").symlink_to("out.nc")
    job = job_of_ones()
    for name in "out.nc", "latest.nc":
        job.write_field(tmp_path / name, cells=lambda own: own)
    with pytest.raises(bw.BadInput, match="are one file"):
        job.run(processes=1, dir=tmp_path / "job")


@pytest.mark.parametrize("folder", ["out.zarr", "out.zarr/", "out.zarr/job", "here/out.zarr/job"])
def test_a_directory_in_the_jobs_output_is_refused_before_the_job_starts(tmp_path, folder):
    (tmp_path / "here").symlink_to(".")
    job = job_of_ones()
    job.write_field(tmp_path / "out.zarr", cells=lambda own: own)
    with pytest.raises(bw.BadInput, match="lies in its output"):
        job.run(processes=1, dir=f"{tmp_path}/{folder}")
    job.run(processes=1, dir=tmp_path / "out.zarr.job")
    assert xr.open_zarr(tmp_path / "out.zarr").cells.sum() == 4


def test_a_small_result_is_written_although_zarr_is_set_to_version_2(tmp_path):
    with zarr.config.set(default_zarr_format=2):
        bw.reduce(xr.DataArray([1., 2.], dims="x", name="cells"), "max", output=tmp_path / "out.zarr", processes=1,
                  dir=tmp_path / "job")
    assert opened(tmp_path / "out.zarr").cells == 2
