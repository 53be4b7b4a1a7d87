#!/usr/bin/python3
"""`make demo`: a census on local machines, one of which dies midway with its disk."""

import filecmp
import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
BLOCKWORK = os.environ.get("BLOCKWORK", ROOT / "build/bin/blockwork")
CENSUS = "census --synthetic 32,8,420,1080 --blocks 32,1,2,4 --machines 4 --processes 2"


def census(folder, name, *options):
    command = [*CENSUS.split(), "-o", f"{name}.csv", "--dir", f"{name}-job", *options]
    print("\n$ blockwork", *command, flush=True)
    done = subprocess.run([BLOCKWORK, *command, "--json"], cwd=folder, stdout=subprocess.PIPE)
    if done.returncode != 0:
        sys.exit("The census failed.")
    return json.loads(done.stdout)


def main(folder):
    folder.mkdir(parents=True, exist_ok=True)
    for name in "undisturbed", "catalog":
        shutil.rmtree(folder / f"{name}-job", ignore_errors=True)

    calm = census(folder, "undisturbed")
    struck = census(folder, "catalog", "--map", "map.png", "--kill", "m2@3")
    if struck["recoveries"] == 0:
        sys.exit("No machine died, so this showed nothing.")
    if not filecmp.cmp(folder / "undisturbed.csv", folder / "catalog.csv", shallow=False):
        sys.exit("WRONG: the two catalogs differ.")

    print(f"""
Machine m2 was killed in round 3, its store was deleted, and {struck['blocks_moved']} blocks moved \
to the others.
The catalog of {struck['eddies']:,} eddies is the same to the byte as that of the undisturbed run.
  undisturbed   {calm['seconds']:.2f} s
  with a death  {struck['seconds']:.2f} s, drawing the map included
  catalog       {folder / 'catalog.csv'}
  picture       {folder / 'map.png'}  (blue is cyclonic, orange anticyclonic)""")


if __name__ == "__main__":
    main(Path(sys.argv[1]) if sys.argv[1:] else ROOT / "build/demo")
