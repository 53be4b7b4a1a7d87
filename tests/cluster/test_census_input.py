"""Bad input gets one clear line, exit status 2, and leaves no file."""

import os

import netCDF4
import numpy as np
import pytest
from harness import blockwork
from oceans import census, check, swirls
from scipy import io

pytestmark = pytest.mark.sanitized

SHAPE = (2, 2, 12, 16)


@pytest.fixture
def refused(tmp_path):
    """Runs a command in a folder that holds a good ocean.nc, and returns its complaint."""
    swirls(SHAPE).write(tmp_path / "ocean.nc")

    def run(command):
        before = sorted(tmp_path.iterdir())
        done = blockwork(command, cwd=tmp_path)
        assert (done.returncode, done.stdout, done.stderr.count("\n")) == (2, "", 1), done.stderr
        assert sorted(tmp_path.iterdir()) == before
        return done.stderr

    return run


@pytest.mark.parametrize("command, says", [
    ("census absent.nc -o c.csv", "absent.nc"),
    ("census . -o c.csv", "directory"),
    ("census ocean.nc --u east -o c.csv", "time, depth, y, x, u, v"),
    ("census ocean.nc --u x --v x -o c.csv", "axes"),
    ("census ocean.nc", "--output"),
    ("census -o c.csv", "--synthetic"),
    ("census ocean.nc --synthetic 1,1,9,9 -o c.csv", "either"),
    ("census ocean.nc -o c.txt", ".csv, .parquet, .nc or .zarr"),
    ("census ocean.nc -o absent/c.csv", "cannot write absent/c.csv"),
    ("census ocean.nc -o /proc/c.csv", "cannot write"),
    ("census ocean.nc -o ./ocean.nc", "replace the input"),
    ("census ocean.nc -o c.csv --map absent/m.png", "cannot write absent/m.png"),
    ("census ocean.nc -o c.csv --blocks 2,2", "T,Z,Y,X"),
    ("census ocean.nc -o c.csv --blocks 1,0,1,1", "positive"),
    ("census ocean.nc -o c.csv --blocks 1,3,1,1", "depth"),
    ("census ocean.nc -o c.csv --blocks 1,1,3,4 --schedule 5,2", "12"),
    ("census ocean.nc -o c.csv --smooth -1", "--smooth"),
    ("census ocean.nc -o c.csv --smooth many", "--smooth"),
    ("census ocean.nc -o c.csv --sigma nan", "--sigma"),
    ("census ocean.nc -o c.csv --threshold 1e-11", "negative"),
    ("census ocean.nc -o c.csv --smoth 3", "--smoth"),
    ("census --synthetic 1,1,9,x -o c.csv", "T,Z,Y,X"),
    ("census --synthetic 1,9,99999,99999 --blocks 1,1,1,1 -o c.csv", "more --blocks"),
    ("synth 4,1,9,9 --snapshots 3:5 -o s.nc", "--snapshots"),
    ("synth 4,1,9,9 --snapshots 2:2 -o s.nc", "--snapshots"),
    ("synth 4,1,9,9 -o absent/s.nc", "cannot write"),
])
def test_bad_usage(refused, command, says):
    assert says in refused(command)


@pytest.mark.parametrize("records", [False, True])
@pytest.mark.parametrize("format", ["NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET",
                                    "NETCDF3_64BIT_DATA", "NETCDF4"])
def test_truncated_files(refused, tmp_path, format, records):
    path = swirls(SHAPE, format=format, records=records).write(tmp_path / "cut.nc")
    size = path.stat().st_size
    for length in size - 1, size // 2, 100, 3, 0:
        os.truncate(path, length)
        assert "cut.nc: " in (line := refused("census ocean.nc cut.nc -o c.csv"))
        assert "truncated" in line


@pytest.mark.parametrize("place", [1, 20, 38])
def test_the_first_fault_among_many_files_is_named(refused, tmp_path, place):
    swirls((2, 2, 12, 17)).write(tmp_path / "other.nc")
    swirls((2, 2, 13, 16)).write(tmp_path / "last.nc")
    (tmp_path / "empty.nc").touch()
    files = [f"{day}.nc" for day in range(40)]
    for file in files:
        (tmp_path / file).symlink_to("ocean.nc")
    for first, last, says in [("other.nc", "last.nc", "other.nc does not match 0.nc"),
                              ("empty.nc", "absent.nc", "empty.nc: ")]:
        files[place], files[-1] = first, last
        assert says in refused(f"census {' '.join(files)} -o c.csv")


def test_a_damaged_chunk(jobs):
    path = swirls((2, 2, 60, 80), storage=dict(zlib=True)).write(jobs.folder / "ocean.nc")
    with path.open("r+b") as file:
        file.seek(-20000, os.SEEK_END)
        file.write(bytes(64))
    job = jobs.start("census", path, "-o c.csv --processes 2")
    assert job.wait() == 2
    assert "ocean.nc: cannot be read" in job.stderr and not (jobs.folder / "c.csv").exists()


@pytest.mark.parametrize("rows, columns", [(9, 6), (6, 9)])
def test_a_variable_cut_short_with_an_inner_unlimited_axis(refused, tmp_path, rows, columns):
    with netCDF4.Dataset(tmp_path / "short.nc", "w") as file:
        for name in "yx":
            file.createDimension(name, None)
            file.createVariable(name, "f8", name).units = "m"
            file[name][:] = np.arange(9)
        file.createVariable("u", "f4", ("y", "x"))[:9, :9] = np.ones((9, 9))
        file.createVariable("v", "f4", ("y", "x"))[:rows, :columns] = np.ones((rows, columns))
    assert "'v' stops short" in refused("census short.nc -o c.csv")


def stagger(file):
    file.createDimension("x_face", 16)
    file.renameVariable("u", "centered")
    file.createVariable("u", "f4", ("time", "depth", "y", "x_face"))


def bend(file):
    file.renameVariable("x", "column")
    file["column"].delncattr("units")
    file.createVariable("lon", "f8", ("y", "x"))


def transpose(file):
    file["x"].units, file["y"].units = "degrees_north", "degree_E"


def assign(name, index, value):
    return lambda file: file[name].__setitem__(index, value)


def add_latitudes(file):
    """As MOM does: the axes are only nominal, and the velocities name their true positions."""
    latitudes = file.createVariable("geolat", "f4", ("y", "x"))
    latitudes.units = "degrees_N"
    latitudes[:] = file["y"][:][:, None]
    file["u"].coordinates = "time geolon geolat"
    return latitudes


def test_latitudes_that_agree_with_the_axis_are_no_reason_to_refuse(jobs):
    path = swirls(SHAPE).write(jobs.folder / "regular.nc")
    with netCDF4.Dataset(path, "a") as file:
        add_latitudes(file)[0, :3] = np.ma.masked  # a tile of land, which the model left out
    check(census(jobs, path), path)


@pytest.mark.parametrize("spoil, says", [
    (stagger, "staggered"),
    (bend, "curvilinear"),
    (transpose, "swap them"),
    (lambda file: file["x"].setncattr("units", "furlongs"), "furlongs"),
    (lambda file: file["y"].delncattr("units"), "units"),
    (lambda file: file["y"].setncattr("units", "km"), "both in degrees"),
    (lambda file: file["u"].setncattr("scale_factor", "big"), "scale_factor"),
    (assign("x", 3, 0), "neither rises nor falls"),
    (assign("y", 3, np.nan), "missing values"),
    (assign("y", -1, 120), "latitude"),
])
def test_grids_that_are_refused(refused, tmp_path, spoil, says):
    path = swirls(SHAPE, format="NETCDF3_CLASSIC").write(tmp_path / "bad.nc")
    with netCDF4.Dataset(path, "a") as file:
        spoil(file)
    assert says in refused("census bad.nc -o c.csv")


@pytest.mark.parametrize("shape, grid, says", [
    ((2, 2, 12, 17), {}, "x"),
    ((2, 3, 12, 16), {}, "depth"),
    (SHAPE, dict(y=np.linspace(-60, 67, 12)), "y"),
    (SHAPE, dict(units=("m", "m")), "x"),
])
def test_files_that_do_not_match(refused, tmp_path, shape, grid, says):
    swirls(shape, **grid).write(tmp_path / "other.nc")
    assert (f"other.nc does not match ocean.nc: its {says} coordinate"
            in refused("census ocean.nc other.nc -o c.csv"))


@pytest.mark.parametrize("dtype, attribute, fill", [
    ("i2", "_FillValue", np.float32(1e37)),
    ("i4", "_FillValue", np.float64(-1e37)),
    ("i2", "missing_value", np.float32(1e37)),
])
@pytest.mark.filterwarnings("ignore:invalid value encountered in cast")
def test_a_fill_beyond_the_range_of_integers_means_zero(jobs, dtype, attribute, fill):
    """ROMS packs its velocities like this, and writes zeros on land."""
    ocean = swirls((1, 1, 60, 80), land=0.3)
    path = jobs.folder / "packed.nc"
    with io.netcdf_file(path, "w") as file:  # the NetCDF library refuses to write such a fill
        for name, count in ("y", 60), ("x", 80):
            file.createDimension(name, count)
            axis = file.createVariable(name, "d", (name,))
            axis[:], axis.units = 4.0 * np.arange(count), "km"
        for name, values in ("u", ocean.u[0, 0]), ("v", ocean.v[0, 0]):
            variable = file.createVariable(name, dtype, ("y", "x"))
            variable[:] = np.nan_to_num(17000 - 10000 * values)
            variable.scale_factor, variable.add_offset = -2e-5, 0.34
            setattr(variable, attribute, fill)
    assert check(census(jobs, path), path)


@pytest.mark.parametrize("axis", ["time", "depth", "x"])
def test_an_axis_that_only_claims_to_be_huge_is_refused_before_it_takes_memory(jobs, axis):
    path, sizes = jobs.folder / "huge.nc", dict(time=2, depth=2, y=8, x=8) | {axis: 2**26 + 1}
    with netCDF4.Dataset(path, "w") as file:
        for name, size in sizes.items():
            file.createDimension(name, size)
            file.createVariable(name, "f8", name, chunksizes=[2])[:min(size, 8)] = range(min(size, 8))
            file[name].units = "days since 2000-01-01" if name == "time" else "m"
        for name in "uv":
            file.createVariable(name, "f4", tuple(sizes), chunksizes=[1, 1, 8, 8]).units = "m/s"
    done = blockwork("census", path, "-o", jobs.folder / "c.csv", "--dir", jobs.folder / "job")
    assert done.returncode == 2 and "along an axis" in done.stderr, done.stderr


def test_the_progress_of_a_census_counts_each_byte_once(jobs):
    """The line of progress shows `bytes_used`."""
    blockwork("synth 2,2,256,512 -o", ocean := jobs.folder / "ocean.nc", check=True)
    outcome = jobs.start("census", ocean, "-o eddies.csv --processes 1").outcome()
    assert 0.9 * ocean.stat().st_size < outcome["input"]["bytes_used"] < 1.2 * ocean.stat().st_size
