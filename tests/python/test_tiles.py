"""An analyst's own job on a grid of tiles. The reference's joins say which cells are neighbors."""

import contextlib
import operator

import numpy as np
import pytest
from pools import start_pool
from scipy import sparse
from tile_oceans import Mosaic, census_tiles, reference_ocean, write

import blockwork as bw

bw.may_differ(__name__, "harness", "pools", "tile_oceans")  # pytest has rewritten their assertions.

MOSAICS = [("cube", 9, (1, 1), 0), ("healpix", 32, (4, 4), 0.15), ("llc", 24, (2, 3), 0.1)]
TWO = bw.Tiles(2, [(0, "east", 1, "south", True)])


@pytest.fixture(params=MOSAICS, ids=lambda mosaic: mosaic[0])
def globe(request, tmp_path):
    """Its model, the number of each cell, and those of its neighbors to the west, east, south and north, or -1."""
    grid, size, cuts, absent = request.param
    path = Mosaic(grid, size, cuts, turned=True, absent=absent).write(tmp_path / "ocean.nc")
    model, reference = bw.ModelGrid(path), reference_ocean([path])[0].grid
    numbers = np.arange(np.prod(model.shape[2:]), dtype=float).reshape(model.shape[2:])
    sides = census_tiles.WEST, census_tiles.EAST, census_tiles.SOUTH, census_tiles.NORTH
    return model, numbers, [np.nan_to_num(reference.shifted(numbers, side, [numbers] * 4), nan=-1) for side in sides]


def run(job, answer):
    return job.run(processes=2).get(answer)


@pytest.mark.parametrize("neighbors", ["faces", "all"])
def test_ghosts_are_the_neighbors_across_joins(globe, neighbors):
    model, numbers, expected = globe
    levels = np.array([0, 0.5])[:, None, None]
    job = bw.Job(cells=(2, *numbers.shape), blocks=(2, 2 * model.tiles.count, 3), ghost=(0, 2, 2), tiles=model.tiles)
    job.load(lambda block: np.pad((numbers + levels)[block.bounds], [(0,), (2,), (2,)], constant_values=-1))
    job.swap_ghosts(neighbors=neighbors)
    found = np.zeros((4, 2, *numbers.shape))
    for bounds, cells in run(job, job.merge(lambda cells, block: [(block.bounds, cells)], operator.add)):
        found[:, *bounds] = cells[:, 2:-2, 1:-3], cells[:, 2:-2, 3:-1], cells[:, 1:-3, 2:-2], cells[:, 3:-1, 2:-2]
        # Each ghost of the second layer is a neighbor of the one before it.
        for first, second in (cells[0, 1, 2:-2], cells[0, 0, 2:-2]), (cells[0, 2:-2, -2], cells[0, 2:-2, -1]):
            around = np.reshape(expected, (4, -1))[:, first.astype(int)]
            assert np.where(first < 0, second < 0, (around == np.floor(second)).any(axis=0)).all()
    expected = np.array(expected)[:, None]
    assert np.array_equal(found, np.where(expected < 0, -1, expected + levels))


def test_links_reach_the_blocks_across_joins(globe):
    model, numbers, beside = globe
    grid = bw.Grid(cells=numbers.shape, blocks=(3 * model.tiles.count, 2), tiles=model.tiles)
    links = grid.adjacent("faces")
    for block, targets in enumerate(links._targets()):
        cells = {int(cell) for side in beside for cell in side[grid.bounds(block)].flat if cell >= 0}
        assert set(targets) == {grid.owner(divmod(cell, numbers.shape[1])) for cell in cells} - {block}


@pytest.mark.parametrize("blocks", [(1, 1, 1), (3, 2, 3)])
def test_regions_cross_joins(globe, blocks):
    model, numbers, beside = globe
    field = np.random.default_rng(0).random((3, *numbers.shape))
    cells = np.arange(field.size).reshape(field.shape)
    pairs = np.hstack([[cells[1:].ravel(), cells[:-1].ravel()]] + [
        [cells[:, side >= 0].ravel(), cells.reshape(3, -1)[:, side[side >= 0].astype(int)].ravel()] for side in beside])
    pairs = pairs[:, (field.ravel()[pairs] > 0.65).all(axis=0)]
    graph = sparse.coo_matrix((np.ones(pairs.shape[1]), tuple(pairs)), shape=(field.size,) * 2)
    names = sparse.csgraph.connected_components(graph, directed=False)[1][field.ravel() > 0.65]
    _, first, sizes = np.unique(names, return_index=True, return_counts=True)

    job = bw.Job(cells=field.shape, blocks=np.multiply(blocks, (1, model.tiles.count, 1)), tiles=model.tiles)
    job.load(field)
    regions = run(job, job.label(above=0.65))
    assert dict(zip(regions.id, regions.cells)) == dict(zip(cells[field > 0.65][first], sizes))


@pytest.mark.parametrize("layout", ["shrunk", "netcdf"])
def test_the_velocities_of_a_model_go_on_across_joins(tmp_path, layout):
    model = bw.ModelGrid(write(tmp_path, "llc", 30, layout))
    grid = bw.Grid(cells=model.shape, blocks=(1, 1, 26, 2), ghost=(0, 0, 1, 1), tiles=model.tiles)
    whole = np.array(model.velocities())
    assert len(model.tiles.joins) == 24 and np.isfinite(whole).mean() > 0.3

    job = bw.Job(cells=grid.cells, blocks=grid.blocks, ghost=grid.ghost, tiles=model.tiles)
    job.load(lambda block: np.pad(whole[0][block.bounds], [(0,), (0,), (1,), (1,)], constant_values=np.nan))
    job.swap_ghosts()
    for bounds, swapped in run(job, job.merge(lambda cells, block: [(block.bounds, cells)], operator.add)):
        np.testing.assert_array_equal(model.velocities(bounds, ghost=1)[0], swapped)


@pytest.mark.parametrize("how", [dict(windows=bw.Windows(0, 2)), {}])
def test_tracks_cross_joins(how):
    field = np.zeros((4, 2, 10, 10))
    field[:2, 0, 0, -1] = field[1:, 1, 0, -1] = 1
    job = bw.Job(cells=(4, 20, 10), blocks=(4, 4, 2), tiles=TWO, **how)
    job.load(lambda block: None)
    with job.each_window() if how else contextlib.nullcontext():
        regions = job.label(field.reshape(4, 20, 10), above=0.5, track=0)
    regions = run(job, regions)
    assert list(regions.cells) == [1, 2, 1, 1] and regions.track.nunique() == 1


def test_on_a_pool(jobs, monkeypatch):
    monkeypatch.chdir(jobs.folder)

    def jets(**options):
        model = bw.ModelGrid(files)
        job = bw.Job(cells=model.shape, ghost=(0, 0, 1, 1), tiles=model.tiles)
        job.self_contained()
        job.load(lambda block: np.hypot(*model.velocities(block.bounds, ghost=1)), rereadable=model.paths)
        regions = job.label(above=0.1)
        return job.run(**options).get(regions)

    files = write(jobs.folder / "case", "llc", 30, "shrunk")
    expected = jets(processes=1), bw.census(files, processes=1)
    with bw.connect(start_pool(jobs, 2).dir):
        assert len(expected[0]) and jets().equals(expected[0]) and bw.census(files).equals(expected[1])


def loaded(**options):
    job = bw.Job(cells=(20, 10), tiles=TWO, **options)
    job.load(np.zeros((20, 10)))
    return job


@pytest.mark.parametrize("attempt, reason", [
    (lambda: loaded().label(above=0, connectivity=2), "connectivity"),
    (lambda: loaded().persistence(None), "tiles"),
    (lambda: loaded().grid.neighbors(0), "tiles"),
    (lambda: loaded(blocks=(3, 1)), "would lie in two tiles"),
    (lambda: loaded(periodic=(False, True)), "neither be periodic"),
    (lambda: bw.Grid(cells=(21, 10), tiles=TWO), "tiles"),
    (lambda: bw.Grid(cells=(20, 12), tiles=TWO), "length"),
    (lambda: bw.Grid(cells=(20, 10), tiles=bw.Tiles(2, [(0, "east", 2, "west", False)])), "tile"),
    (lambda: bw.Grid(cells=(20, 10), tiles=bw.Tiles(2, [(0, "left", 1, "west", False)])), "a join is"),
    (lambda: bw.Grid(cells=(20, 10), tiles=bw.Tiles(2, [*TWO.joins, (0, "east", 1, "west", False)])), "join")])
def test_what_cannot_cross_a_join_is_refused(attempt, reason):
    with pytest.raises(bw.BadInput, match=reason):
        attempt()
