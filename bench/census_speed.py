"""The main job on several shapes and cuts, with and without deaths, beside the commands that BENCH_BASELINE names.

The reference would take hours at these sizes. So every run of a command must give the same bytes, and all commands the
same eddies and tracks. Their other columns may differ in the last digits.
"""
import functools
import hashlib
import itertools
import math
import os
import resource
import time

from baseline import BASELINES
from eddies import SEED, STANDARD, ocean
from harness import BLOCKWORK, SCRATCH, Figures, alternate, expect, row, run_job, stop_machine
from reading import stored_as

CATALOG = SCRATCH / "speed.csv"
PROGRAMS = [BLOCKWORK, *BASELINES]
FEW_SNAPSHOTS = "4,21,2400,3600"
FOUR_MACHINES = "--machines 4 --processes 4"
DEATHS_AT = (0.25, 0.5, 0.75)  # of each command's quickest undisturbed run, in turn


def side_by_side(texts):
    return "; ".join([texts[0], *(f"{program}: {text}" for program, text in zip(BASELINES, texts[1:]))])


class Case:
    def __init__(self, shape, options, file=None, stored="contiguous"):
        self.name = f"{stored if file else 'synthetic'} {shape}, `{options}`"
        self.cells = math.prod(map(int, shape.split(",")))
        source = [file] if file else ["--synthetic", shape, "--seed", SEED]
        self.words = ["census", *source, "--smooth", 8, "-o", CATALOG, *options.split()]
        self.digests, self.eddies = {}, None
        self.ns_per_cell = {program: Figures([]) for program in PROGRAMS}
        os.sync()  # or the first runs would share the host with the writing of their input

    def run(self, program, meanwhile=None):
        before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        seconds, outcome = run_job(self.words, meanwhile, program)
        used = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before
        self.ns_per_cell[program].values.append(1e9 * used / self.cells)
        self.check_catalog(program)
        expect((outcome["recoveries"] > 0) == bool(meanwhile), f"{outcome['recoveries']} recoveries")
        return seconds

    def check_catalog(self, program):
        text = CATALOG.read_bytes()
        digest = hashlib.sha256(text).digest()
        if program not in self.digests:
            eddies = [line.split(b",", 6)[:6] for line in text.splitlines()]
            self.digests[program], self.eddies = digest, self.eddies or eddies
            expect(eddies == self.eddies, f"{program} finds other eddies in {self.name}")
        expect(digest == self.digests[program], f"two catalogs of {self.name} differ")

    def undisturbed(self):
        return alternate(*(functools.partial(self.run, program) for program in PROGRAMS))

    def report_cost(self):
        texts = [f"{times}, {cost.median:.1f} ns a cell (worst {cost.worst:.1f})"
                 for times, cost in zip(self.undisturbed(), self.ns_per_cell.values())]
        row(self.name, side_by_side(texts), "7 ns", self.ns_per_cell[BLOCKWORK].worst <= 7)

    def report_death(self):
        def striker(program, seconds):
            shares = itertools.cycle(DEATHS_AT)
            return lambda: self.run(program, stop_machine(2, next(shares) * seconds))

        calm = self.undisturbed()
        row(self.name, side_by_side([str(times) for times in calm]))
        ours, *theirs = alternate(*(striker(program, min(times.values)) for program, times in zip(PROGRAMS, calm)))
        verdict = ("sooner than each baseline", all(ours.median < other.median for other in theirs)) if theirs else ()
        row("the same, m2 stopped early, halfway or late", side_by_side([str(ours), *map(str, theirs)]), *verdict)


def files():
    for shape in (STANDARD, FEW_SNAPSHOTS):
        cut = f"--blocks {shape.split(',')[0]},1,8,8"
        for options in ("--processes 16", f"--processes 16 {cut}", "--processes 16 --blocks 1,1,8,8",
                        f"{FOUR_MACHINES} {cut}"):
            Case(shape, options, ocean(shape)).report_cost()


def one_death():
    for shape, cut in [(STANDARD, " --blocks 16,1,8,8"), (FEW_SNAPSHOTS, ""), (FEW_SNAPSHOTS, " --blocks 1,1,8,8")]:
        Case(shape, FOUR_MACHINES + cut, ocean(shape)).report_death()
    with stored_as(STANDARD, "slice", "zlib") as file:
        Case(STANDARD, f"{FOUR_MACHINES} --blocks 16,1,8,8", file, "deflated").report_death()
    Case("48,21,2400,3600", "--machines 8 --processes 3 --blocks 48,1,8,8").report_death()
    Case("6,21,4000,5000", f"{FOUR_MACHINES} --blocks 6,1,16,16").report_death()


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
