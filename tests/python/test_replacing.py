"""What a job may replace, and what its outputs say about how they were made."""

import importlib.metadata
import json
import os
import shutil
import subprocess

import fsspec
import h5py
import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from harness import BLOCKWORK
from obstore.store import LocalStore

import blockwork as bw

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
ENDINGS = [".nc", ".zarr"]


def ocean():
    cells = np.arange(240, dtype="f4").reshape(4, 6, 10)
    return xr.Dataset({name: (("time", "y", "x"), cells) for name in ("sst", "salt")})


def save(dataset, path):
    dataset.to_zarr(path) if path.suffix == ".zarr" else dataset.to_netcdf(path)


def write_field(sst, path, attrs=None, **options):
    job = bw.Job.like(sst)
    job.load(sst)
    job.write_field(path, like=sst, sst=(lambda cells: cells, attrs or {}))
    job.run(processes=1, **options)


def read_in_a_callback(sst, path):
    job = bw.Job.like(sst)
    job.load(lambda block: block.read(sst))
    job.write_field(path, like=sst, sst=lambda cells: cells)
    job.run(processes=1)


WRITERS = [write_field, read_in_a_callback,
           lambda sst, path: bw.reduce(sst, "mean", "time", output=path, processes=1),
           lambda sst, path: bw.reduce(sst, "mean", ["time", "y", "x"], output=path, processes=1)]
NAMES = ["field", "callback", "reduction", "number"]


@pytest.mark.parametrize("ending", ENDINGS)
@pytest.mark.parametrize("write", WRITERS, ids=NAMES)
def test_only_a_jobs_output_is_replaced(tmp_path, write, ending):
    output, derived = tmp_path / f"out{ending}", tmp_path / f"derived{ending}"
    write(ocean().sst, output)
    write(-ocean().sst, output)
    written = xr.load_dataset(output)
    assert written.sst.min() < 0 and written.attrs["blockwork_version"] == importlib.metadata.version("blockwork")

    save(written.drop_encoding().assign(mine=7), derived)  # it has the output's attributes
    with pytest.raises(bw.BadInput, match="not an earlier job's output"):
        write(ocean().sst, derived)
    assert xr.load_dataset(derived).mine == 7
    assert not list(tmp_path.glob(".blockwork-*"))


@pytest.mark.parametrize("ending", ENDINGS)
@pytest.mark.parametrize("opened", [xr.open_dataset, bw.open])
@pytest.mark.parametrize("write", WRITERS, ids=NAMES)
def test_a_jobs_own_input_stays_although_a_job_wrote_it(tmp_path, write, opened, ending):
    path = tmp_path / f"ocean{ending}"
    write_field(ocean().sst, path)
    with pytest.raises(bw.BadInput, match="would replace the input"):
        write(opened(path)["sst"], path)
    xr.testing.assert_equal(xr.load_dataset(path).sst, ocean().sst)


def test_a_refusal_leaves_the_jobs_directory_free_for_the_next_try(tmp_path):
    save(ocean(), tmp_path / "out.nc")
    with pytest.raises(bw.BadInput):
        write_field(ocean().sst, tmp_path / "out.nc", dir=tmp_path / "job")
    (tmp_path / "out.nc").unlink()
    write_field(ocean().sst, tmp_path / "out.nc", dir=tmp_path / "job")


@pytest.mark.parametrize("ending", ENDINGS)
@pytest.mark.parametrize("dim", ["time", ["time", "y", "x"]])
def test_a_library_call_records_its_settings_and_inputs(tmp_path, dim, ending):
    save(ocean(), source := tmp_path / "ocean.nc")
    bw.reduce(xr.open_dataset(source).sst, "max", dim, output=tmp_path / f"out{ending}", processes=1)
    attrs = xr.load_dataset(tmp_path / f"out{ending}").attrs
    settings = json.loads(attrs["blockwork_settings"])
    assert {"call": "reduce", "how": "max", "fields": "[sst]"}.items() <= settings.items()
    assert attrs["blockwork_inputs"] == str(source)


@pytest.mark.parametrize("ending", ENDINGS)
def test_the_census_records_its_command_and_keeps_a_picture_that_it_did_not_draw(tmp_path, ending):
    def blockwork(words):
        return subprocess.run([BLOCKWORK, *words.split()], cwd=tmp_path,
                              capture_output=True, text=True)

    blockwork("synth 2,1,64,64 -o sea.nc").check_returncode()
    census = f"census sea.nc -o catalog{ending} --labels labels{ending} --sigma 0.375 --map map.png"
    (tmp_path / "map.png").write_text("a holiday")
    assert "not an earlier job's output" in blockwork(census).stderr
    (tmp_path / "map.png").unlink()
    for options in ["--processes 1", "--machines 2 --processes 1"]:
        blockwork(f"{census} {options}").check_returncode()
        for name in ["catalog", "labels"]:
            attrs = xr.load_dataset(tmp_path / f"{name}{ending}").attrs
            assert attrs["blockwork_command"] == f"blockwork {census}"
            assert {"sigma": "0.375", "smooth": "2"}.items() <= json.loads(attrs["blockwork_settings"]).items()
            assert attrs["blockwork_inputs"].endswith("sea.nc") and "\n" not in attrs["blockwork_inputs"]


@pytest.mark.parametrize("ending", ENDINGS)
def test_an_output_with_a_long_record_is_still_known_for_one(tmp_path, ending):
    for _ in range(2):
        job = bw.Job(cells=4, blocks=1)
        job.load(np.arange(4.))
        job.record_settings(files="a long name " * 100_000)
        job.write_field(tmp_path / f"out{ending}", attrs={"about": "it " * 100_000}, cells=np.asarray)
        job.run(processes=1)


@pytest.mark.parametrize("ending", ENDINGS)
@pytest.mark.parametrize("name", ["_FillValue", "missing_value"])
@pytest.mark.parametrize("dtype, fill", [("f4", 1e20), ("f4", -999.9), ("i8", 2 - 2**63), ("u8", 2**64 - 2)])
def test_a_fill_value_masks_its_cells(tmp_path, dtype, fill, name, ending):
    sst = xr.DataArray(np.array([[10, 20, fill]], dtype), dims=("y", "x"))
    write_field(sst, tmp_path / f"out{ending}", {name: fill})
    assert xr.load_dataset(tmp_path / f"out{ending}").sst.mean() == 15
    raw = xr.load_dataset(tmp_path / f"out{ending}", mask_and_scale=False).sst
    assert raw.values[0, 2].item() == np.asarray(raw.attrs[name]).item()


@pytest.mark.parametrize("ending", ENDINGS)
def test_attributes_and_coordinates_lose_nothing(tmp_path, ending):
    times = pd.date_range("2020-03-28", periods=4, tz="Europe/Berlin")
    codes = np.array([b"a", b"\xff\xfe", b"ccc", b"", b"e", b"f"])
    sst = ocean().sst.assign_coords(time=times, code=("y", codes))
    write_field(sst, tmp_path / f"out{ending}", {"seed": 2**53 + 1, "large": 2**64 - 1, "words": ["warm core", "cold"]})
    written = xr.load_dataset(tmp_path / f"out{ending}").sst
    assert (int(written.attrs["seed"]), int(written.attrs["large"])) == (2**53 + 1, 2**64 - 1)
    assert written.attrs["words"] == ["warm core", "cold"]
    assert written.code.values.tolist() == codes.tolist()
    assert list(written.indexes["time"].tz_localize("UTC").tz_convert(written.time.time_zone)) == list(times)
    assert bw.open(tmp_path / f"out{ending}")["sst"].shape == sst.shape


CENSUS = "census --synthetic 2,1,64,64 --processes 1"


def refusal(folder, words):
    done = subprocess.run([BLOCKWORK, *words.split()], cwd=folder, capture_output=True, text=True, timeout=120)
    assert done.returncode in (0, 2), done.stderr
    return done.stderr if done.returncode else ""


def add_a_variable(path):
    mine = xr.Dataset({"mine": 7})
    mine.to_zarr(path, mode="a") if path.suffix == ".zarr" else mine.to_netcdf(path, mode="a")


def change_a_cell(path):
    if path.suffix == ".zarr":
        zarr.open_array(path / "sst", mode="r+")[...] = 7
    else:
        with netCDF4.Dataset(path, "r+") as file:
            file["sst"][...] = 7


def derive_under_the_same_name(path):
    (elsewhere := path.parent / "derived").mkdir()
    save(xr.load_dataset(path).drop_encoding().clip(max=7, keep_attrs=True), elsewhere / path.name)
    path.rename(elsewhere / f"original{path.suffix}")
    (elsewhere / path.name).rename(path)


@pytest.mark.parametrize("ending", ENDINGS)
@pytest.mark.parametrize("edit", [add_a_variable, change_a_cell, derive_under_the_same_name])
@pytest.mark.parametrize("write", [WRITERS[0], WRITERS[3]], ids=["field", "number"])
def test_an_output_that_the_user_has_changed_stays(tmp_path, write, edit, ending):
    write(ocean().sst, path := tmp_path / f"out{ending}")
    edit(path)
    edited = xr.load_dataset(path)
    with pytest.raises(bw.BadInput, match="has been edited"):
        write(ocean().sst, path)
    xr.testing.assert_identical(xr.load_dataset(path), edited)


def append_days(path):
    xr.load_dataset(path).drop_encoding().to_zarr(path, append_dim="time")


@pytest.mark.parametrize("edit", [append_days, lambda path: (path / "sst/notes.txt").write_text("checked"),
                                  lambda path: (path / ".notes").write_text("checked")], ids=["days", "file", "hidden"])
def test_a_store_to_which_the_user_has_added_stays(tmp_path, edit):
    write_field(ocean().sst, path := tmp_path / "out.zarr")
    edit(path)
    files = sorted(path.rglob("*"))
    with pytest.raises(bw.BadInput, match="has been edited"):
        write_field(ocean().sst, path)
    assert sorted(path.rglob("*")) == files


def test_a_store_is_still_a_jobs_once_it_has_been_browsed_or_copied(tmp_path):
    write_field(ocean().sst, path := tmp_path / "out.zarr")
    (path / ".DS_Store").touch()
    write_field(ocean().sst, path)
    write_field(ocean().sst, shutil.copytree(path, tmp_path / "copy/out.zarr", copy_function=shutil.copyfile))


@pytest.mark.parametrize("edit", [lambda text: text + "# a note\n", lambda text: text.splitlines(True)[0],
                                  lambda text: text.replace("1", "2")], ids=["longer", "shorter", "same size"])
def test_a_catalog_that_the_user_has_edited_stays_whatever_its_time(tmp_path, edit):
    assert not refusal(tmp_path, f"{CENSUS} -o out.csv")
    os.utime(path := tmp_path / "out.csv")
    assert not refusal(tmp_path, f"{CENSUS} -o out.csv")
    before = path.stat()
    path.write_text(edit(path.read_text()))
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
    assert "has been edited" in refusal(tmp_path, f"{CENSUS} -o out.csv")


def test_so_does_one_in_netcdf(tmp_path):
    assert not refusal(tmp_path, f"{CENSUS} -o out.nc")
    add_a_variable(tmp_path / "out.nc")
    assert "has been edited" in refusal(tmp_path, f"{CENSUS} -o out.nc")


def test_a_large_output_is_read_by_its_writer_even_if_its_time_shows_no_change(tmp_path):
    noise = xr.DataArray(np.random.default_rng(0).integers(0, 2**63, (9, 1 << 20)), dims=("time", "x"))
    write_field(noise, path := tmp_path / "out.nc")
    before = path.stat()
    with open(path, "r+b") as file:
        file.seek(before.st_size // 2)
        file.write(b"mine")
    with pytest.raises(bw.BadInput, match="has been edited"):
        write_field(ocean().sst, path)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
    with pytest.raises(bw.JobFailed, match="has been edited"):
        write_field(ocean().sst, path)


def test_a_selection_with_the_catalogs_header_stays(tmp_path):
    assert not refusal(tmp_path, f"{CENSUS} -o out.csv")
    pd.read_csv(tmp_path / "out.csv").head(1).to_csv(tmp_path / "chosen.csv", index=False)
    assert "not an earlier job's output" in refusal(tmp_path, f"{CENSUS} -o chosen.csv")


def test_synth_and_report_replace_only_their_own_files(tmp_path):
    save(ocean(), tmp_path / "ocean.nc")
    assert not refusal(tmp_path, f"{CENSUS} -o out.nc --dir job")
    for command in "synth 2,1,64,64 -o", "report job -o", "report job --trace":
        for name in "ocean.nc", "out.nc", "job/job.json":
            assert "remove it, or choose another path" in refusal(tmp_path, f"{command} {name}")
        for _ in range(2):
            assert not refusal(tmp_path, f"{command} own")
        (tmp_path / "own").unlink()


def test_a_checked_run_spares_its_input_and_records_how_it_was_made(tmp_path):
    write_field(ocean().sst, path := tmp_path / "ocean.nc", check=True)
    assert "blocks" in xr.load_dataset(path).blockwork_settings
    with pytest.raises(bw.BadInput, match="would replace the input"):
        write_field(xr.open_dataset(path).sst, path, check=True)


ROUTES = {
    "url.zarr": lambda path: xr.open_zarr(f"file://{path}").sst,
    "mapper.zarr": lambda path: xr.open_zarr(fsspec.get_mapper(str(path))).sst,
    "cached.zarr": lambda path: xr.open_zarr(f"simplecache::file://{path}").sst,
    "obstore.zarr": lambda path: xr.open_zarr(zarr.storage.ObjectStore(LocalStore(path), read_only=True)).sst,
    "fsspec.nc": lambda path: xr.open_dataset(fsspec.open(path).open(), engine="h5netcdf", chunks={}).sst,
    "open.nc": lambda path: xr.open_dataset(open(path, "rb"), engine="h5netcdf").sst,
    "h5py.nc": lambda path: h5py.File(path)["sst"],
    "h5py-file.nc": lambda path: h5py.File(open(path, "rb")),
    "netcdf4.nc": netCDF4.Dataset,
}


@pytest.mark.parametrize("name", ROUTES)
def test_an_input_stays_however_it_was_opened(tmp_path, name):
    write_field(ocean().sst, path := tmp_path / name)
    source, job = ROUTES[name](path), bw.Job(cells=4, blocks=1)
    job.load(lambda: np.asarray((source if hasattr(source, "dtype") else source["sst"])[0, 0, :4]))
    job.write_field(path, cells=np.asarray)
    with pytest.raises(bw.BadInput, match="would replace the input"):
        job.run(processes=1)


@pytest.mark.parametrize("ending", ENDINGS)
def test_a_write_protected_output_stays(tmp_path, ending):
    write_field(ocean().sst, path := tmp_path / f"out{ending}")
    path.chmod(0o555)
    with pytest.raises(bw.BadInput, match="write-protected"):
        write_field(ocean().sst, path)
    path.chmod(0o755)


def test_outputs_neither_nest_nor_meet_behind_a_link(tmp_path):
    assert not refusal(tmp_path, f"{CENSUS} -o out.zarr")
    for paths in ["-o out.zarr --labels out.zarr/labels.nc", "-o out.zarr/catalog.csv --labels out.zarr"]:
        assert "lies in a Zarr store" in refusal(tmp_path, f"{CENSUS} {paths}")
    assert not refusal(tmp_path, f"{CENSUS} -o out.parquet")
    assert "lies in a table" in refusal(tmp_path, f"{CENSUS} -o out.parquet --links out.parquet/links.csv")
    (tmp_path / "link.nc").symlink_to("out.nc")
    assert "need different paths" in refusal(tmp_path, f"{CENSUS} -o out.nc --labels link.nc")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a link to another account")
@pytest.mark.parametrize("mode", [0o1777, 0o755])
def test_anothers_link_to_a_folder_is_refused_where_anybody_could_have_planted_it(tmp_path, mode):
    for folder in "private", "common":
        (tmp_path / folder).mkdir()
    (tmp_path / "common").chmod(mode)
    (tmp_path / "common/results").symlink_to("../private")
    os.lchown(tmp_path / "common/results", 61002, 61002)
    (tmp_path / "mine").symlink_to("common/results")
    for folder in "common/results", "mine":
        assert ("another account" in refusal(tmp_path, f"{CENSUS} -o {folder}/out.csv")) == (mode == 0o1777)


def test_the_file_of_a_sliced_dataset_is_the_censuss_input(tmp_path):
    assert not refusal(tmp_path, "synth 3,1,64,64 -o sea.nc")
    sea = xr.load_dataset(tmp_path / "sea.nc")
    job = bw.Job.like(sea.u)
    job.load(lambda block: {"u": block.read(sea.u), "v": block.read(sea.v)})
    job.write_field(path := tmp_path / "currents.nc", like=sea.u, u="u", v="v")
    job.run(processes=1)
    sliced = xr.open_dataset(path).isel(time=slice(2))
    with pytest.raises(bw.BadInput, match="would replace the input"):
        bw.census(sliced, labels=path, processes=1)
    bw.census(sliced, output=tmp_path / "catalog.nc", processes=1)
    assert str(path) in xr.load_dataset(tmp_path / "catalog.nc").blockwork_inputs.splitlines()


def test_a_lazy_result_does_not_outlive_its_store(tmp_path):
    low, high = (bw.reduce(ocean().sst, how, "time", output=tmp_path / "out.zarr", processes=1)
                 for how in ("min", "max"))
    assert (high == ocean().sst.max("time")).all()
    for use in low.compute, lambda: bw.reduce(low, "sum", "x", processes=1):
        with pytest.raises(bw.BadInput, match="replaced"):
            use()
    next((tmp_path / "out.zarr/sst").glob("c.*")).unlink()
    with pytest.raises(bw.BadInput, match="removed"):
        high.compute()


def test_a_result_is_not_read_from_the_file_that_it_has_replaced(tmp_path):
    def extreme(how):
        return bw.reduce(ocean().sst, how, "time", output=tmp_path / "out.nc", processes=1)

    low = extreme("min")
    with xr.open_dataarray(tmp_path / "out.nc") as opened:
        assert (extreme("max") == ocean().sst.max("time")).all()
        assert (opened == ocean().sst.min("time")).all() and (low == opened).all()


def test_a_lazy_result_does_not_open_another_file_under_its_name(tmp_path):
    low, high = (bw.reduce(ocean().sst, how, "time", output=tmp_path / "out.nc", processes=1) for how in ("min", "max"))
    with xr.set_options(file_cache_maxsize=1):  # it closes both
        save(ocean(), tmp_path / "other.nc")
        assert (high == ocean().sst.max("time")).all()
        for use in low.compute, lambda: bw.reduce(low, "sum", "x", processes=1):
            with pytest.raises(bw.BadInput, match="replaced"):
                use()


@pytest.mark.parametrize("harm", [os.unlink, lambda chunk: chunk.write_bytes(b"")], ids=["lost", "emptied"])
def test_a_resume_does_not_vouch_for_a_store_with_a_damaged_chunk(tmp_path, harm):
    """Nor does it repair one unasked, since Zarr also removes a chunk that the user fills with NaN."""
    assert not refusal(tmp_path, f"{CENSUS} -o out.csv --labels labels.zarr --dir job")
    labels = xr.load_dataset(tmp_path / "labels.zarr")
    harm(next((tmp_path / "labels.zarr/eddy").glob("c.*")))
    assert "has been edited" in refusal(tmp_path, "resume job")
    shutil.rmtree(tmp_path / "labels.zarr")
    assert not refusal(tmp_path, "resume --from-start job")
    xr.testing.assert_identical(xr.load_dataset(tmp_path / "labels.zarr"), labels)


@pytest.mark.parametrize("ending", ENDINGS)
def test_a_fill_value_that_no_cell_can_hold_masks_none(tmp_path, ending):
    cells, path = xr.DataArray([[0, 1, 2]], dims=("y", "x")), tmp_path / f"out{ending}"
    for dtype, fill in [("i4", 2.5), ("u1", -999), ("?", 0), ("f4", "NaN")]:
        with pytest.raises(bw.JobFailed, match="_FillValue of sst"):
            write_field(cells.astype(dtype), path, {"_FillValue": fill})
    write_field(cells, path, {"_FillValue": np.nan})
    assert xr.load_dataset(path).sst.identical(cells.rename("sst"))
