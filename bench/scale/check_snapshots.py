#!/usr/bin/env python3
"""Checks some consecutive snapshots of a large catalog against the reference's catalog of those alone.

    blockwork synth 64,16,4096,8192 --snapshots 40:42 -o part.nc
    reference/census.py part.nc --smooth 8 -o expected.csv
    check_snapshots.py part.nc expected.csv catalog.csv --first 40
"""
import argparse
import csv
import sys
import tempfile
from pathlib import Path

import netCDF4
import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "reference"))
import census  # noqa: E402


def read_expected(path):
    with open(path, newline="") as file:
        header, *rows = csv.reader(file)
    kinds = {name: np.int64 for name in census.EXACT} | {"polarity": str}
    return {name: np.array(column, dtype=kinds.get(name, float)) for name, column in zip(header, zip(*rows))}


def rows_as_if_alone(reader, first, shape):
    """Ids shift by the first snapshot's offset, and a track that began earlier is named by its first eddy here."""
    offset = first * int(np.prod(shape[1:]))
    tracks = {}
    for row in reader:
        snapshot = int(row["snapshot"]) - first
        if 0 <= snapshot < shape[0]:
            eddy = int(row["id"]) - offset
            yield row | {"id": eddy, "snapshot": snapshot, "track": tracks.setdefault(row["track"], eddy)}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name in ["field", "expected", "catalog"]:
        parser.add_argument(name)
    parser.add_argument("--first", type=int, required=True)
    options = parser.parse_args()
    with netCDF4.Dataset(options.field) as field:
        grid, shape = census.Grid(field, "u"), field["u"].shape
    expected = read_expected(options.expected)
    with open(options.catalog, newline="") as catalog, tempfile.NamedTemporaryFile("w", newline="") as part:
        reader = csv.DictReader(catalog)
        writer = csv.DictWriter(part, reader.fieldnames)
        writer.writeheader()
        writer.writerows(rows_as_if_alone(reader, options.first, shape))
        part.flush()
        if difference := census.first_difference(expected, part.name, grid):
            sys.exit(f"WRONG: {difference}")
    print(f"{len(expected['id'])} eddies in {len(np.unique(expected['track']))} tracks, all as expected")


if __name__ == "__main__":
    main()
