"""What a newcomer to the library gets wrong. Most of these once gave a plausible answer and no message."""

import contextlib
import warnings

import dask.array
import numpy as np
import pytest
import xarray as xr
from scipy import ndimage, signal

import blockwork as bw

SST = xr.DataArray(np.random.default_rng(0).normal(10, 1, (4, 40, 60)).astype("f4"), dims=("time", "lat", "lon"),
                   coords={"lat": np.arange(40.0), "lon": np.arange(0.0, 360, 6)}, name="sst")
U = xr.ones_like(SST[0])
TOO_LITTLE = "looks further along {} than its depth"


@pytest.fixture(autouse=True)
def in_scratch_and_without_warnings(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with warnings.catch_warnings():
        warnings.filterwarnings("error", category=UserWarning, module=__name__)
        yield


def overlap(func, depth=0, **options):
    return bw.map_overlap(func, SST, depth=depth, fill=0, output="out.nc",
                          **dict(blocks={"time": 2, "lat": 2, "lon": 3}, processes=2) | options)


def advect(u=U, **arguments):
    return bw.advect(u, u, **dict(x=[60], y=[20], step="1h", duration="2h", processes=2) | arguments)


@pytest.mark.parametrize("func, depth, dim", [
    (lambda cells: ndimage.gaussian_filter(cells, (0, 1, 2)), {"lat": 4, "lon": 2}, "lon"),
    (lambda cells: np.gradient(cells, axis=1), {"lon": 1}, "lat"),
    (lambda cells: np.roll(cells, -2, 2), 1, "lon"),
    (lambda cells: cells - cells.mean(axis=0), 0, "time")])
def test_too_little_depth_is_refused(tmp_path, func, depth, dim):
    with pytest.raises(bw.BadInput, match=TOO_LITTLE.format(dim)):
        overlap(func, depth)
    assert not (tmp_path / "out.nc").exists()


@pytest.mark.parametrize("func, depth", [(lambda cells: cells - cells.mean(axis=0), 0),
                                         (lambda cells: np.roll(cells, 2, 0), {"time": 1})])
def test_too_little_depth_is_refused_in_blocks_of_one_snapshot(func, depth):
    with pytest.raises(bw.BadInput, match=TOO_LITTLE.format("time")):
        overlap(func, depth, blocks={"time": 4})


def test_too_little_depth_fails_a_check(tmp_path):
    with pytest.raises(bw.BadInput, match=TOO_LITTLE.format("lat")):
        overlap(lambda cells: np.gradient(cells, axis=1), check=True)
    assert not (tmp_path / "out.nc").exists()


def doubled_in_place(cells):
    cells *= 2
    return cells


@pytest.mark.parametrize("func, options", [
    (lambda cells: ndimage.uniform_filter(cells, (1, 5, 5)), dict(depth={"lat": 2, "lon": 2})),
    (lambda cells: cells - cells.mean(axis=0), dict(blocks={"lat": 4})),
    (lambda cells: cells + np.random.rand(*cells.shape), {}),
    (lambda cells: cells + np.ones((2, 20, 20)), {}),
    (lambda cells: cells > 10, {}), (lambda cells: cells * np.nan, {}), (doubled_in_place, {})])
def test_enough_depth_gives_no_warning(capfd, func, options):
    overlap(func, **options)
    assert "warning" not in capfd.readouterr().err


@pytest.mark.parametrize("call, message", [
    (lambda: bw.map_overlap(np.hypot, U[:3, :4].rename(lon="lon_u"), U[:3, :4].rename(lat="lat_v"), depth=0,
                            output="out.nc", processes=2), "no field has all the dimensions"),
    (lambda: bw.label((SST > 10).astype("i1"), processes=2), "looks like a mask"),
    (lambda: bw.label((SST > 10).where(SST.lat > 5), processes=2), "looks like a mask"),
    (lambda: bw.label(SST, above=11, below=9, processes=2), "no value is both above 11 and below 9"),
    (lambda: bw.label(SST[0], above=11, connectivity=4, processes=2), "give 1 for 4 neighbors"),
    (lambda: advect(x=[-60, 60]), "1 of 2 particles start with x outside the grid, whose lon goes from 0 to 354"),
    (lambda: advect(x=[20], y=[60], periodic="lon"), "start with y outside"),
    (lambda: advect(U.assign_attrs(units="centimeter/s")), "divided by 100")])
def test_a_likely_mistake_gives_a_warning_at_the_analysts_line(call, message):
    with pytest.warns(UserWarning, match=message) as caught:
        call()
    assert __file__ in [warning.filename for warning in caught]


def test_their_correct_neighbors_give_none():
    bw.map_overlap(np.hypot, SST.lat, SST.lon, depth=0, output="out.nc", processes=2)
    bw.label(SST > 10, connectivity=3, processes=2)
    bw.label(SST.where(SST > 10), processes=2)
    advect(x=[-60], periodic="lon")
    xr.testing.assert_identical(advect(step=3600, duration=7200), advect())


@pytest.mark.parametrize("call, message", [
    (lambda: advect(U.rename(lon="x").assign_coords(x=("x", U.lon.values, {"units": "km"})).assign_attrs(units="m/s"),
                    step=1, duration=2), "in m/s and the coordinates are in km"),
    (lambda: advect(duration=5), "give a unit to both"),
    (lambda: advect(U.expand_dims(time=np.array([9, 0], "M8[D]"))), "times must rise"),
    (lambda: advect(duration="7200"), "`duration` must be a length of time"),
    (lambda: bw.label(SST[0], above=0, measure={"u": U.values}), r"measure\['u'\] is a NumPy array"),
    (lambda: bw.reduce(SST, "mean", by=SST.lat[::-1] // 10), "different coordinates along lat"),
    (lambda: bw.quantile(SST, 0.5, dim="time"), "^`dim` is not an argument.* machines, .*failure_timeout.*$"),
    (lambda: bw.census(SST.to_dataset(), u=SST, v=SST), "`u` is the name of a variable"),
    (lambda: bw.census([SST.to_dataset()] * 2), "a list of paths, or one Dataset"),
    (lambda: bw.census(SST.to_dataset(), blocks={"lat": 2}), "four counts")])
def test_a_mistake_is_refused_with_its_remedy(call, message):
    with pytest.raises(bw.BadInput, match=message):
        call()


def test_arithmetic_on_the_name_of_a_merged_value_says_how_to_read_it(run):
    job = bw.Job.like(SST)
    job.load(SST)
    median = job.quantile(None, 0.5)
    job.each(lambda cells: cells - median)
    with pytest.raises(bw.JobFailed, match=r"block\.get"):
        run(job)


def test_a_step_reduces_all_dimensions_by_default(run):
    job = bw.Job.like(SST)
    job.load(SST)
    count = job.reduce(None, "count")
    assert run(job).get(count) == SST.size


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
def test_paths_may_begin_with_a_tilde(tmp_path, monkeypatch):
    (home := tmp_path / "home").mkdir()
    monkeypatch.setenv("HOME", str(home))
    SST.to_netcdf(home / "sst.nc")
    sst = bw.open("~/ss*.nc", "sst")
    assert (bw.reduce(sst, "max", "time", output="~/max.zarr", dir="~/job", processes=2) == SST.max("time")).all()
    bw.reduce(sst, "max", output="~/max.nc", processes=2)
    assert sorted(path.name for path in home.iterdir()) == ["job", "max.nc", "max.zarr", "sst.nc"]


WAVES = SST.copy(data=ndimage.gaussian_filter(SST.values.astype(float) - 10, (0, 3, 3)))


@pytest.mark.parametrize("field, func", [
    (WAVES + 1027, lambda cells: ndimage.uniform_filter(cells, (1, 9, 9))),
    (WAVES.where(WAVES.lat < 10), lambda cells: cells - np.nanmean(cells))], ids=["density", "mostly land"])
def test_too_little_depth_is_refused_also_where_it_hardly_shows(field, func):
    with pytest.raises(bw.BadInput, match=TOO_LITTLE.format("lat")):
        bw.map_overlap(func, field, depth={"lat": 2, "lon": 2}, periodic=["lat", "lon"], output="out.nc",
                       blocks={"lat": 4, "lon": 2}, processes=2)


def test_rounding_that_is_large_beside_the_result_is_no_lack_of_depth():
    def laplacian(cells):
        return signal.fftconvolve(cells, np.float32([[[0, 1, 0], [1, -4, 1], [0, 1, 0]]]), "same", axes=(1, 2))

    kelvin = (WAVES + 290).astype("f4")
    result = bw.map_overlap(laplacian, kelvin, depth={"lat": 1, "lon": 1}, periodic=["lat", "lon"], output="out.nc",
                            blocks={"lat": 4, "lon": 2}, processes=2)
    expected = [ndimage.laplace(plane, mode="wrap") for plane in kelvin.values.astype(float)]
    np.testing.assert_allclose(result, expected, atol=2e-3)


def test_too_little_depth_is_refused_if_it_shows_in_only_one_block():
    def fill_gaps(cells):
        is_seen = np.isfinite(cells)
        total, weight = (ndimage.uniform_filter(part, 7) for part in (np.where(is_seen, cells, 0), 1.0 * is_seen))
        return np.where(is_seen, cells, total / np.maximum(weight, 1e-9))

    field = xr.DataArray(20 + np.random.default_rng(0).normal(size=(160, 160)), dims=("y", "x"))
    field[128:132, 137:143] = np.nan
    options = dict(blocks={"y": 8, "x": 8}, output="out.nc", processes=2)
    with pytest.raises(bw.BadInput, match=TOO_LITTLE.format("x")):
        bw.map_overlap(fill_gaps, field, depth=2, **options)
    np.testing.assert_allclose(bw.map_overlap(fill_gaps, field, depth=3, **options), fill_gaps(field.values))


SERIES = xr.DataArray(np.random.default_rng(0).normal(size=(1000, 6)), dims=("time", "x"))


@pytest.mark.parametrize("func", [lambda cells: xr.DataArray(cells).shift(dim_0=365).values,
                                  lambda cells: cells - xr.DataArray(cells).shift(dim_0=-365, fill_value=0).values])
def test_a_reach_that_is_longer_than_a_block_is_refused(func):
    with pytest.raises(bw.BadInput, match=TOO_LITTLE.format("time")):
        bw.map_overlap(func, SERIES, depth=0, blocks={"time": 20, "x": 2}, output="out.nc", processes=2)


def test_a_threshold_on_a_rounded_mean_is_not_taken_for_too_little_depth():
    field = xr.DataArray(np.random.default_rng(0).integers(195, 205, (200, 200)) / 10 + 0.05, dims=("y", "x"))
    bw.map_overlap(lambda cells: ndimage.uniform_filter(cells, 3) > 20.05, field, depth=1, fill=0,
                   blocks={"y": 4, "x": 4}, output="out.nc", processes=2)


def test_an_interpolation_across_a_long_gap_is_right_or_refused():
    def interpolated(cells):
        return xr.DataArray(cells).interpolate_na("dim_0").values

    series = SERIES.copy()
    series[420:580] = np.nan
    with contextlib.suppress(bw.BadInput):
        found = bw.map_overlap(interpolated, series, depth=0, blocks={"time": 10}, output="out.nc", processes=2)
        assert np.allclose(found, interpolated(series.values))


def filled_along_time(cells):
    return xr.DataArray(cells).interpolate_na("dim_0").values


@pytest.mark.parametrize("gap", [slice(400, 700), slice(130, 870)])
def test_so_is_one_across_a_gap_in_a_single_series(gap):
    series = SERIES.copy()
    series[gap, 4] = np.nan
    with pytest.raises(bw.BadInput, match=TOO_LITTLE.format("time")):
        bw.map_overlap(filled_along_time, series, depth={"time": 3}, blocks={"time": 10, "x": 2}, output="out.nc",
                       processes=2)


def test_short_gaps_land_and_a_series_that_ends_early_need_no_more_depth():
    series = SERIES.copy()
    series[99:101], series[:, 0], series[450:, 1], series[:250, 2] = np.nan, np.nan, np.nan, np.nan
    found = bw.map_overlap(filled_along_time, series, depth={"time": 3}, blocks={"time": 10}, output="out.nc",
                           processes=2)
    np.testing.assert_allclose(found, filled_along_time(series.values))


def test_a_lag_that_only_a_rare_value_sets_off_is_right_if_the_depth_is_true():
    def flagged(cells):
        return xr.DataArray(cells).shift(dim_0=365).values > 1000

    series = SERIES.copy()
    series[250, 3] = 2000
    found = bw.map_overlap(flagged, series, depth={"time": 365}, blocks={"time": 10}, output="out.nc", processes=2)
    assert np.argwhere(found.values).tolist() == [[615, 3]]


def test_so_is_a_stencil_at_a_seam_if_the_function_also_uses_the_whole_dimension():
    def standardised(cells):
        return ndimage.gaussian_filter1d(cells, 2, mode="wrap") / cells.std(-1, keepdims=True)

    found = overlap(standardised, {"time": 0}, periodic="lon", blocks={"time": 2})
    np.testing.assert_allclose(found, standardised(SST.values), rtol=1e-4)


DENSITY = 1027.8 + 0.005 * WAVES / WAVES.std()


@pytest.mark.parametrize("func", [lambda cells: ndimage.laplace(cells[0])[None], lambda cells: ndimage.maximum_filter(
    cells, 3), lambda cells: np.hypot(*np.gradient(cells, axis=(1, 2)))], ids=["laplacian", "maximum", "slope"])
def test_a_large_offset_does_not_hide_too_little_depth(func):
    with pytest.raises(bw.BadInput, match=TOO_LITTLE.format("lat")):
        bw.map_overlap(func, DENSITY[:1], depth=0, blocks={"lat": 2}, output="out.nc", processes=2)


def smoothed_sea(cells, dx):
    sea = np.isfinite(cells)
    total, weight = (ndimage.uniform_filter(part, (1, 9, 9)) for part in (np.where(sea, cells, 0), 1. * sea))
    return np.divide(total, weight, out=np.zeros_like(total), where=sea)


@pytest.mark.parametrize("func, dtype", [(smoothed_sea, "f8"), (lambda cells, dx: ndimage.laplace(cells) / dx, "f4")],
                         ids=["0 on land", "spacing in float32"])
def test_nor_does_it_with_a_constant_for_land_or_another_field_of_floats(func, dtype):
    density = (1027.8 + 0.4 * (DENSITY[:1] - 1027.8)).where(DENSITY.lon != DENSITY.lon[DENSITY.lon.size // 2])
    fields = density, xr.full_like(density, 1.1, dtype)
    options = dict(periodic="lat", blocks={"lat": 2}, output="out.nc", processes=2)
    with pytest.raises(bw.BadInput, match=TOO_LITTLE.format("lat")):
        bw.map_overlap(func, *fields, depth={"lat": int(func is smoothed_sea)}, **options)
    bw.map_overlap(func, *fields, depth={"lat": 4}, **options)


@pytest.mark.parametrize("func", [
    lambda cells, dx: ndimage.uniform_filter(cells, (1, 3, 3)) / dx,
    lambda cells, dx: (cells - signal.fftconvolve(cells, np.ones((1, 3, 3), "f4") / 9, "same", axes=(1, 2))) / dx],
    ids=["running sum", "transform"])
@pytest.mark.parametrize("field", [DENSITY, WAVES], ids=["offset", "waves"])
def test_the_rounding_of_floats_beside_a_field_of_doubles_is_not_too_little_depth(field, func):
    bw.map_overlap(func, field.astype("f4"), xr.full_like(field, 1.1), depth={"lat": 1, "lon": 1},
                   periodic=["lat", "lon"], blocks={"lat": 4, "lon": 2}, output="out.nc", processes=2)


@pytest.mark.parametrize("field", [DENSITY, WAVES, DENSITY.astype("f4").astype(float)], ids=["offset", "waves", "cast"])
@pytest.mark.parametrize("func", [
    lambda cells: ndimage.uniform_filter(cells, (1, 3, 3)),
    lambda cells: signal.fftconvolve(cells, np.ones((1, 3, 3)), "same", axes=(1, 2)),
    lambda cells: cells - signal.fftconvolve(cells.astype("f4"), np.ones((1, 3, 3), "f4") / 9, "same", axes=(1, 2))],
    ids=["running sum", "transform", "partly in float32"])
def test_nor_is_the_rounding_of_doubles_taken_for_it(field, func):
    bw.map_overlap(func, field, depth={"lat": 1, "lon": 1}, periodic=["lat", "lon"], blocks={"lat": 4, "lon": 2},
                   output="out.nc", processes=2)


@pytest.mark.parametrize("func, depth", [
    (lambda cells: np.gradient(cells, np.linspace(-70, -70 + 0.1 * (cells.shape[1] - 1), cells.shape[1]), axis=1), 1),
    (lambda cells: cells * signal.fftconvolve(np.ones(cells.shape, "f4"), np.ones((1, 3, 1), "f4") / 3, "same"), 1),
    (lambda cells: ndimage.spline_filter1d(cells, axis=1), 16)], ids=["coordinates", "weights", "spline"])
def test_nor_is_an_error_as_small_that_does_not_follow_the_input(func, depth):
    found = bw.map_overlap(func, WAVES, depth={"lat": depth}, periodic="lat", blocks={"lat": 4}, output="out.nc",
                           processes=2)
    whole = func(np.pad(WAVES, [(0, 0), (depth, depth), (0, 0)], "wrap"))[:, depth:-depth]
    np.testing.assert_allclose(found, whole, atol=1e-6 * np.ptp(whole))


def test_nor_is_the_rounding_of_a_kernel_of_floats_on_doubles_with_an_offset():
    salt = xr.DataArray(35 + 0.1 * np.random.default_rng(0).standard_normal((48, 48)), dims=("y", "x"))
    try:
        bw.map_overlap(lambda cells: signal.fftconvolve(cells, np.ones((3, 3), "f4") / 9, "same"), salt, depth=1,
                       periodic=["y", "x"], blocks={"y": 4, "x": 4}, output="out.nc", processes=2)
    except bw.BadInput as refusal:
        assert "looks further" not in str(refusal)
        raise


@pytest.mark.parametrize("func, depth, slope", [
    (lambda cells: ndimage.uniform_filter(cells, 5), 1, 0), (lambda cells: ndimage.uniform_filter(cells, (1, 5)), 1, 1),
    (lambda cells: ndimage.gaussian_filter(cells, 2, truncate=8, mode="constant"), 10, 0)],
    ids=["level", "stratified", "tail of the offset"])
def test_but_a_seam_in_deep_water_that_is_no_larger_is_refused(func, depth, slope):
    density = 1027.8 + 1e-4 * np.random.default_rng(0).standard_normal((48, 48))
    density += slope * np.cos(np.arange(48) * np.pi / 24)[:, None]
    with pytest.raises(bw.BadInput, match="looks further"):
        bw.map_overlap(func, xr.DataArray(density, dims=("y", "x")), depth=depth, periodic=["y", "x"],
                       blocks={"y": 2, "x": 2}, output="out.nc", processes=2)


def on_a_plane(speed, x="m", y="m", **attrs):
    return U.copy(data=U.values * speed).rename(lon="x", lat="y").assign_attrs(attrs).assign_coords(
        x=("x", U.lon.values, {"units": x}), y=("y", U.lat.values, {"units": y}))


@pytest.mark.parametrize("axes, v", [(dict(y="km"), dict(units="m/s")), ({}, dict(units="cm s-1")),
                                     ({}, dict(Unit="cm/s")), (dict(x="cm", y="cm"), dict(units="m/s")),
                                     (dict(x="", y=""), dict(units="cm/s")), (dict(y="degrees_north"), {})])
def test_the_units_of_both_velocities_and_both_axes_count(axes, v):
    with pytest.raises(bw.BadInput, match="units"):
        bw.advect(on_a_plane(1, **axes, units="m/s"), on_a_plane(1, **axes, **v), [6], [5], step=1, duration=2,
                  processes=2)


def test_each_velocity_may_have_the_unit_of_its_own_axis():
    ends = bw.advect(on_a_plane(1, y="km", units="m/s"), on_a_plane(2, y="km", units="km/s"), [6], [5], step=1,
                     duration=2, processes=2)
    assert (ends.x.item(), ends.y.item()) == (8, 9)


def test_axes_are_known_by_their_standard_names():
    u = U * U.lat / 10
    named = u.rename(lon="i", lat="j")
    named["i"].attrs, named["j"].attrs = {"standard_name": "longitude"}, {"standard_name": "latitude"}
    xr.testing.assert_equal(advect(named.transpose()), advect(u))


@pytest.mark.parametrize("depth", [0, 2])
@pytest.mark.parametrize("blocks", [None, {"time": 2}, {"time": 1}])
def test_too_little_depth_is_refused_at_the_seam_of_a_dimension_that_is_whole(depth, blocks):
    with pytest.raises(bw.BadInput, match=TOO_LITTLE.format("lon")):
        overlap(lambda cells: ndimage.gaussian_filter1d(cells, 2), {"lon": depth}, periodic="lon", blocks=blocks)


@pytest.mark.parametrize("months", [4, 12])
def test_also_if_the_function_reaches_around_much_of_it(months):
    with pytest.raises(bw.BadInput, match="wrong at the seam"):
        bw.map_overlap(lambda cells: ndimage.uniform_filter1d(cells, 11), SST[..., :months], depth={"lon": 1},
                       periodic="lon", output="out.nc", blocks={"time": 2}, processes=2)


@pytest.mark.parametrize("func", [
    lambda cells: ndimage.gaussian_filter1d(cells, 2, mode="wrap"), lambda cells: cells - cells.mean(-1, keepdims=True),
    lambda cells: cells.cumsum(-1), lambda cells: cells * np.arange(60), lambda cells: np.sort(cells),
    lambda cells: np.fft.irfft(np.fft.rfft(cells)[..., :5], 60)])
def test_a_function_may_still_use_all_of_a_periodic_dimension(func):
    result = overlap(func, periodic="lon", blocks={"time": 2})
    np.testing.assert_allclose(result, func(SST.values), atol=1e-5)


def in_time(flow, times):
    return flow.expand_dims(time=3).assign_coords(time=times)


DATES = np.arange("2000-01-01", "2000-01-04", dtype="M8[D]").astype("M8[ns]")
DAYS = ("time", [0, 1, 2], {"units": "days since 2000-01-01"})


@pytest.mark.parametrize("units, times, step", [("m/day", DATES, "1h"), ("m h-1", DATES, "1h"), ("m/s", DAYS, 1),
                                                ("meters per second", DAYS, 1), ("ms^-1", DAYS, 1)])
def test_on_a_plane_a_velocity_must_count_time_as_the_flow_does(units, times, step):
    u = in_time(on_a_plane(1e-5, units=units), times)
    with pytest.raises(bw.BadInput, match="nothing is converted.*time"):
        bw.advect(u, u, [6], [5], step=step, processes=2)


@pytest.mark.parametrize("units, times, step, speed", [("m d-1", DAYS, 1, 1), ("m s-1", DATES, "1D", 1 / 86400),
                                                       ("m/day", [0, 1, 2], 1, 1)])
def test_one_that_does_is_taken_as_it_is(units, times, step, speed):
    u = in_time(on_a_plane(speed, units=units), times)
    assert bw.advect(u, u, [6], [5], step=step, processes=2).x.item() == pytest.approx(8)


@pytest.mark.parametrize("x, y", [("xC", "yC"), ("easting", "northing"), ("xi_rho", "eta_rho")])
def test_axes_are_known_by_the_names_that_models_give_them(x, y):
    u = on_a_plane(1)
    u = (u * u.y / 10).drop_attrs()
    ends = bw.advect(*[u.rename(x=x, y=y).transpose(x, y)] * 2, [6], [5], step=1, duration=1, processes=2)
    xr.testing.assert_equal(ends, bw.advect(u, u, [6], [5], step=1, duration=1, processes=2))


def test_fields_whose_latitudes_are_no_index_must_have_them_in_one_order():
    field = SST.rename(lat="y").drop_vars("y").assign_coords(lat=("y", SST.lat.values))
    with pytest.raises(bw.BadInput, match="different coordinates in lat"):
        bw.label(field, above=11, measure={"other": field.sortby("lat", ascending=False)}, processes=2)
    assert len(bw.label(field, above=11, measure={"staggered": field.assign_coords(lat=field.lat + 0.5)}, processes=2))


def test_so_must_they_if_they_are_too_many_to_be_read_at_once():
    def latitudes(chunk):
        assert chunk[0] < 1 << 20 or chunk[0] >= 2 << 20, "the middle was read"
        return chunk / 1e5

    lat = dask.array.arange(3 << 20, chunks=1 << 20).map_blocks(latitudes, meta=np.empty(0))
    field = xr.DataArray(np.ones(lat.shape, "f4"), {"lat": ("obs", lat)}, "obs")
    assert len(bw.label(field, above=0, measure={"other": field.copy()}, processes=2)) == 1
    with pytest.raises(bw.BadInput, match="different coordinates in lat"):
        bw.label(field, above=0, measure={"other": field[::-1]}, processes=2)


def test_also_if_only_some_in_the_middle_have_changed_places():
    def field_at(lat):
        return xr.DataArray(np.ones(lat.shape, "f4"), {"lat": ("obs", dask.array.from_array(lat, 1 << 19))}, "obs")

    lat = np.arange(3 << 19) / 1e5
    swapped = lat.copy()
    swapped[[5, -5]] = lat[[-5, 5]]
    assert len(bw.label(field_at(lat), above=0, measure={"other": field_at(lat + 5e-6)}, processes=2)) == 1
    with pytest.raises(bw.BadInput, match="different coordinates in lat"):
        bw.label(field_at(lat), above=0, measure={"other": field_at(swapped)}, processes=2)


def test_a_vertical_section_is_taken_in_the_order_of_its_dimensions():
    u = (on_a_plane(1) * on_a_plane(1).y / 10).drop_attrs().rename(x="yC", y="zC")
    ends = bw.advect(u, 0 * u, [6], [5], step=1, duration=1, processes=2)
    assert (ends.x.item(), ends.y.item()) == pytest.approx((6.5, 5))


BASIN = np.where(abs(np.arange(60) - 24) < 4, np.nan, 1)


@pytest.mark.parametrize("func, depth", [
    (lambda cells: cells * BASIN, 0), (lambda cells: ndimage.uniform_filter1d(cells, 3, mode="wrap") * BASIN, 0),
    (lambda cells: ndimage.uniform_filter1d(cells, 3) * np.pad(BASIN, 1, "wrap"), 1)])
def test_a_function_may_have_its_own_mask_along_a_whole_periodic_dimension(func, depth):
    result = overlap(func, {"lon": depth}, periodic="lon", blocks={"time": 2})
    expected = func(SST.pad(lon=depth, mode="wrap").values)[..., depth:depth + 60]
    np.testing.assert_allclose(result, expected, atol=1e-5)


def test_a_long_gap_is_refused_only_if_it_lies_on_the_seam():
    def filled(line):
        return np.interp(np.arange(line.size), np.flatnonzero(line == line), line[line == line])

    def run(field):
        return bw.map_overlap(lambda cells: np.apply_along_axis(filled, -1, cells), field, depth={"lon": 1},
                              periodic="lon", blocks={"lat": 2}, output="out.nc", processes=2)

    field = SST[0].where(abs(SST.lon - 180) > 30)
    with pytest.raises(bw.BadInput, match=TOO_LITTLE.format("lon")):
        run(field.roll(lon=30))
    np.testing.assert_allclose(run(field), field.interpolate_na("lon"), rtol=1e-6)


def test_a_long_periodic_dimension_is_not_made_longer_for_a_trial(tmp_path):
    def total(cells):
        (tmp_path / f"{cells.shape[-1]}.length").touch()
        return cells.cumsum(-1)

    bw.map_overlap(total, xr.DataArray(np.ones(3600), dims="lon"), depth=0, periodic="lon", blocks={"lon": 1},
                   output="out.nc", processes=1)
    assert sorted(path.stem for path in tmp_path.glob("*.length")) == ["2", "3600"], "the block, and its rim"


def test_latitudes_may_be_a_level_of_a_stacked_index():
    def points():
        return xr.DataArray(np.ones((4, 5)), {"lat": np.arange(4.), "lon": np.arange(5.)}).stack(point=("lat", "lon"))

    assert len(bw.label(points(), above=0, measure={"other": points()}, processes=2)) == 1
