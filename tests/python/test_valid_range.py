"""A value outside its valid range stops a job, unless it lies on land or an option says what it is."""

import numpy as np
import pytest
from test_census_axes import assert_is_the_cyclone, sea

import blockwork as bw

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

ENCODINGS = {"float64": {}, "float32": dict(dtype="f4", _FillValue=1e20),
             "int16": dict(dtype="i2", scale_factor=2.0 ** -10, _FillValue=-32768),
             "uint16": dict(dtype="u2", scale_factor=2.0 ** -10, add_offset=-8.0, _FillValue=65535)}


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def census(**options):
    return bw.census("sea.nc", processes=1, threshold=-2e-11, blocks=(1, 1, 2, 2), **options)


def sea_with_an_outlier(name, row, column):
    """Its mask has land in the last five columns."""
    data = sea()
    data["wet"] = data.u.dims, np.int8(np.indices(data.u.shape)[1] < 35)
    data["salt"] = data.u.copy()
    data[name][0, 0] = np.nan
    data[name][row, column] = 7
    data[name].attrs["valid_range"] = [-2.0, 2.0]
    return data


@pytest.mark.parametrize("encoding", ENCODINGS)
def test_an_outlier_is_refused_with_both_remedies(encoding):
    sea_with_an_outlier("v", 38, 34).to_netcdf("sea.nc", encoding={"v": ENCODINGS[encoding]})
    message = "'v' holds 7, .* of -2 to 2; .*ignore_valid_range.*apply_valid_range"
    for mask in None, "wet":
        with pytest.raises(bw.BadInput, match=message):
            census(mask=mask)
        with pytest.raises(bw.BadInput, match=message):
            bw.ModelGrid("sea.nc", mask=mask).velocities()
    assert_is_the_cyclone(census(apply_valid_range=True))
    assert np.isnan(bw.ModelGrid("sea.nc", apply_valid_range=True).velocities()[1][0, 0, 38, 34])
    assert bw.ModelGrid("sea.nc", ignore_valid_range=True).velocities()[1][0, 0, 38, 34] == 7
    assert bw.open("sea.nc", "v", ignore_valid_range=True).values[38, 34] == 7


@pytest.mark.parametrize("encoding", ENCODINGS)
def test_an_outlier_on_masked_land_needs_no_option(encoding):
    sea_with_an_outlier("v", 38, 35).to_netcdf("sea.nc", encoding={"v": ENCODINGS[encoding]})
    assert_is_the_cyclone(census(mask="wet"))
    assert np.isnan(bw.ModelGrid("sea.nc", mask="wet").velocities()[1][0, 0, 38, 35])


def test_a_face_of_the_coast_is_not_on_land():
    sea_with_an_outlier("u", 30, 35).to_netcdf("sea.nc")
    options = dict(mask="wet", x="lon", y="lat")
    assert len(census(stagger="after", **options)) == 1
    with pytest.raises(bw.BadInput, match="'u' holds 7"):
        census(stagger="before", **options)


def test_a_measured_outlier_counts_only_at_sea():
    data = sea_with_an_outlier("salt", 38, 35)
    data.to_netcdf("sea.nc")
    with pytest.raises(bw.BadInput, match="'salt' holds 7"):
        census(measure="salt")
    assert_is_the_cyclone(census(measure="salt", mask="wet"))
    data.u[38, 35] = np.nan
    data.to_netcdf("sea.nc")
    assert_is_the_cyclone(census(measure="salt"))


def test_a_stale_range_of_a_map_does_not_turn_the_sea_into_land():
    data = sea().rename(lon="i", lat="j")
    lon, lat = np.meshgrid(data.i, data.j)
    data = data.assign_coords(lon=(data.u.dims, lon, data.i.attrs),
                              lat=(data.u.dims, lat, data.j.attrs | {"valid_max": 33.0}))
    data.drop_vars(["i", "j"]).to_netcdf("sea.nc")
    with pytest.raises(bw.BadInput, match="'lat' holds"):
        census()
    assert_is_the_cyclone(census(ignore_valid_range=True))


def test_what_is_land_either_way_needs_no_option():
    data = sea_with_an_outlier("salt", 38, 35)
    data.u[38, 35] = data.v[38, 35] = 0
    data.wet.attrs["valid_range"] = np.int8([1, 3])
    data.to_netcdf("sea.nc")
    assert_is_the_cyclone(census(measure="salt", zero_is_land=True))
    assert_is_the_cyclone(census(mask="wet"))
    maps = {name: (data.u.dims, np.where(data.wet, values, -999), data[name].attrs | {"valid_range": [-90.0, 90.0]})
            for name, values in zip(["lon", "lat"], np.meshgrid(data.lon, data.lat))}
    data.assign_coords({"nav_" + name: one for name, one in maps.items()}).drop_vars(list(maps)).to_netcdf("sea.nc")
    assert_is_the_cyclone(census(mask="wet"))


@pytest.mark.parametrize("was_applied", [False, True])
def test_an_append_may_ignore_a_range_that_has_masked_nothing(was_applied):
    for day, data in enumerate([sea(), sea_with_an_outlier("v", 20, 12)[["u", "v"]]]):
        data.expand_dims(time=[np.datetime64("2020-01-01") + day]).to_netcdf(f"day{day}.nc")
    bw.census("day0.nc", output="eddies.csv", apply_valid_range=was_applied, processes=1)

    def run(output):
        return bw.census("day?.nc", output=output, append=True, ignore_valid_range=True, processes=1)

    if was_applied:
        with pytest.raises(bw.BadInput, match="give the same settings"):
            run("eddies.csv")
    else:
        assert run("eddies.csv").equals(run("whole.csv"))
