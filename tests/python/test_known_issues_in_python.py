"""The lesser open bugs that show from Python. Each test asserts what is right, and is expected to fail.

Once a bug is fixed, its test loses the mark and moves to the file of its subject.
"""

import operator

import numpy as np
import pytest
from refusals import must_not_raise
from test_sliding import SST, sliding_job

known_issue = pytest.mark.known_issue
pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@known_issue("a-sliding-job-is-refused-for-a-variable-that-it-does-not-read")
def test_a_sliding_job_reads_only_one_of_two_variables_that_run_opposite_ways(run):
    north = SST.assign_coords(lat=np.arange(12))
    south = north.sortby("lat", ascending=False)
    for is_north_read in False, True:
        job = sliding_job()
        with job.slide():
            job.each(lambda cells, block, pick=is_north_read: block.read(north if pick else south).sum())
        job.join_windows(int, sum)
        total = job.scan_windows(int, 0, operator.add)
        with must_not_raise("different orders"):
            assert run(job, machines=1, processes=1).get(total) == SST.sum()
