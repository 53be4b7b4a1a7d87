#!/usr/bin/env python3
"""The census on machines of one core each, which are nodes on this host's loopback, each held to its core.

One machine is slowed by other programs, or one dies every 10 s. Loopback costs far less than a network does.
"""
import argparse
import contextlib
import hashlib
import json
import os
import shutil
import signal
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from harness import BLOCKWORK, SCRATCH, expect, family, row

SLOW = 5
SECONDS_BETWEEN_DEATHS = 10
CASES = {"undisturbed": {}, "one at half speed": {"rivals": 1}, "one at a fifth": {"rivals": 4},
         "a death every 10 s": {"victims": [7, 0, 3, 4, 6]}}


def busy_seconds(cores):
    """Of each core, since the host was started."""
    lines = {line.split()[0]: line.split()[1:8] for line in Path("/proc/stat").read_text().splitlines()}
    ticks = [list(map(int, lines[f"cpu{core}"])) for core in cores]
    return [(sum(one) - one[3] - one[4]) / os.sysconf("SC_CLK_TCK") for one in ticks]


def send(process, number):
    for pid in family(process.pid):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def start_nodes(folder, cores, options):
    subprocess.run([BLOCKWORK, "secret", folder / "secret"], check=True, capture_output=True)
    commands = (f"taskset -c {core} {BLOCKWORK} node --machines {len(cores)} --processes {options.processes} "
                f"--name m{i} --store {folder}/m{i} --listen 127.0.0.{2 + i} --secret {folder}/secret "
                f"--ledger {folder}/ledger -- {BLOCKWORK} census {options.census} -o {folder}/eddies.csv --json"
                for i, core in enumerate(cores))
    return [subprocess.Popen(command.split(), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
            for command in commands]


def run(options, rivals=0, victims=()):
    """The seconds until all have exited, those for which the median core was busy, the outcome, and a digest."""
    allowed = sorted(os.sched_getaffinity(0))
    cores = [allowed[i % len(allowed)] for i in range(options.machines)]
    folder = Path(tempfile.mkdtemp(dir=SCRATCH))
    before, start = busy_seconds(cores), time.monotonic()
    nodes = start_nodes(folder, cores, options)
    others = [subprocess.Popen(["taskset", "-c", str(cores[SLOW]), "sh", "-c", "while :; do :; done"])
              for _ in range(rivals * options.processes)]
    try:
        living, victims = list(nodes), list(victims)
        while any(node.poll() is None for node in living):
            due = (len(nodes) - len(living) + 0.5) * SECONDS_BETWEEN_DEATHS
            if victims and time.monotonic() - start > due:
                living.remove(victim := nodes[victims.pop(0)])
                send(victim, signal.SIGSTOP)
            time.sleep(0.02)
        seconds = time.monotonic() - start
        busy = statistics.median(after - earlier for after, earlier in zip(busy_seconds(cores), before))
        expect(all(node.returncode == 0 for node in living), "a node has failed")
        outcome = max((json.loads(node.stdout.read()) for node in living), key=len)
        with open(folder / "eddies.csv", "rb") as catalog:
            return seconds, busy, outcome, hashlib.file_digest(catalog, "sha1").hexdigest()
    finally:
        for process in nodes + others:
            if process.poll() is None:
                send(process, signal.SIGKILL)
            process.wait()
        shutil.rmtree(folder, ignore_errors=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=30)
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--census", default="--synthetic 2880,16,1200,1800 --smooth 8 --seed 7")
    parser.add_argument("cases", nargs="*", default=list(CASES), help=f"by default all: {', '.join(CASES)}")
    options = parser.parse_args()
    SCRATCH.mkdir(parents=True, exist_ok=True)
    digests = set()
    for case in options.cases:
        seconds, busy, outcome, digest = run(options, **CASES[case])
        digests.add(digest)
        expect(len(digests) == 1, "the catalog has changed")
        counts = ", ".join(f"{outcome.get(name)} {name}" for name in ["commits", "recoveries", "blocks_moved"])
        row(case, f"{seconds:.1f} s; median busy {busy:.1f} s; {counts}; catalog {digest[:8]}")


if __name__ == "__main__":
    main()
