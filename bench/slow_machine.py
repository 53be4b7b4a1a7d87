"""One machine of 8 runs at a quarter of its speed: it is stopped for 15 ms of every 20."""
import contextlib
import filecmp
import os
import random
import signal
import time
from functools import partial

from harness import SCRATCH, alternate, children, expect, family, row, run_job

MACHINES, SLOW = 8, 5
RUNS_SECONDS, STOPPED_SECONDS = 0.005, 0.015
CENSUS = "--synthetic 192,16,1200,1800 --smooth 8 --processes 2"


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def slow_down(process, _start):
    while process.poll() is None:
        nodes = children(process.pid)
        pids = family(nodes[SLOW]) if len(nodes) >= MACHINES else []
        send(pids, signal.SIGSTOP)
        time.sleep(STOPPED_SECONDS)
        send(pids, signal.SIGCONT)
        time.sleep(RUNS_SECONDS)


def census(layout, *variants):
    """The seconds without a slow machine, and with one under each variant's options. All catalogs must agree."""
    seed = random.randrange(10**6)
    first, latest = SCRATCH / "slow-first.csv", SCRATCH / "slow-latest.csv"
    first.unlink(missing_ok=True)

    def run(options, meanwhile):
        words = f"census {CENSUS} --seed {seed} --machines {MACHINES} {layout} {options}".split()
        seconds, _ = run_job([*words, "-o", latest], meanwhile)
        if not first.exists():
            latest.rename(first)
        else:
            expect(filecmp.cmp(first, latest, shallow=False), "a slow machine has changed the catalog")
        return seconds

    return alternate(partial(run, "", None), *(partial(run, options, slow_down) for options in variants))


def compare():
    for layout in ["", "--blocks 192,1,8,8"]:
        # Without a replay log, blocks can leave a slow machine only at a commit.
        usual, slow, by_commit = census(layout, "", "--recovery rollback")
        ratio = slow.worst / usual.median
        row(f"census {layout}, one machine of 8 slow", f"{slow}, against {usual}: {ratio:.2f} times; "
            f"moving only at commits, {by_commit}", "1.33 times", ratio <= 1.33)
