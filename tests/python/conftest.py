"""These tests use the installed package (`make venv`), and the cluster tests' harness."""

import itertools
import os
import runpy
import sys
import textwrap
from pathlib import Path

import numpy as np
import pytest

CLUSTER = Path(__file__).resolve().parents[1] / "cluster"
sys.path.append(str(CLUSTER))
jobs, s3 = map(runpy.run_path(str(CLUSTER / "conftest.py")).get, ["jobs", "s3"])


@pytest.fixture(autouse=True)
def unseeded():
    """A seed that an earlier test has left in NumPy's global generator would count in each job's fingerprint."""
    np.random.set_bit_generator(np.random.MT19937())


@pytest.fixture(autouse=True)
def cache_home(tmp_path_factory, monkeypatch):
    """Where the library's calls keep their last report. The S3 server stays where it was built."""
    cache = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
    monkeypatch.setenv("S3_SERVER_DIR", os.environ.get("S3_SERVER_DIR") or os.path.join(cache, "blockwork"))
    monkeypatch.setenv("XDG_CACHE_HOME", str(path := tmp_path_factory.getbasetemp() / "cache"))
    return path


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
