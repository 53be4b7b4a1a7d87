"""This build against an earlier one, whose command BENCH_BASELINE names."""
import functools
import os

from drill import LAYOUT, TRIVIAL, answer
from eddies import STANDARD, STANDARD_OPTIONS, SEED, SMALL, checker, ocean
from harness import BLOCKWORK, alternate, expect, row, run_job, stop_machine

BASELINES = os.environ.get("BENCH_BASELINE", "").split()
BASELINE = BASELINES[0] if BASELINES else None


def trivial(program):
    seconds, outcome = run_job(["drill", *TRIVIAL.split(), *LAYOUT.split()], program=program)
    expect(outcome["answer"] == answer(TRIVIAL), f"{program} on {TRIVIAL}")
    return seconds


def census(size, source, options, program, meanwhile=None):
    words = ["census", *source, "-o", checker(size).next_catalog(), *options.split()]
    seconds, outcome = run_job(words, meanwhile, program)
    expect((outcome["recoveries"] > 0) == bool(meanwhile), f"{outcome['recoveries']} recoveries by {program}")
    return seconds


def side_by_side(what, job, size=None):
    """`job` takes the command to run. Returns the median of each command."""
    before, now = alternate(lambda: job(BASELINE), lambda: job(BLOCKWORK))
    if size:
        checker(size).check()
    row(what, f"{now}; baseline {before}; {before.median / now.median:.2f} times")
    return {BASELINE: before.median, BLOCKWORK: now.median}


def calm_and_struck(what, source):
    job = functools.partial(census, STANDARD, source, STANDARD_OPTIONS)
    calm = side_by_side(what, job, STANDARD)
    side_by_side("the same, m2 stopped halfway",
                 lambda program: job(program, stop_machine(2, calm[program] / 2)), STANDARD)


def compare():
    if not BASELINE:
        return row("against the baseline", "not measured: BENCH_BASELINE is not set")
    side_by_side("trivial job", trivial)
    small = functools.partial(census, SMALL, [ocean(SMALL)], "--smooth 8 --machines 2 --processes 1")
    side_by_side("census of 537 MB", small, SMALL)
    calm_and_struck("census of 4.3 GB, from a file", [ocean(STANDARD)])
    calm_and_struck("census of 4.3 GB, synthetic", ["--synthetic", STANDARD, "--seed", SEED])
