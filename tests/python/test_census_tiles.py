"""The census on grids of several tiles, against the reference of docs/spec/tiles.md."""

import json
import random
import shutil

import netCDF4
import numpy as np
import pytest
import xarray
from oceans import census, read_rows
from tile_oceans import Mosaic, census_tiles, check, reference_ocean, tile_fields, write
from web_server import serving

import blockwork as bw

LAYOUTS = [(grid, layout) for layout, (_, grids) in tile_fields.LAYOUTS.items() for grid in grids]
JOINS = {"llc": "24 joins, 4 open sides", "cube": "12 joins, 0 open sides", "healpix": "24 joins, 0 open sides"}
NOISE = "--min-cells 1"


def any_blocks(*seed, most=(2, 2, 4, 4)):
    dice = random.Random(str(seed))
    return "--blocks " + ",".join(str(dice.randint(1, count)) for count in most)


@pytest.mark.parametrize("grid, layout", LAYOUTS)
def test_every_layout_of_the_generator(jobs, grid, layout):
    files = write(jobs.folder / "case", grid, 64 if layout == "nested" else 60, layout)
    assert len(check(census(jobs, *files, any_blocks(grid, layout)), *files)) > 20
    assert JOINS[grid] in jobs.latest.stderr


@pytest.mark.parametrize("grid, size, layout", [("llc", 90, "shrunk"), ("healpix", 128, "nested")])
def test_a_vortex_on_an_edge_or_a_corner_is_one_eddy_on_one_track(jobs, grid, size, layout):
    files = write(jobs.folder / "case", grid, size, layout, range(4), levels=1)
    catalog = census(jobs, *files)
    assert tile_fields.check(catalog, json.loads((jobs.folder / "case/truth.json").read_text()))[0] == []


@pytest.mark.parametrize("smooth", [0, 1, 2, 5, 11, 50])
@pytest.mark.parametrize("grid, size, cuts, absent", [
    ("cube", 9, (1, 1), 0), ("healpix", 32, (4, 4), 0.15), ("llc", 24, (2, 3), 0.1)])
def test_tiles_in_any_order_and_any_way_round(jobs, grid, size, cuts, absent, smooth):
    path = Mosaic(grid, size, cuts, turned=True, absent=absent, seed=smooth).write(jobs.folder / "ocean.nc")
    options = f"{NOISE} --smooth {smooth}"
    assert check(census(jobs, path, options, any_blocks(grid, smooth, most=(2, 2, 2, 3))), path, options)


def test_blocks_of_one_cell_at_the_corners_of_a_cube(jobs):
    path = Mosaic("cube", 8, turned=True).write(jobs.folder / "ocean.nc")
    assert check(census(jobs, path, NOISE, "--smooth 3 --blocks 1,1,8,8"), path, NOISE, "--smooth 3")


@pytest.mark.parametrize("options", ["--smooth 0", "--smooth 4 --mask wet", "--smooth 20 --zero-is-land"])
@pytest.mark.parametrize("stagger", ["before", "after"])
@pytest.mark.parametrize("grid, cuts", [("cube", (1, 1)), ("llc", (2, 2))])
def test_faces_come_from_the_joined_tile(jobs, grid, cuts, stagger, options):
    path = Mosaic(grid, 18, cuts, absent=0.1).write(jobs.folder / "ocean.nc", staggered=True)
    options += f" {NOISE} --stagger {stagger}"
    assert check(census(jobs, path, options, any_blocks(grid, options)), path, options)


@pytest.mark.parametrize("options", ["--smooth 0", "--smooth 3", "--smooth 20 --mask top"])
def test_heights(jobs, options):
    path = Mosaic("cube", 32, (2, 2), turned=True, absent=0.1).write(jobs.folder / "ocean.nc")
    with netCDF4.Dataset(path, "a") as file:
        file.createVariable("top", "f4", ("tile", "j", "i"))[:] = file["wet"][0]
    options += f" {NOISE} --ssh eta"
    assert check(census(jobs, path, options, any_blocks(options, most=(2, 1, 3, 3))), path, options)


@pytest.mark.parametrize("how", [
    dict(format="NETCDF3_64BIT_OFFSET"), dict(order=("tile", "time", "k")), dict(chunksizes=(1, 2, 4, 5, 12)),
    dict(order=("time", "tile", "k"), zlib=True, chunksizes=(2, 4, 2, 12, 7)),
    dict(zlib=True, chunksizes=(2, 2, 4, 5, 7))])
def test_five_axes_in_any_order_and_any_chunks(jobs, how):
    path = Mosaic("cube", 12, shape=(3, 3)).write(jobs.folder / "ocean.nc", staggered=True, **how)
    assert check(census(jobs, path, NOISE, "--blocks 2,2,2,2"), path, NOISE)


@pytest.mark.parametrize("shape", [(1, 1), (3, 1), (1, 3)])
@pytest.mark.parametrize("order", [("time", "k", "tile"), ("tile", "time", "k")])
def test_a_single_level_keeps_its_depth(jobs, shape, order):
    path = Mosaic("cube", 12, shape=shape).write(jobs.folder / "ocean.nc", order=order, zlib=True)
    assert check(census(jobs, path, NOISE, "--mask wet"), path, NOISE, "--mask wet")[0]["date"].startswith("2001")
    with xarray.open_dataset(path, chunks={}) as ocean:
        for given in ocean * 1, ocean.compute():
            bw.census(given.assign(u=given.u.assign_attrs(ocean.u.attrs), v=given.v.assign_attrs(ocean.v.attrs)),
                      min_cells=1, output=jobs.folder / "python.csv", processes=1)
            check(jobs.folder / "python.csv", path, NOISE)


@pytest.mark.parametrize("layout", ["netcdf", "zarr", "hourly", "shrunk"])
def test_one_level_of_the_generator(jobs, layout):
    files = write(jobs.folder / "case", "llc", 30, layout, levels=1)
    assert check(census(jobs, *files), *files)


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
@pytest.mark.parametrize("how", ["zarr 2", "zarr 3", "shards", "newest HDF5"])
def test_five_axes_in_other_stores(jobs, how):
    path = Mosaic("llc", 12, shape=(3, 3)).write(jobs.folder / "ocean.nc", staggered=True)
    chunks = dict(chunks=(1, 2, 3, 6, 12)) | (dict(shards=(2, 4, 6, 12, 12)) if how == "shards" else {})
    with xarray.open_dataset(path) as ocean:
        if how == "newest HDF5":
            pytest.importorskip("h5netcdf")
            ocean.drop_encoding().to_netcdf(copy := jobs.folder / "copy.nc", engine="h5netcdf", encoding=dict.fromkeys(
                "uv", dict(chunksizes=chunks["chunks"], zlib=True)))
        else:
            ocean.drop_encoding().to_zarr(copy := jobs.folder / "copy.zarr", zarr_format=2 if how == "zarr 2" else 3,
                                          encoding=dict.fromkeys("uv", chunks))
    assert check(census(jobs, copy, NOISE), path, NOISE)


@pytest.mark.parametrize("how", ["--kill m0@2", "--kill m1@4 --commit every", "--kill m2@7 --smooth 50"])
def test_a_death_changes_no_byte(jobs, how):
    files = write(jobs.folder / "case", "llc", 30, "shrunk")
    options = "--blocks 1,1,2,2" + " --smooth 50" * ("smooth" in how)
    expected = census(jobs, *files, options, name="expected.csv", layout="--processes 1")
    catalog = census(jobs, *files, options, layout=f"--machines 3 --processes 1 {how.removesuffix('--smooth 50')}")
    assert jobs.latest.outcome()["recoveries"] >= 1
    assert catalog.read_bytes() == expected.read_bytes()


@pytest.mark.parametrize("layout", ["diagnostics", "shrunk", "zarr"])
def test_files_on_a_web_server(jobs, layout):
    files = write(jobs.folder / "case", "llc", 30, layout)
    with serving(jobs.folder) as url:
        assert check(census(jobs, *(f"{url}/{path.relative_to(jobs.folder)}" for path in files)), *files)


def test_raw_files_in_a_bucket(jobs, s3):
    files = write(jobs.folder / "case", "llc", 30, "mds")
    s3.upload(jobs.folder / "case", "s3://bucket/case")
    assert check(census(jobs, "s3://bucket/case/[UV].*", "s3://bucket/case/grid/*"), *files)


def write_raw_cube(folder, is_wide):
    mosaic = Mosaic("cube", 10)
    folder.mkdir()
    for name, values in ("XC", mosaic.x), ("YC", mosaic.y), ("U", mosaic.noise()[0]), ("V", mosaic.noise()[0]):
        (values.swapaxes(-3, -2) if is_wide else values).astype(">f8").tofile(folder / f"{name}.data")
        tile_fields.write_meta(folder / f"{name}.data", [*((60, 10) if is_wide else (10, 60)), *values.shape[:-3]], 64)
    return sorted(folder.glob("*.data"))


@pytest.mark.parametrize("is_wide", [False, True])
def test_raw_files_of_a_cube(jobs, is_wide):
    files = write_raw_cube(jobs.folder / "case", is_wide)
    assert check(census(jobs, *files, NOISE, "--blocks 1,2,2,3"), *files, NOISE)


@pytest.mark.parametrize("mask", ["data", "bits"])
def test_a_shrunk_height_and_a_raw_mask(jobs, mask):
    """A line of 67 cells is more than a word of bits, and begins at any bit of a byte."""
    folder, dice = jobs.folder / "case", np.random.default_rng(0)
    folder.mkdir()
    files = tile_fields.write_raw_grid(tile_fields.Ocean("llc", 67, 1, land=0), folder, False)[:2]
    wet = dice.random((2, 13 * 67 * 67)) > 0.05
    files += [folder / f"hFacC.{mask}", folder / "Eta.0000000072.data.shrunk"]
    (np.packbits(wet, bitorder="little") if mask == "bits" else wet.astype(">f4")).tofile(files[2])
    dice.normal(size=wet[0].sum()).astype(">f4").tofile(files[3])
    assert check(census(jobs, *files, "--ssh Eta --mask hFacC --blocks 1,1,2,3"), *files, "--ssh Eta --mask hFacC")


def labels_by_reference(files):
    """The id of each cell's eddy, on (time, depth, tile, j, i)."""
    ocean, options = reference_ocean(files)
    with np.errstate(all="ignore"):
        return np.array([ocean.grid.by_tile(np.append(table["id"], -1)[eddy])
                         for table, eddy in census_tiles.eddies(ocean, options)])


@pytest.mark.parametrize("ending", ["nc", "zarr"])
@pytest.mark.parametrize("grid, layout, levels", [("llc", "netcdf", 3), ("llc", "mds", 1), ("healpix", "nested", 3)])
def test_labels_links_and_appending(jobs, grid, layout, levels, ending):
    files = write(jobs.folder / "case", grid, 32, layout, range(4), levels)
    labels = jobs.folder / f"labels.{ending}"
    options = "--labels", labels, "--links", jobs.folder / "links.csv"
    census(jobs, *files, "--links", jobs.folder / "all-links.csv", name="whole.csv")
    census(jobs, *files, *options, "--blocks 1,1,3,2 --select",
           "time=:10512" if layout == "mds" else "time=:2011-09-13T01:00")
    assert {row["snapshot"] for row in read_rows(jobs.folder / "catalog.csv")} == {"0", "1"}
    check(census(jobs, *files, *options, "--append"), *files)
    assert read_rows(jobs.folder / "links.csv") == read_rows(jobs.folder / "all-links.csv") != []
    expected = labels_by_reference(files)
    with xarray.open_dataset(labels, mask_and_scale=False) as file:
        assert file.eddy.dims == ("time", "depth", *(["cell"] if layout == "nested" else ["tile", "j", "i"]))
        cells = (..., census_tiles.healpix_cells(32)) if layout == "nested" else ...
        assert np.array_equal(file.eddy.values[cells], expected)
        x, y = tile_fields.degrees(np.array([tile_fields.Ocean(grid, 32, 1).centres(tile)
                                             for tile in range(file.x.size // 32 ** 2)]))
        assert np.nanmax(abs(file.y.values[cells] - y)) < 1e-4 and np.isfinite(file.y).mean() > 0.5


def test_measures_and_a_selection_of_levels(jobs):
    path = Mosaic("cube", 16, turned=True, shape=(2, 3)).write(jobs.folder / "ocean.nc")
    rows = read_rows(census(jobs, path, "--measure theta --select depth=6:9 --labels", jobs.folder / "labels.nc"))
    with xarray.open_dataset(path) as ocean, xarray.open_dataset(jobs.folder / "labels.nc",
                                                                 mask_and_scale=False) as file:
        theta, ids = ocean.theta.values[:, 1:], file.eddy.values
        ocean.isel(k=slice(1, None)).to_netcdf(jobs.folder / "cut.nc")
    assert rows and all(np.float32(row["theta_max"]) == theta[ids == int(row["id"])].max() for row in rows)
    check(census(jobs, path, "--select depth=6:9"), jobs.folder / "cut.nc")


def test_the_map(jobs):
    census(jobs, *write(jobs.folder / "case", "llc", 30, "mds"), "--map", jobs.folder / "map.png")
    assert (jobs.folder / "map.png").read_bytes().startswith(b"\x89PNG")


@pytest.mark.parametrize("given", ["paths", "opened", "loaded", "computed"])
@pytest.mark.parametrize("grid, layout", [("llc", "zarr"), ("cube", "east"), ("healpix", "nested")])
def test_from_python(jobs, grid, layout, given):
    files = write(jobs.folder / "case", grid, 32, layout)
    parts = [xarray.open_dataset(path, chunks={}) for path in files]
    ocean = xarray.concat(parts, "time", "minimal") if layout == "east" else xarray.merge(parts, compat="no_conflicts")
    if given == "computed":
        ocean = ocean.assign({name: (ocean[name] * 1).assign_attrs(ocean[name].attrs) for name in "uvUV"
                              if name in ocean})
    bw.census(files if given == "paths" else ocean.load() if given == "loaded" else ocean,
              output=jobs.folder / "catalog.csv", processes=2, dir=jobs.folder / "job")
    assert check(jobs.folder / "catalog.csv", *files)


@pytest.mark.parametrize("loads", [False, True])
@pytest.mark.parametrize("picks", [
    dict(time=1, k=0), dict(time=1), dict(k=1), dict(time=slice(1, 3), k=[2]), dict(face=[10, 2, 6, 5]),
    dict(face=slice(None, None, -1))], ids=str)
def test_a_part_of_a_dataset_has_the_catalog_of_its_file(jobs, picks, loads):
    stores = [bw.open_dataset(path, chunks={}) for path in write(jobs.folder / "case", "llc", 30, "zarr")]
    part = xarray.merge(stores, compat="no_conflicts").isel(picks)
    part.to_netcdf(path := jobs.folder / "part.nc")
    bw.census(part.load() if loads else part, sigma=0.02, output=jobs.folder / "catalog.csv", processes=2)
    assert check(jobs.folder / "catalog.csv", path, "--sigma 0.02")


def refusal(jobs, *arguments):
    catalog = jobs.folder / "catalog.csv"
    job = jobs.start("census", *arguments, "-o", catalog, "--processes 2")
    assert job.wait() == 2 and not catalog.exists(), job.stderr
    return job.stderr


def edit(path, old, new):
    assert old in path.read_text()
    path.write_text(path.read_text().replace(old, new))


def cut(path, count):
    path.write_bytes(path.read_bytes()[:-count])


LEVEL_BYTES = 4 * 13 * 30 * 30


@pytest.mark.parametrize("layout, name, harm, reason", [
    ("mds", "V.0000010512.data", lambda path: cut(path, LEVEL_BYTES), "its .meta calls for"),
    ("mds", "V.0000010512.data", lambda path: (path.with_suffix(".meta").unlink(), cut(path, 4)), "no whole levels"),
    ("mds", "V.0000010512.data", lambda path: (path.with_suffix(".meta").unlink(), cut(path, LEVEL_BYTES)), "2 levels"),
    ("mds", "U.0000010512.meta", lambda path: edit(path, "  1 ];", "  2 ];"), "other records"),
    ("mds", "U.0000010512.meta", lambda path: cut(path, 5), "cut short"),
    ("mds", "U.0000010512.meta", lambda path: edit(path, "390,    1,  390", "390,    1,   30"), "part of one process"),
    ("mds", "grid/XC.data", lambda path: tile_fields.write_meta(path, (90, 130), 32), "not those of an LLC grid"),
    ("mds", "grid/RC.data", lambda path: (path.with_suffix(".meta").unlink(), cut(path, 4)), "has 2 depths"),
    ("shrunk", "0000010656/V.0000010656.shrunk", lambda path: cut(path, 4), "hFacS.bits has"),
    ("shrunk", "grid/hFacS.bits", lambda path: shutil.copy(path.with_name("hFacW.bits"), path),
     "that it was shrunk by"),
    ("shrunk", "grid/hFacW.bits", lambda path: cut(path, 1), "no whole levels"),
])
def test_a_raw_file_that_contradicts_the_others_is_refused_by_name(jobs, layout, name, harm, reason):
    files = write(jobs.folder / "case", "llc", 30, layout)
    harm(jobs.folder / "case" / name)
    message = refusal(jobs, *files)
    assert reason in message and name in message
    assert "cells on" not in message  # so no job was begun


@pytest.mark.parametrize("pick, reason", [
    (lambda files: files[:1] + files[3:], "another iteration"),
    (lambda files: files[2:4] + files[:2] + files[4:], "no later"),
    (lambda files: files[:-1], "no file has 'hFacS'"), (lambda files: files[:6] + files[7:], "no file has 'XC'")])
def test_raw_files_that_do_not_belong_together(jobs, pick, reason):
    assert reason in refusal(jobs, *pick(write(jobs.folder / "case", "llc", 30, "shrunk")))


def reshaped_straight(mosaic):
    at, count = tile_fields.GRIDS["llc"]
    maps = tile_fields.degrees(np.array([tile_fields.Ocean("llc", 12, 1).centres(tile) for tile in range(count)]))
    mosaic.x, mosaic.y = (tile_fields.as_stored(one).reshape(one.shape) for one in maps)


def change_a_tile(change):
    def harm(mosaic):
        for maps in mosaic.x, mosaic.y:
            maps[3] = change(maps).copy()
    return harm


@pytest.mark.parametrize("harm, options, reason", [
    (reshaped_straight, "", "reshaped straight"), (change_a_tile(lambda maps: maps[4]), "", "given twice"),
    (change_a_tile(lambda maps: maps[3, ::-1, ::-1]), "", "stores the faces between them"),
    (change_a_tile(lambda maps: maps[3].T), "", "tile 3 is mirrored"),
    (None, "--components east", "cannot have --components east"), (None, "--components falling-rows", "falling-rows"),
    (None, "--u theta --v theta", "give --stagger"), (None, "--select y=0:30", "only time and depth"),
    (None, "--blocks 1,1,13,1", "at most 12 fit"), (None, "--units km/s", "of tile"),
    (lambda mosaic: mosaic.sea.fill(False), "", "found no sea")])
def test_tiles_that_are_refused(jobs, harm, options, reason):
    mosaic = Mosaic("llc", 12)
    if harm:
        harm(mosaic)
    assert reason in refusal(jobs, mosaic.write(jobs.folder / "ocean.nc", staggered=True), options)


def test_tiles_that_are_too_small_or_in_another_order_than_their_grid(jobs):
    assert "8 or more cells" in refusal(jobs, Mosaic("cube", 7).write(jobs.folder / "small.nc"))
    files = write(jobs.folder / "case", "llc", 30, "zarr")
    xarray.open_zarr(files[-1]).isel(face=slice(None, None, -1)).to_netcdf(jobs.folder / "grid.nc")
    assert "in the same order" in refusal(jobs, *files[:-1], jobs.folder / "grid.nc")


@pytest.mark.parametrize("change, reason", [
    (lambda ocean: ocean.assign_coords(crs=ocean.crs.assign_attrs(healpix_order="ring")), "put it in nested order"),
    (lambda ocean: ocean.isel(cell=slice(100)), "whole globe"),
    (lambda ocean: ocean.isel(cell=slice(3072)), "whole globe"),
    (lambda ocean: ocean.assign_coords(cell=np.arange(12288)[::-1]), "does not count the cells")])
def test_healpix_that_is_refused(jobs, change, reason):
    (store,) = write(jobs.folder / "case", "healpix", 32, "nested")
    change(xarray.open_zarr(store)).to_netcdf(jobs.folder / "ocean.nc")
    assert reason in refusal(jobs, jobs.folder / "ocean.nc")
