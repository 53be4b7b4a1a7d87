"""bw.measure and bw.link, and the same as steps of a plan, against pandas."""

import itertools
import sys

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from random_fields import random_blocks, random_field, stored
from scipy import ndimage

import blockwork as bw

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")
OPTIONS = dict(machines=2, processes=2)


def expected_measures(labels, fields, weights=None):
    ids, weight, *values = (one.values.ravel() for one in xr.broadcast(
        labels, xr.DataArray(1.0) if weights is None else weights, *fields.values()))
    ids, weight, *values = (one[ids >= 0] for one in (ids, weight, *values))
    ids = ids.astype("i8")
    table = pd.Series(ids).groupby(ids).size().to_frame("cells")
    for name, cells in zip(fields, values):
        cells = pd.Series(cells.astype("f8"))
        table[f"{name}_sum"] = (cells * weight).groupby(ids).sum()
        table[f"{name}_mean"] = table[f"{name}_sum"] / (cells.notna() * weight.astype("f8")).groupby(ids).sum()
        table[f"{name}_min"], table[f"{name}_max"] = cells.groupby(ids).min(), cells.groupby(ids).max()
    return table.rename_axis("id").reset_index()


def expected_links(labels, along="time", gap=0):
    cells = labels.transpose(along, ...).fillna(-1).values.astype("i8")
    table = pd.DataFrame(np.empty((0, 4), "i8"), columns=["id", "next", "overlap", "gap"])
    for skipped in range(min(gap + 1, len(cells))):
        pairs = pd.DataFrame({"id": cells[:-skipped - 1].ravel(), "next": cells[skipped + 1:].ravel()})
        pairs = pairs[(pairs.id >= 0) & (pairs.next >= 0) & ~pairs.id.isin(table.id)]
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
    field = random_field(random, dtype=random.choice(["f4", "f8", "i4", "?"]))
    along, gap = str(random.choice(field.dims)), int(random.choice([0, 1, 3, 50]))
    labels = random_labels(random, field, along)
    lazy_labels, lazy_field = stored(random, labels, tmp_path / "labels"), stored(random, field, tmp_path / "field")
    pd.testing.assert_frame_equal(bw.link(lazy_labels, along, gap, blocks=random_blocks(random, field), **OPTIONS),
                                  expected_links(labels, along, gap))

    some = [dim for dim in reversed(field.dims) if random.random() < 0.6]
    other = xr.DataArray(random.choice([1.5, 0, 7, np.nan], [field.sizes[dim] for dim in some]), dims=some)
    weights = other if seed % 2 else None
    if seed % 3 == 0:  # such as a map of basins
        labels, lazy_labels = (one.isel(time=0, drop=True) for one in (labels, lazy_labels))
    found = bw.measure(lazy_labels, {"sst": lazy_field.T, "other": other}, weights,
                       blocks=random_blocks(random, field), **OPTIONS)
    pd.testing.assert_frame_equal(found, expected_measures(labels, {"sst": field, "other": other}, weights), rtol=1e-9)


def ocean(shape=(12, 30, 40)):
    random = np.random.default_rng(1)
    sst = xr.DataArray(random.normal(size=shape), dims=("time", "lat", "lon"))
    return random_labels(np.random.default_rng(2), sst, "time"), sst


def test_a_death_changes_no_bit(tmp_path):
    labels, sst = ocean()
    basins, blocks = labels.where(labels < 0, labels % 7), {"time": 12, "lat": 2, "lon": 3}
    for call, arguments, rounds in (bw.measure, (basins, {"sst": sst}), [1, 3]), (bw.link, (labels, "time", 2), [2, 7]):
        undisturbed = call(*arguments, blocks=blocks, processes=1)
        for round in rounds:
            folder = tmp_path / f"{call.__name__}{round}"
            found = call(*arguments, blocks=blocks, machines=3, processes=2, kill=f"m1@{round}", dir=folder,
                         commit="every" if round > 2 else "auto")
            assert not (folder / "m1").exists()
            pd.testing.assert_frame_equal(found, undisturbed, check_exact=True)


def test_no_labels_or_no_fields_give_the_columns():
    labels, sst = ocean()
    nothing = xr.full_like(labels, -1)
    pd.testing.assert_frame_equal(bw.link(nothing, **OPTIONS), expected_links(nothing))
    assert list(bw.measure(nothing, sst.to_dataset(name="t"), **OPTIONS)) == "id cells t_sum t_mean t_min t_max".split()
    pd.testing.assert_frame_equal(bw.measure(labels, {}, **OPTIONS), expected_measures(labels, {}))


def test_steps_in_windows_take_what_label_found_and_write_their_rows(run, tmp_path):
    sst = ocean()[1]
    job = bw.Job(sst.sizes, blocks=(11, 2, 2), windows=bw.Windows("time", 2), dims=sst.dims)
    job.load(lambda: {}, rereadable=True)
    with pytest.raises(bw.BadInput, match="each_window"):
        job.link("ids")
    rows = bw.Table(tmp_path / "links.csv", dict.fromkeys(["id", "next", "overlap", "gap"], "i8"))
    with job.each_window():
        job.label(sst, above=1, track="time", output=tmp_path / "ids.nc",
                  receive_labels=lambda state, ids: state.update(ids=ids), receive_regions=lambda state, regions: None)
        measures = job.measure("ids", {"sst": sst}, weights=abs(sst))
        job.link("ids", gap=3, receive=lambda state, links: state.update(links=links))
    job.write_table(rows, lambda state: state["links"])
    result = run(job, machines=3, kill="m1@25")
    assert result.recoveries >= 1
    ids = xr.load_dataset(tmp_path / "ids.nc").label
    pd.testing.assert_frame_equal(result.get(measures), expected_measures(ids, {"sst": sst}, abs(sst)))
    pd.testing.assert_frame_equal(pd.read_csv(tmp_path / "links.csv"), expected_links(ids, gap=3))


@pytest.mark.parametrize("seed", range(8))
def test_steps_along_any_axis_with_uneven_blocks_and_windows(run, seed):
    """The labels are in the state, with ghosts. The loop starts the tables anew."""
    random = np.random.default_rng(seed)
    values = xr.DataArray(random.normal(size=random.integers(4, 14, 3)), dims=("time", "lat", "lon"))
    labels = random_labels(random, values, values.dims[seed % 3])
    boundaries = [np.sort(random.permutation(np.arange(1, size))[:random.integers(1, 6)]) for size in values.shape]
    job = bw.Job(values.sizes, blocks=[len(along) + 1 for along in boundaries], boundaries=boundaries, ghost=1,
                 periodic=[axis != seed % 3 for axis in range(3)],
                 windows=bw.Windows(seed % 3, random.integers(1, 4), [None, 2][seed % 2]))
    job.order(random.permutation(job.grid.block_count))
    job.load(lambda: None, rereadable=labels)
    with job.repeat(2), job.each_window():
        job.each(lambda _, block: block.read(labels, fill=3))
        links = {(along, gap): job.link(None, along, gap) for along, gap in itertools.product(labels.dims, [0, 2, 99])}
        measures = job.measure(None, {"x": values})
    result = run(job)
    pd.testing.assert_frame_equal(result.get(measures), expected_measures(labels, {"x": values}))
    for arguments, pairs in links.items():
        pd.testing.assert_frame_equal(result.get(pairs), expected_links(labels, *arguments))


LARGE = """
    import dask.array, numpy as np, xarray as xr, blockwork as bw
    x = xr.DataArray(np.arange(1024), dims="lon")
    days = xr.DataArray(dask.array.arange(64, chunks=1), dims="time")
    labels = xr.where(x % 16 < 8, x // 16 + 64 * days, -1) + xr.DataArray(np.zeros(1024, "i8"), dims="lat")
    labels = labels.transpose("time", "lat", "lon")
    links = bw.link(labels)
    assert (links.next == links.id + 64).all() and (links.overlap == 8192).all() and len(links) == 63 * 64
    assert list(bw.measure(labels, {"day": days}, blocks={"time": 2}).day_mean) == list(np.arange(4096) // 64)
"""


def test_an_input_larger_than_memory(jobs, script):
    """It has 512 MB of labels."""
    job = jobs.start(script(LARGE), "--processes 2 --memory 350M", program=sys.executable)
    assert job.wait() == 0, job.stderr


@pytest.mark.parametrize("cells, complaint", [
    ([1, 2.5], "hold 2.5"), ([1, np.inf], "hold inf"), (np.float32([1, 2 ** 24]), "too large"),
    (np.float64([1, 2 ** 53]), "mask_and_scale"), (np.uint64([1, 2 ** 63]), "too large")])
def test_numbers_that_are_no_labels_are_refused(cells, complaint):
    with pytest.raises(bw.BadInput, match=complaint):
        bw.link(xr.DataArray(cells, dims="time"), processes=1)


@pytest.mark.parametrize("call, complaint", [
    (lambda ids: bw.link(ids, "day"), "`along` names 'day'"), (lambda ids: bw.link(ids, gap=-1), "`gap`"),
    (lambda ids: bw.measure(ids, ids), "maps names to fields"),
    (lambda ids: bw.measure(ids, {"t": ids.rename(lon="x")}), "different dimensions"),
    (lambda ids: bw.measure(ids, {}, weights=ids[1:]), "weights has 11 cells along time")])
def test_mistakes_are_refused_before_the_work(call, complaint):
    with pytest.raises(bw.BadInput, match=complaint):
        call(ocean()[0])
