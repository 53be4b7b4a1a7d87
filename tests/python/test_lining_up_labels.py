"""`open_labels` finds the cells of `like` by what its coordinates mean, and a census measures in one unit."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from test_census_axes import EAST, NORTH
from test_census_times import census, in_a_folder_of_its_own  # noqa: F401

import blockwork as bw

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")


def vortex(x="lon", y="lat"):
    xs, ys = np.arange(-5, 5.1, .25), np.arange(10, 20.1, .25)
    dx, dy = np.meshgrid(xs, ys - 15)
    bell = np.exp(-(dx ** 2 + dy ** 2) / 2)
    return xr.Dataset({name: ((y, x), cells, {"units": units}) for name, cells, units in [
        ("u", -dy * bell, "m/s"), ("v", dx * bell, "m/s"), ("zos", bell, "m")]}, {x: (x, xs, EAST), y: (y, ys, NORTH)})


@pytest.mark.parametrize("calendar", ["standard", "proleptic_gregorian", "360_day"])
def test_times_that_are_not_decoded_count_from_their_own_epoch(calendar):
    for day in range(3):
        time = "time", [.5], {"units": f"days since 2020-01-0{day + 1}", "calendar": calendar}
        vortex().expand_dims("time").assign_coords(time=time).to_netcdf(f"{day}.nc")
    catalog = census("[01].nc", labels="labels.zarr").set_index("id")
    first, second, third = (xr.load_dataset(f"{day}.nc", decode_times=False).u for day in range(3))
    for day, like in (0, first), (1, second), (1, second[0]):
        assert catalog.snapshot[int(bw.open_labels("labels.zarr", like).max())] == day
    for like in third, second.assign_coords(time=second.time.assign_attrs(units="moons since the flood")):
        with pytest.raises(bw.BadInput, match="time"):
            bw.open_labels("labels.zarr", like)


@pytest.mark.parametrize("step", [1, -1])
def test_new_labels_are_measured_as_xarray_has_opened_them(step):
    vortex().to_netcdf("sea.nc")
    catalog = census("sea.nc", labels="labels.zarr")
    table = bw.measure(xr.open_zarr("labels.zarr").eddy, {"zos": vortex().zos[::step]}, processes=1)
    assert table.cells.tolist() == catalog.cells.tolist() and table.zos_max.max() == 1


@pytest.mark.parametrize("path, is_dataset", [("labels.nc", False), ("labels.zarr", True)])
def test_the_nominal_axes_of_a_bent_grid_may_get_other_values_but_no_other_order(path, is_dataset):
    zos = vortex("xh", "yh").zos
    y, x = xr.broadcast(zos.yh, zos.xh)
    static = xr.Dataset({"geolon": (x + .2 * y).assign_attrs(EAST), "geolat": (y + 2 + .2 * x).assign_attrs(NORTH)})
    zos.to_netcdf("ocean.nc")
    static.to_netcdf("static.nc")
    census(static.assign(zos=zos) if is_dataset else ["ocean.nc", "static.nc"], ssh="zos", labels=path)
    assert ((labels := bw.open_labels(path, zos).values) >= 0).any()
    for values in zos.xh % 360, zos.xh + 1, np.arange(zos.xh.size):
        np.testing.assert_array_equal(bw.open_labels(path, zos.assign_coords(xh=values)), labels)
    for like in zos.assign_coords(xh=zos.xh % 360).sortby("xh"), zos.roll(yh=1, roll_coords=True):
        with pytest.raises(bw.BadInput, match="in another order"):
            bw.open_labels(path, like)


def write_day(day, value, units, name="sst", ending="nc", speed="m/s", **options):
    sea = vortex().expand_dims(time=[pd.Timestamp(2020, 1, 1 + day)])
    sea[name] = xr.full_like(sea.u, value).assign_attrs(units=units)
    sea["wet"] = xr.ones_like(sea.u).assign_attrs(units="1")
    sea.u.attrs["units"] = sea.v.attrs["units"] = speed
    (sea.to_zarr if ending == "zarr" else sea.to_netcdf)(f"{day}.{ending}", **options)


def in_two_units(second=(293, "K"), ending="nc", **options):
    for day, (value, units) in enumerate([(20, "degC"), second]):
        write_day(day, value, units, ending=ending, **options)
    return xr.open_mfdataset(f"?.{ending}", **options)


def in_celsius(sst):
    return sst.where(sst < 200, sst - 273)


def test_a_slice_does_not_measure_files_in_different_units():
    part = (whole := in_two_units()).sel(lon=slice(-4, 4))
    with pytest.raises(bw.BadInput, match="sst has other units in .*0.nc than in .*1.nc"):
        census(part, measure="sst")
    converted = part.assign(sst=part.sst - 273 * (whole.time > whole.time[0].values))
    with pytest.raises(bw.BadInput, match="measure={'sst': 'degC'}"):
        census(converted, measure=["sst", "zos"])
    assert set(census(converted, measure={"sst": "degC", "zos": None}).sst_mean) == {20}
    for times, value in (slice(0, 1), 20), ([1], 293):
        assert set(census(whole.isel(time=times), measure="sst").sst_mean) == {value}


CHANGES = {
    "masked": lambda sea: sea.assign(heat=sea.sst.where(sea.lat < 19)),
    "masked by a stored variable": lambda sea: sea.assign(heat=sea.sst.where(sea.wet > 0)),
    "renamed": lambda sea: sea.rename(sst="heat"),
    "cast": lambda sea: sea.rename(sst="heat").astype("f4"),
    "smoothed": lambda sea: sea.assign(heat=sea.sst.rolling(lon=2, min_periods=1).mean()),
    "chunked anew": lambda sea: sea.assign(heat=sea.sst.chunk(time=-1) * 1),
}


@pytest.mark.parametrize("change", CHANGES)
def test_nor_does_a_dataset_that_was_masked_or_renamed(change):
    sea = CHANGES[change](in_two_units())
    with pytest.raises(bw.BadInput, match="sst has other units in .*0.nc than in .*1.nc.*measure={'heat': 'degC'}"):
        census(sea, measure="heat")
    assert set(census(sea.assign(heat=in_celsius(sea.heat)), measure={"heat": "degC"}).heat_mean) == {20}


@pytest.mark.parametrize("change", CHANGES)
def test_but_one_unit_in_two_spellings_needs_no_word(change):
    assert set(census(CHANGES[change](in_two_units((20, "degree_Celsius"))), measure="heat").heat_mean) == {20}


@pytest.mark.parametrize("options", [dict(ending="zarr"), dict(engine="scipy"), dict(engine="h5netcdf"),
                                     dict(group="surface")], ids=str)
def test_units_are_compared_in_any_format(options):
    with pytest.raises(bw.BadInput, match="sst has other units in .*0.* than in .*1"):
        census(CHANGES["masked"](in_two_units(**options)), measure="heat")


@pytest.mark.parametrize("change", ["renamed", "masked by a stored variable"])
def test_and_if_the_files_have_other_names_for_the_variable(change):
    def joined():
        parts = [xr.open_dataset("0.nc", chunks={}), xr.open_dataset("1.nc", chunks={}).rename(analysed="sst")]
        return xr.concat(list(map(CHANGES[change], parts)), "time")

    write_day(0, 20, "degC")
    write_day(1, 293, "K", name="analysed")
    with pytest.raises(bw.BadInput, match="sst has other units in .*0.nc than in analysed of .*1.nc"):
        census(sea := joined(), measure="heat")
    assert set(census(sea.assign(heat=in_celsius(sea.heat)), measure={"heat": "degC"}).heat_mean) == {20}


def test_a_product_of_two_quantities_needs_no_word():
    sea = in_two_units((20, "degC"))
    for flux in sea.sst * sea.zos, xr.concat([sea.sst[:1] * sea.wet[:1], sea.sst[1:]], "time"):
        assert len(census(sea.assign(flux=flux), measure="flux")) == 2


def test_a_stated_unit_is_the_catalogs_and_leaves_the_dataset_as_it_was():
    sea = in_two_units()
    sea["sst"] = (in_celsius(sea.sst) + 273).assign_attrs(units="degC")
    census(sea, measure={"sst": "K"}, output="eddies.nc")
    assert (xr.load_dataset("eddies.nc").sst_mean.units, sea.sst.units) == ("K", "degC")


def test_a_stated_unit_also_serves_for_a_spelling_that_is_not_known():
    assert set(census(in_two_units((20, "Grad Celsius")), measure={"sst": "degC"}).sst_mean) == {20}


def test_a_unit_is_stated_only_as_text_and_for_a_dataset():
    sea = in_two_units((20, "degC"))
    with pytest.raises(bw.BadInput, match=r"give measure=\['sst'\]"):
        census("?.nc", measure={"sst": "K"})
    with pytest.raises(bw.BadInput, match="assign it to the Dataset"):
        census(sea, measure={"sst": sea.sst})


def test_renamed_velocities_are_not_read_in_mixed_units_either():
    write_day(0, 20, "degC")
    write_day(1, 20, "degC", speed="cm/s")
    with pytest.raises(bw.BadInput, match="u has other units in .*0.nc than in .*1.nc"):
        census(xr.open_mfdataset("?.nc").rename(u="uo", v="vo"))
