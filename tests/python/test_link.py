"""bw.link against pandas, and the census's keywords that go with it."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from oceans import swirls
from random_fields import random_blocks, random_field, stored
from scipy import ndimage

import blockwork as bw

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")
OPTIONS = dict(machines=2, processes=2)


def expected_links(labels, along="time", gap=0, within=None):
    cells = labels.transpose(along, ...).fillna(-1).values.astype("i8")
    table = pd.DataFrame(np.empty((0, 4), "i8"), columns=["id", "next", "overlap", "gap"])
    for skipped in range(min(gap + 1, len(cells))):
        pairs = pd.DataFrame({"id": cells[:-skipped - 1].ravel(), "next": cells[skipped + 1:].ravel()})
        pairs = pairs[(pairs.id >= 0) & (pairs.next >= 0) & ~pairs.id.isin(table.id)]
        if within is not None:
            pairs = pairs[pairs.id.map(within) == pairs.next.map(within)]
        table = pd.concat([table, pairs.value_counts().reset_index(name="overlap").assign(gap=skipped)])
    return table.sort_values(["id", "next"], ignore_index=True)


def random_labels(random, like, along):
    """Regions of single positions or of several, or scattered numbers; with -1 or NaN between them."""
    inside = ndimage.uniform_filter(random.random(like.shape), 2) > random.choice([0.4, 0.55, 0.7])
    touching = ndimage.generate_binary_structure(like.ndim, 1)
    if random.random() < 0.6:
        np.moveaxis(touching, like.get_axis_num(along), 0)[[0, 2]] = False
    ids = ndimage.label(inside, touching)[0] if random.random() < 0.8 else random.integers(0, 40, like.shape) * inside
    dtype = random.choice(["i8", "i8", "i4", "f4", "f8"])
    return like.copy(data=np.where(ids > 0, ids.astype("i8") - 1 + (2 ** 62 if dtype == "i8" else 0),
                                   np.nan if dtype[0] == "f" else -1).astype(dtype))


@pytest.mark.parametrize("seed", range(12))
def test_random_shapes_types_blocks_and_files(tmp_path, seed):
    random = np.random.default_rng(seed)
    field = random_field(random, dtype="f4")
    along, gap = str(random.choice(field.dims)), int(random.choice([0, 1, 3, 50]))
    labels = random_labels(random, field, along)
    ids = random.permutation(np.unique(labels.values[labels.values >= 0]).astype("i8"))
    within = pd.Series(random.choice(["warm", "cold"], len(ids)), ids) if seed % 2 else None
    found = bw.link(stored(random, labels, tmp_path / "labels"), along, gap, within,
                    blocks=random_blocks(random, field), **OPTIONS)
    pd.testing.assert_frame_equal(found, expected_links(labels, along, gap, within))


def sparse_labels(shape=(24, 12, 16)):
    random = np.random.default_rng(1)
    ids = np.arange(np.prod(shape)).reshape(shape) // 8
    return xr.DataArray(np.where(random.random(shape) < 0.15, ids, -1), dims=("time", "lat", "lon"), name="ids")


@pytest.mark.parametrize("fault", [dict(kill="m0@1"), dict(kill="m1@9", commit="every")])
def test_a_gap_spans_windows_through_a_death(tmp_path, fault):
    labels = sparse_labels()
    found = bw.link(labels, gap=5, blocks={"time": 24, "lon": 3}, machines=3, processes=2, dir=tmp_path, **fault)
    assert not (tmp_path / fault["kill"][:2]).exists() and set(found.gap) == set(range(6))
    pd.testing.assert_frame_equal(found, expected_links(labels, gap=5))


def test_a_variable_of_our_reader_is_linked_along_any_dimension(tmp_path):
    sparse_labels().to_netcdf(tmp_path / "ids.nc")
    pd.testing.assert_frame_equal(bw.link(bw.open(tmp_path / "ids.nc", "ids"), "lat", 1, **OPTIONS),
                                  expected_links(sparse_labels(), "lat", 1))


def test_no_labels_give_the_columns():
    nothing = xr.full_like(sparse_labels(), -1)
    pd.testing.assert_frame_equal(bw.link(nothing, within={}, **OPTIONS), expected_links(nothing))


@pytest.mark.parametrize("cells, arguments, complaint", [
    ([1, 2.5], {}, "hold 2.5"), ([1, np.inf], {}, "hold inf"), (np.float32([1, 2 ** 24]), {}, "too large"),
    (np.uint64([1, 2 ** 63]), {}, "too large"), ([1, 2], dict(along="day"), "`along` names 'day'"),
    ([1, 2], dict(gap=-1), "`gap`"), ([1, 2], dict(within="rotation"), "set_index"),
    ([1, 7], dict(within=pd.Series([1, 1])), "no value for the label 7")])
def test_mistakes_are_refused(cells, arguments, complaint):
    with pytest.raises(bw.BadInput, match=complaint):
        bw.link(xr.DataArray(cells, dims="time"), processes=1, **arguments)


@pytest.fixture
def ocean(tmp_path):
    dataset = xr.load_dataset(swirls((9, 2, 30, 40), fill=-999).write(tmp_path / "currents.nc"))
    dataset["temp"] = dataset.u.dims, np.random.default_rng(0).normal(10, 1, dataset.u.shape)
    dataset["time"] = dataset.time + np.timedelta64(50, "D") * (np.arange(9) > 5)
    dataset.to_netcdf(tmp_path / "ocean.nc")
    return tmp_path / "ocean.nc"


@pytest.mark.parametrize("suffix", ["csv", "parquet", "nc", "zarr"])
def test_the_census_has_the_links_of_its_labels(tmp_path, ocean, suffix):
    path = tmp_path / f"links.{suffix}"
    catalog = bw.census(ocean, links=path, gap=2, labels=tmp_path / "labels.zarr", window=2, **OPTIONS)
    read = {"csv": pd.read_csv, "parquet": pd.read_parquet}.get(
        suffix, lambda path: xr.load_dataset(path).to_dataframe().reset_index(drop=True))
    links = bw.link(xr.open_zarr(tmp_path / "labels.zarr").eddy, gap=2, within=catalog.set_index("id").rotation,
                    **OPTIONS)
    assert set(links.gap) == {0, 1, 2}
    pd.testing.assert_frame_equal(read(path)[list(links)], links)


@pytest.mark.parametrize("opened", [str, xr.open_dataset, lambda path: xr.open_dataset(path).isel(time=slice(1, 5))])
def test_the_census_takes_lists_of_sigmas_and_variables(tmp_path, ocean, opened):
    given = opened(ocean)
    both = bw.census(given, sigma=np.array([0.1, 0.3]), measure=["temp", "u"], labels=tmp_path / "{sigma}.nc",
                     **OPTIONS)
    dataset = xr.open_dataset(given) if opened is str else given
    for sigma in 0.1, 0.3:
        ids, own = xr.load_dataset(tmp_path / f"{sigma}.nc").eddy.values.ravel(), both[both.sigma == sigma]
        for name in "temp", "u":
            expected = pd.Series(dataset[name].values.ravel()).groupby(ids).agg(["min", "max"])
            np.testing.assert_allclose(own[[f"{name}_min", f"{name}_max"]], expected)
    alone = bw.census(given, sigma=0.3, measure="temp", **OPTIONS)
    pd.testing.assert_frame_equal(own[list(alone)].reset_index(drop=True), alone)
