"""What waits for a slow window counts against --memory."""

import sys

import pytest
from footprint import Footprint

JOB = """
import operator, time
import blockwork as bw, numpy as np

def load(block):
    time.sleep(3 if block.window == {slow} else 0)
    return np.full({megabytes} << 18, block.window, "f4")

job = bw.Job(cells={windows}, blocks={windows}, dims=["time"], windows=bw.Windows("time"))
job.load(load, rereadable=True)
job.block_memory(3 * {megabytes} << 20)  # a join has two seams and their difference
with job.slide():
    job.each(lambda cells: cells * 2)
job.join_windows(lambda cells: 0, lambda kept, seam, earlier: seam[0] - (earlier or seam)[0],
                 seam_of=lambda cells: cells)
total = job.scan_windows(lambda change: int(change[0]), 0, operator.add)
job.write_windows(bw.Table("changes.csv", dict(mean="f8")), lambda change: dict(mean=[change.mean()]))
print(job.run().get(total))
"""


@pytest.mark.parametrize("megabytes, windows, slow, memory", [(1, 600, 20, 300), (6, 200, 100, 330)])
def test_a_sliding_job_with_one_slow_window_stays_within_its_memory(jobs, script, megabytes, windows, slow, memory):
    path = script(JOB.format(megabytes=megabytes, windows=windows, slow=slow))
    job = jobs.spawn([sys.executable, path, *f"--processes 4 --memory {memory}M --dir job".split()],
                     jobs.folder / "job")
    peak = Footprint(job.process).peak_mb()
    assert (job.wait(), job.stdout) == (0, f"{2 * (windows - 1)}\n"), job.stderr
    assert peak <= memory
