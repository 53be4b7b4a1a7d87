"""A Python job with more state than --memory."""

import json
import sys

from footprint import Footprint

JOB = """
    import numpy
    import blockwork as bw

    job = bw.Job(cells=96, blocks=96)
    job.block_memory(4 << 20)
    job.load(lambda block: {"cells": numpy.full(1 << 19, block.id)}, rereadable=True)

    def triple(state):
        state["cells"] *= 3

    with job.repeat(2):
        job.each(triple)
        total = job.merge(lambda state: int(state["cells"].sum()), lambda a, b: a + b)
    assert job.run().get(total) == 9 * sum(range(96)) << 19
"""


def test_arrays_wait_on_the_disk(jobs, script):
    job = jobs.start(script(JOB), "--processes 2 --memory 160M", program=sys.executable)
    peak = Footprint(job.process).peak_mb()
    assert job.wait() == 0, job.stderr
    assert json.loads(job.stdout)["spilled_bytes"] > 0 and peak <= 160


def test_all_of_a_large_script_counts_against_the_limit(jobs, script):
    job = jobs.start(script("""
import numpy as np
import blockwork as bw
table = np.ones(400 << 17)
job = bw.Job(blocks=300)
job.load(lambda: np.ones(1 << 17), rereadable=True)
job.merge(np.sum, max)
job.run()
"""), "--processes 1 --memory 560M", program=sys.executable)
    peak = Footprint(job.process).peak_mb()
    assert job.wait() == 0, job.stderr
    assert peak <= 560
