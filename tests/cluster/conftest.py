import shutil

import pytest

pytest.register_assert_rewrite("harness")

from harness import Jobs  # noqa: E402


@pytest.fixture
def jobs(tmp_path, request):
    """Starts jobs. Their directories are kept only if the test fails."""
    failures = request.session.testsfailed
    started = Jobs(tmp_path)
    yield started
    started.end_all()
    if request.session.testsfailed == failures:
        shutil.rmtree(tmp_path, ignore_errors=True)
