"""bw.label beside connected-components-3d and dask-image. The contenders are in labelling_jobs.py.

The targets are judged by whole processes. Standard error gets each run's seconds with Python's start-up and without.
"""
import functools
import json
import math
import os
import subprocess
import sys
import tempfile

from datasets import PYTHON
from harness import ROOT, SCRATCH, alternate, expect, row, timed

JOBS = ROOT / "bench/labelling_jobs.py"
SNAPSHOTS = int(os.environ.get("BENCH_LABEL_SNAPSHOTS", 1024))  # of 720 x 1440 cells: 4.2 GB
DASK_SNAPSHOTS = SNAPSHOTS // 8  # so that it finishes in a minute or less


def compare():
    subprocess.run([PYTHON, "-m", "pip", "install", "--quiet", "connected-components-3d", "dask-image",
                    "dask[distributed]"], check=True)
    for storage in "nc", "zarr":
        with tempfile.TemporaryDirectory(dir=SCRATCH.absolute()) as folder:
            timed([PYTHON, JOBS, "write", folder, storage, SNAPSHOTS])
            compare_on(folder, storage)


def compare_on(folder, storage):
    answers = {}

    def run(contender, snapshots):
        seconds, out = timed([PYTHON, JOBS, contender, folder, storage, snapshots])
        answer = json.loads(out)
        print(f"{storage},{contender},{snapshots},{seconds:.2f},{answer.pop('seconds'):.2f}", file=sys.stderr)
        first = answers.setdefault(snapshots, answer)
        expect(all(math.isclose(first[name], answer[name], rel_tol=1e-12) for name in answer),
               f"{contender} finds {answer}, and bw.label {first}")
        return seconds

    contenders = [("blockwork", SNAPSHOTS), ("cc3d", SNAPSHOTS), ("blockwork", DASK_SNAPSHOTS),
                  ("dask_image", DASK_SNAPSHOTS)]
    ours, cc3d, ours_small, dask = alternate(*(functools.partial(run, *each) for each in contenders))
    what = f"label {SNAPSHOTS * 720 * 1440 * 4 / 1e9:.1f} GB of .{storage} ({answers[SNAPSHOTS]['regions']} regions)"
    ratio = cc3d.median / ours.median
    row(what, f"{ours}; connected-components-3d {cc3d}: {ratio:.1f} times", "8 times", ratio >= 8)
    ratio = dask.median / DASK_SNAPSHOTS / (ours.median / SNAPSHOTS)
    row(what, f"an eighth of it {ours_small}, and with dask-image {dask}: {ratio:.0f} times its rate",
        "50 times", ratio >= 50)
