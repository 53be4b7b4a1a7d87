#!/usr/bin/env python3
"""Checks a catalog with the columns of --measure, and a table of --links, as census.md defines them.

    census_atlas.py ocean.nc --measure thetao --links links.csv --gap 2 --check catalog.csv

It takes the options of census_grids.py too, and needs that beside it. It holds the whole record in memory.
"""
import argparse
import csv
import sys
from collections.abc import Container, Iterator, Sequence
from typing import Any

import netCDF4
import numpy as np

import census
import census_grids
import fields


def links(labels: Sequence[np.ndarray], rotation: dict[int, int], gap: int, breaks: Container[int]) -> list[list[int]]:
    """The sorted rows of id, next, overlap and gap."""
    rows = []
    for snapshot, earlier in enumerate(labels):
        linked: set[int] = set()
        for skipped, later in enumerate(labels[snapshot + 1:snapshot + gap + 2]):
            if snapshot + skipped + 1 in breaks:
                break
            both = (earlier >= 0) & (later >= 0)
            pairs, overlaps = np.unique([earlier[both], later[both]], axis=1, return_counts=True)
            found = [[a, b, cells, skipped] for (a, b), cells in zip(pairs.T.tolist(), overlaps.tolist())
                     if rotation[a] == rotation[b] and a not in linked]
            linked.update(row[0] for row in found)
            rows += found
    return sorted(rows)


def snapshots_of(name: str, ocean: Any) -> Iterator[np.ndarray]:
    """The variable on the cells, in each snapshot."""
    options, u = ocean.options, ocean.us[0]
    files = [netCDF4.Dataset(path) for path in options.files]
    parts = [fields.arranged(part, options.leading) for part in census_grids.named(files, name)]
    parts = [part if census_grids.on_cells(part, u, ocean.vs[0]).dimensions == part.dimensions else part.transposed()
             for part in parts]
    steps, count = ocean.steps(parts), len(ocean.steps(ocean.us))
    if len(steps) < count:
        repeats = [count] if len(steps) == 1 else [len(ocean.steps([part])) for part in ocean.us]
        steps = [step for step, times in zip(steps, repeats) for _ in range(times)]
    for part, index in steps:
        values = fields.unpacked(part, index).reshape(-1, *part.shape[-2:]).astype(float)
        if len(values) > ocean.grid.shape[0]:
            values = values[[np.argmin(np.abs(census.depths(part)))]]
        yield np.broadcast_to(ocean.grid.laid_out(values)[..., ocean.grid.columns], ocean.grid.shape)


def summaries(labels: Sequence[np.ndarray], name: str, ocean: Any) -> Iterator[tuple[float, float, float]]:
    """The mean, the least and the greatest value in each eddy, by rising id."""
    grid = ocean.grid
    area = grid.area if isinstance(grid, census_grids.Curvilinear) else np.outer(grid.width_y, grid.width_x)
    weights = area * census.widths(grid.depth)[:, None, None]
    for ids, values in zip(labels, snapshots_of(name, ocean), strict=True):
        for eddy in np.unique(ids[ids >= 0]):
            known = (ids == eddy) & ~np.isnan(values)
            own = values[known]
            yield (np.average(own, weights=weights[known]), own.min(), own.max()) if own.size else (np.nan,) * 3


@np.errstate(all="ignore")
def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
                                     allow_abbrev=False)
    parser.add_argument("--measure", action="append", default=[])
    parser.add_argument("--links")
    parser.add_argument("--gap", type=int, default=0)
    own, others = parser.parse_known_args()
    options = census_grids.parse(others)
    if not options.check:
        parser.error("it writes nothing, so give --check")
    ocean = census_grids.Ocean(options)
    tables, labels = zip(*census_grids.eddies(ocean, options))
    catalog = {name: np.concatenate([table[name] for table in tables]) for name in tables[0]}
    for name in own.measure:
        columns = np.reshape(list(summaries(labels, name, ocean)), (-1, 3)).T
        catalog |= {f"{name}_{suffix}": column for suffix, column in zip(["mean", "min", "max"], columns)}
    if difference := census.first_difference(catalog, options.check, ocean.grid):
        sys.exit(f"WRONG: {difference}")
    if own.links:
        with open(own.links, newline="") as file:
            found = [[int(row[name]) for name in ("id", "next", "overlap", "gap")] for row in csv.DictReader(file)]
        expected = links(labels, dict(zip(catalog["id"], catalog["rotation"])), own.gap, ocean.gaps)
        for ours, theirs in zip([*expected, None], [*found, None]):
            if ours != theirs:
                sys.exit(f"WRONG: the link {theirs}, expected {ours}")
    print(f"{len(catalog['id'])} eddies, all as expected")


if __name__ == "__main__":
    main()
