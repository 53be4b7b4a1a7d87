"""Messages and the values of merges count against --memory."""

import re
import sys

import pytest
from footprint import Footprint

EXCHANGE = """
import operator, time
import blockwork as bw, numpy as np

def send(cells, outbox, block):
    time.sleep({delay} if block.id == 0 else 0)
    for to in outbox.links:
        outbox.send(to, np.full(1 << 16, block.id))

job = bw.Job(blocks=512)
job.load(lambda: 0, rereadable=True)
job.block_memory(16 << 20)
job.exchange(job.grid.links(lambda id: [(id + 128 * step) % 512 for step in (1, 2, 3)]), send,
             lambda _, inbox: sum(int(message.sum()) for _, message in inbox))
total = job.merge(int, operator.add)
print(job.run().get(total) >> 16)
"""

SCAN = """
import operator
import blockwork as bw, numpy as np

job = bw.Job(blocks=2048)
job.load(lambda: 0, rereadable=True)
job.block_memory(16 << 20)
job.scan(lambda _: np.ones(1 << 15), np.zeros(1 << 15), operator.add, lambda _, before: int(before.sum()))
total = job.merge(int, operator.add)
print(job.run().get(total) >> 15)
"""


def assert_fits(jobs, path, answer, machines=1):
    job = jobs.spawn([sys.executable, path, *f"--machines {machines} --processes 2 --memory 220M --dir job".split()],
                     jobs.folder / "job")
    peak = Footprint(job.process, machines).peak_mb()
    assert (job.wait(), job.stdout) == (0, f"{answer}\n"), job.stderr
    assert peak <= 220


@pytest.mark.parametrize("machines, delay", [(1, 0), (2, 0), (1, 2)], ids=["one machine", "two", "a slow receiver"])
def test_an_exchange_of_more_than_the_memory_stays_within_it(jobs, script, machines, delay):
    assert_fits(jobs, script(EXCHANGE.format(delay=delay)), 3 * sum(range(512)), machines)


def test_so_does_a_scan_of_large_values(jobs, script):
    assert_fits(jobs, script(SCAN), sum(range(2048)))


def test_the_groups_of_a_scan_are_chosen_to_fit(jobs, script):
    large = SCAN.replace("2048", "256").replace("15", "17")
    assert_fits(jobs, script(large), sum(range(256)))
    groups = re.search(r"merge 1: auto chose ([\d,]+)", jobs.latest.stderr)[1]
    assert max(map(int, groups.split(","))) <= 4


@pytest.mark.known_issue("what-each-worker-keeps-for-itself-can-exceed-the-memory")
def test_a_large_result_of_a_merge_fits_or_is_refused(jobs, script):
    path = script("""
        import time, blockwork as bw, numpy as np
        job = bw.Job(blocks=8)
        job.load(lambda block: block.id, rereadable=True)
        table = job.merge(lambda id: np.ones(0 if id else 5 << 20), lambda a, b: max(a, b, key=len))
        job.each(lambda _, block: time.sleep(1) or block.get(table).sum())
        job.run()""")
    job = jobs.spawn([sys.executable, path, *"--processes 8 --memory 220M --dir job".split()], jobs.folder / "job")
    peak = Footprint(job.process).peak_mb()
    assert job.wait() == 2 or peak <= 220
