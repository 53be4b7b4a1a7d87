"""Every file that is named is used, or refused by name; and what a file says of its grid is heeded."""

import resource
import subprocess
import sys

import blockwork as bw
import h5py
import numpy as np
import pytest
import xarray as xr
import zarr
from harness import BLOCKWORK
from scipy import ndimage

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

U, V = ndimage.gaussian_filter(np.random.default_rng(0).normal(size=(2, 4, 41, 61)), (0, 0, 3, 3))
EAST, NORTH = {"units": "degrees_east"}, {"units": "degrees_north"}
TIME = ("time", np.arange(4), {"units": "days since 2000-01-01"})
OCEAN = xr.Dataset({"u": (("time", "lat", "lon"), U), "v": (("time", "lat", "lon"), V)},
                   {"time": TIME, "lat": ("lat", 30 + np.arange(41) / 10, NORTH),
                    "lon": ("lon", np.arange(61) / 10, EAST)})


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def census(files, **options):
    return bw.census(files, processes=1, **options)


def mom6_axes(west, south, extra=0):
    """With `extra`, there is one more face than there are cells."""
    x, y = west + np.arange(61) / 10, south + np.arange(41) / 10
    return {"xh": ("xh", x[:60], EAST), "xq": ("xq", x[:60 + extra] - 0.05, EAST),
            "yh": ("yh", y[:40], NORTH), "yq": ("yq", y[:40 + extra] - 0.05, NORTH)}


def mom6(west, south, extra=0):
    return xr.Dataset({"uo": (("time", "yh", "xq"), U[:, :40, :60 + extra]),
                       "vo": (("time", "yq", "xh"), V[:, :40 + extra, :60])},
                      mom6_axes(west, south, extra) | {"time": TIME})


def test_later_files_with_other_names_for_their_variables_and_axes_are_not_left_out():
    OCEAN.isel(time=[0, 1]).to_netcdf("early.nc")
    OCEAN.isel(time=[2, 3]).rename(u="ugos", v="vgos", lat="latitude", lon="longitude").to_netcdf("late.nc")
    for read in census, lambda files: bw.open(files, "u"):
        with pytest.raises(bw.BadInput, match="late.nc: has no variable 'u'"):
            read(["early.nc", "late.nc"])


def test_u_and_v_of_different_regions_are_refused_whatever_their_shapes():
    mom6(150, 25, extra=1)[["uo"]].to_netcdf("u.nc")
    mom6(150, 25, extra=1)[["vo"]].to_netcdf("v.nc")
    mom6(-30, -50, extra=1)[["vo"]].to_netcdf("atlantic.nc")
    assert len(census(["u.nc", "v.nc"], x="xh", y="yh")) > 0
    with pytest.raises(bw.BadInput, match="atlantic.nc.*different regions"):
        census(["u.nc", "atlantic.nc"])


def test_so_is_the_grid_file_of_another_region_beside_fields_with_plain_axes():
    mom6(-70, 35).to_netcdf("ocean.nc")
    for name, corner in ("own.nc", (290, 35)), ("other.nc", (20, -42)):
        axes = mom6_axes(*corner)
        lon, lat = np.meshgrid(axes["xh"][1], axes["yh"][1])
        xr.Dataset({"geolon": (("yh", "xh"), lon, EAST), "geolat": (("yh", "xh"), lat, NORTH)}, axes).to_netcdf(name)
    assert len(census(["ocean.nc", "own.nc"])) > 0
    with pytest.raises(bw.BadInput, match="other.nc.*another region"):
        census(["ocean.nc", "other.nc"])


def test_a_mask_that_changes_with_time_is_refused_with_heights_too():
    OCEAN.assign(adt=OCEAN.u.assign_attrs(units="m"), ice_free=(OCEAN.v > 0).astype("f4")).to_netcdf("ocean.nc")
    with pytest.raises(bw.BadInput, match="give another mask="):
        census("ocean.nc", ssh="adt", mask="ice_free")


@pytest.mark.parametrize("axis", ["time", "lat", "lon"])
def test_a_coordinate_that_is_shorter_than_its_axis_is_refused(axis):
    OCEAN.to_zarr("ocean.zarr", consolidated=False)
    zarr.open_array(f"ocean.zarr/{axis}", mode="r+").resize((OCEAN.sizes[axis] - 2,))
    with pytest.raises(bw.BadInput, match=f"along '{axis}', but that coordinate has"):
        census("ocean.zarr")


def test_an_unsigned_coordinate_is_not_read_as_signed():
    stored = (np.arange(61) * 10 + 33_000).astype("u2").view("i2")
    OCEAN.assign_coords(lon=("lon", stored, EAST | {"_Unsigned": "true", "scale_factor": 0.01})).to_netcdf("ocean.nc")
    assert census("ocean.nc").x.between(330, 336).all()


def test_a_seam_is_found_although_the_sampled_rows_lack_coordinates():
    lat, lon = np.meshgrid(np.linspace(-40, 40, 320), np.arange(120) * 3.0, indexing="ij")
    lon[5::10, 0] = np.nan
    assert bw.CurvilinearGrid(lon + lat / 10, lat).periodic


@pytest.mark.parametrize("is_elsewhere", [False, True])
def test_so_are_a_stagger_and_another_region(is_elsewhere):
    j, i = np.mgrid[0:400, 0:400].astype(float)
    for pair in range(16):
        j[(2 * pair + 1) * 399 // 32] = np.nan
    noise = ndimage.gaussian_filter(np.random.default_rng(0).normal(size=(2, 400, 400)), (0, 3, 3))
    positions = {"u": (i + 0.5, j), "v": (i + 100 * is_elsewhere, j + 0.5)}
    ocean = xr.Dataset({name: (("y", "x"), values, {"coordinates": f"lon_{name} lat_{name}"})
                        for name, values in zip("uv", noise)})
    for name, (x, y) in positions.items():
        ocean[f"lon_{name}"], ocean[f"lat_{name}"] = (("y", "x"), (x + y / 9) / 10, EAST), (("y", "x"), y / 10, NORTH)
    ocean.to_netcdf("ocean.nc")
    if is_elsewhere:
        with pytest.raises(bw.BadInput, match="different regions"):
            census("ocean.nc")
    else:
        assert census("ocean.nc").equals(census("ocean.nc", stagger="after"))


def test_a_backslash_in_a_path_does_not_make_the_file_damaged(tmp_path):
    OCEAN.to_netcdf("ocean.nc")
    (tmp_path / "ocean.nc").rename("run\\1.nc")
    assert (bw.open(tmp_path / "run\\1.nc", "u").values == U).all()


def test_a_dataset_of_files_in_metres_and_in_centimetres_is_refused():
    for name, times, units in ("a.nc", [0, 1], "m/s"), ("b.nc", [2, 3], "cm/s"):
        part = OCEAN.isel(time=times)
        part.assign(u=part.u.assign_attrs(units=units), v=part.v.assign_attrs(units=units)).to_netcdf(name)
    with pytest.raises(bw.BadInput, match="other units in .*a.nc than in .*b.nc"):
        census(xr.open_mfdataset(["a.nc", "b.nc"]) * 1)


def test_a_variable_behind_a_link_to_a_link_is_not_read_from_the_wrong_file():
    with h5py.File("other.nc", "w", libver=("earliest", "v110")) as other:
        other["v"] = np.arange(64, dtype="f4")
    with h5py.File("linked.nc", "w", libver=("earliest", "v110")) as file:
        file["temperature"] = np.full(20000, 15, "f4")
        file.create_group("sources")["v"] = h5py.ExternalLink("other.nc", "/v")
        file["v"] = h5py.SoftLink("/sources/v")
    with pytest.raises(bw.BadInput, match="stored in other files"):
        bw.open("linked.nc", "v")


def test_a_field_without_levels_is_refused():
    OCEAN.expand_dims(depth=1, axis=1).isel(depth=[]).to_netcdf("ocean.nc")
    with pytest.raises(bw.BadInput, match="has no levels"):
        census("ocean.nc")


@pytest.mark.parametrize("flaw", ["long axis", "cycle of groups"])
def test_a_small_file_does_not_take_all_memory(flaw):
    OCEAN.drop_vars("time").to_netcdf("ocean.nc", unlimited_dims=["time"])
    with h5py.File("ocean.nc", "r+") as file:
        if flaw == "cycle of groups":
            file["loop"] = file["/"]
        for name in "uv" * (flaw == "long axis"):
            file[name].resize(1 << 32, axis=0)
    done = subprocess.run(  # The limit only keeps a failure from harming the host.
        [sys.executable, "-c", "import resource, subprocess, sys; status = subprocess.call(sys.argv[1:]); "
         "print(status, resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)",
         BLOCKWORK, "census", "ocean.nc", "-o", "c.csv"],
        capture_output=True, text=True, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_DATA, (2 << 30,) * 2))
    status, peak_kb = map(int, done.stdout.split())
    assert (status, done.stderr.count("\n")) == (2, 1) and peak_kb < 1 << 20, (done.stderr, peak_kb)


PLANE = xr.Dataset({"u": (("z", "y", "x"), U), "v": (("z", "y", "x"), V)},
                   {name: (name, 100.0 * np.arange(length), {"units": "m"}) for name, length in zip("zyx", U.shape)})


@pytest.mark.parametrize("order", ["yxz", "yzx"])
def test_a_vertical_axis_is_not_taken_for_a_horizontal_one(order):
    assert census(PLANE.transpose(*order)).id.tolist() == census(PLANE).id.tolist() != []
    with pytest.raises(bw.BadInput, match="'z' is vertical"):
        census(PLANE.transpose(*order).isel(y=0))


def test_unless_the_vertical_velocity_is_named():
    section = PLANE.isel(z=0, drop=True)
    assert census(section.rename(y="z", v="w"), u="u", v="w").id.tolist() == census(section).id.tolist() != []


@pytest.mark.parametrize("x, y", [("xC", "yC"), ("easting", "northing"), ("i", "j")])
def test_x_before_y_is_known_under_other_names_too(x, y):
    renamed = PLANE.rename(x=x, y=y).copy(deep=True)
    for name, axis in ((x, "x"), (y, "y")) if x == "i" else ():
        renamed[name].attrs["standard_name"] = f"projection_{axis}_coordinate"
    assert census(renamed).id.tolist() == census(PLANE).id.tolist() != []
    assert census(renamed.transpose("z", x, y)).equals(census(PLANE))


def test_levels_are_not_taken_for_snapshots():
    with pytest.raises(bw.BadInput, match="'step'.*leading=.time"):
        census(PLANE.expand_dims(step=2, axis=1))


def test_nor_are_the_months_of_a_climatology_taken_for_levels():
    monthly = OCEAN.assign_coords(time=xr.date_range("2000", periods=4, freq="MS")).groupby("time.month").mean()
    monthly.to_netcdf("monthly.nc")
    for source in monthly, "monthly.nc":
        assert census(source).id.tolist() == census(OCEAN).id.tolist() != []


@pytest.mark.parametrize("parts", [([0], [1], [2], [3]), ([0], [1, 2, 3]), (0, 1, 2, 3)])
def test_a_mask_that_changes_from_file_to_file_is_refused(parts):
    def write(ice_free):
        for number, part in enumerate(parts):
            OCEAN.assign(ice_free=ice_free).isel(time=part).to_netcdf(f"day{number}.nc")
        return "day*.nc"

    ice_free = (xr.ones_like(OCEAN.u) * (1 + OCEAN.time) * (OCEAN.lat < 33)).drop_attrs(deep=False)
    assert len(census(write(ice_free), mask="ice_free")) > 0  # its values change, but not its sea
    ice_free[3, :20] = 0
    with pytest.raises(bw.BadInput, match=f"day{len(parts) - 1}.nc: the mask 'ice_free' has other land"):
        census(write(ice_free), mask="ice_free")


@pytest.mark.parametrize("beside", [[], ["v"]])
def test_so_is_one_in_daily_files_other_than_those_of_u(beside):
    def write(ocean):
        for day in range(4):
            ocean.drop_vars(["ice_free", *beside]).isel(time=[day]).to_netcdf(f"a{day}.nc")
            ocean[["ice_free", *beside]].isel(time=[day]).to_netcdf(f"b{day}.nc")
        return "[ab]?.nc"

    ocean = OCEAN.assign(ice_free=xr.ones_like(OCEAN.u).drop_attrs(deep=False))
    assert len(census(write(ocean), mask="ice_free")) > 0
    ocean.ice_free[3, :20] = 0
    with pytest.raises(bw.BadInput, match="b3.nc: the mask 'ice_free' has other land"):
        census(write(ocean), mask="ice_free")


def test_also_if_its_file_has_another_variable_than_the_first():
    ocean = OCEAN.assign(ice_free=xr.ones_like(OCEAN.u).drop_attrs(deep=False), thickness=OCEAN.u)
    ocean.ice_free[3, :20] = 0
    for day in range(4):
        ocean[["u", "v"]].isel(time=[day]).to_netcdf(f"a{day}.nc")
        ocean[["ice_free", "thickness"] if day == 3 else ["ice_free"]].isel(time=[day]).to_netcdf(f"b{day}.nc")
    with pytest.raises(bw.BadInput, match="b3.nc: the mask 'ice_free' has other land"):
        census("[ab]?.nc", mask="ice_free")


def test_or_if_it_has_no_time_axis():
    ocean = OCEAN.assign(ice_free=xr.ones_like(OCEAN.u).drop_attrs(deep=False))
    ocean.ice_free[3, :20] = 0
    for day in range(4):
        mask = ocean.ice_free.isel(time=day, drop=True)
        ocean.isel(time=[day]).assign(ice_free=mask).to_netcdf(f"day{day}.nc")
    with pytest.raises(bw.BadInput, match="day3.nc: the mask 'ice_free' has other land"):
        census("day?.nc", mask="ice_free")
    assert len(census("day[012].nc", mask="ice_free")) > 0


def test_the_levels_of_a_mask_are_not_taken_for_its_days():
    sea = np.ones((2, *U.shape))
    sea[1, :, :20] = 0
    ocean = OCEAN.assign(sea=(("depth", *OCEAN.u.dims), sea))
    for day in range(4):
        ocean.isel(time=[day]).to_netcdf(f"day{day}.nc")
    assert census("day*.nc", ssh="u", mask="sea").id.tolist() == census("day*.nc", ssh="u").id.tolist() != []


def test_a_horizontal_axis_may_say_which_way_is_up():
    for ocean, y in (OCEAN, "lat"), (PLANE, "y"):
        marked = ocean.assign_coords({y: ocean[y].assign_attrs(positive="up")})
        assert census(marked).id.tolist() == census(ocean).id.tolist() != []


def test_a_vertical_velocity_may_be_named_for_z():
    section = PLANE.isel(z=0, drop=True)
    assert census(section.rename(y="z", u="ux", v="uz"), u="ux", v="uz").id.tolist() == census(section).id.tolist()


def test_a_velocity_that_is_named_alone_does_not_get_the_partner_of_another():
    both = OCEAN.assign(ugos=OCEAN.v, vgos=-OCEAN.u)
    both.to_netcdf("both.nc")
    for source in both, "both.nc":
        for one in {"u": "ugos"}, {"v": "vgos"}:
            with pytest.raises(bw.BadInput, match="give both u= and v="):
                census(source, **one)
    expected = census(OCEAN).id.tolist()
    assert census(both, u="u").id.tolist() == census(OCEAN.rename(u="east"), u="east").id.tolist() == expected != []


def jets():
    """Two of them, in a sea that is far calmer."""
    row = xr.DataArray(np.arange(41) + np.sin(np.arange(61) / 5)[:, None], dims=("lon", "lat"))
    return OCEAN.assign(u=OCEAN.u / 4 + 2 * np.exp(-((row - 10) / 3) ** 2) - 2 * np.exp(-((row - 30) / 3) ** 2))


def test_jets_that_were_clipped_are_water_if_land_is_marked():
    clipped = jets().clip(-1, 1)
    clipped.to_netcdf("clipped.nc")
    with pytest.raises(bw.BadInput, match="land_is_marked=True"):
        census(clipped)
    expected = census(clipped.assign(sea=xr.ones_like(clipped.u.isel(time=0, drop=True))), mask="sea").id.tolist()
    for source in clipped, "clipped.nc":
        assert census(source, land_is_marked=True).id.tolist() == expected != []


def test_but_land_is_if_it_was_clipped_or_blurred():
    def with_land(ocean, value):
        return ocean.where((OCEAN.lon > 1) | (abs(OCEAN.lat - 32) > 0.35), value)

    for ocean in (with_land(OCEAN, -32.767).clip(-1, 1), with_land(jets().clip(-1, 1), 0.3),
                  with_land(OCEAN, -32.767).clip(-1, 1).rolling(lat=3, lon=3, center=True, min_periods=1).mean(),
                  with_land(OCEAN, -3.2767).rolling(lat=3, lon=3, center=True, min_periods=1).mean().round(4)):
        with pytest.raises(bw.BadInput, match="a patch with a sharp edge"):
            census(ocean)
