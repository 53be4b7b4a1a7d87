import os
import shutil

import pytest

pytest.register_assert_rewrite("harness", "cluster", "loads")

from cluster import Cluster  # noqa: E402
from harness import BLOCKWORK, Jobs, blockwork, words  # noqa: E402
from loads import Census, Drill, shared_census  # noqa: E402
from namespaces import why_unavailable  # noqa: E402
from object_store import ObjectStore, why_no_server  # noqa: E402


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
def start_node(jobs):
    """Starts `blockwork node` on a loopback address of its own."""
    names = []
    secret = jobs.folder / "secret"
    assert blockwork("secret", secret).returncode == 0

    def start(name, program, machines=3, ledger=jobs.folder / "ledger", more=(), processes=2, port=None):
        names.append(name)
        dir = jobs.folder / name
        options = words(f"node --machines {machines} --processes {processes} --name", name, "--store", dir,
                        f"--listen 127.0.0.{2 + names.index(name)}{f':{port}' if port else ''} --secret", secret,
                        "--ledger", ledger, *more)
        return jobs.spawn(["env", f"PROBE_MACHINE={name}", BLOCKWORK, *options, "--", *program], dir)

    return start


@pytest.fixture
def s3(tmp_path_factory, monkeypatch):
    """A real S3 server with the bucket s3://bucket, behind a proxy that the AWS_ variables name."""
    if reason := why_no_server():
        pytest.skip(reason)
    folder = tmp_path_factory.mktemp("s3")
    with ObjectStore(folder) as store:
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            monkeypatch.delenv(name)
        for name, value in store.environment.items():
            monkeypatch.setenv(name, value)
        yield store
    shutil.rmtree(folder, ignore_errors=True)


@pytest.fixture
def drill(jobs):
    return Drill(jobs.folder)


@pytest.fixture(params=["drill", "census"])
def load(jobs, request):
    return {"drill": Drill, "census": Census, "shared-census": shared_census}[request.param](jobs.folder)


@pytest.fixture
def cluster(jobs):
    """Separate machines, yet to be built."""
    if reason := why_unavailable():
        pytest.skip(reason)
    made = Cluster(jobs)
    yield made
    made.close()
