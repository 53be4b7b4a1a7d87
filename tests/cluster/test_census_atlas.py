"""--links, --measure and several thresholds, against reference/census_atlas.py."""

import subprocess
import sys

import netCDF4
import numpy as np
import pytest
from harness import ROOT, blockwork, words
from oceans import Ocean, census, read_rows, swirls
from test_census_grids import SmallRing, grid_fields, noise, write
from test_north_fold import small, waves

AXES = "time", "depth", "y", "x"


def check(catalog, *arguments):
    done = subprocess.run([sys.executable, ROOT / "reference/census_atlas.py", *words(*arguments), "--check", catalog],
                          capture_output=True, text=True, cwd=catalog.parent)
    assert done.returncode == 0, done.stderr
    return read_rows(catalog)


def checked(jobs, files, options, how=""):
    return check(census(jobs, *files, options, how), *files, options)


def add(path, name, axes=AXES, dtype="f4", missing=0.2, seed=0, **storage):
    """Adds noise around 10 to a file."""
    with netCDF4.Dataset(path, "a") as file:
        variable = file.createVariable(name, dtype, axes, fill_value=-999, **storage)
        variable.setncatts({"units": "K"} | ({"scale_factor": 0.01} if dtype == "i2" else {}))
        random = np.random.default_rng(seed)
        variable[:] = np.ma.array(random.normal(10, 1, variable.shape), mask=random.random(variable.shape) < missing)
    return path


def without_velocities(path):
    with netCDF4.Dataset(path, "a") as file:
        file.renameVariable("u", "a")
        file.renameVariable("v", "b")
    return path


def flickering(folder, repeats=1):
    """Its eddies vanish for a few snapshots here and there, and in one snapshot there are none."""
    ocean = swirls((14, 2, 30, 40))
    ocean.u[3:5, :, :15] = ocean.u[6:11, :, :, :20] = ocean.u[12] = np.nan
    ocean.u, ocean.v = (np.concatenate([values] * repeats) for values in (ocean.u, ocean.v))
    return add(ocean.write(folder / "ocean.nc"), "temp")


@pytest.mark.sanitized
@pytest.mark.parametrize("gap, how", [
    (0, ""), (0, "--blocks 14,2,2,3 --window 1"), (1, "--blocks 1,1,3,2 --window 1"), (2, "--window 1"),
    (5, "--blocks 1,2,2,2 --window 1 --labels labels.nc"), (5, "--blocks 14,1,2,1 --window 3"),
    (4, "--blocks 3,1,1,40 --window 2"), (1000, "--window 2"), (3, "")])
def test_links_do_not_depend_on_the_windows(jobs, gap, how):
    checked(jobs, [flickering(jobs.folder)], f"--links links.csv --gap {gap}", how)
    links = read_rows(jobs.folder / "links.csv")
    assert {int(link["gap"]) for link in links} >= set(range(min(gap, 5) + 1))
    for end in "id", "next":  # there are splits and merges
        assert len({link[end] for link in links}) < len(links)


def test_nothing_is_linked_across_a_gap_in_time(jobs):
    path = flickering(jobs.folder)
    with netCDF4.Dataset(path, "a") as file:
        file["time"][8:] += 100
    checked(jobs, [path], "--links links.csv --gap 4", "--window 1")
    first_id = 8 * 2 * 30 * 40
    sides = {(int(link["id"]) < first_id, int(link["next"]) < first_id)
             for link in read_rows(jobs.folder / "links.csv")}
    assert sides == {(True, True), (False, False)}


@pytest.mark.sanitized
@pytest.mark.parametrize("smooth, how", [(2, ""), (2, "--blocks 2,2,3,4 --batch 1"), (9, "--blocks 1,1,2,40")])
def test_variables_of_any_type_and_axes_are_measured(jobs, smooth, how):
    path = swirls((3, 4, 30, 40), size=2).write(jobs.folder / "ocean.nc")
    add(path, "temp", zlib=True, chunksizes=(2, 3, 11, 17))
    add(path, "salt", ("time", "x", "y", "depth"), "i2")
    add(path, "ice", ("time", "y", "x"), "f8", missing=0.9)
    add(path, "floor", ("y", "x"), zlib=True)
    options = f"--smooth {smooth} --measure temp --measure salt --measure ice --measure floor"
    rows = checked(jobs, [path], options, how)
    assert {row["ice_min"] == "nan" for row in rows} == {True, False}
    plain = read_rows(census(jobs, path, f"--smooth {smooth}", how, name="plain.csv"))
    assert [{name: row[name] for name in plain[0]} for row in rows] == plain


@pytest.mark.parametrize("x", [np.r_[0:20, 50:70] * 1., np.r_[0:20, 340:360] * 1., np.linspace(0, 360, 40),
                               np.arange(40) ** 1.2], ids=["hole", "across the seam", "repeated column", "uneven"])
def test_measures_follow_the_layout_of_the_cells(jobs, x):
    path = add(swirls((2, 2, 30, 40), x=x).write(jobs.folder / "ocean.nc"), "temp")
    assert checked(jobs, [path], "--measure temp", "--blocks 1,1,2,3")


@pytest.mark.parametrize("halo, layout", [(2, "mom6"), (0, "roms"), (1, "mitgcm"), (2, "pop")])
def test_curvilinear_grids(jobs, halo, layout):
    files = write(jobs, SmallRing(halo), layout, noise)
    add(files[0], "temp")
    assert checked(jobs, files, "--measure temp --links links.csv", "--blocks 2,1,3,5")


@pytest.mark.parametrize("kind", ["mom", "nemo-t"])
def test_across_the_north_fold(jobs, kind):
    files = write(jobs, small(kind), "eastward", waves)
    add(files[0], "temp")
    assert checked(jobs, files, "--sigma 0.01 --smooth 1 --measure temp --links links.csv", "--blocks 2,1,2,5")


def place(path, name, grid, east, north, is_named=True):
    """Gives a variable maps that lie so many cells from the centres."""
    points = grid.at(*np.meshgrid(np.arange(grid.columns) + east, np.arange(grid.rows) + north))
    with netCDF4.Dataset(path, "a") as file:
        maps = [f"{word}{len(file.variables)}" for word in ("lon", "lat")]
        grid_fields.put_coordinates(file, maps, ["y", "x"], points)
        file[name].coordinates = " ".join(maps * is_named)
    return path


def assert_needs_the_word(jobs, files, name):
    done = blockwork("census", *files, "-o c.csv --measure", name, cwd=jobs.folder)
    assert done.returncode == 2 and "give --measure-by-index" in done.stderr, done.stderr


def test_the_tracers_of_a_b_grid_and_the_corners_of_a_c_grid_need_the_word(jobs):
    files = write(jobs, SmallRing(2), "pop", noise)
    place(add(files[0], "temp"), "temp", SmallRing(2), -0.5, -0.5)
    assert_needs_the_word(jobs, files, "temp")
    assert check(census(jobs, *files, "--measure temp --measure-by-index"), *files, "--measure temp")
    files = write(jobs, SmallRing(2), "mom6", noise)
    assert_needs_the_word(jobs, [add(files[0], "coriolis", ("y_v", "x_u"))], "coriolis")


def test_an_axis_as_long_as_the_record_is_not_taken_for_time(tmp_path):
    path = swirls((5, 1, 20, 30)).write(tmp_path / "ocean.nc")
    with netCDF4.Dataset(path, "a") as file:
        file.createDimension("category", 5)
    done = blockwork("census", add(path, "ice", ("category", "y", "x")), "-o c.csv --measure ice", cwd=tmp_path)
    assert done.returncode == 2 and "category" in done.stderr, done.stderr


def test_nemo_has_its_cells_in_a_third_file(jobs):
    files = write(jobs, SmallRing(2), "nemo", noise)
    with netCDF4.Dataset(files[0]) as like, netCDF4.Dataset(jobs.folder / "case_T.nc", "w") as file:
        for name in AXES:
            file.createDimension(name, len(like.dimensions[name]))
        for name in "time", "depth":
            file.createVariable(name, "f8", name).units = like[name].units
            file[name][:] = like[name][:]
    tracers = add(jobs.folder / "case_T.nc", "temp")
    assert_needs_the_word(jobs, [*files, tracers], "temp")
    place(tracers, "temp", SmallRing(2), 0, 0, is_named=False)  # as is so for umask in mesh_mask.nc
    assert_needs_the_word(jobs, [*files, tracers], "temp")
    for shift in (0.5, 0), (0, 0.5), (0.5, 0.5):
        assert_needs_the_word(jobs, [*files, place(tracers, "temp", SmallRing(2), *shift)], "temp")
    assert checked(jobs, [*files, place(tracers, "temp", SmallRing(2), 0, 0)], "--measure temp")
    mesh = jobs.folder / "mesh_mask.nc"
    with netCDF4.Dataset(mesh, "w") as file, netCDF4.Dataset(add(tracers, "zos", ("time", "y", "x")), "a") as like:
        grid_fields.put(file, "umask", ["y", "x"], np.ones(like["zos"].shape[1:]))
        like["zos"].setncatts(dict(units="m", coordinates=like["temp"].coordinates))
    assert_needs_the_word(jobs, [tracers, place(mesh, "umask", SmallRing(2), 0, 0, False), "--ssh zos"], "umask")
    add(files[0], "stress")
    for name in "uo", "stress":
        done = blockwork("census", *files, "-o c.csv --measure", name, cwd=jobs.folder)
        assert done.returncode == 2 and "is not on the" in done.stderr


def test_a_height_is_measured_at_the_surface(jobs):
    path = add(swirls((2, 3, 30, 40), depth=[90, 40, 1]).write(jobs.folder / "ocean.nc"), "temp")
    with netCDF4.Dataset(path, "a") as file:
        file.createVariable("zos", "f4", ("time", "y", "x"))[:] = file["u"][:, 0] + 2
    assert checked(jobs, [path], "--ssh zos --measure temp --measure zos")


@pytest.mark.parametrize("apart", [False, True])
def test_many_files_with_the_variable_or_beside_it(jobs, apart):
    whole, files = swirls((80, 1, 16, 20)), []
    for day in range(0, 80, 2):
        part = Ocean(whole.u[day:day + 2], whole.v[day:day + 2], first_day=day)
        files.append(add(part.write(jobs.folder / f"uv{day:02}.nc"), "floor", ("y", "x"), seed=day))
        if apart:
            files.append(without_velocities(part.write(jobs.folder / f"temp{day:02}.nc")))
        add(files[-1], "temp", seed=day)
    assert checked(jobs, sorted(files), "--measure temp")
    assert checked(jobs, sorted(files), "--measure floor")


def test_a_synthetic_ocean_is_measured_like_its_file(jobs):
    assert blockwork("synth 3,2,128,256 -o ocean.nc", cwd=jobs.folder).returncode == 0
    options = "--measure v --measure u --blocks 1,1,2,2"
    made = census(jobs, "--synthetic 3,2,128,256", options, name="made.csv")
    assert read_rows(made) == read_rows(census(jobs, "ocean.nc", options)) != []


@pytest.mark.sanitized
@pytest.mark.parametrize("option, values", [("sigma", ["0.50", "0.1", "1e9"]), ("threshold", ["-1e-14", "-2e-13"])])
def test_each_value_gives_the_outputs_of_its_own_run(jobs, option, values):
    path, common = flickering(jobs.folder), "--blocks 1,1,2,3 --window 2 --measure temp --gap 2"

    def run(stem, listed):
        census(jobs, path, common, f"--{option}={listed} --links {stem}.links.csv --labels {stem}.nc",
               name=f"{stem}.csv")

    def outputs(stem):
        with netCDF4.Dataset(jobs.folder / f"{stem}.nc") as labels:
            return [(labels["eddy"][:].tobytes(), labels.blockwork_settings),
                    *((jobs.folder / f"{stem}{end}").read_bytes() for end in (".csv", ".links.csv"))]

    run(f"all{{{option}}}", ",".join(values))
    for value in values:
        run(f"one{value}", value)
        assert outputs(f"all{value}") == outputs(f"one{value}")
    assert len({outputs(f"all{value}")[1] for value in values}) == len(values)


@pytest.mark.parametrize("fault", ["--kill m0@3", "--kill m1@40 --commit every", "--kill m2@90 --commit every",
                                   "--freeze m1@20"])
def test_a_death_changes_nothing(jobs, fault):
    """The record is long enough for every machine to be dealt many more rounds than these."""
    path, options = flickering(jobs.folder, 20), "--measure temp --gap 3"
    census(jobs, path, options, "--sigma 0.1,0.4 --links links{sigma}.csv --blocks 1,1,2,3 --window 1", fault,
           name="eddies{sigma}.csv", layout="--machines 3 --processes 2")
    assert jobs.latest.outcome()["recoveries"] >= 1
    for sigma in 0.1, 0.4:
        assert check(jobs.folder / f"eddies{sigma}.csv", path, options, f"--sigma {sigma} --links links{sigma}.csv")


@pytest.mark.parametrize("options, says", [
    ("--gap 1", "--links"), ("--links l.csv --gap -1", "--gap"), ("--links ./c.csv", "different paths"),
    ("--links l.txt", ".csv"), ("--links ocean.nc", "replace the input"), ("--sigma 0.1,0.2", "put {sigma} in"),
    ("--sigma 0.1,,2", "is not a number"), ("--sigma 0.1,0.10", "twice"), ("--threshold=-1,1", "negative"),
    ("--measure absent", "absent"), ("--measure x", "is not on the"), ("--measure u --measure u", "twice")])
def test_mistakes_are_refused(tmp_path, options, says):
    swirls((1, 1, 9, 9)).write(tmp_path / "ocean.nc")
    done = blockwork("census ocean.nc -o c.csv", options, cwd=tmp_path)
    assert (done.returncode, done.stderr.count("\n")) == (2, 1) and says in done.stderr, done.stderr
    assert [path.name for path in tmp_path.iterdir()] == ["ocean.nc"]


@pytest.mark.parametrize("shape, other, says", [
    ((2, 2, 9, 9), dict(y=np.linspace(67, -61, 9)), "runs the other way"), ((2, 2, 9, 9), dict(first_day=1), "dates"),
    ((2, 2, 9, 9), dict(depth=[7, 9]), "other levels"), ((2, 1, 9, 9), {}, "levels"), ((1, 2, 9, 9), {}, "snapshots"),
    ((2, 2, 9, 8), {}, "is not on the")])
def test_a_variable_of_other_cells_is_refused(tmp_path, shape, other, says):
    swirls((2, 2, 9, 9)).write(tmp_path / "ocean.nc")
    without_velocities(swirls(shape, **other).write(tmp_path / "other.nc"))
    done = blockwork("census ocean.nc other.nc -o c.csv --measure a", cwd=tmp_path)
    assert done.returncode == 2 and says in done.stderr, done.stderr


@pytest.mark.parametrize("more", ["--sigma 0.1,0.2", "--measure u", "--links l.csv --gap 3"])
def test_the_memory_that_is_asked_for_counts_each_option(tmp_path, more):
    def megabytes(options):
        done = blockwork("census --synthetic 8,42,2400,3600 --blocks 8,1,1,1 -o c{sigma}.csv",
                         "--processes 1 --memory 100M", options, cwd=tmp_path)
        return int(done.stderr.partition("needs --memory ")[2].partition("M")[0])

    assert megabytes(more) > megabytes("") + 200
