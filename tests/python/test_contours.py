"""`blockwork contours` and `bw.contours`, against analytic vortices and reference/contours.py."""

import json
import runpy
import subprocess
import sys

import matplotlib.image
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from harness import ROOT, TIMEOUT_SECONDS, blockwork
from scipy import ndimage

import blockwork as bw

reference = runpy.run_path(str(ROOT / "reference/contours.py"))
SHARED = ROOT.parent / "shared"
POLARITIES = "anticyclonic", "cyclonic"
KM = 111.195  # in a degree
REGION = np.arange(10.125, 30, 0.25), np.arange(25.125, 45, 0.25)
BELT = np.arange(0.125, 360, 0.25), np.arange(-44.875, -30, 0.25)


def vortex(grid, lon, lat, metres=0.2, km=70):
    east = ((grid[0] - lon + 180) % 360 - 180) * np.cos(np.radians(grid[1]))[:, None]
    return metres * np.exp(-(KM * np.hypot(east, grid[1][:, None] - lat) / km) ** 2 / 2)


def sea_of(heights, grid, days=None):
    times = pd.Timestamp("2020-01-01") + pd.to_timedelta(range(len(heights)) if days is None else days, "D")
    return xr.Dataset({"adt": (("time", "lat", "lon"), np.array(heights, "f4"), {"units": "m"})},
                      {"time": times, "lon": ("lon", grid[0], {"units": "degrees_east"}),
                       "lat": ("lat", grid[1], {"units": "degrees_north"})})


def rough_sea(grid, days):
    """Random bumps that drift west and change, with islands and an edge of ice that moves."""
    random = np.random.default_rng(1)
    shape = max(days) + 1, len(grid[1]), len(grid[0])
    bumps = ndimage.gaussian_filter(random.normal(size=shape), (3, 2.2, 2.2), mode="wrap")
    heights = np.array([np.roll(0.03 * bumps[day] / bumps.std(), -day // 2, 1) for day in days])
    heights[:, ndimage.gaussian_filter(random.normal(size=shape[1:]), 2, mode="wrap") > 0.25] = np.nan
    heights[:, random.random(shape[1:]) < 0.003] = np.nan
    for index, day in enumerate(days):
        heights[index, :day % 3, 5:30] = np.nan
    return sea_of(heights, grid, days)


@pytest.fixture
def command(tmp_path_factory):
    def run(sea, options=""):
        folder = tmp_path_factory.mktemp("atlas")
        sea.to_netcdf(folder / "sea.nc")
        outputs = "" if "-o " in options else "-o eddies_{polarity}.nc"
        processes = "" if "--processes" in options else "--processes 2"
        return blockwork("contours sea.nc --json --dir job", outputs, processes, options, cwd=folder), folder

    return run


@pytest.fixture
def atlas(command):
    def run(sea, options=""):
        done, folder = command(sea, options)
        assert done.returncode == 0, done.stderr
        files = {path.stem.removeprefix("eddies_"): xr.load_dataset(path) for path in folder.glob("*cyclonic.nc")}
        outcome = json.loads(done.stdout)
        assert outcome["eddies"] == sum(files[polarity].sizes["obs"] for polarity in POLARITIES)
        assert outcome["recoveries"] >= ("--kill" in options)
        return files

    return run


def strong(eddies):
    """The filter leaves a shallow moat around each vortex, which has eddies of its own."""
    return eddies.isel(obs=eddies.amplitude.values > 0.05)


@pytest.mark.parametrize("grid, lon, lat", [(REGION, 20.3, 35.1), (BELT, 359.97, -37.4), (BELT, 0.2, -37.4),
                                            ((BELT[0] - 180, BELT[1]), 179.9, -37.4)])
@pytest.mark.parametrize("sign, polarity", [(1, "anticyclonic"), (-1, "cyclonic")])
def test_a_gaussian_vortex_is_fastest_at_its_width(atlas, grid, lon, lat, sign, polarity):
    files = atlas(sea_of([vortex(grid, lon, lat, sign * 0.2)], grid))
    eddy = strong(files.pop(polarity)).squeeze("obs")
    assert eddy.rotation_type == sign and eddy.time == np.datetime64("2020-01-01")
    assert [strong(other).sizes["obs"] for other in files.values()] == [0]
    np.testing.assert_allclose([eddy.longitude, eddy.latitude], [lon, lat], atol=0.01)
    fastest = 9.807 / (2 * 7.2921e-5 * abs(np.sin(np.radians(lat)))) * 0.2 / 70e3 * np.exp(-0.5)
    np.testing.assert_allclose([eddy.speed_average, eddy.speed_radius], [fastest, 70e3], rtol=0.04)
    np.testing.assert_allclose(eddy.speed_area, np.pi * eddy.speed_radius**2, rtol=0.01)
    assert abs(eddy.effective_contour_longitude - lon).max() < 4  # so it has no jump at the seam


def test_an_island_bounds_an_eddy_and_a_coast_cuts_one_open(atlas):
    height = vortex(REGION, 15.1, 35.1) + vortex(REGION, 25.1, 35.1)
    height[:, 60:] = np.nan
    height[44, 20] = np.nan  # 114 km north of the first vortex
    eddy = strong(atlas(sea_of([height], REGION))["anticyclonic"]).squeeze("obs")
    assert abs(eddy.longitude - 15.1) < 0.02 and 78e3 < eddy.effective_radius < 87e3


def assert_rows(found, expected):
    assert found.sizes["obs"] == len(expected) > 20
    for name in expected[0]:
        tolerance = dict(rtol=0, atol=1e-4) if "itude" in name and name != "amplitude" else dict(rtol=1e-4, atol=1e-6)
        np.testing.assert_allclose(found[name], [eddy[name] for eddy in expected], err_msg=name, **tolerance)


@pytest.mark.parametrize("grid, settings", [
    (REGION, {}),
    ((REGION[0], np.arange(-10, 10, 0.25)), dict(wavelength=300, filter_order=2, shape_error=30, points=8)),
    ((np.arange(0, 360, 1.5), np.arange(65.25, 90, 0.5)), dict(step=0.005, min_cells=8, max_cells=40, min_amplitude=1)),
], ids=["a region", "the equator", "around the pole"])
def test_the_eddies_are_those_of_the_reference(atlas, grid, settings):
    sea = rough_sea(grid, [0, 1])
    files = atlas(sea, " ".join(bw._launching._options.as_words(settings | dict(processes=1))))
    days = [reference["eddies_of"](one.astype(float), *grid, reference["Settings"](**settings))
            for one in sea.adt.values]
    for polarity in POLARITIES:
        assert_rows(files[polarity], [eddy for day in days for eddy in day[polarity]])
        assert set(files[polarity]) == {"time", *days[0][polarity][0]}


def test_given_velocities_replace_the_geostrophic_speed(atlas):
    sea = rough_sea(REGION, [0])
    sea["east"] = (300 * sea.adt + 40).assign_attrs(units="cm/s")
    sea["north"] = (0 * sea.adt + sea.lat - 35).astype("f4").assign_attrs(units="cm/s")
    expected = reference["eddies_of"](sea.adt[0].values.astype(float), *REGION, reference["Settings"](),
                                      np.hypot(sea.east, sea.north)[0].values.astype(float) / 100)
    assert_rows(atlas(sea, "--u east --v north")["cyclonic"], expected["cyclonic"])


SAVED = {
    "north to south": (lambda sea: sea.isel(lat=slice(None, None, -1)), ""),
    "east to west": (lambda sea: sea.isel(lon=slice(None, None, -1)), ""),
    "x before y": (lambda sea: sea.transpose("time", "lon", "lat"), ""),
    "centimetres": (lambda sea: sea.assign(adt=(100 * sea.adt.astype(float)).assign_attrs(units="cm")), ""),
    "with an anomaly": (lambda sea: sea.assign(sla=-sea.adt), ""),
    "a mask": (lambda sea: sea.fillna(3).assign(wet=sea.adt[0].notnull().astype("i1")), "--mask wet"),
    "zeros": (lambda sea: sea.fillna(0), "--zero-is-land"),
    "a larger region": (lambda sea: sea.reindex(lat=np.arange(20.125, 45, 0.25), fill_value=1), "--select y=25:50"),
}


@pytest.mark.parametrize("how", SAVED)
def test_it_does_not_matter_how_the_sea_was_saved(atlas, how):
    (save, options), sea = SAVED[how], rough_sea(REGION, [0])
    xr.testing.assert_allclose(atlas(save(sea), options)["cyclonic"], atlas(sea)["cyclonic"], rtol=1e-4)


def test_a_flat_sea_gives_empty_files(atlas):
    files = atlas(sea_of(np.ones((2, 80, 80)), REGION), "--tracks tracks_{polarity}.nc")
    assert [dict(one.sizes) for one in files.values()] == 4 * [{"obs": 0, "NbSample": 20}]


@pytest.mark.parametrize("seen, flags", [
    ("xx-x..x", ["0010110"]),
    ("xx--..xx", ["00111100"]),
    ("xx--...xx", ["00", "00"]),  # Five are too many to miss.
    ("x-xx", ["0", "00"]),  # One eddy is no track yet.
    ("x.xxx", ["0", "000"]),
])
def test_a_track_crosses_gaps_and_the_seam(atlas, seen, flags):
    """On a day with "-" the vortex is gone, and one with "." is not in the record."""
    days = [day for day, mark in enumerate(seen) if mark != "."]
    sea = sea_of([vortex(BELT, 0.25 - 0.1 * day, -37, 0.2 * (seen[day] == "x")) for day in days], BELT, days)
    rows = atlas(sea, "--tracks tracks_{polarity}.nc --min-length 1")["tracks_anticyclonic"]
    tracks = [track for _, track in strong(rows).groupby("track")]
    assert ["".join(map(str, track.observation_flag.values)) for track in tracks] == flags
    for track in tracks:
        day = (track.time - sea.time[0]).values / np.timedelta64(1, "D")
        np.testing.assert_array_equal(day - day[0], track.observation_number)
        np.testing.assert_allclose((track.longitude + 180) % 360 - 180, 0.25 - 0.1 * day, atol=0.01)
        np.testing.assert_array_equal(track.effective_contour_latitude.isnull().all("NbSample"), track.observation_flag)


DAYS = [day for day in range(34) if day not in (6, 13, 14, 20, 21, 22, 23, 24)]
TRACKS = "--tracks tracks_{polarity}.nc --min-length 4"


def test_the_tracks_are_those_of_the_reference(atlas):
    sea = rough_sea(REGION, DAYS)
    files = atlas(sea, TRACKS)
    for polarity in POLARITIES:
        eddies, rows = files[polarity], files[f"tracks_{polarity}"]
        columns = {name: one.values.astype(float) for name, one in eddies.drop_vars("time").items()}
        days = {day: [{name: one[i] for name, one in columns.items()} for i in np.flatnonzero(eddies.time == time)]
                for day, time in zip(DAYS, sea.time)}
        tracks = reference["tracks_of"](days, reference["Settings"](min_length=4))
        found = rows.isel(obs=rows.observation_flag.values == 0)
        assert_rows(found, [eddy | dict(track=number, observation_number=day - track[0][0])
                            for number, track in enumerate(tracks) for day, eddy in track])
        costs = [[1 - reference["overlap_of"](a, b) for (_, a), (_, b) in zip(track, track[1:])] for track in tracks]
        np.testing.assert_allclose(found.cost_association, [cost for one in costs for cost in [*one, np.nan]],
                                   atol=2e-3)
        assert rows.sizes["obs"] == sum(track[-1][0] - track[0][0] + 1 for track in tracks) > found.sizes["obs"]


@pytest.mark.parametrize("options", ["--window 7 --machines 2", "--window 200", "--machines 3 --kill m1@1",
                                     "--machines 3 --commit every --kill m0@2"])
def test_no_value_depends_on_the_windows_the_machines_or_a_death(atlas, options):
    sea = rough_sea(REGION, [*DAYS, *range(34, 150)])
    expected, found = (atlas(sea, f"{TRACKS} --processes 1 {one}") for one in ("", options))
    assert len(expected) == 4
    for name in expected:
        xr.testing.assert_equal(found[name], expected[name])


def test_times_that_are_no_dates_count_snapshots(atlas):
    sea = sea_of(3 * [vortex(REGION, 20, 35)], REGION).assign_coords(time=[20200130, 20200131, 20200201])
    rows = strong(atlas(sea, "--tracks tracks_{polarity}.nc --min-length 3")["tracks_anticyclonic"])
    assert list(rows.time) == list(rows.observation_number) == [0, 1, 2]


def test_missing_dates_are_announced_as_missed(command):
    done, _ = command(rough_sea(REGION, [0, 1, 2, 4]), TRACKS)
    (warning,) = [line for line in done.stderr.splitlines() if "warning" in line]
    assert "between 2020-01-03T00:00:00 and 2020-01-05T00:00:00; every eddy counts as missed" in warning


def test_the_map_has_the_outlines_of_the_last_snapshot(tmp_path):
    heights = [vortex(REGION, 15, 35, -0.2), vortex(REGION, 25, 35, -0.2)]
    sea_of(heights, REGION).to_netcdf(tmp_path / "sea.nc")
    bw.contours(tmp_path / "sea.nc", tmp_path / "{polarity}.nc", map=tmp_path / "map.png", min_amplitude=25,
                processes=2, dir=tmp_path / "job")
    pixels = (255 * matplotlib.image.imread(tmp_path / "map.png")).round()
    rows, columns = np.nonzero((pixels[:len(pixels) * 3 // 4, :, :3] == (0x14, 0x55, 0x9e)).all(axis=2))
    assert len(rows) > 200 and columns.min() > pixels.shape[1] / 2


def with_two_dimensional_coordinates(sea):
    lat, lon = xr.broadcast(sea.lat, sea.lon)
    coords = {name: (("y", "x"), one.values, one.attrs) for name, one in dict(lat=lat, lon=lon).items()}
    coords["lon"] = ("y", "x"), lon.values + 0.1 * lat.values, lon.attrs
    return xr.Dataset({"adt": (("time", "y", "x"), sea.adt.values, sea.adt.attrs)}, coords | {"time": sea.time})


REFUSALS = {
    "are not evenly spaced; regrid": (lambda sea: sea.isel(lat=np.r_[0:40, 40:80:2]), ""),
    "has 2-D coordinates; regrid": (with_two_dimensional_coordinates, ""),
    "is a plane": (lambda sea: sea.rename(lon="x", lat="y").assign_coords(
        {axis: (axis, 25.0 * np.arange(80), {"units": "km"}) for axis in "xy"}), ""),
    "too few": (lambda sea: sea.isel(lat=slice(3)), ""),
    "give its name as --ssh": (lambda sea: sea.rename(adt="sst"), ""),
    "may be 'adt' or 'zos'": (lambda sea: sea.assign(zos=sea.adt), ""),
    "found no sea": (lambda sea: sea.where(False), ""),
    "1e+20": (lambda sea: sea.fillna(1e20), ""),
    "degC": (lambda sea: sea.assign(adt=sea.adt.assign_attrs(units="degC")), ""),
    "give a larger --step": (lambda sea: sea * 100, "--step 0.00001"),
    "put {polarity} in the name": (lambda sea: sea, "-o eddies.nc"),
    "must end in .nc": (lambda sea: sea, "-o {polarity}.csv"),
    "must end in .png": (lambda sea: sea, "--map map.pdf"),
    "need different names": (lambda sea: sea, "--tracks eddies_{polarity}.nc"),
    "--u requires --v": (lambda sea: sea, "--u adt"),
    "--gap requires --tracks": (lambda sea: sea, "--gap 2"),
    "is 1.5 such steps": (lambda sea: sea_of(sea.adt, REGION, [0, 1, 2, 3.5]), TRACKS),
}


@pytest.mark.parametrize("message", REFUSALS)
def test_a_refusal_names_its_cause_and_writes_nothing(command, message):
    spoil, options = REFUSALS[message]
    done, folder = command(spoil(rough_sea(REGION, range(4))), options)
    assert done.returncode == 2 and message in done.stderr, done.stderr
    assert not list(folder.glob("*cyclonic*"))


def test_python_gives_what_the_command_gives(atlas, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    sea = rough_sea(REGION, DAYS)
    for index in range(len(DAYS)):
        sea.isel(time=[index]).to_netcdf(f"day_{index:02}.nc")
    for step in 0.002, 0.004:
        found = bw.contours("day_*.nc", f"{step}_{{polarity}}.nc", tracks=f"tracks_{step}_{{polarity}}.nc", step=step,
                            min_length=4, select={"y": (30, 45)}, processes=2)
        expected = atlas(sea, f"{TRACKS} --step {step} --select y=30:45")
        assert len(found) == 4
        for polarity in POLARITIES:
            xr.testing.assert_equal(found[polarity], expected[polarity])
            xr.testing.assert_equal(found[f"{polarity}_tracks"], expected[f"tracks_{polarity}"])
    with pytest.raises(bw.BadInput, match="min_cells= must not be over max_cells="):
        bw.contours("day_*.nc", "{polarity}.nc", min_cells=2000)
    with pytest.raises(bw.BadInput, match="save a Dataset"):
        bw.contours(sea, "{polarity}.nc")


def test_every_argument_counts_for_the_fingerprint(tmp_path, monkeypatch):
    def identity(*arguments, **keywords):
        with pytest.raises(StopIteration) as launched:
            bw.contours(*arguments, **keywords)
        return launched.value.args

    def launch(job, options, identity, *_):
        raise StopIteration(identity)

    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(bw.Job, "_launch", launch)
    for name in "a.nc", "b.nc":
        rough_sea(REGION, [0]).to_netcdf(name)
    out = "{polarity}.nc"
    others = [identity("b.nc", out), identity("a.nc", tracks=out), identity("a.nc", out, step=0.01)]
    assert identity("a.nc", out) == identity("a.nc", out) not in others


@pytest.mark.skipif(not (SHARED / "data/atlas").exists(), reason="needs py-eddy-tracker's atlas of a real day")
def test_a_real_global_day_meets_the_standard(tmp_path):
    bw.contours(SHARED / "data/nrt_global_allsat_phy_l4_20190223_20190226.nc", tmp_path / "{polarity}.nc",
                processes=1, dir=tmp_path / "job")
    pairs = [path for one in POLARITIES
             for path in (SHARED / f"data/atlas/{one.title()}_20190223T000000.nc", tmp_path / f"{one}.nc")]
    done = subprocess.run([sys.executable, SHARED / "reference/compare_atlas.py", *pairs], capture_output=True,
                          text=True, timeout=TIMEOUT_SECONDS)
    assert done.returncode == 0, done.stdout


def test_land_that_is_zero_is_masked_or_refused(atlas, command):
    height = vortex(REGION, 20, 35) + 0.3 + 0.01 * np.sin(REGION[0])
    height[10:25, 10:25] = np.nan
    sea = sea_of([height], REGION)
    expected = atlas(sea)
    done, folder = command(sea.fillna(0))
    if done.returncode:
        assert "--zero-is-land" in done.stderr
    else:
        for polarity in POLARITIES:
            xr.testing.assert_equal(xr.load_dataset(folder / f"eddies_{polarity}.nc"), expected[polarity])
