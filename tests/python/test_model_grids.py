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
    ocean = census_grids.Ocean(census_grids.parse([path, "--components=grid", "-o", "unused"]))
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


DATA = ROOT.parent / "shared/data"


def assert_has_the_references_velocities(paths, **options):
    words = [f"--{name.replace('_', '-')}" + f"={value}" * (value is not True) for name, value in options.items()]
    ocean = census_grids.Ocean(census_grids.parse([*map(str, paths), *words, "-o", "unused"]))
    with np.errstate(all="ignore"):
        expected = np.moveaxis(list(ocean.snapshots()), 1, 0)
    model = bw.ModelGrid(paths, **options)
    assert (model.stagger, model.components, model.shape) == (ocean.stagger, ocean.components, expected.shape[1:])
    assert model.periodic == ocean.grid.periodic and np.isfinite(expected).any()
    np.testing.assert_array_equal(model.depth, ocean.grid.depth)
    np.testing.assert_array_equal(model.velocities(), expected)
    x, y = (ocean.grid.x, ocean.grid.y) if model.curvilinear else np.meshgrid(ocean.grid.x, ocean.grid.y)
    np.testing.assert_allclose(np.nan_to_num(model.coordinates()), (x, y), atol=1e-11)

    beyond = {"mode": "wrap"} if model.periodic else {"constant_values": np.nan}
    padded = np.pad(expected, [(0, 0)] * 4 + [(2, 2)], **beyond)
    padded = np.pad(padded, [(0, 0)] * 3 + [(2, 2), (0, 0)], constant_values=np.nan)
    first, last = slice(0, 1), slice(-1, None)
    np.testing.assert_array_equal(model.velocities([last, last, slice(0, 3), slice(-4, None)], ghost=2),
                                  padded[:, last, last, :7, -8:])
    np.testing.assert_array_equal(model.velocities([first, first, slice(-3, None), slice(0, 4)], ghost=2),
                                  padded[:, first, first, -7:, :8])


@pytest.mark.parametrize("shape", ["mirrored", "arctic", "ring2"])
@pytest.mark.parametrize("layout", grid_fields.LAYOUTS)
def test_a_models_files_give_the_references_velocities(tmp_path, layout, shape):
    assert_has_the_references_velocities(
        grid_fields.write(tmp_path / "case", grid_fields.GRIDS[shape], layout, grid_fields.vortices),
        **{"components": "grid"} if shape == "mirrored" and layout != "eastward" else {})


@pytest.mark.parametrize("options", [{}, {"zero_is_land": True}, {"mask": "sea"},
                                     {"mask": "shelf", "components": "grid"}])
def test_the_options_on_a_falling_periodic_axis(tmp_path, options):
    random = np.random.default_rng(1)
    with netCDF4.Dataset(path := tmp_path / "plain.nc", "w") as file:
        for axis, values, units in (("depth", [1, 2], "m"), ("y", np.arange(40, 0, -5), "degrees_north"),
                                    ("x", np.arange(0, 360, 30), "degrees_east")):
            grid_fields.put(file, axis, [axis], np.array(values), units=units)
        for name in "u", "v", "shelf":
            grid_fields.put(file, name, ["depth", "y", "x"], random.integers(0, 3, (2, 8, 12)), "f4", units="cm/s")
        grid_fields.put(file, "sea", ["y", "x"], random.integers(0, 3, (8, 12)))
    assert_has_the_references_velocities([path], **options)


@pytest.mark.parametrize("pattern, options", [
    ("nrt_*.nc", dict(u="ugos", v="vgos")), ("models/nemo-gyre/*.nc", dict(mask="tmask")),
    ("models/pop-gx1/*.nc", dict(u="urot", v="vrot", components="east")),
    ("models/mitgcm-curvilinear/*.nc", dict(u="V", v="U")), ("models/mitgcm-latlon/*.nc", {})])
def test_so_do_those_of_real_models(pattern, options):
    paths = sorted(DATA.glob(pattern)) or pytest.skip("the real data is absent")
    assert_has_the_references_velocities(paths, **options)


def test_blocks_read_a_models_velocities_through_a_death(tmp_path):
    model = bw.ModelGrid(grid_fields.write(tmp_path / "case", grid_fields.GRIDS["ring1"], "nemo", grid_fields.vortices))

    def greatest_vorticity(bounds, lower):
        east, north = model.velocities(bounds, ghost=1)
        corner = np.subtract(lower, 1)
        return np.nanmax(model.curvilinear.gradient(north, corner)[0] - model.curvilinear.gradient(east, corner)[1])

    job = bw.Job(cells=model.shape, blocks=(2, 1, 2, 3))
    job.load(lambda block: greatest_vorticity(block.bounds, block.lower), rereadable=model.paths)
    greatest = job.merge(lambda own: own, max)
    result = job.run(machines=3, processes=1, kill="m1@1", dir=tmp_path / "job")
    assert result.get(greatest) == greatest_vorticity(None, (0, 0)) > 0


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
