#!/usr/bin/env python3
"""The census on machines of one core each. One is slowed by other programs, or one dies every 10 s."""
import argparse
import os
import statistics
from pathlib import Path

from fleet import Fleet, cores_for
from harness import expect, row

SLOW = 5
SECONDS_BETWEEN_DEATHS = 10
CASES = {"undisturbed": {}, "one at half speed": {"rivals": 1}, "one at a fifth": {"rivals": 4},
         "a death every 10 s": {"victims": [7, 0, 3, 4, 6]}}


def busy_seconds(cores):
    """Of each core, since the host was started."""
    lines = {line.split()[0]: line.split()[1:8] for line in Path("/proc/stat").read_text().splitlines()}
    ticks = [list(map(int, lines[f"cpu{core}"])) for core in cores]
    return [(sum(one) - one[3] - one[4]) / os.sysconf("SC_CLK_TCK") for one in ticks]


def run(options, rivals=0, victims=()):
    """The seconds until all have exited, those for which the median core was busy, the outcome, and a digest."""
    cores = cores_for(options.machines)
    before = busy_seconds(cores)
    with Fleet(options.census, cores, options.processes) as fleet:
        fleet.slow_down(SLOW, rivals * options.processes)
        for earlier, victim in enumerate(victims):
            if fleet.runs_until((earlier + 0.5) * SECONDS_BETWEEN_DEATHS):
                fleet.freeze(victim)
        seconds, outcome, digest = fleet.finish()
    busy = statistics.median(after - earlier for after, earlier in zip(busy_seconds(cores), before))
    return seconds, busy, outcome, digest


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=30)
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--census", default="--synthetic 2880,16,1200,1800 --smooth 8 --seed 7")
    parser.add_argument("cases", nargs="*", default=list(CASES), help=f"by default all: {', '.join(CASES)}")
    options = parser.parse_args()
    digests = set()
    for case in options.cases:
        seconds, busy, outcome, digest = run(options, **CASES[case])
        digests.add(digest)
        expect(len(digests) == 1, "the catalog has changed")
        counts = ", ".join(f"{outcome.get(name)} {name}" for name in ["commits", "recoveries", "blocks_moved"])
        row(case, f"{seconds:.1f} s; median busy {busy:.1f} s; {counts}; catalog {digest[:8]}")


if __name__ == "__main__":
    main()
