"""One machine of 8 runs at a quarter of its speed: it is stopped for 15 ms of every 20."""
import contextlib
import filecmp
import os
import random
import signal
import time

from harness import SCRATCH, alternate, children, expect, family, row, run_job

MACHINES, SLOW = 8, 5
RUNS_SECONDS, STOPPED_SECONDS = 0.005, 0.015
CENSUS = os.environ.get("BENCH_SLOW_CENSUS", "--synthetic 48,16,1200,1800 --smooth 8")


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def slow_down(process, start, kill_after_seconds=None):
    while process.poll() is None:
        nodes = children(process.pid)
        pids = family(nodes[SLOW]) if len(nodes) >= MACHINES else []
        if kill_after_seconds and time.monotonic() > start + kill_after_seconds:
            return send(pids, signal.SIGKILL)
        send(pids, signal.SIGSTOP)
        time.sleep(STOPPED_SECONDS)
        send(pids, signal.SIGCONT)
        time.sleep(RUNS_SECONDS)


def slow_down_and_kill(process, start):
    """The best that evicting a slow machine could do: it is given up after a second."""
    slow_down(process, start, kill_after_seconds=1)


def census(options, *conditions):
    """The seconds under each condition. Every catalog must be the same as the first."""
    seed = random.randrange(10**6)
    first, latest = SCRATCH / "slow-first.csv", SCRATCH / "slow-latest.csv"
    first.unlink(missing_ok=True)

    def run(meanwhile):
        words = f"census {CENSUS} --seed {seed} --machines {MACHINES} {options}".split()
        seconds, _ = run_job([*words, "-o", latest], meanwhile)
        if not first.exists():
            latest.rename(first)
        else:
            expect(filecmp.cmp(first, latest, shallow=False), "a slow machine has changed the catalog")
        return seconds

    return alternate(*(lambda condition=condition: run(condition) for condition in conditions))


def compare():
    for options in ["--processes 2", "--processes 2 --blocks 48,1,8,8"]:
        usual, slow, evicted = census(options, None, slow_down, slow_down_and_kill)
        ratio = slow.worst / usual.median
        row(f"census {options}, one machine of 8 slow", f"{slow}; without, {usual}: {ratio:.2f} times; "
            f"killed after 1 s, {evicted}", "1.33 times", ratio <= 1.33)
