"""`blockwork tracks` and `bw.tracks` give what pandas makes of the same catalog."""

import runpy
import sys
import tarfile
from pathlib import Path

import cftime
import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from footprint import Footprint
from harness import ROOT, blockwork, wait_until
from oceans import swirls

import blockwork as bw

REFERENCE = runpy.run_path(str(ROOT / "reference/tracks.py"))
FORMATS = ["csv", "parquet", "nc", "zarr"]
SHAPE = 12, 1, 24, 40


def load(path):
    """With times in seconds from 1970, by cftime."""
    dataset = xr.load_dataset(path, decode_times=False, decode_timedelta=False).reset_coords()
    for name in {"time", "birth", "death"} & set(dataset):
        units, calendar = dataset[name].attrs.get("units", ""), dataset[name].attrs.get("calendar", "standard")
        if "since" in units and dataset[name].size:
            times, places = np.unique(dataset[name], return_inverse=True)
            seconds = cftime.date2num(cftime.num2date(times, units, calendar), "seconds since 1970-01-01", calendar)
            dataset[name] = dataset[name].copy(data=seconds[places])
    return dataset


def expected(catalog, links=None, **how):
    eddies = catalog if isinstance(catalog, pd.DataFrame) else load(catalog).to_dataframe()
    if links:
        eddies = REFERENCE["bridged"](eddies, load(links).to_dataframe())
    return REFERENCE["tracks"](eddies if "time" in eddies else eddies.assign(time=eddies.snapshot), **how)


def check(path, obs, each, exact=True):
    """A CSV has only nine digits."""
    found = load(path)
    assert set(found.variables) | {"time"} == {*obs, *each, "trajectory"}
    assert dict(found.sizes) == {"obs": len(obs), "trajectory": len(each)}
    for name, values in [*obs.items(), *each.reset_index().items()]:
        written = found.get(name, found.snapshot)
        if name in ("distance", "mean_speed"):
            np.testing.assert_allclose(written, values, 0, (1e-12 if exact else 1e-6) * values.max(), err_msg=name)
        elif exact or values.dtype.kind != "f":
            np.testing.assert_array_equal(written, values, name)
        else:
            np.testing.assert_allclose(written, values, 1e-8, err_msg=name)
    return found


def census(folder, ocean, formats, *options, time=None, step=1):
    with netCDF4.Dataset(ocean.write(folder / "ocean.nc"), "a") as file:
        file["time"][:] = np.round(step * file["time"][:])
        if time is not None:
            file["time"].delncattr("units")
            file["time"].setncatts(time)
        heat = file.createVariable("heat", "f4", ("y", "x"))
        heat[:] = np.where(np.arange(heat.shape[1]) < 10, np.nan, np.ones(heat.shape).cumsum(0))
    for ending in formats:
        done = blockwork(f"census ocean.nc -o eddies.{ending} --links links.{ending} --gap 3 --measure heat",
                         "--smooth 0 --processes 2", *options, cwd=folder)
        assert done.returncode == 0, done.stderr
    return folder


@pytest.fixture(scope="module")
def atlas(tmp_path_factory):
    """Eddies vanish for a few days here and there, and on day 7 there are none."""
    ocean = swirls((40, 1, 40, 90))
    ocean.u[3:5, :, :15] = ocean.u[7] = ocean.u[10::3, :, :, :40] = np.nan
    return census(tmp_path_factory.mktemp("atlas"), ocean, FORMATS)


def run(jobs, catalog, *options):
    layout = "" if "--processes" in str(options) else "--processes 2"
    outcome = jobs.start("tracks", catalog, "-o", jobs.folder / "tracks.nc", layout, *options).outcome()
    assert ("--kill" in str(options)) <= outcome["recoveries"]
    return jobs.folder / "tracks.nc"


def refuses(jobs, says, catalog, *options):
    job = jobs.start("tracks", catalog, "-o refused.nc --processes 2", *options)
    assert job.wait() == 2 and says in job.stderr, job.stderr
    assert not list(jobs.folder.glob("refused.nc*"))


@pytest.mark.parametrize("ending", FORMATS)
def test_every_format(jobs, atlas, ending):
    catalog, links = atlas / f"eddies.{ending}", atlas / f"links.{ending}"
    plain = check(run(jobs, catalog), *expected(atlas / "eddies.nc"), ending != "csv")
    joined = check(run(jobs, catalog, "--min-length 3 --links", links),
                   *expected(atlas / "eddies.nc", atlas / "links.nc", min_length=3), ending != "csv")
    assert joined.length.max() > plain.length.max() and plain.heat_mean.isnull().any()
    assert (plain.featureType, plain.length.sample_dimension, plain.trajectory.cf_role, plain.x.units,
            plain.mean_speed.units) == ("trajectory", "obs", "trajectory_id", "degrees_east", "m s-1")


def test_no_bit_depends_on_the_layout_or_on_a_death(jobs, atlas):
    words = atlas / "eddies.parquet", "--links", atlas / "links.zarr"
    first = check(run(jobs, *words, "--processes 1"), *expected(atlas / "eddies.nc", atlas / "links.nc"))
    for layout in "--processes 5", "--machines 3 --kill m1@3", "--machines 3 --commit every --kill m0@5":
        assert load(run(jobs, *words, layout)).equals(first)


def test_bridges_across_many_windows(jobs):
    """With so little memory, a window has fewer rows than a snapshot."""
    census(jobs.folder, swirls((8, 1, 300, 600), size=0.7), ["nc"], "--min-cells 1 --sigma 0.4")
    obs, each = expected(jobs.folder / "eddies.nc", jobs.folder / "links.nc")
    assert obs.snapshot.value_counts().min() > 8192
    check(run(jobs, "eddies.nc --links links.nc", "--processes 1 --memory 100M"), obs, each)


@pytest.mark.parametrize("calendar, step, asks_for", [
    ("360_day", 1, None), ("noleap", 1, "noleap"), ("standard", 1, None), ("noleap", 30.4, "noleap"),
    ("360_day", 30, "360_day"), ("standard", 30.4, "standard")])
def test_calendars(jobs, calendar, step, asks_for):
    census(jobs.folder, swirls(SHAPE), FORMATS[:3], time=dict(units="days since 2004-02-24 12:00", calendar=calendar),
           step=step)
    truth = expected(jobs.folder / "eddies.nc")
    for ending in FORMATS[:3]:
        assert check(run(jobs, f"eddies.{ending}"), *truth, False).time.calendar in (calendar, "proleptic_gregorian")
        refuses(jobs, "leave out --calendar julian", f"eddies.{ending} --calendar julian")
    (jobs.folder / "copy.csv").write_bytes((jobs.folder / "eddies.csv").read_bytes())
    if asks_for:
        refuses(jobs, f"--calendar {asks_for}", "copy.csv")
    check(run(jobs, "copy.csv", f"--calendar {asks_for}" if asks_for else ""), *truth, False)


def test_dates_that_are_evenly_spaced_in_two_calendars_are_ambiguous(jobs):
    census(jobs.folder, swirls((3, *SHAPE[1:])), ["csv"], time=dict(units="days since 2001-01-01", calendar="360_day"),
           step=360)
    (jobs.folder / "copy.csv").write_bytes((jobs.folder / "eddies.csv").read_bytes())
    refuses(jobs, "--calendar 360_day", "copy.csv")


def test_a_plane_without_dates(jobs):
    ocean = swirls(SHAPE, x=np.arange(40.), y=np.arange(24.), units=("km", "km"))
    catalog = census(jobs.folder, ocean, ["csv", "nc"], time={}) / "eddies.nc"
    for words in "eddies.nc", "eddies.csv --xy-units km":
        assert check(run(jobs, words), *expected(catalog, metres=(1000, 1000)), False).distance.units == "m"
    assert "units" not in check(run(jobs, "eddies.csv"), *expected(catalog, metres=(1, 1)), False).distance.attrs
    refuses(jobs, "no longitudes", "eddies.csv --format py-eddy-tracker")
    refuses(jobs, "leave out --xy-units m", "eddies.nc --xy-units m")


def test_catalogs_of_the_first_release(jobs):
    with tarfile.open(Path(__file__).with_name("outputs-of-format-1.tar.xz")) as archive:
        archive.extractall(jobs.folder)
    eddies = load(jobs.folder / "out.nc").to_dataframe()
    check(run(jobs, "out.csv"), *expected(eddies.drop(columns="time")), False)
    for name in "out.nc", "out.zarr":
        check(run(jobs, name), *expected(eddies))


def test_a_selection_that_pandas_has_saved(jobs, atlas):
    eddies = pd.read_parquet(atlas / "eddies.parquet")
    for query in "cells > 7", "cells < 0":
        eddies.query(query).to_csv(jobs.folder / "some.csv")
        check(run(jobs, "some.csv"), *expected(load(atlas / "eddies.nc").to_dataframe().query(query)))


def test_bad_tables_are_refused(jobs, atlas):
    eddies, links = pd.read_csv(atlas / "eddies.csv"), pd.read_csv(atlas / "links.csv")
    for says, catalog, table in [
            ("sorted by id", eddies.sort_values("track"), None), ("no column 'track'", links, None),
            ("no table of links", eddies, eddies), ("none leads to", eddies, links[:-100]),
            ("is unknown", eddies[:-100], links), ("another gap", eddies, links.assign(gap=0))]:
        catalog.to_csv(jobs.folder / "bad.csv")
        if table is not None:
            table.to_csv(jobs.folder / "links.csv")
        refuses(jobs, says, "bad.csv", "--links links.csv" * (table is not None))


def test_the_format_of_py_eddy_tracker(jobs, atlas):
    """tests/soak/track_readers.sh opens it with that program."""
    found = load(run(jobs, atlas / "eddies.parquet", "--format py-eddy-tracker --polarity cyclonic --links",
                     atlas / "links.nc")).to_dataframe()
    obs = expected(atlas / "eddies.nc", atlas / "links.nc")[0]
    obs = obs[obs.groupby("track").polarity.transform("first") == 1]
    seen, steps = found[found.observation_flag == 0], found.groupby("track")[["time", "longitude"]].diff().dropna()
    np.testing.assert_allclose(
        [seen.time, seen.longitude % 360, seen.latitude, seen.effective_radius, seen.effective_area, seen.track],
        [obs.time, obs.x % 360, obs.y, obs.radius, obs.area, obs.track.factorize()[0]], 1e-12, 1e-9)
    assert len(found) > len(seen) and (steps.time == 86400).all() and (steps.longitude.abs() < 180).all()
    assert (found.observation_number == found.groupby("track").cumcount()).all()
    np.testing.assert_array_equal(seen.cyclonic_type, -obs.polarity)


def test_in_python(atlas, tmp_path, s3, monkeypatch):
    monkeypatch.chdir(tmp_path)
    s3.upload(atlas / "eddies.csv", "s3://bucket/eddies.csv")
    obs, each = expected(atlas / "eddies.nc", atlas / "links.nc", min_length=2)
    how = dict(links=atlas / "links.parquet", min_length=2, machines=3, processes=1, kill="m1@2")
    found = bw.tracks(atlas / "eddies.zarr", "tracks.nc", **how)
    check("tracks.nc", obs, each)
    assert found.birth[0] == np.datetime64("2001-01-01")
    remote = bw.tracks("s3://bucket/eddies.csv", "s3://bucket/tracks.nc", **how)
    assert remote.length.equals(found.length) and remote.death.equals(found.death)
    with pytest.raises(bw.BadInput, match='format="pet" is unknown'):
        bw.tracks(atlas / "eddies.nc", "other.nc", format="pet")
    with pytest.raises(bw.BadInput, match="input"):
        bw.tracks(atlas / "eddies.nc", atlas / "eddies.nc")


@pytest.mark.parametrize("death", [False, True])
def test_a_catalog_larger_than_memory(jobs, death):
    """Half of the tracks last from the first snapshot to the last, so that their rows are in every part."""
    snapshot, place = np.divmod(ids := np.arange(3_000_000), 3000)
    eddies = pd.DataFrame(dict(id=ids, track=place + 3000 * (snapshot - snapshot % 7) * (place % 2), snapshot=snapshot,
                               x=place / 10 + np.sin(snapshot), y=np.cos(ids), polarity=1, a=1., b=2.))
    xr.Dataset({name: ("eddy", column.values) for name, column in eddies.items()}).to_netcdf(jobs.folder / "large.nc")
    job = jobs.start("tracks large.nc -o tracks.nc --processes 1 --memory 96M", "--machines 3 --commit every" * death)
    if death:
        job.wait_for_commit(3)
        job.destroy_machine("m1")
    else:
        assert Footprint(job.process).peak_mb() <= 96 < (jobs.folder / "large.nc").stat().st_size >> 20
    assert job.outcome()["recoveries"] >= death
    check(jobs.folder / "tracks.nc", *expected(eddies))
    for file in jobs.folder.glob("*.nc"):
        file.unlink()


@pytest.mark.parametrize("in_python", [False, True])
def test_it_resumes_unasked(jobs, script, atlas, in_python):
    """The job cannot end by itself, since both of its machines freeze."""
    catalog, links = atlas / "eddies.parquet", atlas / "links.nc"
    layout = "--machines 2 --processes 1 --commit every --freeze m0@5 --freeze m1@5"
    if in_python:
        path = script(f"import blockwork as bw\nbw.tracks('{catalog}', 'tracks.nc', links='{links}')")
        job = jobs.start(path, layout, program=sys.executable)
    else:
        job = jobs.start("tracks", catalog, "-o tracks.nc --links", links, layout)
    pid = job.wait_for(lambda status: status["machines"] and status["machines"][0]["pids"])["machines"][0]["pids"][0]
    wait_until(lambda: "(stopped)" in Path(f"/proc/{pid}/status").read_text(), "a frozen machine")
    job.kill()
    assert not (jobs.folder / "tracks.nc").exists() and jobs.resume(job).wait() == 0, jobs.latest.stderr
    check(jobs.folder / "tracks.nc", *expected(atlas / "eddies.nc", links))


@pytest.mark.parametrize("time", [{"units": "months since 2020-1-15"}, {"calendar": "martian"}], ids=str)
def test_times_that_xarray_cannot_decode_stay_numbers(tmp_path, time):
    with netCDF4.Dataset(swirls((3, 1, 24, 40)).write(tmp_path / "ocean.nc"), "a") as file:
        file["time"].setncatts(time)
    bw.census(tmp_path / "ocean.nc", output=tmp_path / "eddies.nc", processes=1)
    atlas = bw.tracks(tmp_path / "eddies.nc", tmp_path / "tracks.nc", processes=1)
    assert set(atlas.time.values) == {0, 1, 2} and "since" in atlas.time.units
