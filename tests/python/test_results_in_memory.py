"""Each worker's copies of the results of merges count against --memory."""

import re
import sys

from footprint import Footprint
from harness import BLOCKWORK, wait_until

TABLES = """
import operator, os, time
import blockwork as bw, numpy as np

def load(block):
    while not os.path.exists("measured"):  # or a job that stops may be gone before its first measurement
        time.sleep(0.01)
    return block.id

job = bw.Job(blocks={blocks})
job.self_contained()
job.load(load, rereadable=True)
tables = [job.merge(lambda id: np.ones(0 if id else {megabytes} << 17), lambda a, b: max(a, b, key=len))
          for _ in range({merges})]
job.each(lambda _, block: time.sleep(0.2) or sum(block.get(table).sum() for table in tables))
total = job.merge(int, operator.add)
print(job.run().get(total) >> 17)
"""


def run(jobs, path, processes):
    (jobs.folder / "measured").unlink(missing_ok=True)
    options = f"--processes {processes} --memory 260M --commit every --dir job{processes}"
    job = jobs.spawn([sys.executable, path, *options.split()], jobs.folder / f"job{processes}")
    footprint = Footprint(job.process)
    wait_until(footprint.has_measured, "a measurement")
    (jobs.folder / "measured").touch()
    assert footprint.peak_mb() <= 260
    return job


def test_a_result_that_is_too_large_for_all_workers_stops_the_job_and_either_remedy_finishes_it(jobs, script):
    path = script(TABLES.format(blocks=8, merges=1, megabytes=20))
    job = run(jobs, path, 8)
    assert job.wait() == 1 and "the results of the job's merges need 381M" in job.stderr, job.stderr
    fewer = run(jobs, path, re.search(r"--processes (\d+)", job.stderr)[1])
    assert (fewer.wait(), fewer.stdout) == (0, "160\n"), fewer.stderr
    resumed = jobs.spawn([BLOCKWORK, "resume", job.dir, "--memory", "1G"], job.dir)
    assert (resumed.wait(), resumed.stdout) == (0, "160\n"), resumed.stderr


def test_the_results_of_earlier_merges_count_too(jobs, script):
    job = run(jobs, script(TABLES.format(blocks=8, merges=10, megabytes=4)), 8)
    assert job.wait() == 1 and "the results of the job's merges need" in job.stderr, job.stderr


def test_a_worker_without_blocks_needs_no_copy(jobs, script):
    job = run(jobs, script(TABLES.format(blocks=2, merges=1, megabytes=16)), 8)
    assert (job.wait(), job.stdout) == (0, "32\n"), job.stderr
