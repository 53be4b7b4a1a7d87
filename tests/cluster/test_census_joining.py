"""The census compares what its files say about themselves, and refuses those that contradict each other."""

import netCDF4
import numpy as np
import pytest
from harness import blockwork
from oceans import census, check, read_rows, swirls

pytestmark = pytest.mark.sanitized

ROWS, COLUMNS = np.mgrid[0:21, 0:41]


@pytest.fixture
def write(tmp_path):
    def file_of(path, days, names="uv", since="days since 2000-01-01", south=None, west=0, levels=(5, 10),
                **attributes):
        """An eddy that drifts east. With `south`, the coordinates are 2-D and begin at that latitude."""
        with netCDF4.Dataset(tmp_path / path, "w") as file:
            for axis, values, units in [("time", days, since), ("depth", levels, "m"),
                                        ("y", 30 + ROWS[:, 0] / 10, "degrees_north"),
                                        ("x", west + COLUMNS[0] / 10, "degrees_east")]:
                file.createDimension(axis, len(values))
                if south is None or axis in ("time", "depth"):
                    file.createVariable(axis, "f8", axis)[:] = values
                    file[axis].units = units
            if south is not None:
                file.createVariable("east", "f8", ("y", "x"))[:] = COLUMNS / 10 + ROWS / 100
                file.createVariable("north", "f8", ("y", "x"))[:] = south + ROWS / 10
                file["east"].units, file["north"].units = "degrees_east", "degrees_north"
            for name in names:
                velocity = file.createVariable(name, "f4", ("time", "depth", "y", "x"))
                velocity[:] = ((10 - ROWS if name == "u" else COLUMNS - 20)
                               * np.exp(-((COLUMNS - 20) ** 2 + (ROWS - 10) ** 2) / 12) * np.ones(velocity.shape))
                velocity.setncatts({"units": "m s-1"} | attributes)
        return path

    return file_of


@pytest.fixture
def run(tmp_path):
    return lambda files, more="": blockwork(f"census {' '.join(files)} -o c.csv --processes 1 {more}", cwd=tmp_path)


OF_DATES = {
    "u and v": (lambda write: [write("u.nc", [0, 1, 2], "u"), write("v.nc", [0, 2, 3], "v")],
                "u.nc: 'u' of 2000-01-02T00:00:00 would be paired with 'v' of 2000-01-03T00:00:00 in v.nc"),
    "their epochs": (lambda write: [write("u.nc", [0], "u"), write("v.nc", [0], "v", "days since 2000-01-02")],
                     "would be paired"),
    "a pattern": (lambda write: sorted(write(f"day_{day}.nc", [day]) for day in (1, 2, 10)),
                  "day_2.nc: the dates of 'u' fall"),
    "a restart": (lambda write: [write("a.nc", [0, 1]), write("b.nc", [24, 48], since="hours since 2000-01-01")],
                  "b.nc: the dates of 'u' repeat"),
    "within a file": (lambda write: [write("a.nc", [0, 2, 1])], "a.nc: the dates of 'u' fall"),
    "a model's own clock": (lambda write: [write("a.nc", [9], since="s"), write("b.nc", [3], since="seconds")], "fall"),
    "a file of neither": (lambda write: [write("a.nc", [0]), write("b.nc", [1], "w"), write("c.nc", [2])],
                          "b.nc: has no variable 'u'"),
}


@pytest.mark.parametrize("case", OF_DATES)
def test_dates_that_contradict_each_other_are_refused_unless_ignored(write, run, tmp_path, case):
    make, says = OF_DATES[case]
    done = run(files := make(write))
    assert done.returncode == 2 and says in done.stderr and "--ignore-dates" in done.stderr, done.stderr
    assert not (tmp_path / "c.csv").exists()
    done = run(files, "--ignore-dates")
    assert done.returncode == 0 and "warning" not in done.stderr, done.stderr


@pytest.mark.parametrize("first, later, says", [
    (dict(south=30), dict(south=-32), "b.nc does not match a.nc: its north coordinate"),
    ({}, dict(units="cm/s"), "b.nc does not match a.nc: its 'u' is in 'cm/s'"),
    (dict(south=30, units="cm/s"), dict(south=30, units=""), "b.nc: 'u' has the units ''"),
    (dict(south=30), dict(south=30, standard_name="eastward_sea_water_velocity"), "b.nc: 'u' has the standard_name"),
    (dict(names="u"), dict(names="v", days=[0], units="Sv"), "b.nc: the units 'Sv' of 'v' are not known"),
    (dict(names="u"), dict(names="v", days=[0], levels=(5, 20)), "b.nc: 'v' is on other levels"),
    (dict(names="u"), dict(names="v", days=[0], west=3), "b.nc: the points of v lie"),
])
def test_other_contradictions_cannot_be_ignored(write, run, first, later, says):
    done = run([write("a.nc", [0], **first), write("b.nc", **dict(days=[1]) | later)], "--ignore-dates")
    assert done.returncode == 2 and says in done.stderr, done.stderr


@pytest.mark.parametrize("days, since, says", [
    ([0, 1, 3, 4], "days since 2000-01-01", "b.nc: the dates of 'u' have a gap from 2000-01-02T00:00:00 to 2000-01-04"),
    ([0, 1, 0, 1], "", "b.nc: the dates of 'u' fall"),
    ([15, 46, 74, 105], "days since 2001-01-01", None),
    ([20010130, 20010131, 20010201, 20010202], "day as %Y%m%d.%f", None),
])
def test_a_gap_and_a_count_that_starts_again_get_a_warning(write, run, days, since, says):
    done = run([write("a.nc", days[:2], since=since), write("b.nc", days[2:], since=since)])
    assert done.returncode == 0 and (f"warning: {says}" in done.stderr if says else "warning" not in done.stderr)


def test_files_with_epochs_of_their_own_give_the_catalog_its_times(write, tmp_path):
    files = [write("a.nc", [0]), write("b.nc", [0], since="hours since 2000-01-02", units="meter/second")]
    assert blockwork(f"census {' '.join(files)} -o c.nc --processes 1", cwd=tmp_path).returncode == 0
    with netCDF4.Dataset(tmp_path / "c.nc") as catalog:
        assert set(catalog["time"][:]) == {0, 1} and catalog["time"].units == "days since 2000-01-01"


def test_a_dated_mask_file_is_no_missing_snapshot(write, run):
    assert run([write("a.nc", [5, 6]), write("mask.nc", [0], ["wet"])], "--mask wet").returncode == 0


def test_faces_of_thin_and_skewed_cells_are_not_taken_for_another_region(write, run, tmp_path):
    for name, (i, j) in ("u", (COLUMNS + 0.5, ROWS)), ("v", (COLUMNS, ROWS + 0.5)):
        with netCDF4.Dataset(tmp_path / write(f"{name}.nc", [0], name, south=0), "a") as file:
            file["east"][:], file["north"][:] = i - j / 25, j / 100
    done = run(["u.nc", "v.nc"])
    assert "different regions" not in done.stderr and done.returncode == 0


def test_a_grid_file_of_another_region_is_refused_unless_it_is_named(write, run, tmp_path):
    files = [write("a.nc", [0], south=30), write("near.nc", [0], "", south=30.05), write("far.nc", [0], "", south=31)]
    for path in files[1:]:
        with netCDF4.Dataset(tmp_path / path, "a") as file:
            file.renameVariable("east", "glamt")
            file.renameVariable("north", "gphit")
    assert run(["a.nc", "near.nc"]).returncode == 0
    done = run(["a.nc", "far.nc"])
    assert done.returncode == 2 and "far.nc: 'glamt' and 'gphit' are of another region" in done.stderr
    assert run(["a.nc", "far.nc"], "--x glamt --y gphit").returncode == 0


PACKED = dict(dtype="i2", fill=-32768)


@pytest.mark.parametrize("how, attributes, outlier", [
    (dict(fill=9e9), dict(valid_range=np.float32([-1, 1])), 1.5),
    (dict(format="NETCDF3_CLASSIC"), dict(valid_max=1.0, missing_value=np.float32(99)), 1.5),
    (dict(format="NETCDF3_CLASSIC", fill=9e9), dict(valid_max=1.0, missing_value=np.float32(99)), 1.5),
    (PACKED, dict(scale_factor=1e-4, valid_min=np.int16(-10000)), -10001),
    (PACKED, dict(scale_factor=-1e-4, valid_max=np.float32(1)), -10001),
])
@pytest.mark.parametrize("options", ["--blocks 2,1,2,3", "--blocks 1,2,2,2 --smooth 60"])
def test_a_value_outside_the_valid_range_is_land(jobs, how, attributes, outlier, options):
    path = swirls((2, 2, 30, 40), attributes=attributes, **how).write(jobs.folder / "ocean.nc")
    command = f"census ocean.nc -o c.csv --processes 2 {options}"

    def catalog(value, more=""):
        with netCDF4.Dataset(path, "a") as file:
            file["v"].set_auto_maskandscale(False)
            file["v"][1, 1, -1, -1] = file["v"][1, 0, 14:17, 19:22] = value
        assert "warning" not in blockwork(f"{command} {more}", cwd=jobs.folder, check=True).stderr
        return (jobs.folder / "c.csv").read_text()

    land = how.get("fill", attributes.get("missing_value"))
    assert catalog(outlier, "--ignore-valid-range") != catalog(land) == catalog(outlier, "--apply-valid-range")
    refused = blockwork(command.replace("c.csv", "refused.csv"), cwd=jobs.folder)
    assert refused.returncode == 2 and "outside its valid range" in refused.stderr
    check(jobs.folder / "c.csv", path, options.partition(" ")[2].partition(" ")[2])


@pytest.mark.parametrize("options", ["--blocks 1,1,1,1", "--blocks 4,1,2,2 --window 2", "--ignore-dates"])
def test_tracks_end_at_a_gap_of_over_five_steps(jobs, options):
    ocean = swirls((1, 1, 30, 40))
    paths = [ocean.write(jobs.folder / f"{day}.nc") for day in (0, 1, 2, 7, 8, 9, 15, 16)]
    for path in paths:
        with netCDF4.Dataset(path, "a") as file:
            file["time"].units, file["time"][0] = f"days since 2000-01-{1 + int(path.stem):02}", 0
    said = blockwork("census", *paths, f"-o c.csv --processes 2 {options}", cwd=jobs.folder).stderr
    is_dated = options != "--ignore-dates"
    rows = check(jobs.folder / "c.csv", *paths, "" if is_dated else options)
    assert {(int(row["snapshot"]), int(row["track"]) // (30 * 40)) for row in rows} == {
        (snapshot, 6 * (is_dated and snapshot >= 6)) for snapshot in range(8)}
    assert ("to 2000-01-16T00:00:00, and every track ends there" in said) == is_dated


def test_unsigned_numbers_in_a_signed_type(jobs):
    packing = dict(scale_factor=2.0 ** -15, add_offset=-1.0001)
    ocean = swirls((2, 1, 60, 80), dtype="u2", fill=65535, attributes=packing)
    ocean.u, ocean.v = 0.9 * ocean.u, 0.9 * ocean.v
    expected = read_rows(census(jobs, ocean.write(jobs.folder / "u2.nc")))
    ocean.dtype, ocean.fill, ocean.attributes = "i2", -1, packing | {"_Unsigned": "true"}
    path = ocean.write(jobs.folder / "i2.nc")
    with netCDF4.Dataset(jobs.folder / "u2.nc") as old, netCDF4.Dataset(path, "a") as new:
        for name in "uv":
            old[name].set_auto_maskandscale(False)
            new[name].set_auto_maskandscale(False)
            new[name][:] = old[name][:].view("i2")
    assert check(census(jobs, path, "--blocks 1,1,2,3"), path) == expected != []


def test_a_height_with_levels_uses_the_first_level_of_a_mask(jobs):
    ocean = swirls((1, 2, 60, 80), size=3, land=0)
    with netCDF4.Dataset(path := ocean.write(jobs.folder / "ocean.nc"), "a") as file:
        file.createVariable("wet", "i1", ("depth", "y", "x"))[:] = np.array([1, 0])[:, None, None] * np.ones((60, 80))
    assert any(float(row["bottom"]) > 3 for row in read_rows(census(jobs, path, "--ssh u --mask wet")))
