"""`census --select` gives the catalog of files that xarray has cut to the same ranges."""

import datetime

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from harness import blockwork
from oceans import census, check, swirls
from test_census_grids import grid_fields, noise, write
from test_north_fold import small, waves

import blockwork as bw

LAYOUT = "--processes 2 --blocks 1,1,2,3"


def ocean(folder, shape=(6, 4, 40, 72), **how):
    dataset = xr.load_dataset(swirls(shape, **how).write(folder / "ocean.nc"), decode_times=False)
    return dataset.where(abs(dataset) < 2)


def assert_selects(jobs, whole, select, cut, options="", how=""):
    """`whole` is a Dataset, or files."""
    if isinstance(whole, xr.Dataset):
        whole.to_netcdf(jobs.folder / "whole.nc")
        whole = [jobs.folder / "whole.nc"]
    cuts = cut if isinstance(cut, list) else [cut]
    paths = [jobs.folder / f"cut{i}.nc" for i in range(len(cuts))]
    xr.save_mfdataset(cuts, paths)
    expected = census(jobs, *paths, options, name="expected.csv", layout=LAYOUT).read_text()
    assert expected.count("\n") > 3
    assert census(jobs, *whole, "--select", select, options, how, layout=LAYOUT).read_text() == expected


@pytest.mark.parametrize("axes, select, indices", [
    ({}, "time=2001-01-02:2001-01-05,depth=0:6,y=-30:41,x=20:200",
     dict(time=slice(1, 5), depth=slice(3), y=slice(10, 32), x=slice(4, 41))),
    ({}, "time=3:,depth=4", dict(time=slice(3, None), depth=[1])),
    ({}, "y=:0,x=-180:180", dict(y=slice(19))),
    ({}, "x=-60:45", dict(x=np.r_[60:72, :10])),
    ({}, "x=-170:-20", dict(x=slice(38, 69))),
    (dict(x=np.arange(-180, 180, 5)), "x=120:-100", dict(x=np.r_[60:72, :17])),
    (dict(x=np.arange(72) * 360 / 70), "x=300:100", dict(x=np.r_[59:70, :20])),
    (dict(x=355 - np.arange(72) * 5, y=60 - np.arange(40) * 3), "y=-30:30,x=300:60",
     dict(y=slice(10, 31), x=np.r_[59:72, :12])),
    (dict(x=np.r_[:36, 324:360]), "x=-20:10", dict(x=np.r_[52:72, :11])),
    (dict(y=(np.arange(40) / 10).astype("f4"), x=np.arange(72) / 10), "y=0.7:3.2", dict(y=slice(7, 33))),
    (dict(units=("km", "km")), "x=300:50", dict(x=slice(10, 61)))])
def test_a_rectilinear_grid(jobs, axes, select, indices):
    whole = ocean(jobs.folder, **axes)
    assert_selects(jobs, whole, select, whole.isel(indices))


@pytest.mark.parametrize("x, columns", [("50:250", slice(10, 51)), ("250:100", np.r_[50:72, :21])])
@pytest.mark.parametrize("options", ["--mask wet --measure temp --measure zos", "--ssh zos", "--zero-is-land",
                                     "--stagger after --x x --y y", "--stagger before --x x --y y"])
def test_all_that_is_read_is_cut_alike(jobs, options, x, columns):
    whole = ocean(jobs.folder)
    whole = whole.assign(temp=whole.u * 3, zos=whole.v.isel(depth=0, drop=True),
                         wet=(whole.v.isel(time=0, drop=True) < 0.4).astype("f4"))
    whole = whole.fillna(0) if options == "--zero-is-land" else whole
    cut = whole.isel(time=slice(2, 5), depth=slice(0 if "ssh" in options else 1, 4), y=slice(4, 40), x=columns)
    assert_selects(jobs, whole, f"time=2:4,y=-50:,x={x}" + ("" if "ssh" in options else ",depth=4:"), cut, options)


@pytest.mark.parametrize("grid, layout, x", [
    *[("bent", layout, None) for layout in ("nemo", "roms", "mitgcm", "mom6-symmetric", "pop")],
    ("ring2", "nemo", "seam"), ("ring0", "mitgcm", "seam"), ("ring1", "pop", "seam"), ("ring2", "roms", None),
    ("ring2", "nemo", "all")])
def test_a_curvilinear_grid_is_cut_to_the_box_around_the_ranges(jobs, grid, layout, x):
    files, model = write(jobs, grid, layout, noise), grid_fields.GRIDS[grid]
    lon, lat = grid_fields.degrees(model.at(*np.meshgrid(np.arange(model.columns), np.arange(model.rows))))
    middle = round(lon[model.rows // 2, 3 if x == "seam" else model.columns // 2]) + 0.013
    half = {None: 2 if grid == "bent" else 20, "seam": 20, "all": 180}[x]
    south, north = np.quantile(lat, [0.3, 0.7]) + 0.013
    inside = (abs((lon - middle + 180) % 360 - 180) <= half) & (south <= lat) & (lat <= north)
    rows, columns = np.flatnonzero(inside.any(1)), np.flatnonzero(inside.any(0))
    if x == "seam":
        own = columns[(columns >= model.halo // 2) & (columns < model.columns - (model.halo + 1) // 2)]
        columns = np.r_[own[own > model.columns / 2], own[own < model.columns / 2]]

    def along(name, size):
        cells, count = (rows, model.rows) if name[0] == "y" else (columns, model.columns)
        return cells if size == count else np.arange(cells[0], cells[-1] + 1 + size - count)

    wholes = [xr.load_dataset(path, decode_times=False, decode_coords=False) for path in files]
    cuts = [one.isel({name: along(name, size) for name, size in one.sizes.items() if name[0] in "yx"})
            for one in wholes]
    assert_selects(jobs, files, f"y={south}:{north},x={middle - half}:{middle + half}", cuts)


@pytest.mark.parametrize("kind, layout", [("nemo-t", "nemo"), ("pop", "pop")])
def test_the_north_of_a_tripolar_grid_keeps_its_fold(jobs, kind, layout):
    model = small(kind, rows=30, around=120)
    files = write(jobs, model, layout, waves)
    highest = grid_fields.degrees(model.at(*np.meshgrid(np.arange(model.columns), [2, 3])))[1].max(axis=1)
    cuts = [xr.load_dataset(path, decode_times=False, decode_coords=False).isel(y=slice(3, None)) for path in files]
    assert_selects(jobs, files, f"y={highest.mean()}:", cuts, how="--labels labels.nc")
    assert "folded in the north" in jobs.latest.stderr
    assert list(xr.load_dataset(jobs.folder / "labels.nc").j) == list(range(3, 30))


@pytest.mark.parametrize("calendar, select, first, last", [
    ("360_day", "2001-02-29:2001-02-30", 4, 7), ("360_day", "2001-03", 8, 11), ("noleap", ":2001-02", 0, 3),
    ("standard", "2001-02-27T12:00:2001-03-01T00:00:00", 1, 4), ("julian", "2001-03-01T06:2001", 5, 11),
    ("all_leap", "2001", 0, 11)])
def test_dates_are_those_of_the_calendar_and_an_end_takes_in_all_of_its_day(jobs, calendar, select, first, last):
    whole = ocean(jobs.folder, (12, 1, 20, 30))
    whole["time"] = "time", np.arange(12) * 12.0, dict(units="hours since 2001-02-27", calendar=calendar)
    assert_selects(jobs, whole, f"time={select}", whole.isel(time=slice(first, last + 1)))


def test_no_other_chunk_is_read_and_a_death_changes_nothing(jobs):
    whole, store = ocean(jobs.folder), jobs.folder / "ocean.zarr"
    whole.to_zarr(store, encoding={name: dict(chunks=(1, 1, 10, 12)) for name in "uv"}, zarr_format=2)
    for chunk in store.glob("[uv]/[0-9]*"):
        t, k, j, i = map(int, chunk.name.split("."))
        if not (2 <= t <= 4 and k >= 2 and j in (1, 2) and i in (0, 1, 5)):
            chunk.write_bytes(b"damaged")
    cut = whole.isel(time=slice(2, 5), depth=slice(2, 4), y=slice(10, 30), x=np.r_[60:72, :24])
    assert_selects(jobs, [store], "time=2:4,depth=5:9,y=-30:35,x=300:115", cut, how="--machines 3 --kill m1@2")
    assert jobs.latest.outcome()["recoveries"] >= 1
    assert check(jobs.folder / "catalog.csv", jobs.folder / "cut0.nc")


def test_the_other_files_of_a_long_record_are_opened_once_for_their_dates(jobs, s3):
    whole = ocean(jobs.folder, (300, 1, 16, 24))
    for day in range(300):
        s3.put(f"s3://bucket/day{day:03}.nc", bytes(whole.isel(time=[day]).to_netcdf(engine="scipy")))
    s3.faults()
    assert_selects(jobs, ["s3://bucket/day*.nc"], "time=100:104", whole.isel(time=slice(100, 105)))
    assert s3.counts()["GET"] < 300 + 150
    late = whole.isel(time=[102]).assign_coords(time=lambda day: day.time.copy(data=day.time + 0.5))
    s3.put("s3://bucket/day233.nc", bytes(late.to_netcdf(engine="scipy")))
    with pytest.raises(bw.BadInput, match="day233.nc: the dates of 'u' fall"):
        bw.census("s3://bucket/day*.nc", select="time=100:104", processes=1)


@pytest.mark.parametrize("select, says", [
    ("z=1:2", "is none"), ("y", "is none"), ("y=a:b", "is none"), ("time=2001-13:", "is none"), ("y=1:2,", "is none"),
    ("y=0:9,y=1:8", "two ranges"), ("depth=-200:0", "go from 3 to"), ("time=1999-01", "go from 2001-01-01T"),
    ("x=10:", "both ends"), ("x=60:10", "separate parts"), ("time=2001-01:7.5", "a date and a number")])
def test_mistakes_are_refused(tmp_path, select, says):
    ocean(tmp_path, x=np.arange(72))
    done = blockwork("census ocean.nc -o c.csv --select", select, cwd=tmp_path)
    assert done.returncode == 2 and says in done.stderr, done.stderr


def test_from_python(tmp_path):
    ocean(tmp_path).isel(time=slice(2, None), y=slice(10, 32), depth=[0]).to_netcdf(tmp_path / "cut.nc")
    select = dict(time=slice(datetime.datetime(2001, 1, 3), None), y=(-30, 41), depth=3)
    pd.testing.assert_frame_equal(bw.census(tmp_path / "ocean.nc", select=select, processes=2),
                                  bw.census(tmp_path / "cut.nc", processes=2))
