"""The census on the grids of ocean models (docs/spec/grids.md), against the reference and the truth."""

import random
import subprocess
import sys
from pathlib import Path

import netCDF4
import numpy as np
import pytest
from harness import ROOT, blockwork, words
from oceans import census, read_rows, swirls

sys.path.append(str(ROOT / "reference"))
import grid_fields  # noqa: E402

DATA = ROOT.parent / "shared/data"
LAYOUT = "--processes 2"


def check(catalog, *arguments):
    """Fails unless the reference agrees. Returns the rows."""
    done = subprocess.run([sys.executable, ROOT / "reference/census_grids.py", *words(*arguments),
                           "--check", catalog], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return read_rows(catalog)


def checked(jobs, files, options="", decomposition="", layout=LAYOUT):
    blocks = decomposition and f"--blocks {decomposition}"
    return check(census(jobs, *files, options, blocks, layout=layout), *files, options)


def pointing(grid, layout):
    """Nothing in a mirrored grid's files says where its velocities point."""
    return "--components grid" if grid == "mirrored" and layout != "eastward" else ""


def write(jobs, grid, layout, flow=grid_fields.vortices):
    grid = grid_fields.GRIDS[grid] if isinstance(grid, str) else grid
    return [Path(path) for path in grid_fields.write(jobs.folder / "case", grid, layout, flow)]


class SmallRing(grid_fields.Ring):
    """Few enough columns for a block to have just one, and cells as wide as they are high."""
    rows = 20

    def __init__(self, halo):
        self.halo, self.columns = halo, 48 + halo

    def at(self, i, j):
        return super().at((i - self.halo // 2) * 15 + self.halo // 2, j * 7 - 100)


def noise(grid, p, snapshot):
    """Eddies everywhere, so that a wrong cell anywhere shows in the catalog."""
    waves = np.random.default_rng(snapshot).normal(size=(12, 2, 3))
    scale = 1 / np.linalg.norm(grid.at(np.array(9.), np.array(9.)) - grid.at(np.array(12.), np.array(9.)))
    return sum(np.sin(scale * p @ k)[..., None] * np.cross(p, direction) for k, direction in waves) / 10


def kilometres_between(row, vortex):
    found, true = (grid_fields.point(float(each["x"]), float(each["y"])) for each in (row, vortex))
    return np.linalg.norm(found - true) * grid_fields.R / 1e3


@pytest.mark.parametrize("layout", grid_fields.LAYOUTS)
@pytest.mark.parametrize("grid", grid_fields.GRIDS)
def test_every_grid_and_layout_gives_the_true_vortices(jobs, grid, layout):
    dice = random.Random(grid + layout)
    decomposition = ",".join(str(dice.randint(1, most)) for most in (2, 2, 7, 9))
    rows = checked(jobs, write(jobs, grid, layout), pointing(grid, layout), decomposition)
    truth = grid_fields.truth(grid_fields.GRIDS[grid])
    if (grid, layout) == ("ring0", "roms"):  # it lacks the face on the seam, which cuts a vortex in two
        truth = [vortex for vortex in truth if vortex not in truth[::3]]
    for vortex in truth:
        (row,) = [row for row in rows if int(row["snapshot"]) == vortex["snapshot"]
                  and kilometres_between(row, vortex) < 0.1 * vortex["radius"] / 1e3]
        assert int(row["rotation"]) == vortex["rotation"]
        assert 0.75 < float(row["radius"]) / vortex["radius"] < 1.1
        assert row["date"] == f"2000-01-0{vortex['snapshot'] + 1}T00:00:00"
    assert len(rows) == len(truth) + 4 * ((grid, layout) == ("ring0", "roms"))


@pytest.mark.parametrize("flow", ["solid", "zonal"])
@pytest.mark.parametrize("grid, layout", [("bent", "nemo"), ("mirrored", "pop"), ("ring1", "mitgcm")])
def test_the_bending_of_a_grid_makes_no_eddy(jobs, grid, layout, flow):
    files = write(jobs, grid, layout, grid_fields.FLOWS[flow])
    assert checked(jobs, files, f"--threshold=-2e-12 {pointing(grid, layout)}") == []


@pytest.mark.sanitized
@pytest.mark.parametrize("halo, layout, options", [
    (0, "nemo", ""), (2, "nemo", "--smooth 0"), (0, "roms", ""), (2, "roms", "--smooth 5"), (1, "mitgcm", ""),
    (0, "mom6-symmetric", "--smooth 0"), (2, "pop", "--smooth 60")])
def test_blocks_one_cell_wide_at_the_seam(jobs, halo, layout, options):
    files = write(jobs, SmallRing(halo), layout, noise)
    assert len(checked(jobs, files, f"{options} --min-cells 1", decomposition="1,2,3,48")) >= 4


@pytest.mark.parametrize("how", ["--kill m1@1", "--kill m0@3", "--freeze m2@2", "--kill m2@4 --commit every"])
def test_a_fault_changes_no_byte(jobs, how):
    files = write(jobs, "ring2", "nemo", noise)
    expected = census(jobs, *files, "--blocks 2,1,3,4", name="expected.csv", layout=LAYOUT)
    assert check(expected, *files)
    job = jobs.start("census", *files, "--blocks 2,1,3,4 -o catalog.csv --machines 3 --processes 2", how)
    assert job.outcome()["recoveries"] >= 1
    assert (jobs.folder / "catalog.csv").read_bytes() == expected.read_bytes()


def add_extras(path, shape, x="x", y="y"):
    """A height in centimetres with zeros on land, and masks of two and three dimensions."""
    ocean = swirls((2, 2, *shape), size=3, land=0.2)
    with netCDF4.Dataset(path, "a") as file:
        grid_fields.put(file, "zos", ["time", y, x], 50 * np.nan_to_num(ocean.u[:, 0]), "f4", units="cm")
        grid_fields.put(file, "wet", [y, x], np.where(np.isnan(ocean.v[0, 0]), 0.005, 0.4), "f4")
        grid_fields.put(file, "tmask", ["t", "depth", y, x], ocean.u[:1] ** 2)


@pytest.mark.sanitized
@pytest.mark.parametrize("options", [
    "--mask wet", "--mask tmask --zero-is-land", "--components east", "--stagger before",
    "--ssh zos --land-is-marked", "--ssh zos --zero-is-land --mask wet", "--x geolon --y geolat --stagger none"])
@pytest.mark.parametrize("grid", ["arctic", "ring2"])
def test_options_on_a_curvilinear_grid(jobs, grid, options):
    files = write(jobs, grid, "mom6", noise)
    add_extras(files[0], (grid_fields.GRIDS[grid].rows, grid_fields.GRIDS[grid].columns))
    assert checked(jobs, files, options, decomposition="2,1,4,5")


@pytest.mark.sanitized
@pytest.mark.parametrize("options", ["--stagger after --x x --y y", "--mask tmask", "--ssh zos --mask wet",
                                     "--stagger before --components grid --zero-is-land --x x --y y"])
@pytest.mark.parametrize("x", [np.arange(80) * 4.5, 50 - np.arange(80) ** 1.1 / 4], ids=["periodic", "falling"])
def test_options_on_a_rectilinear_grid(jobs, x, options):
    path = swirls((2, 2, 60, 80), x=x, attributes=dict(units="cm/s")).write(jobs.folder / "ocean.nc")
    add_extras(path, (60, 80))
    assert checked(jobs, [path], options, decomposition="2,1,3,7")


def test_a_plane_with_holes_in_its_coordinates(jobs):
    (path,) = write(jobs, "bent", "roms", noise)
    with netCDF4.Dataset(path, "a") as file:
        j, i = np.mgrid[:150, :200]
        hole = (abs(j - 70) < 9) & (i < 30)
        grid_fields.put(file, "east", ["y", "x"], np.where(hole, -1, 3 * i + j ** 2 / 200), units="km")
        grid_fields.put(file, "north", ["y", "x"], np.where(hole, -1, 2e3 * j - 500 * i), units="m")
    assert {row["polarity"] for row in checked(jobs, [path], "--x east --y north", decomposition="1,1,5,3")} == {""}


def test_files_of_u_and_v_are_joined_each_in_their_own_order(jobs):
    u, v = write(jobs, "bent", "nemo", noise)
    later = [Path(path) for path in grid_fields.write(jobs.folder / "later", grid_fields.GRIDS["bent"], "nemo",
                                                      grid_fields.vortices)]
    for path in later:
        with netCDF4.Dataset(path, "a") as file:
            file["time"].setncatts(dict(units="hours since 0001-02-30 06:00", calendar="360_day"))
    files = [u, later[0], v, later[1]]
    rows = check(census(jobs, *files, "--ignore-dates --blocks 3,1,2,2", layout=LAYOUT), *files)
    assert rows[-1]["date"] == "0001-02-30T07:00:00"


def test_nominal_axes_give_way_to_the_coordinates_that_u_names(jobs):
    path = swirls((2, 2, 40, 60), y=np.linspace(-52, -50, 40)).write(jobs.folder / "ocean.nc")
    with netCDF4.Dataset(path, "a") as file:
        p = grid_fields.GRIDS["bent"].at(*np.meshgrid(np.arange(60), np.arange(40)))
        grid_fields.put_coordinates(file, ("true_lon", "true_lat"), ["y", "x"], p)
        file["u"].coordinates = "time true_lon true_lat"
    assert checked(jobs, [path])

    with netCDF4.Dataset(path, "a") as file:
        file["true_lon"].units = "none"
    job = jobs.start("census", path, "-o catalog.csv", LAYOUT)
    assert job.wait() == 2 and "give --x x --y y" in job.stderr
    job = jobs.start("census", path, "-o catalog.csv --x x --y y", LAYOUT)
    assert job.wait() == 0 and "(x and y, which are ONLY NOMINAL" in job.stderr


def test_levels_without_a_coordinate_are_counted(jobs):
    path = swirls((2, 2, 40, 60)).write(jobs.folder / "ocean.nc")
    with netCDF4.Dataset(path, "a") as file:
        file.renameVariable("depth", "thickness")
    assert max(row["bottom"] for row in checked(jobs, [path])) == "1"


def test_a_synthetic_c_grid(jobs):
    """It is large enough for the seam and the stagger to be found from a sample of its rows."""
    path = jobs.folder / "synth.nc"
    assert blockwork("synth 2,2,400,1100 --grid curvilinear -o", path).returncode == 0
    job = jobs.start("census", path, "-o catalog.csv", LAYOUT)
    assert job.outcome()["eddies"] > 2 * 2 * 400 * 1100 / 20_000
    assert ("2 x 2 x 400 x 1100 cells on a curvilinear grid in degrees (geolon and geolat), periodic in x; "
            "u and v with --stagger after --components grid\n") in job.stderr
    check(jobs.folder / "catalog.csv", path)


@pytest.mark.skipif(not DATA.exists(), reason="the real files are not beside the repository")
@pytest.mark.parametrize("pattern, options, decomposition, eddies", [
    ("nrt_*.nc", "--ssh adt", "1,1,5,7", 6016),
    ("models/nemo-gyre/*.nc", "", "1,2,3,4", 2),
    ("models/nemo-gyre/*.nc", "--mask tmask", "", 2),
    ("models/nemo-gyre/*_[UV].nc", "", "", 2),
    ("models/pop-gx1/*.nc", "--u urot --v vrot --components east", "1,1,6,7", 336),
    ("models/mitgcm-curvilinear/*.nc", "--u V --v U", "3,2,11,2", 70),
    ("models/mitgcm-latlon/*.nc", "", "", 19),
])
def test_real_files(jobs, pattern, options, decomposition, eddies):
    assert len(checked(jobs, sorted(DATA.glob(pattern)), options, decomposition)) == eddies


def edit(change):
    def spoil(files):
        with netCDF4.Dataset(files[-1], "a") as file:
            change(file)
    return spoil


def replace_v(axes, shape):
    def change(file):
        file.renameVariable("vo", "old")
        grid_fields.put(file, "vo", axes, np.zeros(shape))
    return edit(change)


def reverse_rows(files):
    for path in files:
        with netCDF4.Dataset(path, "a") as file:
            for name in "nav_lon", "nav_lat":
                file[name][:] = file[name][::-1]


def hide_coordinates(files):
    for path in files:
        with netCDF4.Dataset(path, "a") as file:
            file["nav_lon"].units = "none"


def add_lengths(file):
    for name, values in zip(("b", "a"), np.mgrid[:150, :200]):
        grid_fields.put(file, name, ["y", "x"], values, units="km")


@pytest.mark.sanitized
@pytest.mark.parametrize("layout, spoil, options, says", [
    ("nemo", replace_v(["time", "depth", "a", "b"], (2, 2, 150, 198)), "", "fit no stagger; cut both"),
    ("nemo", replace_v(["time", "k", "y", "x"], (2, 3, 150, 200)), "", "2 snapshots of 3 levels"),
    ("nemo", replace_v(["t", "depth", "y", "x"], (5, 2, 150, 200)), "", "5 snapshots of 2 levels"),
    ("nemo", replace_v(["time", "depth", "face", "y", "x"], (2, 2, 2, 150, 200)), "", "axis of tiles"),
    ("pop", edit(lambda file: file.renameDimension("x", "tile")), "", "axis of tiles"),
    ("nemo", reverse_rows, "", "an axis was reversed"),
    ("nemo", hide_coordinates, "", "give --stagger"),
    ("nemo", hide_coordinates, "--stagger after", "give --x and --y"),
    ("roms", None, "--stagger before", "rule out --stagger before"),
    ("roms", None, "--u v --v u", "swap --u and --v"),
    ("roms", None, "--x lon_rho", "--y"),
    ("roms", None, "--stagger sideways", "--stagger"),
    ("roms", None, "--mask time", "another --mask"),
    ("roms", None, "--ssh zeta", "no file has a variable 'zeta'"),
    ("roms", None, "--x lat_rho --y lon_rho", "not a latitude"),
    ("pop", edit(add_lengths), "--ssh UVEL --x a --y b", "--ssh needs latitudes"),
    ("pop", edit(add_lengths), "--x a --y ULAT", "both in degrees"),
])
def test_refusals_give_the_reason_and_the_remedy(jobs, layout, spoil, options, says):
    files = write(jobs, "bent", layout, grid_fields.solid)
    if spoil:
        spoil(files)
    done = blockwork("census", *files, options, "-o catalog.csv", cwd=jobs.folder)
    assert (done.returncode, done.stderr.count("\n")) == (2, 1) and says in done.stderr, done.stderr
    assert sorted(jobs.folder.iterdir()) == files
