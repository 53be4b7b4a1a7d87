"""The library's calls take the meaning of axes and units from the field: docs/axes.md."""

import blockwork as bw
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from scipy import ndimage

SMALL = {"machines": 1, "processes": 2}
LAT = np.arange(-3., 4)
BOXES = {"unsorted": np.r_[354:360, 0:5], "sorted": np.r_[0:5, 354:360], "falling": np.r_[359:353:-1, 4:-1:-1],
         "signed": np.r_[-180:-175, 174:180]}
METRES_PER_DEGREE = np.radians(6371e3)


@pytest.fixture(autouse=True)
def in_scratch(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def ones(lon, lat=LAT):
    return xr.DataArray(np.ones((len(lat), len(lon))), {"lat": lat, "lon": np.asarray(lon, float)})


def noise(lon, lat=LAT):
    return ones(lon, lat) * np.random.default_rng(0).random((len(lat), len(lon)))


def around_the_box(field):
    """The same cells from west to east."""
    return field.isel(lon=np.argsort((field.lon.values - 90) % 360))


def sums_of_three(cells):
    return ndimage.correlate1d(cells, [1, 1, 1], axis=-1)


@pytest.mark.parametrize("box", BOXES)
def test_a_box_across_the_seam_is_one_box_in_any_order(box):
    field = noise(BOXES[box])
    plain = around_the_box(field).drop_vars("lon")
    regions, expected = (bw.label(one, above=0.4, blocks={"lon": 2}, **SMALL) for one in (field, plain))
    assert sorted(zip(regions["max"], regions.cells)) == sorted(zip(expected["max"], expected.cells))
    peaks, expected = (bw.persistence(one, blocks={"lon": 2}, **SMALL) for one in (field, plain))
    assert sorted(zip(peaks.birth, peaks.death)) == sorted(zip(expected.birth, expected.death))
    sums = bw.map_overlap(sums_of_three, field, depth={"lon": 1}, fill=0, blocks={"lon": 2}, output="sums.nc", **SMALL)
    np.testing.assert_allclose(around_the_box(sums), ndimage.correlate1d(plain, [1, 1, 1], mode="constant"))


@pytest.mark.parametrize("box", BOXES)
def test_particles_cross_the_seam_of_a_box_and_leave_at_its_edge(box):
    u, seam = ones(BOXES[box]) * METRES_PER_DEGREE, 180 if box == "signed" else 360
    ends = bw.advect(u, 0 * u, x=[seam - 3, seam - 359.5, seam + 2], y=0, step=0.25, duration=3.25, blocks={"lon": 3},
                     **SMALL)
    np.testing.assert_allclose(ends.x, [seam + 0.25, seam - 356.25, np.nan])


def stored(field, form):
    if form == "transposed":
        return field.T
    if form == "auxiliary":
        return field.rename(lat="j", lon="i").assign_coords(j=range(field.lat.size), i=range(field.lon.size),
                                                            lat=("j", field.lat.values), lon=("i", field.lon.values))
    if form == "bw.open":
        field.pad(lon=(2, 0), mode="edge").assign_coords(lon=np.r_[-2, -1, field.lon]).to_dataset(name="a").to_netcdf(
            "field.nc")
        return bw.open("field.nc", "a").isel(lon=slice(2, None))
    return field


@pytest.mark.parametrize("form", ["plain", "transposed", "auxiliary", "bw.open"])
def test_no_region_connects_across_a_hole(form):
    field = stored(ones(np.r_[0:6, 20:24], np.r_[-9:-4, 5:8]), form)
    assert sorted(bw.label(field, above=0, connectivity=2, **SMALL).cells) == [12, 18, 20, 30]


@pytest.mark.parametrize("blocks", [{"lon": 1}, {"lat": 2, "lon": 2}, {"lat": 3, "lon": 5}])
def test_a_merge_tree_has_one_part_on_each_side_of_a_hole(blocks):
    field = noise(np.r_[0:150, 200:350], np.r_[-80:-20:0.5, 20:80:0.5])
    parts = pd.concat(bw.persistence(field[rows, columns], **SMALL) for rows in (slice(120), slice(120, None))
                      for columns in (slice(150), slice(150, None)))
    found = bw.persistence(field, blocks=blocks, **SMALL)
    assert sorted(zip(found.birth, found.death)) == sorted(zip(parts.birth, parts.death))


def test_a_halo_and_a_particle_stop_at_a_hole():
    field = ones(np.r_[0:6, 20:24])
    sums = bw.map_overlap(sums_of_three, field, depth={"lon": 1}, fill=0, output="sums.nc", **SMALL)
    assert sums[0].values.tolist() == [2, 3, 3, 3, 3, 2, 2, 3, 3, 2]
    u = field * METRES_PER_DEGREE
    ends = bw.advect(u, 0 * u, x=[1, 4, 10, 20], y=0, step=0.5, duration=2, **SMALL)
    np.testing.assert_allclose(ends.x, [3, np.nan, np.nan, 22])


def test_a_job_of_ones_own_knows_the_holes(run):
    field = ones(np.r_[0:6, 20:24])
    job = bw.Job.like(field, blocks={"lon": 2})
    job.load(field)
    regions, peaks = job.label(above=0), job.persistence(lambda cells: cells)
    result = run(job)
    assert (result.get(regions).cells.tolist(), result.get(peaks).id.tolist()) == ([42, 28], [0, 6])
    with pytest.raises(bw.BadInput, match=r"hole before its cell 6.*slice\(0, 6\)"):
        bw.Job.like(field, ghost=1)
    with pytest.raises(bw.BadInput, match=r"\.roll\(lon=-5, roll_coords=True\)"):
        bw.Job.like(ones(BOXES["sorted"]), ghost=1)
    bw.Job.like(ones(BOXES["sorted"]).roll(lon=-5, roll_coords=True), ghost=1)


def test_a_job_of_ones_own_does_not_cut_a_sorted_box_at_the_seam(run):
    field = ones(BOXES["sorted"])
    for step in lambda job: job.label(above=0), lambda job: job.persistence(lambda cells: cells):
        (job := bw.Job.like(field)).load(field)
        with pytest.raises(bw.BadInput, match="periodic='lon'"):
            step(job)
    (job := bw.Job.like(field, periodic="lon")).load(field)
    regions = job.label(above=0)
    assert run(job).get(regions).cells.tolist() == [field.size]


@pytest.mark.parametrize("lon", [np.arange(0, 361, 10), np.arange(20, 421, 10)])
def test_columns_beyond_one_turn_are_not_counted_twice(lon):
    field = ones(lon)
    for call in (lambda: bw.label(field, above=0, periodic="lon"), lambda: bw.persistence(field, periodic="lon"),
                 lambda: bw.map_overlap(np.negative, field, depth=1, periodic="lon", output="out.nc"),
                 lambda: bw.Job.like(field, periodic="lon")):
        with pytest.raises(bw.BadInput, match=r"beyond one turn.*\.isel\(lon=slice\(0, 36\)\)"):
            call()
    u = field * METRES_PER_DEGREE * (2 + np.cos(np.radians(field.lon)))
    ends, expected = (bw.advect(one, 0 * one, x=[5, 200], y=0, step=2, duration=300, periodic="lon", blocks={"lon": 4},
                                **SMALL).x for one in (u, u[:, :36]))
    np.testing.assert_allclose(ends, expected, rtol=1e-12)
    assert ends.min() > 400


def test_a_lon_that_only_counts_the_columns_has_no_period():
    assert bw.label(ones(np.arange(500)), above=0, periodic="lon", **SMALL).cells.tolist() == [3500]


@pytest.mark.parametrize("dim", ["face", "member"])
def test_nothing_connects_from_one_face_or_member_to_the_next(dim):
    field = ones(range(5)).expand_dims({dim: 2})
    for call in bw.label, bw.persistence:
        with pytest.raises(bw.BadInput, match=rf"\.isel\({dim}=0\)"):
            call(field)
    assert bw.label(field[:1], above=0, **SMALL).cells.tolist() == [35]


def test_ids_have_no_units():
    field = ones(range(5)).assign_attrs(units="degC", standard_name="sea_surface_temperature", source="a model")
    bw.label(field, above=0, output="labels.nc", **SMALL)
    assert xr.open_dataarray("labels.nc").attrs == {"source": "a model"}


@pytest.mark.filterwarnings("ignore:the velocity is divided")
@pytest.mark.parametrize("units, size", [("mm/s", 1e-3), ("knots", 1852 / 3600), ("km day-1", 1000 / 86400)])
def test_a_velocity_on_the_sphere_is_converted(units, size):
    u = (ones(range(5)) * METRES_PER_DEGREE / size).assign_attrs(units=units)
    assert bw.advect(u, u.copy(data=0 * u), x=[1], y=[0], step=1, duration=2, **SMALL).x.item() == pytest.approx(3)


def test_swapped_components_are_refused():
    u, v = (ones(range(5)).assign_attrs(standard_name=f"{way}ward_sea_water_velocity") for way in ("east", "north"))
    with pytest.raises(bw.BadInput, match="swap them"):
        bw.advect(v, u, x=[1], y=[0], step=1, duration=2)


@pytest.mark.parametrize("x, speed", [({"units": "m", "standard_name": "projection_x_coordinate"}, 1), ({}, 1),
                                      ({"units": "degrees", "standard_name": "grid_longitude"}, METRES_PER_DEGREE)])
def test_an_eastward_velocity_is_not_taken_to_point_along_a_maps_x(x, speed):
    field = ones(range(5)).rename(lon="x", lat="y")
    field.x.attrs = x
    u, v = (size * field for size in (speed, 0))
    u.attrs, v.attrs = ({"standard_name": f"{way}ward_sea_water_velocity"} for way in ("east", "north"))
    with pytest.raises(bw.BadInput, match="u is eastward.*sea_water_x_velocity"):
        bw.advect(u, v, x=[1], y=[0], step=1, duration=2)
    u, v = u.assign_attrs(standard_name="sea_water_x_velocity"), v.assign_attrs(standard_name="sea_water_y_velocity")
    assert bw.advect(u, v, x=[1], y=[0], step=1, duration=2, **SMALL).x.item() == pytest.approx(3)


def test_the_indexes_of_a_curvilinear_grid_are_not_taken_for_metres():
    u = ones(range(5)).rename(lon="i", lat="j").assign_attrs(units="m s-1")
    u = u.assign_coords(longitude=u.i + 0.1 * u.j, latitude=u.j + 0.1 * u.i)
    with pytest.raises(bw.BadInput, match="two-dimensional coordinates.*sphere=False"):
        bw.advect(u, u, x=[1], y=[0], step=1, duration=2)
    assert bw.advect(u, u, x=[1], y=[0], step=1, duration=2, sphere=False, **SMALL).x.item() == pytest.approx(3)


@pytest.mark.parametrize("form", ["transposed", "auxiliary"])
def test_a_flow_needs_no_option_however_it_is_stored(form):
    u = ones(range(5)) * METRES_PER_DEGREE
    u, v = (stored(one, form).expand_dims(member_id=["r1"], depth=[5.]).assign_coords(time=np.datetime64("2020-01-01"))
            for one in (u, 0 * u))
    ends = bw.advect(u, v, x=[1], y=[0], step=1, duration=2, **SMALL)
    assert (ends.x.item(), ends.y.item()) == pytest.approx((3, 0))


def one_member():
    days = pd.date_range("2020-01-01", periods=3)
    field = (noise(range(6)) * xr.DataArray([1, 2, 3], {"time": days})).expand_dims(lev=[5.], member_id=["r1"])
    return field.transpose("member_id", "time", "lev", "lat", "lon").rename("a")


@pytest.mark.parametrize("dim", ["time", ["member_id", "lon"], "member_id", None])
def test_axes_of_length_one_do_not_count_toward_the_four(dim):
    field = one_member()
    xr.testing.assert_allclose(bw.reduce(field, "mean", dim, **SMALL), field.mean(dim))


def test_a_reduction_along_only_an_axis_of_one_cell_drops_it():
    field = one_member().squeeze("lev", drop=True).expand_dims(lev=2)
    xr.testing.assert_equal(bw.reduce(field, "mean", "member_id", processes=1), field.mean("member_id"))


def test_a_level_is_kept_before_an_axis_of_which_nothing_is_known():
    field = one_member().rename(lev="isobath", member_id="run").transpose("isobath", "time", "run", ...)
    field["isobath"].attrs["positive"] = "down"
    field.to_netcdf("a.nc")
    opened = bw.open("a.nc", "a")
    assert opened.dims == ("time", "isobath", "lat", "lon")
    np.testing.assert_array_equal(opened.values.ravel(), field.values.ravel())


def test_nor_in_the_other_calls():
    field = one_member()
    assert bw.label(field, above=1, **SMALL).equals(bw.label(field[0], above=1, **SMALL))
    xr.testing.assert_equal(bw.map_overlap(np.negative, field, depth=0, output="out.zarr", **SMALL), -field)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("order", [(0, 1, 2, 3, 4), (1, 0, 2, 3, 4)])
@pytest.mark.parametrize("form", ["classic", "contiguous", "chunked", "zarr2", "zarr3", "shards"])
def test_nor_in_a_file(form, order):
    field = one_member().assign_coords(member_id=[1])
    chunks, shards = (tuple(np.take(sizes, order).tolist()) for sizes in ((1, 2, 1, 4, 3), (1, 2, 1, 8, 6)))
    field = field.transpose(*np.take(field.dims, order))
    path = "a.zarr" if form in ("zarr2", "zarr3", "shards") else "a.nc"
    if path == "a.zarr":
        layout = {"chunks": chunks} | ({"shards": shards} if form == "shards" else {})
        field.to_dataset().to_zarr(path, zarr_format=2 if form == "zarr2" else 3, encoding={"a": layout})
    else:
        field.to_netcdf(path, format="NETCDF3_64BIT" if form == "classic" else "NETCDF4",
                        unlimited_dims=field.dims[:1] if form == "classic" else (),
                        encoding={"a": {"chunksizes": chunks, "zlib": True}} if form == "chunked" else {})
    opened = bw.open(path, "a")
    assert opened.dims == ("time", "lev", "lat", "lon")
    np.testing.assert_array_equal(opened.values, field.squeeze("member_id"))
    xr.testing.assert_allclose(bw.reduce(xr.open_dataarray(path), "max", "lon", **SMALL), field.max("lon"))
