"""What `bw.open` does with files that say different things about themselves."""

import os

import blockwork as bw
import h5py
import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::DeprecationWarning")

ROWS, COLUMNS = np.mgrid[0:4, 0:4]
DAYS = xr.Dataset(
    {"sst": (("time", "y", "x"), np.arange(48, dtype="i2").reshape(3, 4, 4) - 13, {"units": "m s-1"})},
    {"time": pd.date_range("2020-01-01", periods=3), "y": ("y", [0.1, 1, 2, 3], {"units": "degrees_north"}),
     "x": ("x", [0.1, 1, 2, 3], {"units": "degrees_east"}), "depth": ((), 5.0, {"positive": "down"}),
     "tlat": (("y", "x"), 30.1 + ROWS + COLUMNS / 10)})


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def write(change=lambda day: day, days=DAYS, suffix=".nc"):
    """A file for each day, each with its own epoch. The second day is changed."""
    paths = [f"{i}{suffix}" for i in range(3)]
    for i, path in enumerate(paths):
        day = days.isel(time=[i]).copy(deep=True)
        day = change(day) if i == 1 else day
        day.to_netcdf(path) if suffix == ".nc" else day.to_zarr(path)
    return paths


def described(name, **attrs):
    def change(day):
        day[name].attrs.update(attrs)
        return day
    return change


def encoded(name, **encoding):
    def change(day):
        day[name].encoding.update(encoding)
        return day
    return change


def dated(date):
    return lambda day: day.assign_coords(time=pd.to_datetime([date]))


CONTRADICTIONS = {
    "reversed": (lambda day: day.sortby("y", ascending=False), "its y coordinate has other values"),
    "another region": (lambda day: day.assign_coords(x=day.x.copy(data=day.x + 0.001)), "its x coordinate has other"),
    "transposed": (lambda day: day.transpose("time", "x", "y"), r"on \(time, x, y\) against \(time, y, x\)"),
    "renamed and transposed": (lambda day: day.rename(x="i", y="j").transpose("time", "i", "j"), "degrees_north"),
    "another map": (lambda day: day.assign_coords(tlat=day.tlat.where(day.tlat != 32.2, 32.3)), "its tlat coordinate"),
    "another level": (lambda day: day.assign_coords(depth=day.depth.copy(data=50.0)), "its depth coordinate"),
    "upside down": (described("depth", positive="up"), "positive 'up'"),
    "other units": (described("sst", units="cm s-1"), "'cm s-1' against 'm s-1'"),
    "another power": (described("sst", units="m/s^2"), "against 'm s-1'"),
    "an axis in other units": (described("x", units="km"), "its x coordinate is in 'km'"),
    "no such variable": (lambda day: day.rename(sst="sss"), "has no variable 'sst'"),
    "an earlier date": (dated("2019-12-31"), "fall: 2019-12-31T00:00:00 comes after 2020-01-01"),
    "the same date": (dated("2020-01-01"), "repeat"),
    "the same date without an axis": (lambda day: dated("2020-01-01")(day).isel(time=0), "repeat"),
    "another calendar": (lambda day: day.convert_calendar("noleap"), "noleap"),
}


@pytest.mark.parametrize("suffix", [".nc", ".zarr"])
@pytest.mark.parametrize("case", CONTRADICTIONS)
def test_a_file_that_contradicts_an_earlier_one_is_named(case, suffix):
    change, says = CONTRADICTIONS[case]
    with pytest.raises(bw.BadInput, match=says) as error:
        bw.open(write(change, suffix=suffix), "sst")
    assert str(error.value).startswith(os.path.abspath(f"1{suffix}"))


def with_a_tile_left_out(day):
    day["tlat"][:2, :2] = -1
    return day


@pytest.mark.parametrize("change", [
    lambda day: day.rename(x="lon", y="lat"), lambda day: day.drop_vars(["x", "tlat"]), lambda day: day.isel(time=0),
    encoded("y", dtype="f4"), encoded("tlat", dtype="f4", zlib=True), with_a_tile_left_out,
    encoded("time", units="hours since 1950-01-01 06:00", calendar="gregorian"),
    described("x", units="degree_E"), described("y", units="degrees"),
    *[described("sst", units=units) for units in ("m/s", "meter second-1", "m s**-1", "Metres per sec", "m.s^-1", "")]])
def test_files_that_say_the_same_in_other_ways_are_joined(change):
    np.testing.assert_array_equal(bw.open(write(change), "sst").values, DAYS.sst)


@pytest.mark.parametrize("how", [dict(zlib=True), dict(zlib=True, chunksizes=(100, 100)), {}], ids=str)
def test_large_maps_of_coordinates_are_compared(how):
    latitudes = np.random.default_rng(0).uniform(-80, 80, (700, 800))
    for day, sign in enumerate([1, 1, -1]):
        xr.Dataset({"sst": (("y", "x"), np.zeros(latitudes.shape, "i1"))}, {"nav_lat": (("y", "x"), sign * latitudes)}
                   ).to_netcdf(f"{day}.nc", encoding={"nav_lat": how})
    assert bw.open(["0.nc", "1.nc"], "sst").shape == (2, 700, 800)
    with pytest.raises(bw.BadInput, match="2.nc does not match .*0.nc: its nav_lat"):
        bw.open("?.nc", "sst")


@pytest.mark.parametrize("case", ["the same date", "an earlier date", "another calendar"])
def test_dates_can_be_ignored(case):
    np.testing.assert_array_equal(bw.open(write(CONTRADICTIONS[case][0]), "sst", ignore_dates=True).values, DAYS.sst)


def test_times_and_their_bounds_are_converted_to_the_first_files_epoch():
    days = DAYS.assign(edges=(("time", "side"), DAYS.time.values[:, None] + np.array([0, 24], "m8[h]")))
    days.time.attrs["bounds"] = "edges"
    for i, units in enumerate(["days since 2020-01-01", "hours since 2019-12-31 12:00", "days since 1950-01-01"]):
        days.isel(time=[i]).to_netcdf(f"{i}.nc", encoding={"time": dict(units=units, dtype="i4")})
    data = bw.open("?.nc")
    assert data["time"].attrs["units"] == "days since 2020-01-01"
    np.testing.assert_array_equal(data["time"].values, [0, 1, 2])
    np.testing.assert_array_equal(data["edges"].values, [[0, 1], [1, 2], [2, 3]])
    with pytest.raises(bw.BadInput, match="1.nc: .* epoch"):
        data["time"].astype("i4")


def test_files_of_other_variables_and_a_grid_file_may_lack_a_variable():
    for i in range(3):
        DAYS.isel(time=[i]).rename(sst="sss").to_netcdf(f"{i}_salt.nc")
    DAYS.isel(time=[0]).drop_vars("time").rename(sst="area").to_netcdf("1_grid.nc")
    write()
    data = bw.open("*.nc")
    assert data["sst"].shape == data["sss"].shape == (3, 4, 4) and data["area"].shape == (1, 4, 4)


def test_an_undated_file_that_lacks_one_of_its_variables_is_named():
    with pytest.raises(bw.BadInput, match="1.nc: has no variable 'sst'"):
        bw.open(write(lambda day: day.drop_vars("sst"), DAYS.assign(sss=DAYS.sst).drop_vars("time")), "sst")


def test_a_later_file_of_more_precision_keeps_it():
    sst = bw.open(write(lambda day: day.assign(sst=day.sst + 1e-9)), "sst")
    np.testing.assert_array_equal(sst.values[1], DAYS.sst[1] + 1e-9)


def test_stored_integers_that_are_packed_in_two_ways_are_refused():
    packed = encoded("sst", dtype="i2", scale_factor=0.5, _FillValue=-999)
    sst = bw.open(write(lambda day: packed(day.astype("f4"))), "sst")
    np.testing.assert_array_equal(sst.values, DAYS.sst)
    np.testing.assert_array_equal(sst[2].astype("i2").values, DAYS.sst[2])
    with pytest.raises(bw.BadInput, match="1.nc: .* packing"):
        sst.astype("i2")


@pytest.mark.parametrize("dtype", ["i1", ">i2", "i4", "i8"])
def test_each_file_is_unsigned_only_if_it_says_so(dtype):
    for path, mark in ("0.nc", "false"), ("1.nc", "True"):
        with netCDF4.Dataset(path, "w") as file:
            file.createDimension("x", 3)
            ice = file.createVariable("ice", dtype, "x", fill_value=-1, endian="big" if ">" in dtype else "native")
            ice[:] = [5, -64, -1]
            ice.setncatts({"_Unsigned": mark, "scale_factor": 0.5})
    large = 2 ** (8 * np.dtype(dtype).itemsize) - 64
    np.testing.assert_array_equal(bw.open("?.nc", "ice").values, [[2.5, -32, np.nan], [2.5, large / 2, np.nan]])
    assert bw.open("1.nc", "ice").astype(f"u{dtype[-1]}").values[1] == large


def test_a_file_that_took_the_name_of_one_of_the_same_size_and_time():
    opened = []
    for member in 1, 2:
        xr.Dataset({"sst": ("x", np.full(4, member, "f4"))}).to_netcdf("new.nc")
        os.utime("new.nc", (1e9, 1e9))
        os.replace("new.nc", "member.nc")
        opened.append(bw.open("member.nc", "sst"))
        assert opened[-1].values[0] == member
    with pytest.raises(bw.BadInput, match="member.nc: changed"):
        opened[0].values
    assert bw.open("member.nc", "sst").values[0] == opened[1].values[0] == 2


def test_the_census_can_ignore_dates():
    y, x = np.ogrid[-200:200:10.0, -200:200:10.0]
    vortex = np.exp(-(x**2 + y**2) / 60**2)[None]
    xr.Dataset({"u": (("time", "y", "x"), -y * vortex), "v": (("time", "y", "x"), x * vortex)},
               {"time": DAYS.time[:1], "y": ("y", y.ravel(), {"units": "km"}), "x": ("x", x.ravel(), {"units": "km"})}
               ).to_netcdf("day.nc")
    with pytest.raises(bw.BadInput, match="day.nc: .* repeat.*ignore_dates"):
        bw.census(["day.nc"] * 2, processes=1)
    assert set(bw.census(["day.nc"] * 2, ignore_dates=True, processes=1).snapshot) == {0, 1}


MAPS = DAYS.drop_vars(["x", "y"]).assign_coords(tlon=(("y", "x"), COLUMNS + ROWS / 10 - 20))


@pytest.mark.parametrize("days, change, says", [
    (MAPS, lambda day: day.assign_coords(nav_lat=-day.tlat.variable).drop_vars("tlat"), "its nav_lat coordinate"),
    (DAYS.drop_vars("tlat"), lambda day: day.drop_vars("y").assign_coords(tlat=DAYS.tlat.variable), "its tlat"),
    (DAYS.assign_coords(z=0.0), lambda day: day.assign_coords(z=50.0), "its z coordinate"),
    (DAYS.assign_coords(p=((), 5, {"units": "dbar"})), lambda day: day.assign_coords(p=day.p.copy(data=50)), "its p"),
    (DAYS.assign(sst=DAYS.sst.assign_attrs(units="mW")), described("sst", units="MW"), "'MW' against 'mW'"),
])
def test_a_contradiction_is_found_under_any_name(days, change, says):
    with pytest.raises(bw.BadInput, match=says):
        bw.open(write(change, days), "sst")


@pytest.mark.parametrize("change", [
    described("sst", units="ms-1"), described("sst", units="m s^{-1}"), lambda day: day.rename(tlat="nav_lat"),
    lambda day: day.assign_coords(tlon=day.tlon.variable + 360)])
def test_more_ways_to_say_the_same(change):
    np.testing.assert_array_equal(bw.open(write(change, MAPS), "sst").values, DAYS.sst)


def write_each(*datasets):
    for i, dataset in enumerate(datasets):
        dataset.to_netcdf(f"{i}.nc")
    return [f"{i}.nc" for i in range(len(datasets))]


def test_later_maps_are_compared_where_the_first_is_blank():
    days = [MAPS.isel(time=[i]).assign_coords(tlat=MAPS.tlat.variable * factor) for i, factor in enumerate([0, 1, -1])]
    with pytest.raises(bw.BadInput, match="2.nc does not match .*1.nc"):
        bw.open(write_each(*days), "sst")


@pytest.mark.parametrize("how", [dict(zlib=True, chunksizes=(100, 100)), {}], ids=str)
def test_one_cell_of_a_large_map_is_enough(how):
    latitudes = np.random.default_rng(0).uniform(-80, 80, (700, 800))
    for day in 0, 1:
        latitudes[150, 150] = 40 + day
        xr.Dataset({"sst": (("y", "x"), np.zeros(latitudes.shape, "i1"))}, {"nav_lat": (("y", "x"), latitudes)}
                   ).to_netcdf(f"{day}.nc", encoding={"nav_lat": how})
    with pytest.raises(bw.BadInput, match="1.nc does not match .*0.nc: its nav_lat"):
        bw.open("?.nc", "sst")


@pytest.mark.parametrize("step", [lambda i: i, lambda i: [i]], ids=["scalar", "beside the axis"])
def test_dates_are_found_under_any_name(step):
    with pytest.raises(bw.BadInput, match="the dates of 'sst' fall"):
        bw.open(write_each(*(DAYS.isel(time=step(i)).rename_vars(time="date") for i in (1, 0))), "sst")


def test_the_start_of_a_forecast_and_depths_that_move_contradict_nothing():
    start = (), DAYS.time.values[0], {"standard_name": "forecast_reference_time"}
    levels = DAYS.drop_vars("depth").expand_dims(s=2, axis=1).rename(time="valid_time")
    days = [levels.isel(valid_time=i).assign_coords(time=start, z_rho=(("s", "y", "x"), np.full((2, 4, 4), 5.0 + i)))
            for i in range(3)]
    assert bw.open(write_each(*days), "sst").shape == (3, 2, 4, 4)


def test_a_coordinate_of_space_has_no_dates_that_could_repeat():
    files = bw.open(write_each(DAYS, DAYS.rename(sst="sss")))
    np.testing.assert_array_equal(files["y"][0].values, DAYS.y)


FLOW = DAYS.drop_vars("tlat").rename(sst="u").pipe(lambda flow: flow.assign(v=flow.u))
LEVELS = FLOW.drop_vars("depth").expand_dims(depth=[0.0, 10, 20], axis=1)
BENT = FLOW.drop_vars(["x", "y"]).assign_coords(geolon=MAPS.tlon.variable, geolat=MAPS.tlat.variable)


def sea(flow, **first):
    return xr.ones_like(flow.u.isel(first or {"time": 0}, drop=True)).to_dataset(name="sea")


def in_units(u, v):
    return [BENT.assign(u=BENT.u.assign_attrs(units=u), v=BENT.v.assign_attrs(units=v))]


@pytest.mark.parametrize("files, says", [
    ([FLOW, sea(FLOW).sortby("y", ascending=False)], "the mask 'sea' is of another region"),
    ([BENT, sea(BENT).assign_coords(geolat=-BENT.geolat.variable)], "the mask 'sea' is of another region"),
    ([LEVELS, sea(LEVELS).sortby("depth", ascending=False)], "'sea' is on other levels"),
    ([LEVELS.merge(sea(LEVELS, depth=0))], r"'sea'\(time: 3.* is not on the"),
    ([FLOW[["u"]], FLOW[["v"]].assign_coords(depth=FLOW.depth.copy(data=500.0))], "'v' is on other levels"),
    (in_units("cm/s", ""), "'v' has the units ''"),
])
def test_a_models_variables_that_contradict_each_other_are_refused(files, says):
    with pytest.raises(bw.BadInput, match=says):
        bw.ModelGrid(write_each(*files), mask="sea" if "sea" in files[-1] else None)


@pytest.mark.parametrize("flow", [FLOW, BENT])
@pytest.mark.parametrize("name", ["v", "sea"])
def test_but_they_may_order_their_axes_differently(flow, name):
    flow = flow.assign(v=flow.v + np.arange(4), sea=sea(flow).sea * (np.arange(4) > 0))
    options = dict(mask="sea", components="east")
    expected = bw.ModelGrid(write_each(flow), **options).velocities()
    flow.assign({name: flow[name].transpose(..., "x", "y")}).to_netcdf("transposed.nc")
    np.testing.assert_array_equal(bw.ModelGrid("transposed.nc", **options).velocities(), expected)
    assert np.isfinite(expected).any()


@pytest.mark.parametrize("flow", [FLOW, LEVELS, BENT])
def test_a_mask_on_the_same_cells_may_have_a_file_of_its_own(flow):
    assert bw.ModelGrid(write_each(flow, sea(flow)), mask="sea").shape[2:] == (4, 4)


@pytest.mark.parametrize("opened", [lambda path: bw.open(path, "sst"), xr.open_dataarray], ids=["bw", "xarray"])
def test_the_library_matches_opened_variables_by_their_coordinates(opened):
    sst = DAYS[["sst"]]
    later = sst.assign_coords(time=sst.time + pd.Timedelta("1h"))
    paths = write_each(sst, sst, sst.sortby("y", ascending=False), later)

    def regions(field, other):
        return bw.label(field, above=0, measure={"other": other}, processes=1)

    first = bw.open(paths[0], "sst")
    for path, dim in zip(paths[2:], ["y", "time"]):
        with pytest.raises(bw.BadInput, match=f"different coordinates along {dim}"):
            regions(first, opened(path))
    assert len(regions(first, opened(paths[1]))) == len(regions(first[1:], opened(paths[1])[:-1])) == 1


@pytest.mark.parametrize("version", [2, 3])
def test_a_store_that_was_written_again_since_it_was_opened_is_refused(version):
    def store(scale):
        DAYS.astype(float).to_zarr("a.zarr", mode="w", zarr_format=version,
                                   encoding={"sst": dict(dtype="i2", scale_factor=scale, _FillValue=-999)})

    store(0.5)
    sst = bw.open("a.zarr", "sst")
    store(0.25)
    with pytest.raises(bw.BadInput, match="changed"):
        bw.quantile(sst, 1, processes=1)


@pytest.mark.parametrize("version", [2, 3])
def test_nor_is_it_read_outside_a_job(version):
    DAYS.to_zarr("a.zarr", zarr_format=version)
    sst = bw.open("a.zarr", "sst")
    assert sst.values.shape == (3, 4, 4)
    DAYS.astype(float).to_zarr("a.zarr", mode="w", zarr_format=version)
    with pytest.raises(bw.BadInput, match="changed since it was opened"):
        sst.values


@pytest.mark.parametrize("name", ["basin", "basin_name"])
@pytest.mark.parametrize("save", [
    lambda day, path: day.to_netcdf(path), lambda day, path: day.to_netcdf(path, format="NETCDF4_CLASSIC"),
    lambda day, path: day.to_netcdf(path, format="NETCDF3_CLASSIC"),
    lambda day, path: day.to_zarr(path, zarr_format=2), lambda day, path: day.to_zarr(path, zarr_format=3)])
def test_coordinates_of_text_are_compared(save, name):
    for i, basins in enumerate([["Arctic", "Pacific"], ["Arctic", "Pacific"], ["Pacific", "Arctic"]]):
        save(xr.Dataset({"heat": (("time", "basin"), [[1.0, 2.0]])}, {"time": DAYS.time[[i]], name: ("basin", basins)}),
             f"day{i}")
    assert bw.open(["day0", "day1"], "heat").shape == (2, 2)
    with pytest.raises(bw.BadInput, match=f"day2 does not match .*day0.*its {name} coordinate has other text"):
        bw.open(["day0", "day2"], "heat")


def test_one_cell_of_a_map_counts_in_a_long_series():
    rows = np.broadcast_to(np.arange(1.0, 513)[:, None] / 10, (512, 512))
    day = xr.Dataset({"sst": (("time", "y", "x"), np.zeros((1, 512, 512), "i1"))}, {"tlat": (("y", "x"), rows.copy())})
    day.to_netcdf("usual.nc")
    day.tlat[100, 100] = 0.5
    day.to_netcdf("other.nc")
    with pytest.raises(bw.BadInput, match="its tlat coordinate has other values"):
        bw.open(["usual.nc"] * 140 + ["other.nc"], "sst", ignore_dates=True)


def test_the_format_of_a_newer_hdf5_is_read_or_named():
    with h5py.File("new.nc", "w", libver="latest") as file:
        file.create_dataset("sst", data=ROWS, compression="gzip")
    try:
        assert (bw.open("new.nc", "sst").values == ROWS).all()
    except bw.BadInput as error:
        assert "format of HDF5 2.0" in str(error)
