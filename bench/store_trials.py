"""Times the variants of the store that BW_X chooses. Usage: store_trials.py X..."""
import os, statistics, sys, time
from pathlib import Path
import commit_cost, idle
from harness import *
SCRATCH.mkdir(parents=True, exist_ok=True)
def job(commit):
    before = processor_seconds()
    seconds, outcome = run_job(["drill", *commit_cost.drill_of(8).split(), *f"--machines 4 --processes 4 --commit {commit}".split()])
    return seconds, processor_seconds() - before, outcome
def used(pid):
    return sum(int(p.read_text().split()[0]) for one in idle.with_descendants(pid) for p in Path(f"/proc/{one}/task").glob("*/schedstat")) / 1e9
with idle.nodes("drill --blocks 1,1,1 --rounds 1000000 --passes 100000 --merge-every 1000000", 16, 16) as pids:
    began = time.time()
    w0, c0, plain = job("auto")
    for x in sys.argv[1:]:
        os.environ["BW_X"] = x
        w, c, outcome = job("every")
        gib = (outcome["commits"] - plain["commits"]) / 2
        print(f"X={x} wall {(w - w0) / gib:.3f} cpu {(c - c0) / gib:.2f} commits {outcome['commits']} right {outcome['answer'] == plain['answer']}", flush=True)
    print(f"disk {commit_cost.seconds_of_disk():.3f} floor cpu {commit_cost.floor():.2f}")
    time.sleep(max(1, began + (45 if len(sys.argv) > 3 else 10) - time.time()))
    a = [used(p) for p in pids]; time.sleep(4)
    print(f"idle {statistics.median(used(p) - b for p, b in zip(pids, a)) * 25:.3f}")
