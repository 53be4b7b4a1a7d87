"""Random lazy expressions, groupings and counts of blocks, against plain xarray. Any refusal is a failure.

XARRAY_SEEDS=1000:4000 runs other seeds.
"""

import operator
import os

import numpy as np
import pytest
import xarray as xr
from changing_input import in_a_folder_of_its_own  # noqa: F401
from random_expressions import opened_ocean, pick, random_expression, random_grouping

import blockwork as bw
from blockwork._reading import _versions

pytestmark = pytest.mark.filterwarnings("ignore")

SEEDS = range(*map(int, os.environ.get("XARRAY_SEEDS", "0:24").split(":")))


def random_blocks(random, field):
    return {dim: int(random.integers(1, min(length, 3) + 1)) for dim, length in field.sizes.items()}


def check_compute(field, monkeypatch):
    data = xr.Dataset({"sst": field, "top": field.max(field.dims[0])})
    xr.testing.assert_allclose(bw.compute(data, processes=1), expected := data.compute(), rtol=1e-12)
    with monkeypatch.context() as patch:
        patch.setitem(_versions.TESTED, "dask", ((0, 0), (0, 0)))  # which turns translation off
        xr.testing.assert_allclose(bw.compute(data, processes=1), expected, rtol=1e-12)


def check_reduce(random, field):
    dims = field.dims[-2:]
    basin = dims, np.arange(np.prod(field.shape[-2:])).reshape(field.shape[-2:]) % 3
    data = pick(random, [field.assign_coords(basin=basin), xr.Dataset({"sst": field, "basin": basin})])
    by, how = random_grouping(random, data), pick(random, ["sum", "mean", "std", "min", "max", "count", "median"])
    dim = pick(random, field.dims) if by() is None else None
    result = bw.reduce(data, how, dim, by=by(), blocks=pick(random, [None, random_blocks(random, field)]), processes=2)
    with xr.set_options(use_flox=False):
        expected = getattr(data.compute() if by() is None else data.compute().groupby(by()), how)(dim)
    if isinstance(data, xr.Dataset):
        assert set(result.data_vars) == set(expected.data_vars)
    xr.testing.assert_allclose(result, expected, check_dim_order=False)


def check_apply(random, field):
    how, combine = pick(random, [("sum", operator.add), ("max", np.maximum), ("min", "nanmin"), ("sum", "nansum")])
    dim = pick(random, field.dims)
    field = field.assign_coords(kind=(dim, random.integers(0, 4, field.sizes[dim])))

    def grouped(block):
        return getattr(block.groupby("kind"), how)(skipna=isinstance(combine, str))

    with xr.set_options(use_flox=False):
        result = bw.apply(grouped, field, combine=combine, blocks=random_blocks(random, field), processes=2)
        xr.testing.assert_allclose(result, grouped(field.compute()))


@pytest.mark.parametrize("seed", SEEDS)
def test_a_call_gives_the_answer_of_xarray(seed, tmp_path, monkeypatch):
    random = np.random.default_rng(seed)
    field = random_expression(random, opened_ocean(random, tmp_path))
    check_compute(field, monkeypatch)
    check_reduce(random, field)
    check_apply(random, field)
