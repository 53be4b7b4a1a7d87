"""Runs output.py's census once for each NAME:MACHINES:TRIAL."""
import os
import sys

import output

output.SCRATCH.mkdir(parents=True, exist_ok=True)
digests = {}
for case in sys.argv[1:]:
    ending, machines, os.environ["BLOCKWORK_TRIAL"] = case.split(":")
    run = output.run(f"catalog.{ending}", int(machines), digests)
    print(case, *(f"{name} {value:.2f}" for name, value in vars(run).items()), flush=True)
