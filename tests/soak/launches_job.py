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


if "several" in sys.argv:  # a closed job comes first
    bw.histogram(xr.DataArray(np.arange(64.), dims="x"), bins=4, range=(0, 64))
job = bw.Job(blocks=6)
if "closed" in sys.argv:
    job.self_contained()
job.load(lambda block: {"seen": {setting()}, "rounds": 0}, rereadable=True)
with job.repeat_while(lambda now: now.get(is_held)):
    is_held = job.merge(step, max)
seen = job.merge(lambda state: state["seen"] | {setting()}, set.union)
rounds = job.merge(lambda state: {state["rounds"]}, set.union)
result = job.run()
assert len(result.get(rounds)) == 1, "WRONG: the blocks have been through different numbers of rounds"
print(json.dumps({"used": " ".join(map(str, result.get(seen)))}))
