"""Halos, ghosts and regions follow the north fold, the seam and the holes that a field's 2-D coordinates show."""

import collections
import functools

import blockwork as bw
import numpy as np
import pytest
import xarray as xr
from test_census_axes import EAST, NORTH
from test_census_geometry import grid_fields, in_a_folder_of_its_own  # noqa: F401

ROWS, COLUMNS, DEPTH = 12, 48, 2
AROUND = dict(periodic="x", blocks={"y": 3, "x": 5}, processes=2)
HALO = AROUND | dict(depth={"time": 0, "y": DEPTH, "x": DEPTH})
POINTS = {"t": (0, 0), "u": (0.5, 0), "v": (0, 0.5)}


def arctic(kind, name="t", margin=0):
    """A scalar, or its difference along x or y at the points of u or v. The grid's formula holds in any margin."""
    grid = grid_fields.Tripolar(**grid_fields.FOLDS[kind] | dict(rows=ROWS, around=COLUMNS, halo=0))
    j, i = np.mgrid[-margin:ROWS + margin, -margin:COLUMNS + margin]
    di, dj = POINTS[name]
    p, cells = grid.at(i + di, j + dj), grid.at(i, j) @ [1, 2, 3]
    cells = cells if name == "t" else grid.at(i + 2 * di, j + 2 * dj) @ [1, 2, 3] - cells
    maps = {"lon": (("y", "x"), np.degrees(np.arctan2(p[..., 1], p[..., 0])), EAST),
            "lat": (("y", "x"), np.degrees(np.arcsin(p[..., 2])), NORTH)}
    return xr.DataArray(np.where(j < 0, np.nan, [cells, 2 * cells]), maps, ("time", "y", "x"), name,
                        {"units": "degC" if name == "t" else "m s-1"})


def stencil(*arrays):
    """It is lopsided, so that a halo which is mirrored or shifted shows."""
    return sum(weight * (np.roll(cells, (-2, 1), (1, 2)) + 3 * np.roll(cells, (-1, -2), (1, 2)))
               for weight, cells in enumerate(map(np.asarray, arrays), 1))


def truth(kind, names):
    return stencil(*(arctic(kind, name, DEPTH) for name in names))[:, DEPTH:-DEPTH, DEPTH:-DEPTH]


def by_map_overlap(*fields, **keywords):
    return bw.map_overlap(stencil, *fields, output="out.zarr", **HALO | keywords).values


def by_apply(*fields, **keywords):
    return bw.apply(lambda *blocks: blocks[0].copy(data=stencil(*blocks)), *fields, **HALO | keywords).values


def by_swap_ghosts(field, **keywords):
    job = bw.Job.like(field, ghost={"y": DEPTH, "x": DEPTH}, **AROUND | dict(blocks={"y": 12, "x": 5}))
    job.load(field)
    job.swap_ghosts(**keywords)
    job.write_field("out.zarr", result=lambda tile, block: stencil(tile)[block.interior])
    job.run()
    return bw.open("out.zarr", "result").values


CALLS = [by_map_overlap, by_apply, by_swap_ghosts]
assert_close = functools.partial(np.testing.assert_allclose, rtol=0, atol=1e-12)


@pytest.mark.parametrize("kind", ["nemo-t", "nemo-f", "mom", "pop"])
@pytest.mark.parametrize("call", CALLS)
def test_a_scalar_goes_on_across_the_fold(call, kind):
    assert_close(call(arctic(kind)), truth(kind, "t"))


@pytest.mark.parametrize("call", CALLS)
def test_so_does_a_variable_of_open_once_its_repeated_columns_are_left_out(call):
    arctic("nemo-t", margin=1).isel(y=slice(1, -1)).to_netcdf("sea.nc")
    with pytest.raises(bw.BadInput, match=r"isel\(x=slice\(1, 49\)\)"):
        call(bw.open("sea.nc", "t"))
    assert_close(call(bw.open("sea.nc", "t").isel(x=slice(1, 49))), truth("nemo-t", "t"))


@pytest.mark.parametrize("call", CALLS)
def test_what_may_be_a_vector_needs_a_word(call):
    for field in arctic("mom", "u"), arctic("mom").drop_attrs(deep=False):
        with pytest.raises(bw.BadInput, match='give fold="vector"'):
            call(field)
    assert_close(call(arctic("mom", "u"), fold="vector"), truth("mom", "u"))
    assert_close(call(field, fold="scalar"), truth("mom", "t"))


@pytest.mark.parametrize("call", [by_map_overlap, by_swap_ghosts])
def test_a_fold_that_cannot_be_followed_can_be_an_edge(call):
    field = arctic("mom").isel(y=slice(None, None, -1))
    with pytest.raises(bw.BadInput, match='from south to north.*fold="edge"'):
        call(field)
    assert_close(call(field, fold="edge"), call(field.reset_coords(drop=True)))


@pytest.mark.parametrize("kind", ["nemo-t", "mom"])
@pytest.mark.parametrize("call, words", [(by_map_overlap, ["vector", "vector", "scalar"]),
                                         (by_apply, {"u": "vector", "v": "vector"})])
def test_staggered_fields_have_their_own_twins(call, words, kind):
    fields = [arctic(kind, name) for name in "uvt"]
    assert_close(call(*fields, fold=words), truth(kind, "uvt"))
    with pytest.raises(bw.BadInput, match="also change the sign of field 3"):
        call(*fields, fold="vector")


def test_a_field_without_rows_goes_on_too():
    assert_close(by_map_overlap(arctic("mom"), xr.DataArray([1., 1], dims="time")), truth("mom", "t") + 8)


@pytest.mark.parametrize("call", CALLS)
def test_a_word_on_the_fold_needs_what_could_show_one(call):
    with pytest.raises(bw.BadInput, match="assign those as coordinates"):
        call(arctic("mom").reset_coords(drop=True), fold="scalar")


def test_a_job_has_the_fold_of_a_variable_that_its_callback_reads():
    field = arctic("mom")
    job = bw.Job(field.shape, blocks=(1, 2, 2), ghost=(0, DEPTH, DEPTH), periodic=(False, False, True))
    job.load(lambda block: block.read(field))
    job.swap_ghosts(fold="scalar")
    job.write_field("out.zarr", result=lambda tile, block: stencil(tile)[block.interior])
    job.run(machines=2, processes=1)
    assert_close(bw.open("out.zarr", "result").values, truth("mom", "t"))


def test_a_job_on_a_c_grid_must_say_where_each_array_lies():
    u, v = arctic("mom", "u"), arctic("mom", "v")
    job = bw.Job.like(u, ghost={"y": DEPTH, "x": DEPTH}, **AROUND)
    job.load(lambda block: dict(u=block.read(u), v=block.read(v)))
    for declare in lambda: job.swap_ghosts("u", "v", fold="vector"), lambda: job.label("v", above=0):
        with pytest.raises(bw.BadInput, match="lie on different points"):
            declare()
    for field in u, v:
        job.swap_ghosts(field.name, fold="vector", like=field)
    job.write_field("out.zarr", result=lambda state, block: stencil(state["u"], state["v"])[block.interior])
    job.run()
    assert_close(bw.open("out.zarr", "result").values, truth("mom", "uv"))


@pytest.mark.parametrize("holder", ["dict", "attribute", "file"])
def test_so_it_must_wherever_its_callback_keeps_them(holder):
    u, v = arctic("mom", "u"), arctic("mom", "v")
    v.to_netcdf("v.nc")
    held = {"dict": dict(v=v), "attribute": collections.UserDict(v=v), "file": bw.open("v.nc")}[holder]
    job = bw.Job.like(u, ghost={"y": DEPTH, "x": DEPTH}, **AROUND)
    job.load(lambda block: dict(u=block.read(u), v=block.read(held["v"])))
    with pytest.raises(bw.BadInput, match="lie on different points"):
        job.swap_ghosts("u", "v", fold="vector")


@pytest.mark.parametrize("opened", [bw.open, xr.load_dataset])
def test_members_are_refused_only_as_an_axis_of_the_grid(opened):
    sst = xr.DataArray(np.ones((12, 16)), {"lat": np.arange(12.), "lon": np.arange(16.)})
    xr.Dataset(dict(sst=sst, forecast=sst.expand_dims(member=3))).to_netcdf("sea.nc")
    held = dict(sea=opened("sea.nc"))
    job = bw.Job.like(sst, blocks={"lat": 2}, processes=1)
    job.load(lambda block: block.read(held["sea"]["sst"]))
    regions, peaks = job.label(lambda cells: cells, above=0), job.persistence(lambda cells: cells)
    result = job.run()
    assert (result.get(regions).cells.tolist(), len(result.get(peaks))) == ([sst.size], 1)
    for job in bw.Job.like(held["sea"]["forecast"]), bw.Job(cells=(3, 12, 16), blocks=(1, 2, 1)):
        job.load(lambda block: block.read(held["sea"]["forecast"]))
        with pytest.raises(bw.BadInput, match="member counts separate fields"):
            job.label(lambda cells: cells, above=0)


@pytest.mark.parametrize("names", [dict(y="yq"), dict(x="xq"), dict(y="yq", x="xq")], ids=str)
def test_an_array_whose_points_nothing_places_does_not_get_the_fold_of_another(names):
    t, v = arctic("mom")[0], arctic("mom", "v")[0].rename(names)
    bare = v.reset_coords(drop=True)
    job = bw.Job.like(t, ghost=DEPTH, periodic="x")
    job.load(lambda block: dict(t=block.read(t), v=block.read(bare)))
    for like in None, bare:
        with pytest.raises(bw.BadInput, match="nothing tells where the points"):
            job.swap_ghosts("v", fold="vector", like=like)
    for like in "v", v.values, v.to_dataset(), v.expand_dims(time=3):
        with pytest.raises(bw.BadInput, match="`like` must be a variable"):
            job.swap_ghosts("v", fold="vector", like=like)
    with pytest.raises(bw.BadInput, match="nothing tells where the points"):
        job.label(bare, above=0)
    for like in t, t.reset_coords(drop=True):
        job.swap_ghosts("t", fold="scalar", like=like)


def test_nor_does_one_that_label_is_given_by_its_name():
    t, u = arctic("mom")[0], arctic("mom", "u")[0].rename(x="xq").reset_coords(drop=True)
    job = bw.Job.like(t, ghost=1, periodic="x")
    job.load(lambda block: dict(t=block.read(t), u=block.read(u)))
    for like, message in (None, "nothing tells where.*like=t"), (u, "nothing tells where"), ("t", "must be a variable"):
        with pytest.raises(bw.BadInput, match=message):
            job.label("u", above=0, **{} if like is None else dict(like=like))
    with pytest.raises(bw.BadInput, match="leave `like` out"):
        job.label(u, above=0, like=t)


def test_each_array_of_a_state_is_labelled_on_the_points_that_like_names():
    fields = {name: arctic("mom", name)[0] for name in "tuv"}
    cells = np.zeros((ROWS, COLUMNS))
    cells[-2:] = np.random.default_rng(0).random((2, COLUMNS)) < .4
    job = bw.Job.like(fields["t"], **AROUND)
    job.load(lambda block: {name: 0 * block.read(one) + cells[block.bounds] for name, one in fields.items()})
    answers = {name: job.label(name, above=0, like=one) for name, one in fields.items()}
    result = job.run()
    for name, one in fields.items():
        assert result.get(answers[name]).equals(bw.label(one.copy(data=cells), above=0, **AROUND))
    assert len({tuple(result.get(one).cells) for one in answers.values()}) == 3


def test_a_state_that_is_as_it_was_loaded_lies_on_the_points_of_its_variable():
    t, u = arctic("mom")[0], arctic("mom", "u")[0].rename(x="xq").reset_coords(drop=True)
    (job := bw.Job.like(t, periodic="x")).load(u)
    with pytest.raises(bw.BadInput, match="nothing tells where"):
        job.label(above=0)
    (job := bw.Job.like(u, periodic="xq", processes=1)).load(t)
    regions = job.label(above=3)
    assert job.run().get(regions).cells.tolist() == bw.label(t, above=3, **AROUND).cells.tolist()


def test_the_coordinates_of_a_block_go_on_too():
    def slope(sea):
        return (sea.t * sea.lat).differentiate("y")

    sea, wider = (arctic("mom", margin=n).assign_coords(y=np.arange(-n, ROWS + n) / 2).to_dataset() for n in (0, 1))
    assert_close(bw.apply(slope, sea, depth={"y": 1}, **AROUND)[:, 1:], slope(wider)[:, 2:-1, 1:-1])


def test_of_two_pairs_of_maps_the_named_one_counts():
    u = arctic("mom", "u")
    field = arctic("mom").assign_coords(alon=u.lon.variable, alat=u.lat.variable)
    with pytest.raises(bw.BadInput, match="alon and lon give the north fold different places"):
        bw.label(field, above=0, **AROUND)
    field.encoding["coordinates"] = "lon lat"
    assert_close(by_apply(field), truth("mom", "t"))


@pytest.mark.parametrize("neighbors", ["all", "faces"])
def test_several_arrays_are_swapped_in_windows(neighbors):
    field, wider = arctic("pop"), arctic("pop", margin=1).values
    job = bw.Job.like(field, ghost={"y": 1, "x": 1}, windows=bw.Windows("time"),
                      **AROUND | dict(blocks={"time": 2, "y": 2, "x": 3}))
    job.load(dict)
    with job.each_window():
        job.read(lambda state, block: {"a": block.read(field), "b": block.read(field)})
        with pytest.raises(bw.BadInput, match="array 1 of swap_ghosts"):
            job.swap_ghosts("a", "b")
        job.swap_ghosts("a", "b", neighbors=neighbors, fold={"a": "scalar", "b": "vector"})

        @job.each
        def check(state, block):
            time, rows, columns = block.bounds
            meant = wider[time, rows.stop + 1, columns.start:columns.stop + 2].copy()
            meant[:, [0, -1]] *= neighbors == "all"
            assert_close([state["a"][:, -1], state["b"][:, -1]], [meant, -meant if rows.stop == ROWS else meant])

    job.run()


@pytest.mark.parametrize("kind", ["nemo-t", "mom"])
def test_a_region_across_the_fold_is_one_however_it_is_given(kind):
    field = arctic(kind)[0]
    patch = field.copy(data=((abs(field.lon) < 50) & (abs(field.lat - 78) < 7)).astype(float))
    places = np.unique(np.round([one.values[patch > 0] for one in (patch.lon, patch.lat)], 6), axis=1)
    patch.to_netcdf("sea.nc")
    job = bw.Job.like(patch, **AROUND | dict(blocks={"y": 2, "x": 48}))
    job.load(patch)
    regions = job.label(above=0)
    for table in job.run().get(regions), bw.label(bw.open("sea.nc", "t"), above=0, **AROUND):
        assert table.cells.tolist() == [places.shape[1]]
    assert len(bw.label(patch, above=0, fold="edge", **AROUND)) == 2
    for dims in ("y", "x", "time"), ("x", "time", "y"):
        turned = patch.expand_dims(time=2).transpose(*dims)
        assert bw.label(turned, above=0, track="time", **AROUND).cells.tolist() == [places.shape[1]] * 2
        assert bw.label(turned, above=0, **AROUND).cells.tolist() == [2 * places.shape[1]]


def test_cells_of_a_map_connect_across_it_through_corners_too():
    field = xr.zeros_like(arctic("mom"))
    field[:, -1, [9, COLUMNS - 11]] = 1
    for connectivity, cells in (1, [1] * 4), (2, [2] * 2):
        assert bw.label(field, above=0, connectivity=connectivity, track="time", **AROUND).cells.tolist() == cells
    with pytest.raises(bw.BadInput, match="third dimension"):
        bw.label(field, above=0, connectivity=2, **AROUND)


def test_a_merge_tree_says_that_it_cannot_follow_the_fold():
    field = arctic("mom")[0]
    with pytest.raises(bw.BadInput, match='fold="edge"'):
        bw.persistence(field, **AROUND)
    assert bw.persistence(field, fold="edge", **AROUND).equals(bw.persistence(field.reset_coords(drop=True), **AROUND))


def box_across_the_seam():
    lon, lat = np.meshgrid(np.arange(0., 360, 3), np.arange(0., 36, 3))
    globe = xr.DataArray(np.ones(lon.shape), {"lon": (("y", "x"), lon, EAST), "lat": (("y", "x"), lat, NORTH)},
                         ("y", "x"))
    return globe.where((globe.lon < 30) | (globe.lon >= 330), drop=True)


def test_a_box_that_was_cut_by_its_maps_is_joined_at_the_seam_and_not_at_the_hole():
    box = box_across_the_seam()
    box[:, 2:8] = box[:, 12:18] = 0
    assert bw.label(box, above=0, processes=1).cells.tolist() == [48, 24, 24]
    east = bw.map_overlap(lambda lon: np.roll(lon, -1, 1), box.lon, depth={"x": 1}, output="out.zarr", processes=1)
    assert_close(east, ((box.lon + 3) % 360).where(box.lon != 27))
    with pytest.raises(bw.BadInput, match=r"hole before its cell 10.*roll\(x=-10"):
        bw.apply(abs, box, depth=1)


@pytest.mark.parametrize("count", [2, 3, 5, 7])
def test_the_jump_of_one_of_a_few_drifters_is_no_hole(count):
    lon, lat = np.meshgrid(np.arange(40.), np.arange(count * 1.))
    lon[:, 30:] += 20
    dims = "trajectory", "obs"
    for regions in 2, 1:
        field = xr.DataArray(np.isfinite(lon), {"lon": (dims, lon, EAST), "lat": (dims, lat, NORTH)}, dims)
        assert len(bw.label(field, processes=1)) == regions
        lon[1:, 20:] = np.nan


def test_the_jump_of_one_drifter_is_no_hole():
    lon, lat = np.meshgrid(np.arange(40.), np.arange(64.))
    lon[32, 30:] += 20
    lon[np.setdiff1d(range(64), [3, 32, 41]), 20:] = np.nan
    dims = "trajectory", "obs"
    field = xr.DataArray(np.isfinite(lon), {"lon": (dims, lon, EAST), "lat": (dims, lat, NORTH)}, dims)
    assert len(bw.label(field, processes=1)) == 1
    field.lon[[3, 41], 30:] += 20
    assert len(bw.label(field, processes=1)) == 4
