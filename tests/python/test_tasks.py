"""The tasks of docs/tasks.md give the same answers on both sides, and take Blockwork no more lines."""

import sys

import dask
import pytest
import xarray as xr
from xarray_tasks import PREAMBLE, TASKS, answer_in, assert_same, lines_of, link_ocean, write_ocean

import blockwork as bw
from blockwork._launching import _options

pytestmark = [pytest.mark.filterwarnings("ignore::RuntimeWarning", "ignore::UserWarning"),
              pytest.mark.xdist_group("tasks")]


@pytest.fixture(scope="module")
def ocean(tmp_path_factory):
    with dask.config.set(scheduler="synchronous"):
        write_ocean(folder := tmp_path_factory.mktemp("ocean"), days=730, rows=24, days_per_chunk=100)
        yield folder


@pytest.mark.parametrize("task", TASKS)
def test_both_sides_agree(ocean, tmp_path, monkeypatch, task):
    monkeypatch.setattr(sys, "argv", ["task.py", "--machines=2", "--processes=1"])
    monkeypatch.setattr(_options, "_is_script", lambda: True)
    answers = {}
    for side, code in TASKS[task].items():
        (folder := tmp_path / side).mkdir()
        link_ocean(ocean, folder)
        monkeypatch.chdir(folder)
        exec(PREAMBLE + code, names := {"__name__": "task"})
        answers[side] = answer_in(folder, names)
    assert_same(answers["blockwork"], answers["xarray"])


def test_no_task_takes_more_lines_or_a_job_of_its_own():
    assert len(TASKS) == 15
    for task, sides in TASKS.items():
        assert lines_of(sides["blockwork"]) <= lines_of(sides["xarray"]) and "Job" not in sides["blockwork"], task


def test_gcm_filters_and_xgcm_also_work_in_the_other_calls(ocean, tmp_path, monkeypatch):
    def smooth(h):
        return names["gaussian"].apply(h, ["lat", "lon"])

    def curl(u, v):
        return names["grid"].diff(v, "X") - names["grid"].diff(u, "Y")

    link_ocean(ocean, tmp_path)
    monkeypatch.chdir(tmp_path)
    exec(PREAMBLE, names := {"__name__": "task"})
    ssh, u, v = (names[name][:40] for name in ("ssh", "u_face", "v_face"))
    names, dims = {name: names[name] for name in ("gaussian", "grid")}, ssh.dims
    options = dict(blocks={"time": 5}, processes=2)
    assert_same(bw.reduce(smooth(ssh), "max", "time", **options), smooth(ssh).max("time"))
    assert_same(bw.map_overlap(lambda cells: smooth(xr.DataArray(cells, dims=dims)), ssh, depth={"time": 0},
                               output="smooth.nc", **options), smooth(ssh))
    assert_same(bw.apply(curl, u, v, machines=3, kill="m1@1", **options), curl(u, v))
