"""Jobs in a real Jupyter kernel: the progress bar, interrupts, and how things are displayed."""

import re
import sys
import textwrap

import psutil
import pytest
from harness import TIMEOUT_SECONDS, wait_until
from jupyter_client.manager import KernelManager

# Its blocks finish one by one, as the test opens their gates.
GATED_JOB = """
    import os, time, numpy as np, xarray as xr, blockwork as bw
    xr.DataArray(np.zeros((4, 1_000_000), "f4"), name="h").to_netcdf("h.nc")
    h = xr.open_dataarray("h.nc")
    job = bw.Job.like(h, blocks={"dim_0": 4})
    job.load(h)

    @job.each
    def wait_at_gate(cells, block):
        open(f"at{block.id}", "w").close()
        while not os.path.exists(f"gate{block.id}"):
            time.sleep(0.01)

    total = job.merge(lambda cells: cells.size, lambda a, b: a + b)
    result = job.run(processes=4)
"""


class Notebook:
    def __init__(self, folder):
        self.manager = KernelManager(transport="ipc", ip=str(folder / "k"))
        self.manager.kernel_spec.argv[0] = sys.executable
        self.manager.start_kernel(cwd=str(folder))
        self.client = self.manager.client()
        self.client.start_channels()
        self.client.wait_for_ready(TIMEOUT_SECONDS)
        self.process = psutil.Process(self.manager.provisioner.pid)

    def start(self, code):
        self.cell = self.client.execute(textwrap.dedent(code), stop_on_error=False)

    def outputs(self):
        """The cell's outputs as they come, until it has ended."""
        while True:
            message = self.client.get_iopub_msg(timeout=TIMEOUT_SECONDS)
            if message["parent_header"].get("msg_id") != self.cell:
                continue
            if message["content"].get("execution_state") == "idle":
                return
            yield message["content"]

    def wait_for_bar(self, pattern):
        seen = []
        for output in self.outputs():
            seen.append(output)
            if "<progress" in (bar := output.get("data", {}).get("text/html", "")) and re.search(pattern, bar):
                return float(re.search(r'value="(.*?)"', bar)[1])
        pytest.fail(f"no bar showed {pattern}: {seen}")

    def errors(self):
        return [output["ename"] for output in self.outputs() if "ename" in output]

    def value_of(self, code):
        self.start(code)
        return [output["data"] for output in self.outputs() if "execution_count" in output and "data" in output][0]


@pytest.fixture
def notebook(tmp_path_factory):
    notebook = Notebook(folder := tmp_path_factory.mktemp("n"))  # A socket's path must be short.
    notebook.folder = folder
    yield notebook
    notebook.client.stop_channels()
    notebook.manager.shutdown_kernel(now=True)


def test_the_bar_moves_within_the_first_round(notebook):
    notebook.start(GATED_JOB)
    fractions = []
    for done in 1, 2, 3:
        (notebook.folder / f"gate{done}").touch()
        fractions.append(notebook.wait_for_bar(rf"{done}/4 blocks, 16 MB read, .* left; running, round 0"))
    assert 0 < fractions[0] < fractions[1] < fractions[2] < 1
    (notebook.folder / "gate0").touch()
    assert notebook.wait_for_bar("100% done") == 1 and notebook.errors() == []

    job, result = notebook.value_of("job"), notebook.value_of("result")
    assert "dim_0: 4 cells in 4 blocks" in job["text/plain"] and "wait_at_gate, merge" in job["text/html"]
    assert "recoveries: 0" in result["text/plain"] and "<table>" in result["text/html"]


def test_an_interrupt_leaves_nothing_running_and_the_job_can_run_again(notebook):
    notebook.start(GATED_JOB)
    wait_until(lambda: list(notebook.folder.glob("at*")), "a callback")
    notebook.manager.interrupt_kernel()
    assert notebook.errors() == ["KeyboardInterrupt"]  # though no callback will ever end
    assert notebook.process.children(recursive=True) == []
    for block in range(4):
        (notebook.folder / f"gate{block}").touch()
    assert notebook.value_of("job.run(processes=2).get(total)")["text/plain"] == "4000000"


def test_a_census_has_a_bar_and_can_be_interrupted(notebook):
    notebook.start("""
        import blockwork as bw
        bw.census([], synthetic=(100_000, 4, 600, 900), output="eddies.csv", processes=2)""")
    notebook.wait_for_bar(r"\d+/\d+ windows.* left")
    processes = notebook.process.children(recursive=True)
    notebook.manager.interrupt_kernel()
    assert notebook.errors() == ["KeyboardInterrupt"]
    wait_until(lambda: not any(one.is_running() and one.status() != psutil.STATUS_ZOMBIE for one in processes),
               "the census's processes to end")
    assert not (notebook.folder / "eddies.csv").exists()
