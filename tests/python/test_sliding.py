"""Jobs that slide, against the same work done on the whole array."""

import contextlib
import json
import operator
import os
import subprocess
import sys
import textwrap

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from harness import blockwork, wait_until

import blockwork as bw

SST = xr.DataArray(np.random.default_rng(1).integers(0, 99, (23, 12, 12)), dims=("time", "lat", "lon"))


def sliding_job(rereadable=None, **more):
    job = bw.Job(SST.sizes, **dict(blocks=(23, 2, 3), windows=bw.Windows("time")) | more)
    job.load(SST, rereadable)
    return job


@pytest.mark.parametrize("hints, faults", [
    ({}, {}), (dict(windows_at_once=1), dict(machines=3, kill=["m1@3"])),
    (dict(machines_per_window=2), dict(machines=4, kill=["m0@7"], commit="every"))])
def test_fronts_that_are_new_since_the_snapshot_before(run, tmp_path, hints, faults):
    job = sliding_job(ghost=(0, 0, 1), periodic="lon")
    table = bw.Table(tmp_path / "fronts.csv", {"id": "i8", "time": "i8"})
    with job.slide(**hints):
        job.swap_ghosts()
        job.each(lambda cells: np.abs(cells[:, :, 2:] - cells[:, :, :-2]))
        steepest = job.merge(lambda slopes: slopes.max(), max)
        job.each(lambda slopes, block: slopes > 0.8 * block.get(steepest))
        job.write_field(tmp_path / "fronts.nc", front=lambda mask: mask.astype("i1"))

    def count_new(kept, seam, earlier):
        return {"count": sum(kept) - sum(int((now & then).sum()) for now, then in zip(seam, earlier))}

    job.join_windows(lambda mask: int(mask.sum()), count_new, seam_of=lambda mask: mask)
    counts = job.scan_windows(lambda new: [new["count"]], [], operator.add,
                              lambda new, before: new.update(first=sum(before)))
    job.write_windows(table, lambda new, block: {"id": new["first"] + np.arange(new["count"]),
                                                 "time": np.full(new["count"], block.window)})
    result = run(job, **faults)

    slopes = abs(SST.roll(lon=-1) - SST.roll(lon=1))
    fronts = slopes > 0.8 * slopes.max(["lat", "lon"])
    new = (fronts & ~fronts.shift(time=1, fill_value=False)).sum(["lat", "lon"]).values
    assert result.get(counts) == new.tolist()
    assert pd.read_csv(tmp_path / "fronts.csv").to_dict("list") == {
        "id": list(range(new.sum())), "time": np.arange(23).repeat(new).tolist()}
    assert np.array_equal(xr.load_dataset(tmp_path / "fronts.nc").front, fronts)
    assert result.recoveries >= len(faults.get("kill", ()))


def test_loops_and_steps_of_the_library_cover_one_window(run):
    job = bw.Job.like(SST, blocks={"time": 23, "lat": 3}, windows=bw.Windows("time", 4))
    job.load(SST)
    with job.slide():
        with job.repeat(3):
            job.each(lambda cells, block: cells + block.iteration)
        median = job.quantile(None, 0.5)
    job.join_windows(lambda cells, block: block.get(median), lambda kept: kept[:1])
    medians = job.scan_windows(list, [], operator.add)
    assert run(job).get(medians) == [np.median(SST[first:first + 4]) + 3 for first in range(0, 23, 4)]


@pytest.mark.parametrize("name", ["rows.zarr", "rows.nc"])
def test_blocks_write_rows_in_the_order_of_windows_steps_and_blocks(run, tmp_path, name):
    job = sliding_job()
    table = bw.Table(tmp_path / name, {"number": "i8"})
    with job.slide(machines_per_window=2), job.repeat(2):
        job.write_table(table, lambda cells, block: {"number": [13 * block.window + 6 * block.iteration + block.id]})
    job.join_windows(len, len)
    job.write_windows(table, lambda joined, block: {"number": [13 * block.window + 12]})
    run(job)
    assert xr.load_dataset(tmp_path / name).number.values.tolist() == list(range(13 * 23))


def test_a_generator_for_each_block_gives_each_window_other_numbers(run):
    generators = np.random.default_rng(0).spawn(2)
    job = bw.Job(blocks=(5, 2), windows=bw.Windows())
    job.load(lambda block: generators[block.id].random(), rereadable=True)
    with job.slide():
        job.each(abs)
    job.join_windows(abs, list)
    drawn = job.scan_windows(list, [], operator.add)
    assert len(set(run(job).get(drawn))) == 10


@pytest.mark.parametrize("reads", [False, True])
def test_a_variable_that_runs_the_other_way_is_refused_only_if_it_is_read(run, reads):
    north = SST.assign_coords(lat=np.arange(12))
    south = north.sortby("lat", ascending=False)
    job = sliding_job()
    with job.slide():
        job.each(lambda cells, block: block.read(north).sum() + (block.read(south) if reads else south).ndim)
    job.join_windows(int, sum)
    total = job.scan_windows(int, 0, operator.add)
    with pytest.raises(bw.JobFailed, match="different orders") if reads else contextlib.nullcontext():
        assert run(job).get(total) == SST.sum() + 3 * 6 * 23


@pytest.mark.parametrize("is_north_read", [False, True])
@pytest.mark.parametrize("check", [False, True])
def test_either_of_two_variables_that_run_opposite_ways_may_be_the_one_that_is_read(run, is_north_read, check):
    north = SST.assign_coords(lat=np.arange(12))
    south = north.sortby("lat", ascending=False)
    job = sliding_job()
    with job.slide():
        job.each(lambda cells, block: block.read(north if is_north_read else south).sum())
    job.join_windows(int, sum)
    total = job.scan_windows(int, 0, operator.add, lambda own, before: own + before)
    assert run(job, check=check).get(total) == SST.sum()


@pytest.mark.parametrize("last_step", ["slide", "join", "scan", "write"])
def test_two_workers_may_not_each_read_one_of_them(run, tmp_path, last_step):
    north = xr.DataArray(np.arange(8.).reshape(2, 4), dims=("time", "lat"), coords=dict(lat=np.arange(4)))
    south = north.sortby("lat", ascending=False)

    def read(_, block):
        (tmp_path / f"reader-{os.getpid()}").touch()
        wait_until(lambda: len(list(tmp_path.glob("reader-*"))) > 1 or last_step == "write", "the other worker")
        return dict(first=[block.read(south if block.window else north)[0, 0]])

    job = bw.Job(cells=(2, 4), blocks=(2, 1), dims=north.dims, windows=bw.Windows("time"))
    job.load(lambda: {}, rereadable=True)
    with job.slide():
        job.each(dict if last_step == "write" else read)
    if last_step != "slide":
        job.join_windows(len, sum)
    if last_step == "scan":
        job.scan_windows(int, 0, operator.add)
    if last_step == "write":
        job.write_windows(bw.Table(tmp_path / "first.csv", dict(first="f8")), read)
    with pytest.raises((bw.BadInput, bw.JobFailed), match="different orders"):
        run(job, machines=2, processes=1)


def test_seeds_differ_by_window_and_not_by_team(run):
    def seeds(**hints):
        job = bw.Job(blocks=(5, 2), windows=bw.Windows())
        job.load(lambda block: [block.seed], rereadable=True)
        with job.slide(**hints):
            job.each(lambda seeds, block: seeds + [block.seed])
        job.join_windows(list, lambda kept, block: sum(kept, [block.seed]))
        every = job.scan_windows(list, [], operator.add)
        return run(job, machines=hints.get("machines_per_window", 1)).get(every)

    assert len(set(alone := seeds())) == 25
    assert seeds(machines_per_window=2) == alone


def test_a_sum_of_floats_is_taken_from_left_to_right(run):
    terms = np.random.default_rng(2).normal(size=60) * 10.0 ** (np.arange(60) % 9)
    job = bw.Job(blocks=60, windows=bw.Windows())
    job.load(terms)
    with job.slide():
        pass
    job.join_windows(lambda cells: float(cells[0]), lambda kept: kept[0])
    total = job.scan_windows(lambda term: term, 0.0, operator.add)
    assert run(job, machines=4).get(total) == terms.cumsum()[-1]


def test_variables_in_other_orders_are_matched_by_name(run):
    turned = SST.transpose("time", "lon", "lat")
    job = sliding_job()
    with job.slide():
        job.each(lambda cells, block: block.read(SST) == block.read(turned))
    job.join_windows(lambda same: same.all(), all)
    same = job.scan_windows(bool, True, operator.and_)
    assert run(job).get(same)


@pytest.mark.parametrize("mishap, message", [("raise bw.BadInput('not now')", "not now"),
                                             ("os.utime('sst.npy', (1, 1))", "has changed")])
def test_a_job_goes_on_from_its_commit_unless_its_input_has_changed(tmp_path, mishap, message):
    np.save(tmp_path / "sst.npy", SST.values)
    (tmp_path / "job.py").write_text(textwrap.dedent(f"""
        import operator, os, time
        import blockwork as bw, numpy as np

        def load(block):
            assert block.window >= 5 or not os.path.exists("resumed")
            return int(np.load("sst.npy")[block.bounds].sum())

        def must_wait(part, block):
            if block.window != 15 or os.path.exists("resumed"):
                return False
            if not os.path.exists("committed"):
                return time.sleep(0.01) or True
            {mishap}
            return False

        job = bw.Job((23, 12, 12), blocks=(23, 2, 1), windows=bw.Windows())
        job.load(load, rereadable="sst.npy")
        with job.slide():
            with job.repeat_while(lambda now: now.get(waits)):
                waits = job.merge(must_wait, max)
        job.join_windows(lambda part: part, lambda parts: sum(parts))
        total = job.scan_windows(lambda one: one, 0, operator.add)
        print(job.run(machines=2, processes=2, commit="every", dir="job").get(total))
        """))

    def committed():
        return json.loads(blockwork("status", tmp_path / "job", "--json").stdout or "{}").get("committed_round") or 0

    with subprocess.Popen([sys.executable, "job.py"], cwd=tmp_path, stderr=subprocess.PIPE, text=True) as job:
        try:
            wait_until(lambda: committed() >= 5, "a commit")
        finally:
            (tmp_path / "committed").touch()
        assert message in job.communicate()[1] and job.returncode == 2
    assert committed() <= 15
    if message == "not now":
        (tmp_path / "resumed").touch()
        assert blockwork("resume", tmp_path / "job", "--unchanged").stdout == f"{int(SST.sum())}\n"


def test_the_check_names_the_window(run):
    job = sliding_job()
    with job.slide():
        job.each(lambda cells, block: os.getpid() if block.window == 4 else 0)
    with pytest.raises(bw.JobFailed, match="not deterministic: for block 0 of window 4"):
        job.run(check=True)


@pytest.mark.parametrize("grid, after, message", [
    (dict(rereadable=False), lambda job: None, "rereadable"),
    (dict(windows=bw.Windows("lat")), lambda job: None, "slowest axis"),
    ({}, lambda job: job.order(range(138)), "order of one window's 6 blocks"),
    ({}, lambda job: job.each(len), "no steps after"),
    ({}, lambda job: job.gather(list), "cannot gather"),
    ({}, lambda job: job.slide().__enter__(), "slides once"),
    ({}, lambda job: job.scan_windows(len, 0, max), "join_windows first"),
    ({}, lambda job: [job.join_windows(len, len) for _ in range(2)], "joined once"),
    ({}, lambda job: job.join_windows(len, len) or [job.scan_windows(abs, 0, max) for _ in range(2)], "one scan")])
def test_what_cannot_slide_is_refused(run, grid, after, message):
    job = sliding_job(**grid)
    with job.slide():
        job.each(len)
    with pytest.raises(bw.BadInput, match=message):
        after(job)
        run(job)


def test_map_overlap_slides_along_a_long_record_through_a_death(tmp_path, monkeypatch):
    hints, slide = [], bw.Job.slide
    monkeypatch.setattr(bw.Job, "slide", lambda job, **given: hints.append(given) or slide(job, **given))
    field = xr.DataArray(np.random.default_rng(3).random((200, 30)), dims=("time", "lon"))
    result = bw.map_overlap(lambda cells: cells - np.roll(cells, 1, 0), field, depth={"time": 1},
                            blocks={"time": 100, "lon": 4}, output=tmp_path / "change.zarr",
                            machines=3, processes=1, kill=["m1@3"], dir=tmp_path / "job")
    assert hints and not (tmp_path / "job/m1").exists() and (tmp_path / "job/m0").exists()
    np.testing.assert_array_equal(result, field - field.shift(time=1))


def test_an_unread_variable_never_turns_a_block_around():
    north = SST.assign_coords(lat=np.arange(12))
    south = north.sortby("lat", ascending=False)
    dimensions = sliding_job().grid._dimensions
    dimensions.learn_beforehand([north, south])
    assert dimensions.in_place(north[:1], lambda: [slice(0, 1), slice(None), slice(None)]).equals(north[:1])
    with pytest.raises(bw.BadInput, match="different orders"):
        dimensions.in_place(south[:1], lambda: [slice(0, 1), slice(None), slice(None)])
