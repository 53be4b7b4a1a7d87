"""These trials use the harness of the cluster's tests, and the readers of Python's."""

import runpy
import sys
from pathlib import Path

TESTS = Path(__file__).resolve().parents[2]
sys.path += [str(TESTS / "cluster"), str(TESTS / "python")]
jobs, s3 = map(runpy.run_path(str(TESTS / "cluster/conftest.py")).get, ["jobs", "s3"])
