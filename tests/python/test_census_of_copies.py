"""A model's file that has been written again gives its own catalog, or is refused."""

import numpy as np
import pytest
import xarray as xr
from test_census_dates_and_poles import WITH_A_GAP, in_tmp_path, steady_vortex  # noqa: F401

import blockwork as bw

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")


def mom5():
    """Its vortex is at 3 E, 17 N, but at 0 and 15 on the nominal axes."""
    ocean = steady_vortex("xu_ocean", "yu_ocean").assign_coords(time=WITH_A_GAP)
    y, x = xr.broadcast(ocean.yu_ocean, ocean.xu_ocean)
    return ocean.assign_coords(geolon_c=(x.dims, (x + .2 * y).values, {"units": "degrees_E"}),
                               geolat_c=(x.dims, (y + 2 + .2 * x).values, {"units": "degrees_N"}))


def assert_is_on_its_maps(source):
    np.testing.assert_allclose(bw.census(source, threshold=-5e-11, processes=1)[["x", "y"]].values[0], [3, 17], atol=.1)


@pytest.mark.parametrize("appends", [False, True])
@pytest.mark.parametrize("opened, output", [
    (lambda: xr.open_dataset("run.nc", decode_cf=False, chunks={}), "copy.nc"),
    (lambda: xr.load_dataset("run.nc", decode_coords=False), "copy.zarr"),
    (lambda: xr.open_dataset("run.nc").reset_coords(), "copy.nc")])
def test_a_copy_names_coordinates_that_xarray_has_not_decoded(opened, output, appends):
    mom5().to_netcdf("run.nc")
    for days in [[0, 1], [2, 3]] if appends else [slice(None)]:
        bw.compute(opened().isel(time=days), output, processes=1, **{"append_dim": "time"} if appends else {})
    assert {"geolon_c", "geolat_c"} <= set(xr.load_dataset(output).u.coords)
    assert_is_on_its_maps(output)


def test_an_attribute_of_that_name_that_holds_numbers_does_no_harm():
    mooring = xr.DataArray([1., 2.], name="u", attrs={"coordinates": np.array([54.2, 7.9])})
    assert list(bw.compute(mooring, "copy.nc", processes=1).values) == [1, 2]


def test_maps_with_an_axis_of_time_do_not_give_way_to_nominal_axes():
    days = [mom5().isel(time=[day]) for day in range(3)]
    xr.concat(days[:1], "time", coords="all").to_netcdf("one.nc")
    assert_is_on_its_maps("one.nc")
    xr.concat(days, "time", coords="all").to_netcdf("three.nc")
    with pytest.raises(bw.BadInput, match="give the Dataset"):
        bw.census("three.nc")
    assert_is_on_its_maps(xr.open_dataset("three.nc"))


@pytest.mark.parametrize("encoding", [{}, dict.fromkeys("uv", {"_FillValue": -999.})])
def test_land_that_compute_has_written_as_a_value_is_no_water(encoding):
    ocean = steady_vortex().assign_coords(time=WITH_A_GAP)
    for name in "uv":
        cells = np.rint(ocean[name].values * 1000).astype("i2")
        cells[:, 2:9, 2:9] = -32767
        ocean[name] = ocean[name].dims, cells, {"units": "cm/s", "scale_factor": .1}
    ocean.to_netcdf("run.nc")
    bw.compute(xr.open_dataset("run.nc", chunks={}) / 100, "metres.nc", encoding=encoding, processes=1)
    with pytest.raises((bw.BadInput, bw.JobFailed), match="land"):
        bw.census("metres.nc", units="m/s", processes=1)
