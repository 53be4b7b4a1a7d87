"""These tests use the installed package (`make venv`), and the cluster tests' harness."""

import gc
import itertools
import runpy
import sys
import textwrap
from pathlib import Path

import numpy as np
import pytest

CLUSTER = Path(__file__).resolve().parents[1] / "cluster"
sys.path.append(str(CLUSTER))
jobs, s3, start_node = map(runpy.run_path(str(CLUSTER / "conftest.py")).get, ["jobs", "s3", "start_node"])


@pytest.fixture(scope="session")
def frozen_modules():
    """So that a collection need not go through all that was imported."""
    gc.freeze()


@pytest.fixture(autouse=True)
def without_earlier_garbage(frozen_modules):
    """A NetCDF file that an earlier test has dropped would be closed on some thread, while Dask reads on another."""
    gc.collect()


@pytest.fixture(autouse=True)
def unseeded():
    """A seed that an earlier test has left in NumPy's global generator would count for each job."""
    np.random.set_bit_generator(np.random.MT19937())


@pytest.fixture(autouse=True)
def in_any_order(monkeypatch):
    """Pytest's own process may have no seed, so its calls on a pool have that word. Those of scripts do not."""
    monkeypatch.setattr("blockwork._launching._pool._allows_any_order", lambda pool: True)


@pytest.fixture
def run(tmp_path):
    """Runs a job from this process, as a notebook does; by default on two machines."""
    numbers = itertools.count()

    def run(job, **options):
        defaults = dict(machines=2, processes=2, dir=tmp_path / f"job{next(numbers)}")
        return job.run(**(defaults | options))

    return run


@pytest.fixture
def script(tmp_path):
    """Writes a script, and returns its path."""
    def write(text, name="job.py"):
        (tmp_path / name).write_text(textwrap.dedent(text))
        return tmp_path / name

    return write
