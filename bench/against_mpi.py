#!/usr/bin/python3
"""Runs drills once each on Blockwork and on plain MPI, and prints a line of CSV for each run.

    against_mpi.py merge fine                     Blockwork as users get it, and MPI
    against_mpi.py merge --on "--schedule 4,16"   other contenders: run options, NAME=VALUE, or mpi

Run it several times in turn with whatever it is compared with. All contenders must give the same answer.
"""
import argparse
import json

from drill import FINE, HEAVY, LARGE_MERGES, LAYOUT, MERGE, ONE_MACHINE, hot_drill, mpi_command, random_shapes
from harness import BLOCKWORK, SCRATCH, expect, processor_seconds, run_job, timed

LOADS = {
    "merge": (MERGE, LAYOUT),
    "merge-one-machine": (MERGE, ONE_MACHINE),
    "fine": (FINE, LAYOUT),
    "heavy": (HEAVY, LAYOUT),
    "large-merges": (LARGE_MERGES, LAYOUT),
    **{f"{kind}-{shape}": (hot_drill(shape, kind), LAYOUT)
       for kind in ["fixed", "moving"] for shape in ["16,16,16", *random_shapes(10)]},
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
            print(f'"{load}","{contender}",{seconds:.2f},{processor_seconds() - before:.1f},{detail}', flush=True)
        expect(len(answers) == 1, f"the answers of {load} differ")


if __name__ == "__main__":
    main()
