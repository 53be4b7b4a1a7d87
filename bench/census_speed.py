"""The main job on several shapes and cuts, with and without deaths, beside the command that BENCH_BASELINE names.

The reference would take hours at these sizes, so every run of a case must give the same bytes, with either command.
"""
import functools
import hashlib
import itertools
import math
import os
import resource
import time

from baseline import BASELINE
from eddies import SEED, ocean
from harness import BLOCKWORK, SCRATCH, alternate, expect, row, run_job, stop_machine

CATALOG = SCRATCH / "speed.csv"
PROGRAMS = [BLOCKWORK, *([BASELINE] if BASELINE else [])]


class Case:
    def __init__(self, shape, options, from_file=False):
        self.name = f"{'file' if from_file else 'synthetic'} {shape}, `{options}`"
        self.cells = math.prod(map(int, shape.split(",")))
        source = [ocean(shape)] if from_file else ["--synthetic", shape, "--seed", SEED]
        self.words = ["census", *source, "--smooth", 8, "-o", CATALOG, *options.split()]
        self.digests = set()
        self.processor_seconds = {}

    def run(self, program, meanwhile=None):
        before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        seconds, outcome = run_job(self.words, meanwhile, program)
        self.processor_seconds[program] = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before
        with CATALOG.open("rb") as file:
            self.digests.add((outcome["blocks"], hashlib.file_digest(file, "sha256").digest()))
        expect(len(self.digests) == len(dict(self.digests)), f"two catalogs of {self.name} differ")
        expect((outcome["recoveries"] > 0) == bool(meanwhile), f"{outcome['recoveries']} recoveries")
        return seconds

    def compare(self, what, meanwhile_for=lambda program: None):
        """Returns the median of each command."""
        figures = alternate(*(functools.partial(self.run, one, meanwhile_for(one)) for one in PROGRAMS))
        texts = [f"{times}, {1e9 * self.processor_seconds[one] / self.cells:.1f} ns a cell"
                 for one, times in zip(PROGRAMS, figures)]
        row(what, "; baseline ".join(texts))
        return {one: times.median for one, times in zip(PROGRAMS, figures)}


def files():
    for shape in ("16,16,1024,2048", "16,10,2400,3600"):
        ocean(shape)
        os.sync()  # or the first runs would share the host with the writing of their input
        for options in ("--processes 16", "--processes 16 --blocks 16,1,8,8", "--processes 16 --blocks 1,1,8,8",
                        "--machines 4 --processes 4 --blocks 16,1,8,8"):
            case = Case(shape, options, from_file=True)
            case.compare(case.name)


def one_death():
    for shape, options in [("64,21,2400,3600", "--machines 8 --processes 3 --blocks 64,1,8,8"),
                           ("6,42,4000,5000", "--machines 4 --processes 4 --blocks 6,1,16,16")]:
        case = Case(shape, options)
        calm = case.compare(case.name)
        case.compare("the same, m2 stopped at 60%", lambda program, calm=calm: stop_machine(2, 0.6 * calm[program]))


def stop_a_machine_every(seconds):
    def act(process, start):
        for count in itertools.count(1):
            while time.monotonic() < start + count * seconds:
                if process.poll() is not None:
                    return
                time.sleep(0.01)
            stop_machine(3 * count, 0)(process, start)
    return act


def many_deaths():
    case = Case("384,21,2400,3600", "--machines 32 --processes 1 --blocks 384,1,8,8")
    calm, struck = alternate(lambda: case.run(BLOCKWORK), lambda: case.run(BLOCKWORK, stop_a_machine_every(10)))
    ratio = struck.worst / calm.median
    row(f"{case.name}, with a machine stopped for good every 10 s",
        f"{struck}; undisturbed {calm}; at worst {ratio:.2f} times", "1.3 times", ratio <= 1.3)
