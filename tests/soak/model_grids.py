"""Random model files, options and decompositions, each checked against the reference: model_grids.py FIRST END."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import netCDF4
import numpy as np

ROOT = Path(__file__).resolve().parents[2]
BLOCKWORK = os.environ.get("BLOCKWORK", ROOT / "build/bin/blockwork")
sys.path.append(str(ROOT / "reference"))
import grid_fields  # noqa: E402


class Grid:
    """A band around some pole. It may close, with repeated columns, and may be mirrored."""

    def __init__(self, random):
        self.rows = int(random.choice([7, 30, 70, 300]))
        self.cells, closes = int(random.choice([12, 33, 100, 530])), random.random() < 0.6
        self.halo = int(random.integers(3)) * closes
        self.columns = self.cells + self.halo
        self.step = random.choice([-1, 1]) * (360 if closes else random.uniform(5, 200)) / self.cells
        self.south, self.height = random.uniform(-70, 20), random.uniform(10, 60)
        self.pole = grid_fields.point(random.uniform(-180, 180), random.uniform(40, 89))

    def at(self, i, j):
        p = grid_fields.point((i - self.halo // 2) * self.step, self.south + j * self.height / self.rows)
        return p @ np.stack([*grid_fields.east_north(self.pole), self.pole])


def restore(path, random, coordinates_type, height):
    """Writes the file again, with noise for velocities, a height and a mask, stored in some other way."""
    source = Path(path).rename(f"{path}.old")
    classic, packed, zlib, land = random.random(4) < [0.3, 0.3, 0.5, 0.5]
    with (netCDF4.Dataset(source) as old,
          netCDF4.Dataset(path, "w", format="NETCDF3_64BIT_OFFSET" if classic else "NETCDF4") as new):
        for name, dimension in old.dimensions.items():
            new.createDimension(name, len(dimension))
        variables = {name: (each.dimensions, each[:], each.__dict__) for name, each in old.variables.items()}
        for name, axes in (height, ("time", "y", "x")), ("wet", ("depth", "y", "x")), ("top", ("y", "x")):
            variables[name] = axes, np.zeros([len(old.dimensions[axis]) for axis in axes]), {}
        for name, (axes, values, attributes) in variables.items():
            kind = coordinates_type if len(axes) < 3 else "i2" if packed else random.choice(["f4", "f8"])
            if len(axes) > 2 or name == "top":
                values = np.clip(random.normal(size=values.shape) + 2 * (name in ("wet", "top")), -3, 3)
                dry = np.add.outer(np.arange(values.shape[-2]) // 5, np.arange(values.shape[-1]) // 19) % 4 == 0
                values = np.ma.masked_where(np.broadcast_to(dry & land, values.shape), np.where(dry, 0, values))
            elif len(axes) == 2 and land and min(values.shape) > 20:
                values[3:9, :7] = 0  # a tile that the model left out
            chunks = [int(random.integers(1 + n // 5, n + 1)) for n in values.shape]
            how = dict(zlib=zlib, chunksizes=chunks) if not classic and random.random() < 0.7 else {}
            variable = new.createVariable(name, kind, axes, **how)
            variable.setncatts({key: value for key, value in attributes.items() if key != "_FillValue"})
            if kind == "i2":
                variable.scale_factor = 1e-4
            variable[:] = values


def trial(seed, folder):
    """None if the census and the reference agree, if only in refusing the files."""
    random = np.random.default_rng(seed)
    grid, layout = Grid(random), random.choice(list(grid_fields.LAYOUTS))
    files = grid_fields.write(folder / "case", grid, layout, grid_fields.solid)
    coordinates_type = random.choice(["f4", "f8"])
    for path in files:  # a second file with the same height would repeat its dates
        restore(path, random, coordinates_type, "zos" if path == files[0] else "other")
    options = [f"--smooth={random.choice([0, 1, 2, 9, 20])}", f"--min-cells={random.choice([1, 4])}",
               *(option for option in ("--ssh=zos", "--mask=wet", "--zero-is-land", "--components=east")
                 if random.random() < 0.25), f"--labels={folder}/labels.nc"]
    if "--ssh=zos" in options:  # the reference cannot mask a height with several levels
        options = [option.replace("wet", "top") for option in options]
    shape = 2, 1 if "--ssh=zos" in options else 2, min(grid.rows, 9), 12
    decomposition = ",".join(str(random.integers(1, most + 1)) for most in shape)
    ours, theirs = (subprocess.run(command, cwd=folder, capture_output=True, text=True) for command in (
        [BLOCKWORK, "census", *files, *options, "--blocks", decomposition, "--processes=2", "-o", "c.csv"],
        [sys.executable, ROOT / "reference/census_grids.py", *files, *options, "--check", "c.csv"]))
    if ours.returncode == theirs.returncode and ours.returncode in (0, 2):
        return None
    return f"seed {seed}, {layout}, {options}, {decomposition}: {ours.stderr[-300:]}{theirs.stderr[-300:]}"


if __name__ == "__main__":
    failures = 0
    for seed in range(int(sys.argv[1]), int(sys.argv[2])):
        with tempfile.TemporaryDirectory() as folder:
            if failure := trial(seed, Path(folder)):
                failures += 1
                print(failure, flush=True)
    sys.exit(f"{failures} trials failed" if failures else 0)
