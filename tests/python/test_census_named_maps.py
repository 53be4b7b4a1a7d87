"""The longitudes and latitudes that a field names say where its cells are, whatever its 1-D axes do."""

import glob
import sys
from unittest import mock

import numpy as np
import pytest
import xarray as xr
from test_census_axes import EAST, LAT, LON, NORTH, SPEED, cyclone
from test_census_geometry import RADIUS, census_grids, point, vortex

import blockwork as bw


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def census(source, **options):
    return bw.census(source, **dict(processes=1, threshold=-2e-11, land_is_marked=True) | options)


def checked(*files, **options):
    """The catalog of some files, which the reference must confirm. The first that a test writes is 0.nc."""
    paths = [f"{len(glob.glob('*.nc')) + number}.nc" for number in range(len(files))]
    for file, path in zip(files, paths):
        file.to_netcdf(path)
    catalog = census(paths, output="eddies.csv", **options)
    with mock.patch.object(sys, "argv", ["census_grids.py", *paths, "--check=eddies.csv", "--threshold=-2e-11",
                                         *(f"--{key}={value}" for key, value in options.items())]):
        census_grids.main()
    return catalog


def with_attributes(data, **attributes):
    return data.assign({name: one.assign_attrs(attributes) for name, one in data.items()})


def arctic(is_eastward=False):
    """A polar stereographic map that is true at 50 N, with a cyclone at 45 W, 80 N."""
    axis, scale = np.arange(-1100., -300, 10), RADIUS / 1e3 * (1 + np.sin(np.radians(50)))
    x, y = np.meshgrid(axis, axis[:-3])
    lon, lat = np.degrees(np.arctan2(x, -y)), 90 - 2 * np.degrees(np.arctan(np.hypot(x, y) / scale))
    u, v, _ = vortex(point(lon, lat), point(-45, 80), 60e3)
    flow = (u + 1j * v) * (1 if is_eastward else np.exp(1j * np.radians(lon)))
    names = ("eastward", "northward") if is_eastward else ("x", "y")
    return xr.Dataset({name: (("Y", "X"), values, SPEED | {"standard_name": f"{word}_sea_water_velocity"})
                       for name, values, word in zip("uv", (flow.real, flow.imag), names)},
                      {"X": ("X", axis, {"units": "km"}), "Y": ("Y", axis[:-3], {"units": "km"}),
                       "lon": (("Y", "X"), lon, EAST), "lat": (("Y", "X"), lat, NORTH)})


def check_is_the_arctic_cyclone(catalog):
    eddy, = catalog.itertuples()
    true_step = 1e4 * (1 + np.sin(np.radians(80))) / (1 + np.sin(np.radians(50)))
    assert eddy.polarity == "cyclonic" and (eddy.x, eddy.y) == pytest.approx((-45, 80), abs=0.3)
    assert eddy.area == pytest.approx(eddy.cells * true_step ** 2, rel=2e-3)


FORMS = {"as it is": lambda one: one, "y falls": lambda one: one.isel(Y=slice(None, None, -1)),
         "x falls": lambda one: one.isel(X=slice(None, None, -1)), "x first": lambda one: one.transpose("X", "Y")}


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("is_eastward", [False, True])
def test_a_projection_has_true_areas_and_polarity(form, is_eastward):
    data = FORMS[form](arctic(is_eastward))
    check_is_the_arctic_cyclone(checked(data))
    check_is_the_arctic_cyclone(census(data))
    with xr.open_dataset("0.nc") as opened, xr.set_options(keep_attrs=True):
        check_is_the_arctic_cyclone(census(opened * 1))


def test_also_with_its_maps_in_a_grid_file_or_unnamed_beside_a_grid_mapping():
    data = arctic().reset_coords()
    fields = with_attributes(data[["u", "v"]], coordinates="lon lat")
    check_is_the_arctic_cyclone(checked(fields, data[["lon", "lat"]].drop_vars(["X", "Y"]).rename(X="i", Y="j")))
    with pytest.raises(bw.BadInput, match="names 'lon' as a coordinate, but no file has it"):
        census("0.nc")
    assert census("0.nc", x="X", y="Y").x.tolist() == pytest.approx([-696], abs=5)
    data.u.attrs["grid_mapping"] = "crs"
    check_is_the_arctic_cyclone(checked(data))


@pytest.mark.parametrize("attributes", [dict(coordinates="lon lat"), dict(grid_mapping="stereographic")], ids=str)
def test_also_if_it_is_staggered_and_has_maps_only_for_its_cells(attributes):
    cells = arctic().reset_coords()
    faces = {name: cells[name].rolling({axis: 2}).mean().shift({axis: -1}).assign_attrs(cells[name].attrs | attributes)
             .assign_coords({axis: cells[axis].copy(data=cells[axis] + 5)}).rename({axis: axis + name})
             for name, axis in zip("uv", "XY")}
    data = cells.assign(faces)
    data["stereographic"] = xr.DataArray(0, attrs=dict(grid_mapping_name="polar_stereographic"))
    check_is_the_arctic_cyclone(checked(data))
    for source in data, xr.load_dataset("0.nc"):
        check_is_the_arctic_cyclone(census(source))


def test_a_projection_whose_axes_both_fall_is_refused():
    data = FORMS["x falls"](FORMS["y falls"](arctic()))
    with pytest.raises(bw.BadInput, match="both fall on a projection; sort one"):
        census(data)
    check_is_the_arctic_cyclone(census(data.sortby("X")))


def test_a_cylindrical_projection_may_name_1_d_angles():
    data = nominal(LON + 0 * LAT[:, None], LAT[:, None] + 0 * LON).drop_vars(["geolon_c", "geolat_c"])
    projected = data.assign_coords(lon=data.xu.variable.to_base_variable(), lat=data.yu.variable.to_base_variable(),
                                   xu=("xu", LON * 111, {"units": "km"}), yu=("yu", LAT * 130, {"units": "km"}))
    assert checked(projected).equals(checked(data))


def nominal(lon, lat, centre=38):
    """As MOM5 writes its velocities."""
    fields = {name: (("yu", "xu"), values, SPEED | {"standard_name": f"{word}_sea_water_velocity"})
              for name, values, word in zip("uv", cyclone(lon, lat, centre), ("eastward", "northward"))}
    return xr.Dataset(fields, {"xu": ("xu", LON, EAST), "yu": ("yu", LAT, NORTH),
                               "geolon_c": (("yu", "xu"), lon, EAST), "geolat_c": (("yu", "xu"), lat, NORTH)})


def shifted():
    """Its maps are not bent, but lie 80 degrees east of its axes."""
    return nominal(*np.meshgrid(LON + 80, LAT), centre=118).isel(yu=slice(1, None))


def apart(data):
    """The fields, and a grid file with other names for their axes."""
    data = data.reset_coords()
    return (with_attributes(data[["u", "v"]], coordinates="geolon_c geolat_c"),
            data[["geolon_c", "geolat_c"]].drop_vars(["xu", "yu"]).rename(xu="grid_x", yu="grid_y"))


def in_radians(data):
    return data.assign_coords({name: np.radians(data[name]).assign_attrs(units="radians")
                               for name in ("geolon_c", "geolat_c")})


@pytest.mark.parametrize("files_of", [lambda data: [data], apart, lambda data: [in_radians(data)],
                                      lambda data: [apart(data)[0], apart(data)[1].transpose("grid_x", "grid_y")]],
                         ids=["in one file", "apart", "in radians", "apart and transposed"])
def test_maps_that_put_the_cells_elsewhere_are_used(files_of):
    files = files_of(shifted())
    assert checked(*files).x.tolist() == pytest.approx([118], abs=0.1)
    assert census(xr.merge(files)).x.tolist() == pytest.approx([118], abs=0.1)


def test_so_are_those_of_a_height_and_of_a_computed_field():
    fields, grid = apart(shifted())
    height = fields.u.copy(data=-np.exp(-(grid.geolon_c.values - 118) ** 2 - (grid.geolat_c.values - 35) ** 2))
    height.attrs = {"units": "m", "coordinates": "geolon_c, geolat_c"}
    assert checked(height.to_dataset(name="eta"), grid, ssh="eta").x.tolist() == pytest.approx([118], abs=0.1)
    assert census(shifted()).x.tolist() == pytest.approx([118], abs=0.1)


def test_every_cell_of_the_maps_is_compared_with_the_axes():
    data = nominal(*np.meshgrid(LON, LAT))
    data.geolon_c[:3, :3] = data.geolat_c[:3, :3] = -1  # a tile of land that the model left out
    data.geolon_c[-1, -1] = np.nan
    data.to_netcdf("sea.nc", encoding=dict.fromkeys(["geolon_c", "geolat_c"], {"dtype": "f4"}))
    assert bw.ModelGrid("sea.nc").curvilinear is None
    data.geolon_c[17, 23] += 0.01
    data.to_netcdf("sea.nc")
    assert bw.ModelGrid("sea.nc").curvilinear is not None


@pytest.mark.parametrize("grid_of, said", [
    (lambda grid: [], "names 'geolon_c' as a coordinate, but no file has it"),
    (lambda grid: [grid[["geolon_c"]]], "names 'geolat_c' as a coordinate, but no file has it"),
    (lambda grid: [grid.isel(grid_x=slice(2, None))], "that is no map of its 39 by 40 cells"),
    (lambda grid: [with_attributes(grid, units="furlongs")], "no map of its 39 by 40 cells in degrees")])
def test_maps_that_are_named_but_not_to_be_had_are_refused(grid_of, said):
    fields, grid = apart(shifted())
    with pytest.raises(bw.BadInput, match=said + '.* give x="xu", y="yu"'):
        checked(fields, *grid_of(grid))
    with xr.open_dataset("0.nc") as opened:
        for data in opened, opened * 1:
            with pytest.raises(bw.BadInput, match="no file has it"):
                census(data)
    assert checked(fields, x="xu", y="yu").x.tolist() == pytest.approx([38], abs=0.1)


def test_the_maps_of_other_points_do_not_stand_in_for_them():
    data = shifted().drop_vars(["xu", "yu"]).reset_coords()
    data.u.attrs["coordinates"] = "ULONG ULAT"
    assert len(checked(data.rename(geolon_c="lon", geolat_c="lat"))) == 1  # which were only renamed
    with pytest.raises(bw.BadInput, match="'TLONG' is that of other points"):
        checked(data.rename(geolon_c="TLONG", geolat_c="TLAT"))


def test_square_maps_on_other_axes_may_be_in_either_order():
    files = [one.rename(grid_x="a", grid_y="b") if "grid_x" in one.dims else one
             for one in apart(shifted().isel(xu=slice(1, None)))]
    with pytest.raises(bw.BadInput, match='if they are in the same order, give x="geolon_c", y="geolat_c"'):
        checked(*files)
    assert checked(*files, x="geolon_c", y="geolat_c").x.tolist() == pytest.approx([118], abs=0.1)


def test_old_names_of_the_axes_themselves_are_no_lost_maps():
    data = apart(nominal(*np.meshgrid(LON, LAT)))[0].rename(xu="longitude", yu="latitude")
    expected = checked(with_attributes(data, coordinates="lon lat"))
    assert checked(with_attributes(data, coordinates="longitude latitude")).equals(expected)
    for path in "0.nc", "1.nc":
        with xr.open_dataset(path) as opened:
            assert census(opened.rename(longitude="x", latitude="y")).equals(census(path))


def test_a_swath_with_a_time_for_each_line():
    data = shifted().drop_vars(["xu", "yu"]).rename(xu="num_pixels", yu="num_lines")
    about = {"units": "seconds since 2000-01-01", "standard_name": "time"}
    data.assign(time=("num_lines", np.arange(39.), about)).to_netcdf("pass.nc")
    assert census("pass.nc").equals(census(data))


def test_a_channel_has_a_face_more_only_between_its_walls():
    def channel(y_faces):
        metres = {"units": "m"}
        return xr.Dataset({"u": (("yc", "xf"), cyclone(LON - 0.125, LAT[:, None])[0], SPEED),
                           "v": (("yf", "xc"), cyclone(LON, y_faces[:, None])[1], SPEED)},
                          {"xc": ("xc", LON * 1e5, metres), "xf": ("xf", (LON - 0.125) * 1e5, metres),
                           "yc": ("yc", LAT * 1e5, metres), "yf": ("yf", y_faces * 1e5, metres)})

    walls = np.append(LAT, 40) - 0.125
    assert len(expected := checked(channel(walls[:-1]))) == 1 and checked(channel(walls)).equals(expected)
    with pytest.raises(bw.BadInput, match="fit no stagger|as if an axis was reversed"):
        checked(channel(walls + 0.125))


def test_a_file_that_has_only_a_height_is_told_of_ssh():
    shifted()[["u"]].rename(u="adt").to_netcdf("sea.nc")
    with pytest.raises(bw.BadInput, match="or ssh= for a height of the sea"):
        census("sea.nc")
