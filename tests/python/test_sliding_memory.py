"""All that a sliding job keeps of its windows counts against --memory."""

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
job.block_memory({declared} << 20)
with job.slide():
    job.each(lambda cells: cells * 2)
job.join_windows(lambda cells: 0, lambda kept, seam, earlier: seam[0] - (earlier or seam)[0],
                 seam_of=lambda cells: cells)
total = job.scan_windows(lambda change: int(change[0]), 0, operator.add)
job.write_windows(bw.Table("changes.csv", dict(mean="f8")), lambda change: dict(mean=[change.mean()]))
print(job.run().get(total))
"""

SUMS = """
import operator, time
import blockwork as bw, numpy as np

job = bw.Job(cells={windows}, blocks={windows}, dims=["time"], windows=bw.Windows("time"))
job.load(lambda block: np.full({megabytes} << 18, block.window, "f4"), rereadable=True)
job.block_memory({megabytes} << 20)
with job.slide():
    job.each(lambda cells: time.sleep({seconds}))
job.join_windows(lambda cells: {kept}, lambda kept, seam, earlier: int(kept[0][0]), seam_of=lambda cells: 0)
total = job.scan_windows(int, 0, operator.add)
print(job.run().get(total))
"""


def assert_fits(jobs, path, options, answer):
    job = jobs.spawn([sys.executable, path, *f"{options} --memory 300M --dir job".split()], jobs.folder / "job")
    peak = Footprint(job.process).peak_mb()
    assert (job.wait(), job.stdout) == (0, f"{answer}\n"), job.stderr
    assert peak <= 300


@pytest.mark.parametrize("megabytes, declared, windows, slow", [(1, 2, 600, 20), (6, 12, 200, 100)])
def test_a_sliding_job_with_one_slow_window_stays_within_its_memory(jobs, script, megabytes, declared, windows, slow):
    path = script(JOB.format(megabytes=megabytes, declared=declared, windows=windows, slow=slow))
    assert_fits(jobs, path, "--processes 4", 2 * (windows - 1))


def test_a_small_seam_does_not_keep_the_rest_of_its_window_until_the_commit(jobs, script):
    path = script(SUMS.format(megabytes=6, windows=150, seconds=0, kept="cells"))
    assert_fits(jobs, path, "--processes 2 --commit 1000", sum(range(150)))


def test_no_more_windows_are_computed_at_a_time_than_their_declared_memory_allows(jobs, script):
    path = script(SUMS.format(megabytes=50, windows=8, seconds=0.3, kept="cells[:1].copy()"))
    assert_fits(jobs, path, "--processes 4", sum(range(8)))
