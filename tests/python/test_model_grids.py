"""The library's parts for model grids, in an analyst's own job and against the reference."""

import doctest
import sys

import netCDF4
import numpy as np
import pytest
from harness import ROOT

import blockwork as bw

sys.path.append(str(ROOT / "reference"))
import census_grids  # noqa: E402
import grid_fields  # noqa: E402


@pytest.mark.parametrize("shape", ["mirrored", "arctic", "ring2"])
@np.errstate(all="ignore")
def test_the_parts_have_the_references_bits(tmp_path, shape):
    (path,) = grid_fields.write(tmp_path / "case", grid_fields.GRIDS[shape], "mom6", grid_fields.vortices)
    ocean = census_grids.Ocean(census_grids.parse([path, "-o", "unused"]))
    east, north = next(ocean.snapshots())
    with netCDF4.Dataset(path) as file:
        grid = bw.CurvilinearGrid(file["geolon"][:], file["geolat"][:])
        u, v = file["uo"][0], file["vo"][0]
    assert (grid.shape, grid.periodic) == (east.shape[1:], shape == "ring2")

    u, v = (values[..., grid.columns] for values in bw.faces_to_cells(u, v, "after"))
    np.testing.assert_array_equal(grid.turn(u, v), (east, north))
    np.testing.assert_array_equal(grid.areas(), ocean.grid.area)
    np.testing.assert_allclose(grid.coordinates(), (ocean.grid.x, ocean.grid.y), atol=1e-12)
    with_ghosts = np.pad(east, ((0, 0), (0, 0), (1, 1)), mode="wrap")
    np.testing.assert_array_equal(np.array(grid.gradient(with_ghosts, (0, -1)))[..., 1:-1],
                                  ocean.grid.gradient(east))


def test_a_job_of_ones_own_finds_the_vorticity_through_a_death(tmp_path):
    """A solid rotation has the vorticity 2 sin(latitude) / R, of which the census leaves out half."""
    ring = grid_fields.GRIDS["ring0"]
    (path,) = grid_fields.write(tmp_path / "case", ring, "pop", grid_fields.solid)
    with netCDF4.Dataset(path) as file:
        grid = bw.CurvilinearGrid(file["ULONG"][:], file["ULAT"][:])
        u, v = (file[name][0, 0].filled() / 100 for name in ("UVEL", "VVEL"))
    job = bw.Job(cells=grid.shape, blocks=(3, 4), ghost=1, periodic=(False, True))

    def load(block):
        east, north = grid.turn(u[block.bounds], v[block.bounds], block.lower)
        return np.pad(np.stack([east, north], axis=-1), ((1, 1), (1, 1), (0, 0)), constant_values=np.nan)

    def worst_error(tile, block):
        dx, dy = grid.gradient(np.moveaxis(tile, -1, 0), np.subtract(block.lower, 1))
        expected = np.sin(np.radians(grid.coordinates(block.bounds)[1]))
        return np.nanmax(abs((dx[1] - dy[0])[1:-1, 1:-1] * grid_fields.R - expected))

    job.load(load)
    job.swap_ghosts()
    worst = job.merge(worst_error, max)
    assert job.run(machines=3, processes=1, kill="m1@1", dir=tmp_path / "job").get(worst) < 1e-3


def test_the_examples_in_the_docstrings():
    assert doctest.testmod(sys.modules[bw.CurvilinearGrid.__module__]) == (0, 5)


def test_mistakes_are_named():
    with pytest.raises(bw.BadInput, match="2-D"):
        bw.CurvilinearGrid([1, 2], [3, 4])
    with pytest.raises(bw.BadInput, match="'after'"):
        bw.faces_to_cells(np.ones((3, 3)), np.ones((3, 3)), "C")
    with pytest.raises(ValueError, match="same cells"):
        bw.CurvilinearGrid(*np.mgrid[:5, :5]).turn(np.ones((3, 3)), np.ones((3, 4)))
