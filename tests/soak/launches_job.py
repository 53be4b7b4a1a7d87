"""The Python job of launches.py. Like setting_job.cpp, it goes round until the file "go" exists.

Its setting reaches the callbacks through the environment, where no fingerprint sees it.
"""

import json
import os
import sys
import time
from pathlib import Path

import blockwork as bw
import numpy as np
import xarray as xr

os.environ["SETTING"] = Path("settings").read_text().split()[0]


def setting():
    return int(os.environ["SETTING"])


def step(state):
    time.sleep(0.005)
    state["seen"].add(setting())
    state["rounds"] += 1
    return not os.path.exists("go")


def in_rounds(job):
    with job.repeat_while(lambda now: now.get(is_held)):
        is_held = job.merge(step, max)
    seen = job.merge(lambda state: state["seen"] | {setting()}, set.union)
    rounds = job.merge(lambda state: {state["rounds"]}, set.union)
    result = job.run()
    assert len(result.get(rounds)) == 1, "WRONG: the blocks have been through different numbers of rounds"
    return result.get(seen)


def sliding(job):
    with job.slide():
        job.each(lambda state: time.sleep(0 if os.path.exists("go") else 0.2))
    job.join_windows(lambda state: state["seen"], lambda kept: sorted({setting()}.union(*kept)))
    seen = job.scan_windows(list, [], lambda earlier, later: sorted({*earlier, *later, setting()}))
    return job.run().get(seen)


if "several" in sys.argv:  # a closed job comes first
    bw.histogram(xr.DataArray(np.arange(64.), dims="x"), bins=4, range=(0, 64))
slides = "slides" in sys.argv
job = bw.Job(blocks=(500, 2), windows=bw.Windows()) if slides else bw.Job(blocks=6)
job.name("settings")
if "closed" in sys.argv:
    job.self_contained()
job.load(lambda block: {"seen": {setting()}, "rounds": 0}, rereadable=True)
print(json.dumps({"used": " ".join(map(str, sliding(job) if slides else in_rounds(job)))}))
