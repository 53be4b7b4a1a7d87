"""Input on tiles for the census, and the reference's verdict on a catalog."""

import functools
import subprocess
import sys
from unittest import mock

import netCDF4
import numpy as np
from harness import ROOT, words
from oceans import read_rows

sys.path.append(str(ROOT / "reference"))
import census_tiles  # noqa: E402
import tile_fields  # noqa: E402

__all__ = ["census_tiles", "tile_fields"]


@functools.cache
def ocean(grid, size, levels=3):
    return tile_fields.Ocean(grid, size, levels)


def write(folder, grid, size, layout, snapshots=range(3), levels=3):
    return tile_fields.write(ocean(grid, size, levels), layout, folder, snapshots)


def check(catalog, *arguments):
    """Fails unless the reference agrees, given the files and options. Returns the rows."""
    done = subprocess.run([sys.executable, ROOT / "reference/census_tiles.py", *words(*arguments), "--check", catalog],
                          capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return read_rows(catalog)


def reference_ocean(files):
    """With its options."""
    with mock.patch("sys.argv", ["", *map(str, files), "-o", "unused"]), np.errstate(all="ignore"):
        options = census_tiles.census_grids.parse()
        return census_tiles.Ocean(census_tiles.open_input(options), options), options


class Mosaic:
    """A globe that is cut into `cuts` by `cuts` times as many tiles, in any order.

    The values are noise, so that no cell can take another's place unnoticed. With `turned`, each tile lies any way
    round, also mirrored.
    """

    def __init__(self, grid, size, cuts=(1, 1), turned=False, absent=0.0, seed=0, shape=(2, 2)):
        self.random = np.random.default_rng(seed)
        at, count = tile_fields.GRIDS[grid]
        fractions = (np.arange(size) + 0.5) / size
        whole = np.array([tile_fields.degrees(at(tile, *np.meshgrid(fractions, fractions, indexing="ij")))
                          for tile in range(count)])
        tiles = [tile for face in whole for band in np.split(face, cuts[0], 1) for tile in np.split(band, cuts[1], 2)]
        tiles = [tiles[at] for at in self.random.permutation(len(tiles)) if self.random.random() >= absent]
        self.x, self.y = np.stack([self._any_way_round(tile) if turned else tile for tile in tiles], axis=1)
        self.shape = *shape, *self.x.shape
        self.sea = self.random.random(self.shape[1:]) > 0.03

    def _any_way_round(self, tile):
        tile = tile[:, ::self.random.choice([1, -1]), ::self.random.choice([1, -1])]
        return tile.swapaxes(1, 2) if tile.shape[1] == tile.shape[2] and self.random.random() < 0.5 else tile

    def noise(self):
        return np.where(self.sea, self.random.normal(size=self.shape), np.nan).astype("f4")

    def write(self, path, staggered=False, order=("time", "k", "tile"), format="NETCDF4", **storage):
        """With u and v, a height `eta`, a temperature `theta` and a mask `wet`."""
        with netCDF4.Dataset(path, "w", format=format) as file:
            for name, length in zip(("time", "k", "tile", "j", "i", "j_g", "i_g"), self.shape + self.shape[-2:]):
                file.createDimension(name, None if name == order[0] == "time" else length)

            def put(name, axes, values, options={}, **attributes):
                stored = [axis for axis in order if axis in axes] + [axis for axis in axes if axis not in order]
                variable = file.createVariable(name, values.dtype, stored, fill_value=-999 if len(axes) > 3 else None,
                                               **options)
                variable.setncatts(attributes)
                variable[:] = np.ma.masked_invalid(values.transpose([axes.index(axis) for axis in stored]))

            put("time", ["time"], np.arange(self.shape[0], dtype="f8"), units="days since 2001-01-01")
            put("k", ["k"], 5.0 + np.arange(self.shape[1]) ** 2, units="m", positive="down")
            put("XC", ["tile", "j", "i"], self.x, units="degrees_east")
            put("YC", ["tile", "j", "i"], self.y, units="degrees_north")
            for name, (axes, meaning) in zip("uv", tile_fields.FACES if staggered else tile_fields.CENTRES):
                put(name, ["time", "k", "tile", *axes], self.noise(), storage, units="m/s", standard_name=meaning)
            put("eta", ["time", "tile", "j", "i"], self.noise()[:, 0], units="m")
            put("theta", ["time", "k", "tile", "j", "i"], self.noise(), storage, units="K")
            put("wet", ["k", "tile", "j", "i"], (self.random.random(self.shape[1:]) > 0.03).astype("f4"))
        return path
