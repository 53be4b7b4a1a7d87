import shutil

import pytest

pytest.register_assert_rewrite("harness", "cluster", "loads")

from cluster import Cluster  # noqa: E402
from harness import Jobs  # noqa: E402
from loads import Census, Drill  # noqa: E402
from namespaces import why_unavailable  # noqa: E402


@pytest.fixture
def jobs(tmp_path, request):
    """Starts jobs. Their directories are kept only if the test fails."""
    failures = request.session.testsfailed
    started = Jobs(tmp_path)
    yield started
    started.end_all()
    if request.session.testsfailed == failures:
        shutil.rmtree(tmp_path, ignore_errors=True)


@pytest.fixture
def drill(jobs):
    return Drill(jobs.folder)


@pytest.fixture(params=["drill", "census"])
def load(jobs, request):
    return {"drill": Drill, "census": Census}[request.param](jobs.folder)


@pytest.fixture
def cluster(jobs):
    """Separate machines, yet to be built."""
    if reason := why_unavailable():
        pytest.skip(reason)
    made = Cluster(jobs)
    yield made
    made.close()
