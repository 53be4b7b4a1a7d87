#!/usr/bin/python3
"""Runs drills once each on Blockwork and on plain MPI, and prints a line of CSV for each run.

    against_mpi.py merge fine                     Blockwork as users get it, and MPI
    against_mpi.py merge --on "--schedule 4,16"   other contenders: run options, NAME=VALUE, or mpi

Run it several times in turn with whatever it is compared with. All contenders must give the same answer.
"""
import argparse
import json
import random
import resource

from drill import FINE, HEAVY, LAYOUT, mpi_command
from harness import BLOCKWORK, SCRATCH, expect, run_job, timed

MERGE = "--blocks 4,4,4 --rounds 10000 --ghost-bytes 256 --state-bytes 1024 --merge-every 1"
ONE_MACHINE = "--machines 1 --processes 16"


def random_shapes(count):
    """Grids of about 4,096 blocks. They are the same ones each time."""
    draw = random.Random(18)
    shapes = []
    while len(shapes) < count:
        shape = [round(2 ** draw.uniform(2, 6)) for _ in range(3)]
        if 3800 <= shape[0] * shape[1] * shape[2] <= 4400:
            shapes.append("{},{},{}".format(*shape))
    return shapes


LOADS = {
    "merge": (MERGE, LAYOUT),
    "merge-one-machine": (MERGE, ONE_MACHINE),
    "fine": (FINE, LAYOUT),
    "heavy": (HEAVY, LAYOUT),
    "large-merges": ("--blocks 4,4,4 --rounds 40 --merge-every 1 --merge-bytes 4194304", LAYOUT),
    "half-a-gib": ("--blocks 8,8,8 --rounds 8 --state-bytes 1048576 --ghost-bytes 256", LAYOUT),
    **{f"{kind}-{i}": (f"--blocks {shape} --rounds 100 --ghost-bytes 16384 --merge-every 50 --hot {kind}", LAYOUT)
       for kind in ["fixed", "moving"] for i, shape in enumerate(random_shapes(10))},
}


def run(drill, layout, contender):
    """The seconds from launch to exit, and the outcome."""
    if contender == "mpi":
        seconds, out = timed(mpi_command(drill, over_tcp=layout != ONE_MACHINE))
        return seconds, json.loads(out)
    variables = [word for word in contender.split() if "=" in word]
    options = [word for word in contender.split() if "=" not in word]
    program = dict(word.split("=") for word in variables).get("BLOCKWORK", BLOCKWORK)
    return run_job([*variables, program, "drill", *drill.split(), *layout.split(), *options], program="env")


def processor_seconds():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("loads", nargs="+", choices=LOADS)
    parser.add_argument("--on", action="append", help="a contender")
    arguments = parser.parse_args()
    SCRATCH.mkdir(parents=True, exist_ok=True)
    for load in arguments.loads:
        answers = set()
        for contender in arguments.on or ["", "mpi"]:
            before = processor_seconds()
            seconds, outcome = run(*LOADS[load], contender)
            answers.add(outcome["answer"])
            detail = outcome.get("compute_seconds", outcome.get("commits"))  # MPI's time without its start
            print(f'{load},"{contender}",{seconds:.2f},{processor_seconds() - before:.1f},{detail}', flush=True)
        expect(len(answers) == 1, f"the answers of {load} differ")


if __name__ == "__main__":
    main()
