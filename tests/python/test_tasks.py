"""The tasks of "Coming from xarray and Dask" give the same answers on both sides, and take us no more lines."""

import ast
import sys

import dask
import pytest
from xarray_tasks import FUNCTIONS, TASKS, Ocean, answer_of, assert_same, function_of, lines_of

from blockwork import _options

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning", "ignore:Consolidated metadata")


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    return Ocean(tmp_path_factory.mktemp("ocean"), days=730, rows=24, days_per_chunk=100, days_per_task=200)


@pytest.mark.parametrize("task", TASKS)
def test_both_sides_agree(data, tmp_path, monkeypatch, task):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(sys, "argv", ["task.py", "--machines=2", "--processes=2"])
    monkeypatch.setattr(_options, "_is_script", lambda: True)
    with dask.config.set(scheduler="synchronous"):
        assert_same(*(answer_of(function_of(task, side)(data, out), out)
                      for side in ("blockwork", "xarray") for out in [tmp_path / f"{side}.zarr"]))


@pytest.mark.parametrize("task", TASKS)
def test_a_task_takes_no_more_lines_and_no_job_of_its_own(task):
    assert lines_of(task, "blockwork") <= lines_of(task, "xarray")
    assert "bw.Job" not in ast.unparse(FUNCTIONS[f"{task}_with_blockwork"])
