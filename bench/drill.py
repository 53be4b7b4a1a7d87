"""The engine against plain MPI, and what commits and recoveries cost."""
import functools
import json
import os
import random
import subprocess
import sys

from harness import ROOT, SCRATCH, alternate, expect, row, run_job, stop_machine, timed

LAYOUT = "--machines 4 --processes 4"
ONE_MACHINE = "--machines 1 --processes 16"
# README.md says what each of these loads is like.
HEAVY = "--blocks 16,16,16 --rounds 200 --state-bytes 262144 --passes 4 --merge-every 20"
FINE = "--blocks 64,32,32 --rounds 600 --ghost-bytes 256 --state-bytes 1024"
MERGE = "--blocks 4,4,4 --rounds 10000 --ghost-bytes 256 --state-bytes 1024 --merge-every 1"
LARGE_MERGES = "--blocks 4,4,4 --rounds 40 --merge-every 1 --merge-bytes 4194304"
TRIVIAL = "--blocks 1,4,4 --rounds 1"
PLAIN = "--blocks 8,16,16 --rounds 100 --state-bytes 32768 --passes 128 --merge-every 20"


def hot_drill(shape, kind):
    return f"--blocks {shape} --rounds 100 --ghost-bytes 16384 --merge-every 50 --hot {kind}"


def random_shapes(count):
    """Grids of about 4,096 blocks. They are the same ones each time."""
    draw = random.Random(18)
    shapes = []
    while len(shapes) < count:
        shape = [round(2 ** draw.uniform(2, 6)) for _ in range(3)]
        if 3800 <= shape[0] * shape[1] * shape[2] <= 4400:
            shapes.append("{},{},{}".format(*shape))
    return shapes


@functools.cache
def answer(drill):
    return timed([sys.executable, ROOT / "reference/drill.py", *drill.split()])[1].strip()


@functools.cache
def mpi_program():
    program = SCRATCH / "drill_mpi"
    flags = ["-O3", "-falign-loops=32", "-std=c++20"]  # as in CMakeLists.txt
    source = ROOT / "reference/drill_mpi.cpp"
    if not program.exists() or program.stat().st_mtime < source.stat().st_mtime:
        subprocess.run(["mpicxx", *flags, source, "-o", program], check=True)
    return program


def mpi_command(drill, over_tcp=True):
    tcp = "--mca btl tcp,self --mca btl_tcp_if_include lo".split() if over_tcp else []
    as_root = ["--allow-run-as-root"] if os.geteuid() == 0 else []
    return ["mpirun", "-n", "16", "--oversubscribe", *tcp, *as_root, mpi_program(), *drill.split()]


def on_mpi(drill, over_tcp):
    seconds, out = timed(mpi_command(drill, over_tcp))
    expect(json.loads(out)["answer"] == answer(drill), f"MPI on {drill}")
    return seconds


def on_blockwork(drill, options=LAYOUT, meanwhile=None):
    seconds, outcome = run_job(["drill", *drill.split(), *options.split()], meanwhile)
    expect(outcome["answer"] == answer(drill), f"{drill} {options}")
    expect((outcome["recoveries"] > 0) == bool(meanwhile), f"{outcome['recoveries']} recoveries in {drill}")
    return seconds


def against_mpi(drill, target, layout=LAYOUT):
    ours, theirs = alternate(lambda: on_blockwork(drill, layout), lambda: on_mpi(drill, layout != ONE_MACHINE))
    ratio = ours.median / theirs.median
    row(f"drill `{drill} {layout}`", f"{ours}; MPI {theirs}; ratio {ratio:.2f}", f"at most {target}", ratio <= target)


def launch():
    ours, = alternate(lambda: on_blockwork(TRIVIAL))
    row("launch to exit of a trivial job", ours, "under 0.3 s", ours.worst < 0.3)


def even():
    against_mpi(HEAVY, 1.0)
    against_mpi(FINE, 1.2)


def all_reduce():
    against_mpi(MERGE, 1.2)
    against_mpi(MERGE, 1.5, ONE_MACHINE)
    against_mpi(LARGE_MERGES, 0.8)


def hot():
    for shape in ["16,16,16", *random_shapes(10)]:
        for kind in ["fixed", "moving"]:
            against_mpi(hot_drill(shape, kind), 0.45)


def commits():
    policies = ["auto", "10", "every"]
    runs = alternate(*(functools.partial(on_blockwork, PLAIN, f"{LAYOUT} --commit {p}") for p in policies))
    for policy, figures in zip(policies, runs):
        row(f"drill `{PLAIN}`, `--commit {policy}`", figures)


def recovery():
    """Each path is also run undisturbed, to show what its log costs."""
    paths = ["replay", "rollback"]
    jobs = [functools.partial(on_blockwork, PLAIN, f"{LAYOUT} --recovery {path}") for path in paths]
    calm = alternate(*jobs)
    struck = alternate(*(functools.partial(job, stop_machine(2, figures.median / 2))
                         for job, figures in zip(jobs, calm)))
    for path, undisturbed, figures in zip(paths, calm, struck):
        row(f"drill `{PLAIN}`, `--recovery {path}`, one machine of 4 stopped halfway",
            f"{figures}; undisturbed {undisturbed}")
