"""`bw.census` as a job of the script's own process: its kinds of input, of result and of message."""

import subprocess
import sys

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from harness import ROOT

import blockwork as bw
from blockwork._eddies import _catalogs, _census_cells
from blockwork._eddies._census_keywords import with_keywords

sys.path.append(str(ROOT / "reference"))
import grid_fields  # noqa: E402
from changing_input import in_a_folder_of_its_own  # noqa: E402, F401

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")


def census(source, **options):
    return bw.census(source, **dict(processes=2, min_cells=3) | options)


def ocean():
    noise = np.random.default_rng(0).normal(size=(3, 4, 2, 40, 72)).astype("f4")
    noise[..., 10:14, 20:30] = np.nan
    return xr.Dataset({name: (("day", "level", "lat", "lon"), cells) for name, cells in zip(["u", "v", "sst"], noise)},
                      {"day": pd.date_range("2020-01-30", periods=4),
                       "level": ("level", [5.1, 50.], {"positive": "down", "units": "m"}),
                       "lat": ("lat", np.arange(40.) - 10, {"units": "degrees_north"}),
                       "lon": ("lon", np.arange(72.) * 5, {"units": "degrees_east"})})


PACKED = dict(dtype="i2", scale_factor=np.float32(2e-4), add_offset=np.float32(0.1), _FillValue=-32768, zlib=True,
              chunksizes=(2, 1, 16, 32))
FORMS = {
    "opened": lambda part: part, "loaded": lambda part: part.load(), "chunked": lambda part: part.chunk(day=2, lat=9),
    "computed": lambda part: part.assign(u=part.u.copy(data=part.u.chunk(day=1).data * 1)),
    "by Dask": lambda part: part.assign(v=part.v.copy(data=part.v.chunk(day=2).data.map_blocks(np.copy))),
    "on five axes": lambda part: part.chunk().expand_dims("member"),
    "loaded on five axes": lambda part: part.load().expand_dims("member", 1)}


@pytest.mark.parametrize("encoding", [{}, PACKED], ids=["plain", "packed"])
@pytest.mark.parametrize("cut", [dict(day=slice(1, 4), lat=slice(3, 37)), dict(lon=slice(None, None, 2))], ids=str)
def test_a_dataset_in_any_form_has_exactly_the_catalog_of_its_file(cut, encoding, monkeypatch):
    ocean().to_netcdf("whole.nc", encoding=dict.fromkeys(["u", "v", "sst"], encoding))
    xr.open_dataset("whole.nc", mask_and_scale=False).isel(cut).to_netcdf("part.nc")
    options = dict(blocks=(2, 1, 2, 3), measure="sst", min_cells=2)
    expected = census("part.nc", **options)
    assert len(expected) > 10
    monkeypatch.setattr(subprocess, "Popen", None)
    whole = xr.open_dataset("whole.nc")
    for name, form in FORMS.items():
        pd.testing.assert_frame_equal(census(form(whole.isel(cut)), **options), expected,
                                      check_exact=True, obj=name)


@pytest.mark.parametrize("name", ["a.nc", "a.zarr"])
def test_the_engine_reads_a_slice_by_itself(monkeypatch, name):
    packed = {"u": {key: PACKED[key] for key in ("dtype", "scale_factor", "_FillValue")}}
    (ocean().to_netcdf if name == "a.nc" else ocean().to_zarr)(name, encoding=packed)
    monkeypatch.setattr(_census_cells.Lazy, "read", None)
    assert len(census(xr.open_dataset(name, chunks={}).isel(lat=slice(2, 30)))) > 0


def test_the_catalog_in_memory_is_that_of_a_file_through_a_death():
    options = dict(sigma=[0.1, 0.3], measure="sst", blocks=(4, 1, 2, 2))
    table = census(ocean().chunk(day=1) * 1, machines=3, kill="m1@2", **options)
    assert table.attrs["recoveries"] >= 1 and table.attrs["eddies"] == len(table)
    pd.testing.assert_frame_equal(table, census(ocean(), output="{sigma}.csv", **options))


@pytest.mark.parametrize("calendar", ["standard", "360_day"])
@pytest.mark.parametrize("ending", [".csv", ".parquet", ".nc", ".zarr"])
def test_a_large_catalog_is_lazy(monkeypatch, ending, calendar):
    sea = ocean().assign_coords(day=("day", np.arange(4), {"units": "days since 2001-02-27", "calendar": calendar}))
    options = dict(sigma=[0.1, 0.3], measure="sst")
    expected = census(sea, output="small{sigma}" + ending, **options)
    monkeypatch.setattr(_catalogs, "MAX_LOADED_ROWS", 10)
    monkeypatch.setattr(_catalogs, "_PARTITION_ROWS", 40)
    lazy = census(sea, output="{sigma}" + ending, **options)
    assert lazy.npartitions > 2 and len(lazy) == lazy.attrs["eddies"] == len(expected)
    alike = {"polarity": str, "rotation": int} | ({} if calendar == "standard" else {"date": object})
    pd.testing.assert_frame_equal(lazy.compute().reset_index(drop=True).astype(alike), expected.astype(alike),
                                  check_like=True)
    census(sea, output="{sigma}" + ending, smooth=1, **options)
    with pytest.raises(bw.JobFailed, match="has been replaced"):
        lazy.cells.sum().compute()


def test_select_takes_slices_and_pairs():
    expected = census(ocean().sel(day=slice("2020-02", None), lat=slice(0, 20)))
    for time in (slice("2020-02", None), (pd.Timestamp("2020-02-01"), np.datetime64("2020-02-02T00:00:00", "ns")),
                 slice(ocean().day[2], None), "2020-02"):
        pd.testing.assert_frame_equal(census(ocean(), select={"time": time, "y": np.array([0, 20])}), expected)
    with pytest.raises(bw.BadInput, match="without a step"):
        census(ocean(), select={"y": slice(0, 20, 2)})


@pytest.mark.parametrize("options, said", [
    (dict(min_cells=-1), "`min_cells`: '-1' is not"), (dict(gap=2), "gap= requires links="),
    (dict(append=True), "append=True needs the output="), (dict(sigma=[1, 2], labels="a.nc"), "so labels= needs"),
    (dict(smoth=2), "`smoth` is not an argument")])
def test_messages_name_keywords(options, said):
    with pytest.raises(bw.BadInput, match=said) as error:
        census(ocean(), **options)
    assert "--" not in str(error.value)


@pytest.mark.parametrize("message, expected", [
    ("give --stagger after (NEMO), before (MITgcm) or none",
     'give stagger="after" (NEMO), "before" (MITgcm) or "none"'),
    ("u's land; give --land-is-marked, or --x lon --y lat", 'u\'s land; give land_is_marked=True, or x="lon", y="lat"'),
    ("try --blocks 4,1,2,2. Or --u and --v", "try blocks=(4,1,2,2). Or u= and v="),
    ("/my--u/a --v.nc: no 'a --x b'; blockwork resume --from-start", None)])
def test_only_the_options_of_the_census_become_keywords(message, expected):
    assert with_keywords(message) == (expected or message)


def check_labels(source, field, **options):
    catalog = census(source, labels="labels.zarr", measure=field.name, **options)
    labels = bw.open_labels("labels.zarr", field)
    assert labels.dims == field.dims and labels.chunks and labels.dtype == np.int64 and len(catalog) > 0
    xr.testing.assert_identical(labels.coords.to_dataset(), field.coords.to_dataset())
    columns = ["id", "cells", f"{field.name}_min", f"{field.name}_max"]
    pd.testing.assert_frame_equal(bw.measure(labels, {field.name: field}, processes=1)[columns], catalog[columns])
    assert field.where(labels >= 0).count() == catalog.cells.sum()
    return labels


@pytest.mark.parametrize("change, select", [
    (lambda sea: sea, None), (lambda sea: sea.isel(level=0), None), (lambda sea: sea.isel(day=1), None),
    (lambda sea: sea.transpose("day", "level", "lon", "lat").isel(lat=slice(None, None, -1)), None),
    (lambda sea: xr.concat([sea, sea.isel(lon=[0]).assign_coords(lon=[360.])], "lon"), None),
    (lambda sea: sea.isel(lon=np.r_[0:20, 50:72], lat=np.r_[0:16, 24:40]), None),
    (lambda sea: sea, dict(time=("2020-01-31", "2020-02-01"), depth=(10, 60), y=(0, 20), x=(300, 80)))],
    ids=["whole", "no depth", "no time", "turned", "a repeated column", "holes", "selected"])
def test_labels_line_up_with_a_regular_grid(change, select):
    sea = change(ocean())
    labels = check_labels(sea, sea.sst, select=select)
    xr.testing.assert_identical(bw.open_labels("labels.zarr", sea), labels)


def test_and_with_a_part_of_it_but_with_no_other_grid():
    sea, part = ocean(), dict(day=[2], lat=slice(30, 5, -1), lon=np.r_[60:72, 0:9])
    labels = check_labels(sea, sea.sst)
    xr.testing.assert_identical(bw.open_labels("labels.zarr", sea.sst.isel(part)), labels.isel(part))
    xr.testing.assert_identical(bw.open_labels("labels.zarr", sea.sst.isel(level=1)), labels.isel(level=1))
    for other in (sea.assign_coords(lat=sea.lat + 0.5), sea.assign_coords(day=sea.day + np.timedelta64(1, "D")),
                  sea.isel(level=0, drop=True)):
        with pytest.raises(bw.BadInput, match="on the cells of the census's input"):
            bw.open_labels("labels.zarr", other.sst)


@pytest.mark.parametrize("layout, grid, is_cut", [("roms", "bent", False), ("mom6", "ring2", False),
                                                  ("mom6-symmetric", "ring1", False), ("mom6", "bent", True)])
def test_labels_line_up_with_the_cells_of_a_model(tmp_path, layout, grid, is_cut):
    (path,) = grid_fields.write(tmp_path / layout, grid_fields.GRIDS[grid], layout, grid_fields.vortices)
    sea = xr.load_dataset(path).set_coords(maps := list(grid_fields.LAYOUTS[layout][4]))
    u, lat = sea[grid_fields.LAYOUTS[layout][2]], sea[maps[1]]
    sea["temp"] = u.dims[:2] + lat.dims, np.random.default_rng(0).random(u.shape[:2] + lat.shape)
    check_labels(sea, sea.temp, select={"y": (float(lat.quantile(0.3)), None)} if is_cut else None)
    with pytest.raises(bw.BadInput, match="are not those of the labels"):
        bw.open_labels("labels.zarr", sea.temp.isel({lat.dims[0]: slice(None, None, -1)}))


def test_all_that_decides_the_catalog_is_in_the_fingerprint(monkeypatch):
    def launch(job, options, identity, loose, times, rereadable, is_closed, *rest):
        raise LookupError(identity, is_closed)

    def identity(source, **options):
        with pytest.raises(LookupError) as launched:
            bw.census(source, **options)
        return launched.value.args

    sea = ocean()
    sea.to_netcdf("a.nc")
    sea.to_netcdf("b.nc")
    lazy = xr.open_dataset("a.nc", chunks={}).drop_vars("day").rename(day="time")
    monkeypatch.setattr(bw.Job, "_launch", launch)
    assert identity(sea, smooth=1, sigma=0.3) == identity(ocean(), sigma=0.3, smooth=1, processes=1)
    found = [identity(sea, **options) for options in (
        {}, dict(smooth=1), dict(sigma=0.3), dict(min_cells=2), dict(u="v", v="u"), dict(measure="sst"),
        dict(select={"y": (0, 9)}), dict(select={"y": (1, 10)}), dict(output="c.csv"), dict(output="c.nc"))]
    found += map(identity, [
        sea.assign(u=sea.u * 2), sea.assign(u=sea.u.assign_attrs(units="cm/s"), v=sea.v.assign_attrs(units="cm/s")),
        sea.assign_coords(lat=sea.lat.copy(data=sea.lat.values + 1)),
        sea.assign_coords(day=sea.day + np.timedelta64(1, "D")),
        lazy.isel(time=slice(2)), lazy.isel(time=slice(2, 4)), lazy * 2, lazy * 3])
    found += [identity(files, ignore_dates=True) for files in (["a.nc", "b.nc"], ["b.nc", "a.nc"])]
    assert len(set(found)) == len(found) and all(is_closed for _, is_closed in found)
    own = lazy.assign(u=lazy.u.copy(data=lazy.u.data.map_blocks(lambda cells: cells)))
    assert [identity(own, self_contained=word)[1] for word in (False, True)] == [False, True]


def test_workers_refuse_a_padded_snapshot_but_not_a_block_of_land():
    sea = ocean().chunk(day=1)
    assert len(census(sea.assign(v=sea.v.where(sea.lat > 12)), blocks=(2, 1, 4, 1))) > 0
    with pytest.raises(bw.BadInput, match="snapshot 2 has values of u but none of v"):
        census(sea.assign(v=sea.v.isel(day=[0, 1, 3])), blocks=(2, 1, 4, 1))


def test_a_second_plan_gives_its_catalog_in_memory(capfd):
    sea = ocean().isel(lon=slice(20), day=[0, 1, 2, 3] * 20)
    hours = 24. * np.arange(80) + (np.arange(80) == 29)  # which the files around that one do not suggest
    sea["day"] = "day", hours, {"units": "hours since 2020-01-01"}
    for day in range(80):
        sea.isel(day=[day]).to_netcdf(f"{day:03}.nc")
    pd.testing.assert_frame_equal(census("???.nc"), census(sea))
    assert "reading the header of every file" in capfd.readouterr().err
