"""The census takes axes, units and directions from what a file or a Dataset says, or names the option that it needs."""

import blockwork as bw
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from scipy import ndimage

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")

EAST, NORTH, SPEED = {"units": "degrees_east"}, {"units": "degrees_north"}, {"units": "m s-1"}
LON, LAT = np.arange(35, 45, 0.25), np.arange(30, 40, 0.25)
DAYS = pd.date_range("2020-01-01", periods=2)
PHYSICAL = ["snapshot", "rotation", "cells", "x", "y", "area", "min_w", "mean_vorticity"]


def cyclone(lon, lat, centre=38):
    """The eastward and northward flow of one at 35 N."""
    x, y = ((lon - centre + 179.99) % 360 - 180) * np.cos(np.radians(35)), lat - 35.01
    swirl = np.exp(-x * x - y * y)
    return 0.01 - y * swirl, 0.01 + x * swirl


def on_axes(u, v, lon, lat):
    return xr.Dataset({"u": (("lat", "lon"), u, SPEED), "v": (("lat", "lon"), v, SPEED)},
                      {"lon": ("lon", lon, EAST), "lat": ("lat", lat, NORTH)})


def sea(lon=LON, centre=38):
    return on_axes(*cyclone(*np.meshgrid(lon, LAT), centre), lon, LAT)


def eddies_everywhere(lon, lat=LAT):
    """So that a wrong cell anywhere shows in the catalog."""
    noise = np.random.default_rng(0).normal(size=(2, len(lat), len(lon)))
    return on_axes(*ndimage.gaussian_filter(noise, (0, 1.5, 1.5), mode="wrap"), lon, lat)


@pytest.fixture(params=["file", "Dataset"])
def census(request, tmp_path):
    def run(*parts, **options):
        paths = [tmp_path / f"{len(list(tmp_path.iterdir()))}-{number}.nc" for number in range(len(parts))]
        for part, path in zip(parts, paths):
            part.to_netcdf(path)
        source = parts[0] if request.param == "Dataset" and len(parts) == 1 else paths
        return bw.census(source, **dict(processes=1, threshold=-2e-11) | options)
    return run


def assert_same(found, expected, columns=slice(None)):
    assert len(expected) > 0
    pd.testing.assert_frame_equal(found.loc[:, columns], expected.loc[:, columns], rtol=1e-5)


def assert_is_the_cyclone(found, x=38):
    assert found.rotation.tolist() == [1] and abs(found.x[0] - x) < 0.05 and abs(found.y[0] - 35) < 0.05


def test_longitudes_beyond_one_turn_are_left_out(census):
    for first, last, centre in (20, 420, 40), (0, 360, 0.1):
        found = census(sea(np.arange(first, last + 0.1, 0.25), centre), blocks=(1, 1, 2, 3))
        assert_is_the_cyclone(found, centre)
        assert_same(found, census(sea(np.arange(first, first + 360, 0.25), centre)))


@pytest.mark.parametrize("options", [{}, dict(stagger="after", x="lon", y="lat"), dict(ssh="h")], ids=str)
def test_a_box_across_the_seam_has_the_same_catalog_in_either_order(census, options):
    box = eddies_everywhere(np.arange(355, 365, 0.25))
    box["h"] = box.u.assign_attrs(units="m")
    expected = census(box, **options, threshold=-1e-13, min_cells=1)
    expected["x"] %= 360
    wrapped = box.assign_coords(lon=box.lon.copy(data=box.lon % 360))
    for stored in wrapped, wrapped.sortby("lon"):
        found = census(stored, **options, threshold=-1e-13, min_cells=1, blocks=(1, 1, 2, 3))
        assert np.allclose(found.pop("x"), expected.x, atol=1e-4)
        assert_same(found, expected.drop(columns="x"))


@pytest.mark.parametrize("axis", ["lon", "lat"])
@pytest.mark.parametrize("options", [{}, dict(stagger="before", x="lon", y="lat")], ids=str)
def test_the_sides_of_a_hole_have_the_eddies_that_each_has_alone(census, axis, options):
    def eddies(*parts, **more):
        found = pd.concat(census(part, threshold=-1e-13, min_cells=1, **options, **more) for part in parts)
        return found[PHYSICAL].sort_values(["min_w", "cells"], ignore_index=True)

    whole = eddies_everywhere(LON)
    sides = whole.isel({axis: slice(17)}), whole.isel({axis: slice(22, None)})
    assert_same(eddies(xr.concat(sides, axis), blocks=(1, 1, 2, 2)), eddies(*sides))


def test_labels_and_a_model_grid_say_where_the_cells_of_a_box_with_a_hole_are(tmp_path):
    columns = [*range(20, 30), *range(34, 40), *range(20)]
    box = eddies_everywhere(np.arange(355, 365, 0.25) % 360).isel(lon=columns)
    box.to_netcdf(tmp_path / "box.nc")
    bw.census(tmp_path / "box.nc", labels=tmp_path / "labels.nc", processes=1)
    places = xr.load_dataset(tmp_path / "labels.nc").i.values
    assert places.tolist() == [*range(16, 36), *range(10), -1, *range(10, 16)]
    east, _ = bw.ModelGrid([tmp_path / "box.nc"]).velocities()
    np.testing.assert_array_equal(east[0, 0], np.where(places < 0, np.nan, box.u.values[:, places]).astype("f4"))


def test_members_are_no_levels(census):
    for name, labels in ("realization", [0, 1, 2]), ("member_id", ["r1", "r2", "r3"]):
        with pytest.raises(bw.BadInput, match=f"nothing marks the axis '{name}'.*cut out one"):
            census(sea().expand_dims({"time": DAYS, name: labels}))
    members = sea().expand_dims(time=DAYS[:1], member=3)
    assert census(members, leading="time").snapshot.tolist() == [0, 1, 2]


def test_an_axis_that_nothing_marks_needs_an_option(census):
    records = sea().expand_dims(record=3)
    for stored in records, records.expand_dims(run=1, axis=1):
        with pytest.raises(bw.BadInput, match="leading=.time.*leading=.depth"):
            census(stored)
    assert census(records, leading="time").snapshot.tolist() == [0, 1, 2]
    assert census(records, leading="depth").bottom.tolist() == [2]
    for levels in "depth", "n":
        with pytest.raises(bw.BadInput, match="leading=.time"):
            census(runs := sea().expand_dims({"run": 3, levels: 2}))
        assert census(runs, leading="time")[["snapshot", "bottom"]].values.tolist() == [[0, 1], [1, 1], [2, 1]]


def test_an_unlimited_axis_is_time_only_if_the_user_says_so(tmp_path):
    sea().expand_dims(record=3, depth=2).to_netcdf(path := tmp_path / "sea.nc", unlimited_dims=["record"])
    with xr.open_dataset(path) as opened:
        for source in path, opened, opened * 2, opened.isel(depth=0):
            with pytest.raises(bw.BadInput, match='leading="time"'):
                bw.census(source, processes=1)
            assert bw.census(source, processes=1, threshold=-2e-11, leading="time").snapshot.tolist() == [0, 1, 2]


def test_so_are_the_months_of_a_climatology(census):
    assert census(sea().expand_dims(month=[1, 2, 3], depth=2)).snapshot.tolist() == [0, 1, 2]


def test_the_degrees_of_oscar_are_known(census):
    oscar = sea().rename(lon="a", lat="b")
    oscar.a.attrs, oscar.b.attrs = {"units": "degrees-east"}, {"units": "degrees-north"}
    assert_is_the_cyclone(census(oscar))


def test_stores_of_an_eastward_flow_may_be_joined_and_loaded(tmp_path):
    days = sea().expand_dims(time=DAYS)
    days.u.attrs["standard_name"] = "eastward_sea_water_velocity"
    for day in range(2):
        days.isel(time=[day]).to_zarr(tmp_path / f"{day}.zarr")
    joined = xr.open_mfdataset(sorted(tmp_path.glob("*.zarr")), engine="zarr").load()
    assert bw.census(joined, processes=1, threshold=-2e-11).snapshot.tolist() == [0, 1]


def test_axes_may_come_in_any_order_and_those_of_length_one_are_passed_over(census):
    usual = xr.concat([eddies_everywhere(LON), sea()], pd.Index(DAYS, name="time")).expand_dims(lev=[5., 20.], axis=1)
    usual["wet"] = (usual.lon > 36) | (usual.lat > 33)
    for options in {}, dict(mask="wet"):
        expected = census(usual, **options)
        for stored in (usual.transpose(..., "lon", "lat"), usual.transpose("lon", "lat", "lev", "time"),
                       usual.transpose("lev", "time", ...), usual.expand_dims(member_id=["r1"])):
            assert_same(census(stored, **options, blocks=(1, 1, 2, 2)), expected)


def test_coordinates_are_matched_by_their_dimensions(census):
    square = sea().rename_dims(lon="a", lat="b")
    assert_is_the_cyclone(census(square))
    assert_is_the_cyclone(census(square.transpose("a", "b"), x="lon", y="lat"))
    lon, lat = np.meshgrid(LON, LAT, indexing="ij")
    mapped = square.drop_vars(["lon", "lat"]).assign_coords(lon=(("a", "b"), lon, EAST), lat=(("a", "b"), lat, NORTH))
    assert_is_the_cyclone(census(mapped, x="lon", y="lat"))
    for name, meaning in ("lon", "longitude"), ("lat", "latitude"):
        mapped[name].attrs = {"units": "degrees", "standard_name": meaning}
    assert_is_the_cyclone(census(mapped.rename(lon="first", lat="second")))


def test_longitudes_and_latitudes_need_no_units_and_may_be_in_radians(census):
    assert_is_the_cyclone(census(sea().assign_coords(lon=LON, lat=LAT)))
    assert_is_the_cyclone(census(sea().assign_coords({name: (name, np.radians(values), {"units": "radians"})
                                                      for name, values in (("lon", LON), ("lat", LAT))})))


def test_depths_beside_an_index_count(census):
    levels = sea().expand_dims(k=[0, 1, 2])
    depths = {"Z": ("k", [-5., -100, -1000], {"units": "m", "positive": "up"})}
    for parts in [levels.assign_coords(depths)], [levels, xr.Dataset(coords=depths)]:
        found = census(*parts, leading="depth" if parts[1:] else None)
        assert np.allclose(found[["depth", "top", "bottom"]], [[-637, -1000, -5]], atol=0.5)


def test_a_scalar_time_gives_the_date(census):
    days = sea().expand_dims(time=DAYS)
    assert census(days.isel(time=1)).date.tolist() == [DAYS[1]]
    assert census(days.isel(time=0), days.isel(time=1)).date.tolist() == list(DAYS)


def test_velocities_are_known_by_their_standard_names(census):
    def named(suffix, part, factor):
        return {way[0] + suffix: (factor * sea()[name]).assign_attrs(standard_name=f"{way}_sea_water_velocity{part}")
                for name, way in (("u", "eastward"), ("v", "northward"))}

    assert_is_the_cyclone(census(xr.Dataset(named("_a", "_due_to_tides", -1) | named("_b", "", 1))))
    mean_flow = {name: one.assign_attrs(standard_name="barotropic_" + one.standard_name)
                 for name, one in named("_a", "", -1).items()}
    assert_is_the_cyclone(census(xr.Dataset(mean_flow | named("_b", "", 1))))
    with pytest.raises(bw.BadInput, match="give u= and v="):
        census(xr.Dataset(named("_a", "", -1) | named("_b", "", 1)))


def test_all_known_units_are_converted_and_others_need_an_option(census):
    def stored(**units):
        return xr.Dataset({name: (sea()[name] * factor).assign_attrs(units=text)
                           for name, (text, factor) in units.items()})

    expected = census(sea())
    assert_same(census(stored(u=("cm/s", 100), v=("cm s-1", 100))), expected)
    assert_same(census(stored(u=("mm/s", 1000), v=("knots", 3600 / 1852))), expected)
    with pytest.raises(bw.BadInput, match="'tenths' of 'u'.*units="):
        census(unknown := stored(u=("tenths", 10), v=("tenths", 10)))
    assert_same(census(unknown, units="dm/s"), expected)
    dip = -np.exp(-(sea().lat - 35) ** 2 - (sea().lon - 38) ** 2) / 2
    metres, millimetres = (census(xr.Dataset({"h": (dip * factor).assign_attrs(units=text)}), ssh="h")
                           for text, factor in (("m", 1), ("mm", 1000)))
    assert_is_the_cyclone(metres)
    assert_same(millimetres, metres)


def c_grid(columns, rows, attributes):
    """Eastward and northward velocities, each on the faces toward rising indices."""
    lon, lat = np.meshgrid(LON[::columns], LAT[::rows])
    return [xr.Dataset({name: (("j", "i"), cyclone(x, y)[k], SPEED | attributes[k])},
                       {"longitude": (("j", "i"), x, EAST), "latitude": (("j", "i"), y, NORTH)})
            for k, (name, x, y) in enumerate((("uo", lon + columns / 8, lat), ("vo", lon, lat + rows / 8)))]


@pytest.mark.parametrize("columns, rows, components", [(1, -1, "falling-rows"), (-1, 1, "falling-columns")])
def test_a_mirrored_grid_needs_to_say_where_its_velocities_point(tmp_path, columns, rows, components):
    def found(attributes, **options):
        for name, part in zip("uv", c_grid(columns, rows, attributes)):
            part.to_netcdf(tmp_path / f"{name}.nc")
        return bw.census([tmp_path / "u.nc", tmp_path / "v.nc"], processes=1, threshold=-2e-11, **options)

    along_axes = [{"standard_name": f"sea_water_{axis}_velocity"} for axis in "xy"]
    with pytest.raises(bw.BadInput, match=f"mirrored.*components.*{components}"):
        found(along_axes)
    assert_is_the_cyclone(found(along_axes, components=components))
    assert_is_the_cyclone(found([{"long_name": f"{way}ward current"} for way in ("east", "north")]))


def test_a_curvilinear_grid_whose_axes_say_that_x_is_first_needs_no_option(census):
    lon, lat = np.meshgrid(LON, LAT)
    u, v = cyclone(lon, lat)
    stored = xr.Dataset({"u": (("y", "x"), u), "v": (("y", "x"), v)},
                        {"lon": (("y", "x"), lon, EAST), "lat": (("y", "x"), lat, NORTH)}).transpose("x", "y")
    assert_is_the_cyclone(census(stored))
    assert_is_the_cyclone(census(stored, u="v", v="u"))


@pytest.mark.parametrize("name, options", [("eastward_sea_water_velocity", {}), ("", dict(components="grid"))])
def test_a_globe_whose_seam_lies_between_its_rows_is_closed_there(census, name, options):
    lon, lat = np.meshgrid(np.arange(0, 360, 0.5), LAT, indexing="ij")
    u, v = cyclone(lon, lat, centre=0.1)[::-1 if options else 1]
    found = census(xr.Dataset({"u": (("i", "j"), u, {"standard_name": name}), "v": (("i", "j"), v)},
                              {"lon": (("i", "j"), lon, EAST), "lat": (("i", "j"), lat, NORTH)}), **options)
    assert_is_the_cyclone(found, 0.1)


def test_maps_may_overlap_widely_but_a_hole_in_them_is_refused(census):
    def on_maps(longitudes):
        lon, lat = np.meshgrid(longitudes, LAT)
        u, v = cyclone(lon, lat, centre=0.1)
        return xr.Dataset({"u": (("j", "i"), u), "v": (("j", "i"), v)},
                          {"lon": (("j", "i"), lon, EAST), "lat": (("j", "i"), lat, NORTH)})

    assert_same(census(on_maps(np.arange(0, 400, 0.5))), census(on_maps(np.arange(0, 360, 0.5))))
    box = on_maps(np.r_[0:5:0.25, 355:360:0.25])
    with pytest.raises(bw.BadInput, match=r"a hole before column 20.*\.roll\(i=-20"):
        census(box)
    assert_is_the_cyclone(census(box := box.roll(i=-20, roll_coords=True)), 0.1)
    with pytest.raises(bw.BadInput, match="a hole before row 10.*each side alone"):
        census(box.isel(j=np.r_[:10, 20:40]))
    box["lon"][-1] += 100  # as beyond the fold of RTOFS
    assert_is_the_cyclone(census(box), 0.1)


@pytest.mark.parametrize("east, north", [("°E", "° N"), ("°", "°")])
def test_longitudes_whose_units_have_a_degree_sign(census, east, north):
    data = sea().assign_coords(lon=("lon", LON, {"units": east}), lat=("lat", LAT, {"units": north}))
    assert_is_the_cyclone(census(data))
