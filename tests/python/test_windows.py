"""Windows and merges along axes, against the same work done on the whole array."""

import json
import operator
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from harness import blockwork

import blockwork as bw

SST = xr.DataArray(np.random.default_rng(1).integers(0, 99, (23, 10, 12)), dims=("time", "lat", "lon"))


def job_with_windows(**more):
    return bw.Job(SST.sizes, blocks=(7, 2, 3), windows=bw.Windows("time", 3, max_block_cells=3), **more)


@pytest.mark.parametrize("faults", [{}, dict(machines=3, kill=["m1@3"]),
                                    dict(machines=3, kill=["m0@7"], commit="every")])
def test_a_sum_over_time_of_a_stencil(run, faults):
    job = job_with_windows(ghost=(0, 0, 1), periodic=(False, False, True))
    job.load(lambda: {"total": 0}, rereadable=SST)

    def add_steps(state):
        cells = state.pop("cells")
        state["total"] += np.abs(cells[:, :, 2:] - cells[:, :, :-2]).sum(axis=0)

    with job.each_window():
        job.read(lambda state, block: state.update(cells=block.read(SST)))
        job.swap_ghosts("cells")
        job.each(add_steps)
    job.merge_along("time", lambda state: state["total"], operator.add,
                    lambda state, total, block: state.update(map=(block.bounds[1:], total)), to="first", ways=2)
    maps = job.merge(lambda state: [state["map"]] if "map" in state else [], operator.iadd)

    result = run(job, **faults)
    assert result.recoveries >= bool(faults)
    expected = np.abs(SST.roll(lon=-1) - SST.roll(lon=1)).sum("time").values
    assert len(result.get(maps)) == 6
    for where, total in result.get(maps):
        np.testing.assert_array_equal(total, expected[where])


@pytest.mark.parametrize("ways", [2, 4, 64])
@pytest.mark.parametrize("axes", [0, (1, 2), (2, 0)])
def test_each_group_merges_its_blocks_once_in_the_declared_order(run, axes, ways):
    job = bw.Job(blocks=(5, 3, 2))
    order = np.random.default_rng(ways).permutation(30).tolist()
    job.order(order)
    job.load(lambda block: [block.id], rereadable=True)
    job.merge_along(axes, lambda ids: ids, operator.add, lambda _, group: group, ways=ways)
    groups = job.merge(lambda group, block: {block.id: group}, operator.or_)

    def place(block):
        return np.delete(job.grid.position(block), axes).tolist()

    for block, group in run(job).get(groups).items():
        assert group == [other for other in order if place(other) == place(block)]


def test_reading_outside_the_windows_is_refused(run):
    job = job_with_windows()
    job.load(SST)
    with job.each_window():
        job.each(lambda cells: None)
    with pytest.raises(bw.BadInput, match="inside `with job.each_window"):
        run(job)


def test_an_unknown_axis_is_refused():
    with pytest.raises(bw.BadInput, match="no axis named 'depth'"):
        job_with_windows().merge_along("depth", len, operator.add, print)


def test_check_finds_a_merge_along_an_axis_that_is_not_associative(run):
    job = bw.Job(blocks=(4, 2))
    job.load(lambda block: block.id + 1, rereadable=True)
    job.merge_along(0, lambda number: number, operator.sub, lambda _, result: result)
    with pytest.raises(bw.JobFailed):
        run(job, check=True)


def test_the_example_in_the_guide(tmp_path):
    guide = (Path(__file__).resolve().parents[2] / "docs/windows.md").read_text()
    (tmp_path / "mean.py").write_text(re.search(r"```python\n(.*?)```", guide, re.DOTALL)[1])
    xr.concat([SST] * 3, "time").astype("f4").to_dataset(name="sst").to_netcdf(tmp_path / "sst.nc")
    subprocess.run([sys.executable, "mean.py", "--processes", "2", "--dir", "job"], cwd=tmp_path, check=True)


def test_nothing_that_was_read_from_a_changed_file_is_committed(run, tmp_path):
    path = tmp_path / "numbers.txt"
    path.write_text("1")
    job = bw.Job(blocks=(9, 2), windows=bw.Windows())
    job.load(lambda: 0, rereadable=path)

    def add(total, block):
        if block.window == 3:
            path.write_text("22")
        return total + int(path.read_text() or 0)

    with job.each_window():
        job.read(add)
    with pytest.raises(bw.BadInput, match="has changed"):
        run(job, commit="every", dir=tmp_path / "job")
    status = json.loads(blockwork("status", tmp_path / "job", "--json").stdout)
    assert status["committed_round"] <= 3  # each window is a round


def test_for_given_blocks_no_bit_of_a_reduction_depends_on_the_workers(run):
    def means(processes):
        sst = xr.DataArray(np.random.default_rng(0).normal(size=(64, 64)), dims=("time", "x"))
        job = bw.Job.like(sst, blocks={"time": 32}, windows="time", machines=1, processes=processes)
        job.load(lambda: None)
        with job.each_window():
            job.each(lambda state: None)
        mean = job.reduce(sst, "mean", "time")
        return run(job, machines=1, processes=processes).get(mean).values.tolist()

    assert means(1) == means(3)


@pytest.mark.parametrize("how, dim", [("std", ["time", "x"]), ("sum", "time"), ("mean", ["y", "time", "x"])])
def test_nor_on_the_length_of_the_windows(run, how, dim):
    sst = xr.DataArray(np.random.default_rng(0).normal(size=(6, 47, 9)), dims=("y", "time", "x"))

    def reduced(length):
        job = bw.Job(cells=sst.shape, blocks=(2, 23, 3), dims=sst.dims, windows=bw.Windows("time", length))
        job.load(lambda: None)
        with job.each_window():
            job.each(lambda state: None)
        answers = [job.reduce(sst, how, dim, by=by) for by in (None, (sst.time // 5).rename("week"))]
        result = run(job, machines=1)
        return [result.get(answer).values.tolist() for answer in answers]

    first = reduced(1)
    np.testing.assert_allclose(first[0], getattr(sst, how)(dim))
    assert [reduced(length) for length in (3, 8, 23)] == [first] * 3
