"""Declared paths and named arrays may not change during a job, whoever reads them. Scratch may, once it is named."""

import functools
import json
import operator
import os
import shutil
import signal
import subprocess

import blockwork as bw
import dask.array
import numpy as np
import pytest
import xarray as xr
import zarr
from changing_input import add_ten, create, currents, forecast, in_form, out_of_sight
from changing_input import in_a_folder_of_its_own  # noqa: F401
from harness import BLOCKWORK

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore:Failed to open Zarr store")


def test_a_shard_that_was_absent_at_a_glance_is_seen_by_a_later_job(run):
    stored = create(shards=(1, 20, 30))
    stored[:2] = 1
    sst = bw.open("a.zarr", "sst")
    assert np.isnan(sst[3, 0, 0].values)
    stored[2:] = 1
    job = bw.Job.like(sst, blocks={"time": 4})
    job.load(sst)
    count = job.merge(lambda tile: int(np.nansum(tile)), operator.add)
    assert run(job).get(count) == 2400


@pytest.mark.parametrize("shards", [None, (1, 20, 30)])
def test_values_keeps_no_chunk_of_an_earlier_read(shards):
    stored = create(shards)
    stored[:] = 1
    sst = bw.open("a.zarr", "sst")
    assert (sst[0].values == 1).all()
    stored[:] = 2
    assert (sst.values == 2).all()


def test_coordinates_that_are_corrected_after_the_opening_are_refused():
    forecast(1).to_zarr("a.zarr")
    sst = bw.open("a.zarr", "sst")
    zarr.open_array("a.zarr/time", mode="r+")[:] += 10
    with pytest.raises(bw.BadInput, match="time.*changed since it was opened"):
        bw.reduce(sst, "mean", "x", processes=1)


def test_a_census_is_not_resumed_with_other_depths(jobs):
    km = {"units": "km"}
    noise = np.random.default_rng(0).normal(size=(2, 2, 2, 20, 30))
    xr.Dataset({name: (("time", "depth", "y", "x"), values) for name, values in zip("uv", noise)},
               {"depth": [5., 15], "y": ("y", np.arange(20), km), "x": ("x", np.arange(30), km)}).to_zarr("a.zarr")
    job = jobs.start("census a.zarr -o c.csv --processes 1")
    job.outcome()
    zarr.open_array("a.zarr/depth", mode="r+")[:] = [500, 1000]
    assert jobs.resume(job).wait() == 2


def test_a_mean_that_is_computed_before_the_job_is_of_the_jobs_own_input():
    u = currents().u
    job = bw.Job.like(anomaly := u - u.mean("time"))
    job.load(anomaly)
    add_ten()
    with pytest.raises(bw.BadInput, match="a.zarr/u changed"):
        job.run(processes=1)


@pytest.mark.parametrize("form", ["optimized", "inlined", "Zarr's own"])
def test_so_is_a_mean_before_the_job_of_another_version(form):
    currents()
    u = in_form(form, variable="u")
    job = bw.Job.like(anomaly := u - u.mean())
    job.load(anomaly)
    add_ten()
    with pytest.raises(bw.BadInput, match="a.zarr/u/? changed"):
        job.run(processes=1)


def test_another_variable_of_an_optimized_graph_may_change():
    currents()
    v = in_form("optimized", variable="v")
    zarr.open_array("a.zarr/u", mode="r+").attrs["scale_factor"] = 2
    assert bw.reduce(v, "max", processes=1) == v.max()


def test_nor_is_a_mean_computed_from_it_while_it_is_away(run):
    import fsspec

    currents()
    u = xr.open_zarr(fsspec.get_mapper("a.zarr")).u
    with out_of_sight():
        job = bw.Job.like(anomaly := u - u.mean("time").fillna(0))
    job.load(anomaly)
    largest = job.merge(lambda tile: float(np.max(tile)), max)
    assert run(job).get(largest) == pytest.approx(float(anomaly.max()))


def test_two_dots_after_a_link_lead_where_they_do_for_the_system():
    os.makedirs("archive/run")
    os.symlink("archive/run", "latest")
    forecast(1).to_zarr("a.zarr")
    forecast(2).to_zarr("archive/a.zarr")
    assert bw.open("latest/../a.zarr", "sst").values[0, 0] == 2
    sst = xr.open_zarr(zarr.storage.LocalStore("latest/../a.zarr", read_only=True)).sst
    assert bw.reduce(sst, "min", processes=1) == 2


@pytest.mark.parametrize("route", ["an open file", "delayed"])
def test_a_file_that_is_rewritten_during_a_job_is_never_read_by_any_route(run, route):
    def read_and_rewrite(block):
        cells = block.read(sst)
        with open("a.nc", "r+b") as file:
            corrected = file.read().replace(np.ones(2000).tobytes(), np.full(2000, 7.).tobytes())
            file.seek(0)
            file.write(corrected)
        return cells

    def read():
        with xr.open_dataset("a.nc") as file:
            return file.sst.values

    xr.Dataset({"sst": ("x", np.ones(2000))}).to_netcdf("a.nc", engine="netcdf4")
    with open("a.nc", "rb") as file, xr.open_dataset(file, engine="h5netcdf") as opened:
        sst = opened.sst if route == "an open file" else xr.DataArray(
            dask.array.from_delayed(dask.delayed(read)(), (2000,), "f8"), dims="x")
        job = bw.Job.like(sst, blocks={"x": 1})
        job.load(read_and_rewrite, rereadable=sst)
        job.merge(lambda cells: 0, max)
        largest = job.merge(lambda cells, block: float(block.read(sst).max()), max)
        try:
            assert run(job).get(largest) == 1
        except bw.BadInput as refusal:
            assert "changed" in str(refusal)


def on_first_block(job, act):
    """The rounds around it keep all blocks out of other callbacks meanwhile."""
    job.merge(lambda state: 0, max)
    job.merge(lambda state, block: bool(block.id or act()), max)
    job.merge(lambda state: 0, max)


def refuses_or_reads_the_same(run, read, command, rereadable=True):
    job = bw.Job(cells=(2, 10), blocks=(2, 1))
    job.load(lambda: 0, rereadable=rereadable)
    job.merge(lambda state: 0, max)  # by now, every worker has loaded and has compared the input
    before = job.merge(read, operator.add)
    on_first_block(job, lambda: subprocess.check_call(command, shell=True))
    after = job.merge(read, operator.add)
    try:
        result = run(job)
    except bw.BadInput as refusal:
        return "changed" in str(refusal)
    return result.get(before) == result.get(after)


def ones_and_sevens():
    """Writes files of each kind that are named `a` and hold ones, and others named `b` that hold sevens."""
    for folder in "data", "archive":
        os.mkdir(folder)
    for name, value in ("a", 1.), ("b", 7.):
        cells = xr.DataArray(np.full((2, 10), value), dims=("time", "x"), name="sst")
        cells.chunk(time=1).to_zarr(f"{name}.zarr", zarr_format=3, consolidated=False)
        cells.to_netcdf(f"{name}.nc")
        cells.to_netcdf(f"{name}-group.nc", group="ocean")
        np.save(f"{name}.npy", cells)
        for folder in "data", "archive":
            cells.values.tofile(f"{folder if name == 'a' else '.'}/{name}.bin")
        with zarr.storage.ZipStore(f"{name}.zip", mode="w") as store:
            zarr.create_array(store, data=cells.values, compressors=None)
    xr.DataArray(np.full((2, 10), np.nan), dims=("time", "x"), name="sst").chunk(time=1).to_zarr("land.zarr")
    os.symlink("../archive", "data/older")
    os.symlink("data", "latest")


def total_of(cells):
    return float(np.nansum(np.asarray(cells)))


def store(array, place, value=1):
    array[place] = value
    return 0


def in_block(array):
    return lambda state, block: total_of(block.read(array))


def handed_on(array):
    return lambda state: total_of(array)


def indexed(array):
    return lambda state: float(array[:1].sum())


def by_key(group):
    return lambda state, block: total_of(group["sst"][block.id])


def writing_beside(rows, write):
    return lambda state, block: (block.id == 1 and write(rows), total_of(rows[0]))[1]


def opening_again(sea, reopen):
    return lambda state, block: total_of(reopen()["sst"][block.id]) / sea.sizes["x"]


def read_or_land(path):
    return lambda state: total_of(np.fromfile(path)) if os.path.exists(path) else 0


def making_it_first(path):
    return lambda state: (os.path.exists(path) or os.system(f"cp archive/a.bin {path}"), total_of(np.fromfile(path)))[1]


def by_program(command):
    return lambda state: total_of(np.frombuffer(subprocess.check_output(command, shell=True)))


def through_a_handle(opener, read):
    kept = []
    return lambda state: total_of(read(kept[0] if kept else kept.append(opener()) or kept[0]))


def writable_rows():
    return zarr.open_array("a.zarr/sst", mode="r+")


def writable_map(is_old):
    if is_old:
        os.utime("a.npy", (1, 1))
    return np.load("a.npy", mmap_mode="r+")


CHUNKS, IN_PLACE = "cp -r b.zarr/sst/c a.zarr/sst", "dd if=b.{0} of=a.{0} conv=notrunc status=none"
SCALE = """sed -i 's/"attributes": {/&"scale_factor": 2.0,/' a.zarr/sst/zarr.json"""
# For each: what makes the callback that reads, and the command that changes what it reads.
NAMED_ARRAYS = {
    "a group of NetCDF": (lambda: in_block(xr.open_dataset("a-group.nc", group="ocean", cache=False).sst),
                          "cp b-group.nc a-group.nc"),
    "xarray's own read": (lambda: handed_on(xr.open_dataset("a.nc", cache=False).sst), IN_PLACE.format("nc")),
    "Zarr's own": (lambda: in_block(zarr.open_array("a.zarr/sst", mode="r")), CHUNKS),
    "a wrapped store": (lambda: in_block(zarr.open_array(zarr.storage.WrapperStore(
        zarr.storage.LocalStore("a.zarr", read_only=True)), path="sst", mode="r")), CHUNKS),
    "a zip": (lambda: in_block(zarr.open_array(zarr.storage.ZipStore("a.zip"), mode="r")), IN_PLACE.format("zip")),
    "writable": (lambda: in_block(writable_rows()), CHUNKS),
    "writable, and handed on": (lambda: handed_on(writable_rows()), CHUNKS),
    "a chunk that is removed": (lambda: handed_on(writable_rows()), "rm a.zarr/sst/c/0/0"),
    "one row while the job fills another": (lambda: writing_beside(writable_rows(), lambda rows: store(rows, 1, 3)),
                                            CHUNKS),
    "cells while the job writes attributes": (
        lambda: writing_beside(writable_rows(), lambda rows: store(rows.attrs, "is_checked")), CHUNKS),
    "a new map": (lambda: in_block(writable_map(False)), IN_PLACE.format("npy")),
    "a map that is indexed": (lambda: indexed(writable_map(True)), IN_PLACE.format("npy")),
    "a map that is handed on": (lambda: handed_on(writable_map(True)), IN_PLACE.format("npy")),
    "a store, by block.read": (lambda: in_block(xr.open_zarr("a.zarr").sst), CHUNKS),
    "a store, by its values": (lambda: by_key(xr.open_zarr("a.zarr")), CHUNKS),
    "a Zarr group": (lambda: by_key(zarr.open_group("a.zarr", mode="r")), CHUNKS),
    "land, by block.read": (lambda: in_block(xr.open_zarr("land.zarr").sst), "cp -r b.zarr/sst/c land.zarr/sst"),
    "land, by its values": (lambda: by_key(xr.open_zarr("land.zarr")), "cp -r b.zarr/sst/c land.zarr/sst"),
    "land in a Zarr group": (lambda: by_key(zarr.open_group("land.zarr", mode="r")),
                             "cp -r b.zarr/sst/c land.zarr/sst"),
    "a store that is opened again": (lambda: opening_again(xr.open_zarr("a.zarr"), lambda: zarr.open_group("a.zarr")),
                                     CHUNKS),
    "its scale": (lambda: opening_again(xr.open_zarr("a.zarr"), lambda: xr.open_zarr("a.zarr")), SCALE)}
# And here also what is declared.
DECLARED_PATHS = {
    "a store": (lambda state: total_of(zarr.open_array("a.zarr/sst", mode="r")), CHUNKS, "a.zarr"),
    "NumPy": (read_or_land("data/a.bin"), "mv b.bin data/a.bin", "data/a.bin"),
    "netCDF4": (lambda state: total_of(xr.load_dataarray("a.nc", engine="netcdf4")), "mv b.nc a.nc", "a.nc"),
    "a program": (by_program("cat data/a.bin"), "mv b.bin data/a.bin", "data"),
    "a program with no environment": (by_program("env -i /bin/sh -c '/bin/cat data/a.*'"), "mv b.bin data/a.*", "data"),
    "a link beneath it": (read_or_land("data/older/a.bin"), "mv b.bin archive/a.bin", "data"),
    "a link to it": (read_or_land("latest/a.bin"), "mv b.bin latest/a.bin", "data"),
    "a new file": (making_it_first("data/new.bin"), "mv b.bin data/new.bin", "data"),
    "a file that was absent": (read_or_land("data/new.bin"), "mv b.bin data/new.bin", "data"),
    **{f"{handle} that is kept, and {change}": (through_a_handle(*ways), f"{change} b.bin data/a.bin", "data")
       for change in ("cp", "mv") for handle, ways in {
           "a map": (lambda: np.memmap("data/a.bin", "f8", "r"), np.array),
           "a file": (lambda: os.open("data/a.bin", os.O_RDONLY), lambda file: np.frombuffer(os.pread(file, 80, 0)))
       }.items()}}


@pytest.mark.parametrize("rereadable", [True, False])
@pytest.mark.parametrize("scenario", NAMED_ARRAYS)
def test_an_array_that_callbacks_name_may_not_change(run, scenario, rereadable):
    ones_and_sevens()
    make, command = NAMED_ARRAYS[scenario]
    assert refuses_or_reads_the_same(run, make(), command, rereadable)


@pytest.mark.parametrize("scenario", DECLARED_PATHS)
def test_nor_may_a_declared_path_whoever_reads_it(run, scenario):
    ones_and_sevens()
    assert refuses_or_reads_the_same(run, *DECLARED_PATHS[scenario])


def test_all_of_those_are_read_if_nothing_changes(run):
    ones_and_sevens()
    reads = [make() for name, (make, _) in NAMED_ARRAYS.items() if "while the job" not in name]
    job = bw.Job(cells=(2, 10), blocks=(2, 1))
    job.load(lambda: 0, rereadable=["data", "a.zarr"])
    totals = [job.merge(read, operator.add) for read in [*reads, DECLARED_PATHS["a store"][0]]]
    found = list(map(run(job).get, totals))
    assert found == [20, 40, 20, 20, 20, 20, 40, 40, 20, 20, 40, 20, 20, 20, 0, 0, 0, 2, 2, 40]


@pytest.mark.parametrize("kind", ["declared", "named", "not re-readable"])
def test_nothing_that_was_read_from_another_version_is_committed(run, tmp_path, kind):
    """Or else the file could be restored, and a resume on the analyst's true word would use those cells."""
    ones_and_sevens()
    sst = xr.open_dataset("a.nc", cache=False).sst
    job = bw.Job(cells=(2, 10), blocks=(2, 1))
    job.load(lambda: 0, rereadable={"declared": sst, "named": True, "not re-readable": False}[kind])
    on_first_block(job, lambda: os.system(IN_PLACE.format("nc")))
    os.mkdir("read in round")
    job.each(lambda state, block: open(f"read in round/{block.round}", "w").close())
    job.each(handed_on(sst))
    for _ in range(20):
        job.merge(lambda state: 0, max)
    with pytest.raises(bw.BadInput, match="changed"):
        run(job, commit="every", dir="job")
    committed = json.loads(subprocess.check_output([BLOCKWORK, "status", "job", "--json"]))["committed_round"]
    assert committed is not None or kind != "not re-readable"  # such input is saved first, so the status has commits
    assert all((committed or 0) < int(read) for read in os.listdir("read in round"))


def test_a_writable_array_that_only_load_reads_is_input_too(run):
    ones_and_sevens()
    rows, job = writable_rows(), bw.Job(blocks=1)
    job.load(lambda: (total_of(rows), os.system(CHUNKS)), rereadable=True)
    with pytest.raises(bw.BadInput, match="changed"):
        run(job)


def die_once(state, block):
    if block.id == 1 and not os.path.exists("has died"):
        os.mkdir("has died")
        os.kill(os.getpid(), signal.SIGKILL)
    return 0


@pytest.mark.parametrize("recovery", ["replay", "rollback"])
@pytest.mark.parametrize("old, new, rereadable", [(1, 7, True), (0, 7, True), (1, 0, True), (1, 0, False)],
                         ids=["overwritten", "written", "deleted", "deleted, and not loaded again"])
def test_what_a_job_wrote_before_a_failure_is_not_read_in_an_earlier_step(run, recovery, old, new, rereadable):
    (rows := zarr.create_array("rows.zarr", shape=2, chunks=(1,), dtype="f8"))[:] = old
    job = bw.Job(cells=2, blocks=2)
    job.load(lambda: 0, rereadable=rereadable)
    job.merge(lambda state: 0, max)
    job.each(lambda state, block: np.asarray(rows)[block.id])
    job.merge(lambda state: 0, max)
    job.merge(lambda state, block: store(rows, block.id, new), max)
    job.merge(lambda state: 0, max)
    job.merge(die_once, max)
    total = job.merge(float, operator.add)
    try:
        assert run(job, recovery=recovery, commit=1000).get(total) == 2 * old
    except bw.BadInput as refusal:
        assert "changed" in str(refusal)


def new_rows(zarr_format=3):
    return zarr.create_array("rows.zarr", shape=(2, 10), chunks=(1, 10), dtype="f8", zarr_format=zarr_format,
                             overwrite=True)


def new_map():
    np.save("rows.npy", np.zeros((2, 10)))
    os.utime("rows.npy", (1, 1))
    return np.load("rows.npy", mmap_mode="r+")


def new_group():
    (group := zarr.open_group("out.zarr")).create_array("sst", shape=(2, 10), chunks=(1, 10), dtype="f8")
    return group


def new_dataset():
    xr.Dataset({"sst": (("time", "x"), np.zeros((2, 10)))}).chunk(time=1).to_zarr("out.zarr", compute=False)
    return xr.open_zarr("out.zarr")


def fill_regions(out):
    for half in slice(0, 5), slice(5, 10):
        region = {"time": slice(None), "x": half}
        out.isel(region).copy(data={"sst": np.ones((2, 5))}).to_zarr("out.zarr", region=region)


def full_rows(zarr_format=3):
    store(rows := new_rows(zarr_format), ..., 5)
    return rows


# For each: what makes the scratch, and what fills it with ones.
SCRATCH = {
    "a map": (new_map, lambda out: store(np.asarray(out), ...)),
    "a view of a map": (lambda: np.asarray(new_map())[:], lambda out: store(out, ...)),
    "a list of maps": (lambda: [new_map()], lambda out: store(out[0], ...)),
    "another map of its file": (new_map, lambda out: store(np.load("rows.npy", "r+"), ...)),
    "its file": (new_map, lambda out: os.system(IN_PLACE.replace("b.", "a.").replace("of=a", "of=rows").format("npy"))),
    "an array, in parts": (new_rows, lambda out: [store(out, np.s_[:, at:at + 5]) for at in (0, 5)]),
    "a group": (new_group, lambda out: store(out["sst"], ...)),
    "a store that xarray has opened": (new_dataset, fill_regions),
    "chunks that are set to the fill value": (full_rows, lambda out: [store(out, 0, 0), store(out, 1, 2)]),
    **{f"{way} in Zarr {version}": (functools.partial(full_rows, version), lambda out, empty=empty, version=version: [
        empty(out, version), store(out, 0, 2)]) for version in (2, 3) for way, empty in {
            "made anew": lambda out, version: new_rows(version),
            "removed": lambda out, version: [shutil.rmtree("rows.zarr"), new_rows(version)],
            "resized": lambda out, version: [out.resize((0, 10)), out.resize((2, 10))]}.items()}}


@pytest.mark.parametrize("scenario", SCRATCH)
def test_a_job_may_fill_scratch_and_read_it_through_a_death(run, scenario):
    np.save("a.npy", np.ones((2, 10)))
    make, fill = SCRATCH[scenario]
    out, job = make(), bw.Job(cells=2, blocks=2)
    job.load(lambda: 0, rereadable="a.npy")
    on_first_block(job, lambda: fill(out))
    job.merge(die_once, max)
    total = job.merge(lambda state: total_of(out["sst"] if hasattr(out, "keys") else out), max)
    job.leave_out_of_fingerprint("out")
    assert run(job, commit=1000).get(total) == 20


@pytest.mark.parametrize("make", [new_map, new_rows])
def test_the_refusal_of_scratch_that_is_not_named_gives_that_remedy(run, make):
    out, job = make(), bw.Job(cells=2, blocks=2)
    job.load(lambda: 0, rereadable=True)
    on_first_block(job, lambda: store(out, ...))
    with pytest.raises(bw.BadInput, match="changed.*leave_out_of_fingerprint"):
        run(job)


@pytest.mark.parametrize("make", [new_map, new_rows])
def test_a_plain_assignment_needs_no_word(run, make):
    def fill(state, block):
        out[block.id, :5] = 1

    out, job = make(), bw.Job(cells=2, blocks=2)
    job.load(lambda: 0, rereadable=True)
    job.each(fill)
    job.merge(die_once, max)
    run(job)
    assert total_of(out) == 10


def test_a_check_passes_a_job_in_which_one_block_fills_scratch():
    out, job = new_rows(), bw.Job(cells=4, blocks=4)
    job.load(lambda: 0, rereadable=True)
    on_first_block(job, lambda: store(out, ...))
    job.leave_out_of_fingerprint("out")
    job.run(check=True)


def test_a_job_may_write_and_read_files_beside_those_that_it_declares(run):
    ones_and_sevens()
    job = bw.Job(cells=2, blocks=2)
    job.load(lambda: 0, rereadable="data/a.bin")
    on_first_block(job, lambda: os.system("mkdir made && mv b.bin made && mv made data && ln -s made/b.bin data/b.bin"))
    total = job.merge(read_or_land("latest/b.bin"), max)
    assert run(job).get(total) == 140
