"""bw.persistence against a serial sweep, and against GUDHI's cubical complex."""

import sys
from pathlib import Path

import blockwork as bw
import gudhi
import numpy as np
import pandas as pd
import pytest
import xarray as xr

SMALL = {"machines": 1, "processes": 2}


@pytest.fixture(autouse=True)
def job_directories_in_scratch(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def serial_pairs(values, of="maxima", min_persistence=0, periodic=()):
    """The definition, cell by cell, with Python's exact numbers."""
    flat = values.ravel().tolist()
    sign = -1 if of == "maxima" else 1
    order = sorted((i for i, value in enumerate(flat) if value == value), key=lambda i: (sign * flat[i], i))
    age = {cell: place for place, cell in enumerate(order)}
    index = np.arange(values.size).reshape(values.shape)
    neighbors = []
    for axis in range(values.ndim):
        for shift in 1, -1:
            shifted = np.roll(index, shift, axis)
            if axis not in periodic:
                np.moveaxis(shifted, axis, 0)[min(shift, 0)] = -1
            neighbors.append(shifted.ravel().tolist())
    root, rows = {}, []

    def find(cell):
        while root[cell] != cell:
            root[cell] = root[root[cell]]
            cell = root[cell]
        return cell

    for cell in order:
        roots = sorted({find(others[cell]) for others in neighbors if others[cell] in root}, key=age.get)
        root[cell] = roots[0] if roots else cell
        for dying in roots[1:]:
            root[dying] = roots[0]
            if abs(flat[dying] - flat[cell]) > min_persistence:
                rows.append((dying, flat[dying], flat[cell], cell, roots[0]))
    rows += [(cell, flat[cell], sign * np.inf, -1, -1) for cell in order if root[cell] == cell]
    types = {"id": "i8", "birth": "f8", "death": "f8", "saddle": "i8", "parent": "i8"}
    return pd.DataFrame(sorted(rows), columns=list(types)).astype(types)


def check(values, blocks=None, periodic=(), options=SMALL, **how):
    dims = list("abcd"[:values.ndim])
    found = bw.persistence(xr.DataArray(values, dims=dims), periodic=[dims[axis] for axis in periodic],
                           blocks=blocks and dict(zip(dims, blocks)), **how, **options)
    pd.testing.assert_frame_equal(found, serial_pairs(values, periodic=periodic, **how), check_exact=True)
    return found


@pytest.mark.parametrize("seed", range(40))
def test_random_shapes_types_blocks_and_seams(seed):
    random = np.random.default_rng(seed)
    axes = 1 + seed % 4
    shape = random.integers(1, [3000, 90, 24, 11][axes - 1], axes)
    values = random.normal(size=shape)
    for axis in range(axes):
        values = values.cumsum(axis) if random.random() < 0.4 else values
    values = (values * random.choice([2, 30])).astype(random.choice(["f4", "f8", "i1", "u2", "i8"]))
    if values.dtype.kind == "f":
        values = np.where(random.random(shape) < random.choice([0, 0.1, 0.4]), np.nan, values.round(seed % 3))
    check(values, [int(random.integers(1, min(length, 12) + 1)) for length in shape],
          [axis for axis in range(axes) if random.random() < 0.5], of=random.choice(["maxima", "minima"]).item(),
          min_persistence=random.choice([0, 0, 1.0]).item())


def winding_ridge(side):
    """One corridor that goes back and forth through every block, with noise on it."""
    values = np.random.default_rng(1).normal(size=(side, side))
    values[1::4, :-1] = values[3::4, 1:] = np.nan
    return values


WORST_CASES = {
    "one winding region": winding_ridge(64),
    "a checkerboard": np.indices((40, 40)).sum(0) % 2,
    "a checkerboard of islands": np.where(np.indices((40, 40)).sum(0) % 2, 1.0, np.nan),
    "one plateau": np.zeros((40, 40)),
    "nothing at all": np.full((40, 40), np.nan),
    "a growing wave": (np.arange(1600) * np.cos(np.arange(1600) * np.pi)).reshape(1, -1).repeat(8, 0),
    "both zeros, and infinities": np.random.default_rng(2).choice([0.0, -0.0, np.inf, -np.inf, 5e-324, -1], (40, 40)),
    "integers that a double cannot tell apart": 2**62 + np.random.default_rng(3).integers(-9, 9, (40, 40)),
    "the largest integers": ~np.random.default_rng(4).integers(0, 9, (40, 40), "u8"),
}


@pytest.mark.parametrize("of", ["maxima", "minima"])
@pytest.mark.parametrize("case", WORST_CASES)
def test_the_worst_cases(case, of):
    check(WORST_CASES[case], (8, 8), of=of)


@pytest.mark.parametrize("shape", [(100_000,), (300, 401), (50, 45, 61), (20, 21, 22, 23)])
def test_a_block_of_several_tiles(shape):
    values = np.random.default_rng(5).normal(size=shape).round(2)
    check(values, (1,) * len(shape), periodic=[0])


def test_65536_blocks():
    check(np.random.default_rng(6).normal(size=(256, 512)).astype("f4"), (256, 256), periodic=[1])


@pytest.mark.parametrize("fault", ["m1@1", "m0@2", "m2@3", "m0@4", "m1@5"])
@pytest.mark.parametrize("commit", ["auto", "every"])
def test_through_a_death_in_each_round(fault, commit):
    check(np.random.default_rng(7).normal(size=(20, 24, 28)), (4, 4, 4),
          options={"machines": 3, "processes": 1, "kill": fault, "commit": commit})


def test_under_a_memory_limit(jobs, script):
    field = xr.DataArray(np.random.default_rng(10).standard_normal((256, 256, 256), "f4"), name="h")
    field.to_netcdf("h.nc")
    job = jobs.spawn([sys.executable, script("""
        import blockwork as bw, xarray as xr
        field = xr.open_dataarray("h.nc")
        bw.persistence(field, min_persistence=3, blocks=dict.fromkeys(field.dims, 8)).to_pickle("pairs")
        """), "--processes", "2", "--memory", "260M"], Path.cwd())
    assert job.wait() == 0 and "went through the disk" in job.stderr, job.stderr
    pd.testing.assert_frame_equal(pd.read_pickle("pairs"), bw.persistence(field, min_persistence=3, **SMALL))


def test_the_diagram_is_that_of_gudhi():
    values = np.random.default_rng(8).normal(size=(30, 31, 32))
    complex_ = gudhi.CubicalComplex(vertices=values)
    complex_.compute_persistence()
    found = bw.persistence(xr.DataArray(values), of="minima", blocks={"dim_0": 3, "dim_2": 5}, **SMALL)
    assert sorted(zip(found.birth, found.death)) == sorted(map(tuple, complex_.persistence_intervals_in_dimension(0)))


def test_as_a_step_after_the_analysts_own(tmp_path):
    field = xr.DataArray(np.random.default_rng(9).normal(size=(40, 50)), dims=["y", "x"], name="h")
    field.to_netcdf(tmp_path / "h.nc", encoding={"h": {"zlib": True, "chunksizes": (7, 9)}})
    stored = xr.open_dataarray(tmp_path / "h.nc")
    job = bw.Job.like(stored, blocks={"y": 3, "x": 2}, **SMALL)
    job.load(lambda block: {"squared": field.values[block.bounds] ** 2})
    of_state, of_file = job.persistence("squared"), job.persistence(stored, of="minima")
    result = job.run()
    pd.testing.assert_frame_equal(result.get(of_state), serial_pairs(field.values ** 2))
    pd.testing.assert_frame_equal(result.get(of_file), serial_pairs(field.values, "minima"))


@pytest.mark.parametrize("mistake, says", [
    ({"of": "peaks"}, "maxima"), ({"min_persistence": -1}, "0 or more"), ({"min_persistence": "big"}, "a number"),
    ({"periodic": "lon"}, "no dimension")])
def test_a_mistake_is_refused(mistake, says):
    with pytest.raises(bw.BadInput, match=says):
        bw.persistence(xr.DataArray(np.zeros((4, 4))), **mistake)
