"""The cells of docs/pool.md, in a real Jupyter kernel, on a pool under a real Slurm."""

import json
import re

import pytest
from harness import ROOT, blockwork, wait_until
from pools import start_pool, wait_until_idle
from test_notebook import notebook  # noqa: F401
from test_slurm import slurm  # noqa: F401

GUIDE = (ROOT / "docs/pool.md").read_text()
HELD_JOB = """
    import os, time, blockwork as bw

    def wait_at_gate(block):
        open("reached", "w").close()
        while not os.path.exists("gate"):
            time.sleep(0.01)
        return block.id

    job = bw.Job(blocks=12)
    job.self_contained()
    job.load(wait_at_gate, rereadable=True)
    total = job.merge(lambda number: number, lambda a, b: a + b)
    result = job.run()
"""


def run_cell(notebook, code):  # noqa: F811
    notebook.start(code)
    assert not [output["evalue"] for output in notebook.outputs() if "ename" in output]


@pytest.mark.long
def test_a_notebook_drives_an_allocation_through_a_death(slurm, notebook):  # noqa: F811
    pool = notebook.folder / "pool"
    batch = slurm.submit(ROOT / "examples/pool.sbatch", pool, "--processes 1")
    assert blockwork("synth 6,1,64,96 -o", notebook.folder / "ocean.nc").returncode == 0
    wait_until(lambda: batch.output("out") == "ready\n", lambda: batch.output("err"))
    connect, *cells = re.findall(r"```python\n(.*?)```", GUIDE, re.S)
    for cell in [connect, *cells]:
        run_cell(notebook, cell)
    run_cell(notebook, "before = len(eddies), mean.copy(), smooth.compute(), fastest")

    notebook.start(HELD_JOB)
    wait_until((notebook.folder / "reached").exists, "the job")
    pids = [machine["pids"][0] for machine in json.loads(blockwork("status --json", pool).stdout)["machines"]]
    slurm.kill_node("n2", next(pid for pid in pids if "SLURMD_NODENAME=n2" in open(f"/proc/{pid}/environ").read()))
    notebook.wait_for_bar("1 recovery")
    (notebook.folder / "gate").touch()
    assert notebook.errors() == []

    for cell in cells:
        run_cell(notebook, cell)
    run_cell(notebook, """
        assert result.get(total) == 66 and pool.machines == 2
        assert len(eddies) == before[0] == len(bw.census("ocean.nc", pool=False)) > 0
        for found in mean, before[1]:
            xr.testing.assert_allclose(found, u.mean("time"), atol=1e-6)
        for found in smooth, before[2]:
            np.testing.assert_allclose(found[..., 1:-1], blur(u.values)[..., 1:-1], atol=1e-6)
        assert fastest == before[3] == np.nanmax(u)
    """)


def test_an_interrupt_cancels_the_job_and_the_same_job_can_run_again(jobs, notebook):  # noqa: F811
    pool = start_pool(jobs, 2)
    run_cell(notebook, f"import blockwork as bw; pool = bw.connect({str(pool.dir)!r})")
    notebook.start(HELD_JOB)
    wait_until((notebook.folder / "reached").exists, "the job")
    notebook.wait_for_bar("running")
    notebook.manager.interrupt_kernel()
    assert notebook.errors() == ["KeyboardInterrupt"]
    wait_until_idle(pool)
    (notebook.folder / "gate").touch()
    run_cell(notebook, "assert job.run().get(total) == 66")
