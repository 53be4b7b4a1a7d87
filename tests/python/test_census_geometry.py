"""Vortices of known place and sense, about a rotated pole, on the seam, on the north fold and on the equator."""

import sys
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from test_census_axes import EAST, NORTH, on_axes

import blockwork as bw

sys.path.append(str(Path(__file__).resolve().parents[2] / "reference"))
import census_grids  # noqa: E402
import grid_fields  # noqa: E402

RADIUS = 6_371_000


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def census(source, **options):
    return bw.census(source, **dict(processes=1, threshold=-2e-11, land_is_marked=True) | options)


def check_with_the_reference(monkeypatch, *words):
    monkeypatch.setattr(sys, "argv", ["census_grids.py", "sea.nc", "--check=eddies.csv", "--threshold=-2e-11", *words])
    census_grids.main()


def point(lon, lat):
    lon, lat = np.radians(lon), np.radians(lat)
    return np.stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)], axis=-1)


def east_and_north(p, pole=(0, 0, 1)):
    east = np.cross(pole, p)
    east /= np.linalg.norm(east, axis=-1, keepdims=True)
    return east, np.cross(p, east)


def vortex(p, centre, radius, pole=(0, 0, 1)):
    """The u, the v and the height of an anticlockwise one."""
    bell = np.exp(-((p - centre) ** 2).sum(-1) * RADIUS ** 2 / (2 * radius ** 2))
    flow = 2e-5 * RADIUS * bell[..., None] * np.cross(centre, p)
    height = -2e-5 * radius ** 2 * 1.45842e-4 * centre[2] / 9.81 * bell
    return *((flow * way).sum(-1) for way in east_and_north(p, pole)), height


def okubo_weiss(model):
    (ux, uy), (vx, vy) = (model.curvilinear.gradient(one, (-1, -1)) for one in model.velocities(ghost=1))
    return ((ux - vy) ** 2 + (vx + uy) ** 2 - (vx - uy) ** 2)[..., 1:-1, 1:-1]


def rotated_sea(is_eastward=False, turn=0):
    """Its origin is at 20 W, 50 N. Its cyclone, at 10 W, 45 N, lies south of its own equator."""
    rlon, rlat, pole = np.arange(20, 120) / 10, np.arange(-90, 10) / 10, point(160, 40)
    p = point(*np.meshgrid(rlon, rlat)) @ np.stack([point(-20, 50), *east_and_north(point(-20, 50))])
    fields = vortex(p, point(-10, 45), 80e3, (0, 0, 1) if is_eastward else pole)
    data = xr.Dataset({name: (("rlat", "rlon"), values, {"grid_mapping": "crs"})
                       for name, values in zip(["u", "v", "zos"], fields)},
                      {"rlon": ("rlon", rlon + turn, {"units": "degrees", "standard_name": "grid_longitude"}),
                       "rlat": ("rlat", rlat, {"units": "degrees", "standard_name": "grid_latitude"})})
    data.u.attrs["standard_name"] = "eastward_sea_water_velocity" if is_eastward else "sea_water_x_velocity"
    return data.assign(crs=((), 0, dict(grid_mapping_name="rotated_latitude_longitude", grid_north_pole_latitude=40.0,
                                        grid_north_pole_longitude=160.0, north_pole_grid_longitude=turn)))


@pytest.mark.parametrize("make, options", [
    (rotated_sea, {}), (rotated_sea, {"ssh": "zos"}), (lambda: rotated_sea(is_eastward=True), {}),
    (lambda: rotated_sea(turn=30), {}), (lambda: rotated_sea().isel(rlat=slice(None, None, -1)), {}),
    (lambda: rotated_sea().transpose("rlon", "rlat"), {})],
    ids=["along the axes", "height", "eastward", "turned", "falling", "x first"])
def test_a_rotated_pole_gives_true_positions(make, options, monkeypatch):
    make().to_netcdf("sea.nc")
    for found in (census("sea.nc", output="eddies.csv", **options), census(make(), **options),
                  census("sea.nc", select="x=-13:-7,y=43:47", **options)):
        assert found[["rotation", "polarity"]].values.tolist() == [[1, "cyclonic"]]
        assert [found.x[0], found.y[0]] == pytest.approx([-10, 45], abs=0.03)
        assert found.min_w[0] == pytest.approx(-4e-5 ** 2, rel=0.2)
    check_with_the_reference(monkeypatch, *(f"--{name}={value}" for name, value in options.items()))


def test_a_rotated_pole_that_is_not_given_is_refused():
    rotated_sea().drop_vars("crs").to_netcdf("sea.nc")
    for source in "sea.nc", rotated_sea()[["u", "v"]]:
        with pytest.raises(bw.BadInput, match="about a rotated pole, but no grid_mapping"):
            census(source)


def test_labels_about_a_rotated_pole_line_up_only_with_their_own_axes():
    census(sea := rotated_sea(), labels="labels.zarr")
    assert sea.zos.where(bw.open_labels("labels.zarr", sea.zos) >= 0).min() == sea.zos.min()
    with pytest.raises(bw.BadInput, match="runs the other way"):
        bw.open_labels("labels.zarr", sea.zos[::-1])


def on_maps(lon, lat, centre):
    (u, v, _), dims = vortex(point(lon, lat), centre, 250e3), ("j", "i")
    return xr.Dataset({"u": (dims, u), "v": (dims, v)}, {"lon": (dims, lon, EAST), "lat": (dims, lat, NORTH)})


def globe(spoil):
    """Its vortex lies on the seam, at 10 N. `spoil` changes the coordinates near the seam in four rows of five."""
    lon, lat = np.meshgrid(np.arange(0.5, 360), np.arange(4.0, 80))
    spoil(lon[14:], lat[14:])
    return on_maps(lon, lat, point(0, 10))


def test_land_without_coordinates_does_not_open_the_seam(monkeypatch):
    def leave_out(lon, lat):
        lon[:, :20] = lat[:, :20] = -1

    globe(leave_out).to_netcdf("sea.nc")
    for found in census("sea.nc", output="eddies.csv"), census("sea.nc", select="y=5:78"):
        assert found[["x", "y"]].round().values.tolist() == [[0, 10]]
    check_with_the_reference(monkeypatch)


@pytest.mark.parametrize("far", [[0], [0, 1], [74, 75], [75], [0, 75]])
def test_outermost_rows_beyond_a_hole_are_land(far, monkeypatch):
    """The vortex reaches both ends of the other rows."""
    sea, near = on_maps(*np.meshgrid(np.arange(0, 12, 0.2), np.arange(76) / 5), point(6, 7.6)), list(range(31, 46))
    sea.isel(j=sorted(near + far)).to_netcdf("sea.nc")
    columns = ["cells", "area", "x", "y", "min_w"]
    alone = census(sea.isel(j=near))[columns]
    assert len(alone) == 1
    np.testing.assert_allclose(census("sea.nc", output="eddies.csv")[columns], alone, rtol=1e-6)
    check_with_the_reference(monkeypatch)


@pytest.mark.parametrize("dim, land", [("i", np.s_[:, :3]), ("i", np.s_[15:62, 25:45]), ("j", np.s_[:3])])
def test_land_without_coordinates_hides_no_hole(dim, land):
    lon, lat = np.meshgrid(np.arange(0, 12, 0.2), np.arange(76) / 5)
    lon[land] = lat[land] = -1
    with pytest.raises(bw.BadInput, match="have a hole before .* 30"):
        census(on_maps(lon, lat, point(6, 7.6)).drop_isel({dim: range(30, 40)}))


def test_a_selection_of_whole_rows_keeps_the_seam():
    def shrink(lon, lat):
        lon *= 0.99

    north = globe(shrink)
    south = north.isel(j=[0] * 30)
    south = south.assign_coords(lat=south.lat.copy(data=south.lat.values + np.arange(-30, 0)[:, None]))
    xr.concat([south, north], "j").to_netcdf("sea.nc")
    assert census("sea.nc", select="y=5:78")[["x", "y"]].round().values.tolist() == [[0, 10]]


@pytest.mark.parametrize("fold", grid_fields.FOLDS)
def test_a_model_grid_goes_on_across_the_fold(fold):
    grid = grid_fields.Tripolar(**grid_fields.FOLDS[fold])
    grid.vortices, grid.drift = [(129.7, grid.rows - 1.2, 40e3, 0.5)], (0, 0)
    files = grid_fields.write("ocean", grid, "mom6", grid_fields.vortices)
    model = bw.ModelGrid(files, land_is_marked=True)
    w = okubo_weiss(model)[0, 0]
    eddy = census(files, smooth=0).iloc[0]
    assert np.nanmin(w) == pytest.approx(eddy.min_w, rel=1e-5, abs=0)
    assert np.nansum(model.curvilinear.areas()[w < -2e-11]) == pytest.approx(eddy.area, rel=1e-5)


def test_eddies_on_the_equator_have_one_polarity_for_any_blocks():
    """Rounding gives each a y of its own, so there are enough of them for some to differ on any processor."""
    lon, lat = np.arange(3000) * 0.1, np.arange(-20, 21) * 0.1
    x, y = np.meshgrid(lon % 5 - 2.5, lat)
    swirl = np.exp(-(x * x + y * y) * (1 + lon / 200))
    on_axes(0.01 - y * swirl, 0.01 + x * swirl, lon, lat).to_netcdf("sea.nc")
    whole, divided = (census("sea.nc", blocks=(1, 1, rows, 1)).polarity.tolist() for rows in (1, 7))
    assert whole == divided and len(whole) == 60


@pytest.mark.parametrize("last", [87, 88, 89, 90])
def test_the_rows_around_a_pole_are_no_fold(last):
    lon, lat = np.meshgrid(np.arange(0.0, 360, 2), np.arange(last - 40.0, last + 1, 2))
    assert len(census(on_maps(lon, lat, point(90, 60)))) == 1


@pytest.mark.parametrize("fold", grid_fields.FOLDS)
def test_a_region_on_the_fold_has_the_cells_of_the_censuss_eddy(fold):
    grid = grid_fields.Tripolar(**grid_fields.FOLDS[fold])
    grid.vortices, grid.drift = [(129.7, grid.rows - 1.2, 40e3, 0.5)], (0, 0)
    (path,) = grid_fields.write("ocean", grid, "eastward", grid_fields.vortices)
    model = bw.ModelGrid(path, land_is_marked=True)
    like = xr.load_dataset(path).isel(x=model.curvilinear.columns)
    like = like.set_coords([name for name in like.data_vars if like[name].ndim == 2])
    like = next(one for one in like.data_vars.values() if one.ndim == 4)
    w = like.copy(data=np.nan_to_num(okubo_weiss(model))).drop_encoding().drop_attrs(deep=False)
    w.to_netcdf("w.nc")
    eddies = census(path, smooth=0)
    for field, bounds in (w < -2e-11, {}), (xr.open_dataarray("w.nc"), {"below": -2e-11}):
        regions = bw.label(field, **bounds, periodic="x", track=w.dims[0], blocks={"x": 3, "y": 2}, processes=1)
        assert regions[["cells", "track"]].values.tolist() == eddies[["cells", "track"]].values.tolist()
