"""The writer of `compute(append_dim=)` dies after it has replaced the record, and before the ledger says so."""

from pathlib import Path

import pytest
from harness import wait_until
from scripts import start_nodes
from test_resuming_series import HEAD, in_the_folder_of_the_jobs  # noqa: F401

pytestmark = pytest.mark.long

# The machine that is given a result flushes its streams just then.
SCRIPT = HEAD + """
import sys, traceback

class Fatal:
    write = sys.stdout.write

    def flush(self):
        sys.__stdout__.flush()
        if day == 1 and any(frame.name == "deliver" for frame in traceback.extract_stack()):
            for death in range(DEATHS):
                with contextlib.suppress(FileExistsError):
                    os.mkdir(f"death-{death}")
                    os.kill(os.getpid(), 9)

sys.stdout = Fatal()
for day in range(3):
    record = bw.compute(sst[[day]], PATH, append_dim="time", exist_ok=True)
print(record.values)
"""


def start(jobs, path, deaths):
    Path("script.py").write_text(f"PATH, DEATHS = {path!r}, {deaths}" + SCRIPT)
    return start_nodes(jobs)


def assert_finish(nodes):
    assert {node.wait() for node in nodes} == {0}, [node.stderr for node in nodes]
    assert "".join(node.stdout for node in nodes) == "[1. 2. 6.]\n"


@pytest.mark.parametrize("path", ["out.nc", "out.zarr", "s3://bucket/out.nc", "s3://bucket/out.zarr"])
def test_the_other_holder_goes_on(jobs, request, path):
    if "://" in path:
        request.getfixturevalue("s3")
    nodes = start(jobs, path, deaths=1)
    wait_until(lambda: any(node.process.poll() for node in nodes), "a death")
    assert_finish([node for node in nodes if node.process.poll() != -9])


def test_the_same_command_goes_on_if_both_have_died(jobs):
    nodes = start(jobs, "out.nc", deaths=2)
    assert 0 not in {node.wait() for node in nodes}
    assert_finish([jobs.spawn(node.process.args, node.dir) for node in nodes])
