#!/usr/bin/env python3
"""How well the census uses machines that are many, slow, late or dying, and an ocean that is uneven.

    sliding.py [CASE...]

Each case also runs the earlier builds that BENCH_BASELINE lists, whose catalogs must have the same bytes.
On a host with fewer than 24 idle cores, set BENCH_MACHINES to their number.
"""
import itertools
import os
import random
import statistics
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from fleet import Fleet, cores_for
from harness import BLOCKWORK, Figures, alternate, children, expect, family, row
from uneven_ocean import uneven_ocean

PROGRAMS = [BLOCKWORK, *os.environ.get("BENCH_BASELINE", "").split()]
MAX_MACHINES = int(os.environ.get("BENCH_MACHINES", 24))
SNAPSHOTS_PER_MACHINE = 160  # which take it about 20 s
SECONDS_BETWEEN_DEATHS = 2.5

Meanwhile = Callable[[Fleet], object]
digests: dict[str, str] = {}


def synthetic(machines: int) -> str:
    snapshots = machines * SNAPSHOTS_PER_MACHINE
    return f"--synthetic {snapshots},16,1200,1800 --blocks {snapshots},1,4,4 --smooth 8 --seed 7"


def run(program: str, census: str, cores: list[int], meanwhile: Meanwhile | None = None, options: str = "") -> float:
    with Fleet(f"{census} {options}", cores, program=program) as fleet:
        if meanwhile:
            meanwhile(fleet)
        seconds, _, digest = fleet.finish()
    expect(digests.setdefault(census, digest) == digest, "the catalog has changed")
    return seconds


def report(what: str, measure: Callable[[str], float], beside: Callable[[str], float], most: float = 0) -> None:
    """Both functions give the seconds that a build takes. Their ratio should be at most `most`, if given."""
    figures = alternate(*(partial(contender, program) for program in PROGRAMS for contender in (measure, beside)))
    for program, measured, base in zip(PROGRAMS, figures[::2], figures[1::2]):
        ratio = measured.median / base.median
        text = f"{measured}, beside {base}: {ratio:.2f} times"
        if program == BLOCKWORK and most:
            row(what, text, f"{most} times", ratio <= most)
        else:
            row(what if program == BLOCKWORK else f"the same, {program}", text)


def useful_work() -> None:
    """The shares run side by side, so that they contend for the host's memory as the machines of one job do."""
    cores = cores_for(MAX_MACHINES)

    def shares(program: str) -> float:
        with ThreadPoolExecutor(len(cores)) as pool:
            return statistics.mean(pool.map(lambda core: run(program, synthetic(1), [core]), cores))

    report(f"{len(cores)} machines, beside each one's share as a job of its own",
           lambda program: run(program, synthetic(len(cores)), cores), shares, 1.1)


def disturbed(what: str, machines: int, meanwhile: Meanwhile, most: float) -> None:
    cores = cores_for(min(machines, MAX_MACHINES))
    undisturbed = partial(run, census=synthetic(len(cores)), cores=cores)
    report(f"{what} among {len(cores)}", partial(undisturbed, meanwhile=meanwhile), undisturbed, most)


def deaths() -> None:
    def replace_machines(fleet: Fleet) -> None:
        draw = random.Random(1)
        for count in itertools.count(1):
            if not fleet.runs_until(count * SECONDS_BETWEEN_DEATHS):
                return
            fleet.add(fleet.freeze(draw.choice(sorted(fleet.living))))

    disturbed(f"a silent death and a new machine every {SECONDS_BETWEEN_DEATHS} s", 12, replace_machines, 1.25)


def slow_machine() -> None:
    disturbed("one machine at a quarter of its speed", 8, lambda fleet: fleet.slow_down(len(fleet.nodes) - 1, 3), 1.15)


def worker_seconds(node: int) -> float:
    """The processor time of a node's descendants."""
    stats = [Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
             for child in children(node) for pid in family(child)]
    return sum(int(fields[11]) + int(fields[12]) for fields in stats) / os.sysconf("SC_CLK_TCK")


def observed(what: str, cores: list[int], observe: Callable[[Fleet], float], most_seconds: float) -> None:
    def once(program: str) -> float:
        seen = []
        run(program, synthetic(len(cores)), cores, lambda fleet: seen.append(observe(fleet)))
        return seen[0]

    figures: list[Figures] = alternate(*(partial(once, program) for program in PROGRAMS))
    row(what, figures[0], f"{most_seconds} s", figures[0].worst <= most_seconds)
    for program, earlier in zip(PROGRAMS[1:], figures[1:]):
        row(f"the same, {program}", earlier)


def late_machine() -> None:
    *cores, spare = cores_for(min(8, MAX_MACHINES))

    def seconds_until_it_works(fleet: Fleet) -> float:
        fleet.runs_until(4)
        start, node = fleet.seconds(), fleet.add(spare)
        while fleet.runs_until(fleet.seconds() + 0.01) and worker_seconds(node.pid) < 0.2:
            continue
        return fleet.seconds() - start

    observed("from the start of a late machine until it has worked for 0.2 s", cores, seconds_until_it_works, 1.2)


def commits() -> None:
    cores = cores_for(min(8, MAX_MACHINES))

    def longest_lag(fleet: Fleet) -> float:
        reached: dict[int, float] = {}  # when the status first showed each round
        lag = 0.0
        while fleet.runs_until(fleet.seconds() + 0.1):
            if (status := fleet.status()).get("round"):
                reached.setdefault(status["round"], time.monotonic())
                lag = max([lag, *(time.monotonic() - since for number, since in reached.items()
                                  if number > (status["committed_round"] or 0))])
        return lag

    observed("the longest that finished work waits for its commit", cores, longest_lag, 5)
    with_commits = partial(run, census=synthetic(len(cores)), cores=cores)
    report("with commits, beside none", with_commits, partial(with_commits, options="--commit 1000000"), 1.02)


def uneven() -> None:
    """With the busy snapshots first, all machines have the same work at every moment, which is the easy case."""
    cores = cores_for(min(8, MAX_MACHINES))
    scattered, sorted_by_work = uneven_ocean(len(cores) * SNAPSHOTS_PER_MACHINE)
    report(f"one snapshot in 40 is 50 times as busy, on {len(cores)} machines, beside the busy ones first",
           partial(run, census=scattered, cores=cores), partial(run, census=sorted_by_work, cores=cores))


CASES = {case.__name__: case for case in (useful_work, deaths, slow_machine, late_machine, commits, uneven)}


def compare(*names: str) -> None:
    for name in names or CASES:
        CASES[name]()


if __name__ == "__main__":
    if not set(sys.argv[1:]) <= set(CASES):
        sys.exit(f"{__doc__}\nThe cases are {', '.join(CASES)}.")
    compare(*sys.argv[1:])
