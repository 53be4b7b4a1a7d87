"""The tasks of docs/tasks.md give the same answers on both sides, and take Blockwork no more lines."""

import sys

import dask
import pytest
from xarray_tasks import PREAMBLE, TASKS, answer_in, assert_same, lines_of, link_ocean, write_ocean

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
