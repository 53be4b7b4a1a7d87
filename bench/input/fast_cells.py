"""An analyst's own job, which gives the reader no hints. It is fast_cells.cpp in Python.

    fast_cells.py FILE [BLOCKS ALONG EACH AXIS...]
"""
import operator

import numpy as np

import blockwork as bw

path, *counts = bw.arguments()
data = bw.open(path)
u, v = data["u"], data["v"]
job = bw.Job.like(u, blocks=dict(zip(u.dims, map(int, counts))))
job.load(lambda block: int(np.count_nonzero(block.read(u) ** 2 + block.read(v) ** 2 > 0.01)), rereadable=data)
total = job.merge(lambda count: count, operator.add)
job.run(lambda result: result.notes.update(fast_cells=result.get(total)))
