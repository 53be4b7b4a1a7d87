"""What the guards against quiet mistakes cost a Python job. See journal/quiet-mistakes.md and conditions.md.

    python costs.py CASE [run options]

Prints the microseconds for each iteration of one block, as the first block's own clock has them.
"""

import operator
import sys
import tempfile
import time

import numpy as np

import blockwork as bw

(case,) = bw.arguments()
is_local = case in ("tiny", "stencil", "objects")
blocks, turns = (16, 2000) if is_local else (8, 3000)
clock = time.process_time if is_local else time.monotonic


def load(block):
    state = {"heat": np.ones((66, 66) if case == "stencil" else 4), "count": 0}
    return state | {"rows": [[i] for i in range(1000)]} if case == "objects" else state


def work(state):
    state["count"] += 1
    if case == "stencil":
        heat = state["heat"]
        heat[1:-1, 1:-1] = (heat[2:, 1:-1] + heat[:-2, 1:-1] + heat[1:-1, 2:] + heat[1:-1, :-2]) / 4


job = bw.Job(blocks=blocks, periodic=[True])
job.load(load, rereadable=True)
job.merge(len, max)
job.each(lambda state: state.update(start=clock()))
with job.repeat_while(lambda now: now.iteration < turns) if case == "repeat_while" else job.repeat(turns):
    if case in ("when", "every"):
        job.exchange(job.grid.adjacent(), lambda state, outbox: None, lambda state, inbox: None)
        with job.when(lambda now: now.iteration % 10 == 9) if case == "when" else job.every(10):
            job.each(work)
    elif is_local:
        job.each(work)
    else:
        job.merge(len, operator.add)
seconds = job.merge(lambda state: clock() - state["start"], max)
with tempfile.TemporaryDirectory() as folder:
    result = job.run(dir=f"{folder}/job", commit=10**6)
print(f"{case} {result.get(seconds) / turns / (blocks if is_local else 1) * 1e6:.1f} us", file=sys.stdout)
