"""An ocean of Gaussian vortices, and what an analysis of it must find.

All of that comes from the formulas of the flow. Nothing here reads a file, takes a finite difference or connects
cells, so it shares no mistake with the census or with reference/.
"""

from dataclasses import dataclass

import numpy as np

R = 6_371_000.0
DEPTHS = np.array([5.0, 40.0, 150.0])
DAYS = np.array([0.0, 1.0, 2.0, 40.0])  # every track ends at the gap


def on_sphere(lon, lat):
    lon, lat = np.radians(lon), np.radians(lat)
    return R * np.stack(np.broadcast_arrays(np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)), -1)


def unit(vectors):
    return vectors / np.linalg.norm(vectors, axis=-1, keepdims=True)


@dataclass
class Vortex:
    row: float
    column: float
    speed: float  # the fastest, in m/s; positive if anticlockwise
    by_level: tuple = (1, 0.9, 0.8)


@dataclass
class Eddy:
    snapshot: int
    vortex: int
    rotation: int
    place: np.ndarray
    area: float
    min_w: float
    depth: float
    top: float
    bottom: float


class Ocean:
    """`kind` is "globe", "box", "turned" (a box whose axes are not east and north) or "plane"."""

    def __init__(self, random, kind, snapshots, levels, has_hole):
        self.kind, self.days, self.depths = kind, DAYS[:snapshots], DEPTHS[:levels]
        self.lon, self.lat = random.choice([0, 180, -40]), random.choice([-41, 41])
        self.angle = np.radians(random.choice([25, 100, 200]))
        if kind == "globe":
            self.shape, self.radius = (48, 288), 500e3
            self.vortices = [Vortex(24, -0.4, 0.9), Vortex(25, 69, -0.8), Vortex(25, 101, -0.7), Vortex(22, 143, -1),
                             Vortex(23, 220, 0.8, (1, 0.9, 0))]
        else:  # the first two are cut in half by opposite edges, and the third lies on the seam, if there is one
            self.shape, self.radius = (random.choice([64, 96]), 96), 110e3
            self.vortices = [Vortex(18, 1, 0.5), Vortex(18, 93, 0.45), Vortex(20, 47, -0.6), Vortex(46, 22, -0.4),
                             Vortex(45, 70, 0.5, (1, 0.9, 0))]
        self.rows, self.columns = np.indices(self.shape)
        self.places = self.place(self.rows, self.columns)
        self.along_row = self.place(self.rows, self.columns + 0.5) - self.place(self.rows, self.columns - 0.5)
        self.along_column = self.place(self.rows + 0.5, self.columns) - self.place(self.rows - 0.5, self.columns)
        self.areas = np.linalg.norm(np.cross(self.along_row, self.along_column), axis=-1)
        self.is_land = (abs(self.rows - 4) <= 2) & (abs(self.columns - 28) <= 4)
        self.is_stored = ~(has_hole & (72 <= self.columns[0]) & (self.columns[0] <= 99))  # it cuts two vortices

    def coordinates(self, row, column):
        """x and y, in degrees or metres."""
        row, column = row - self.shape[0] / 2, column - 48.0
        if self.kind == "turned":
            x, y, z = np.moveaxis(self.place(row + self.shape[0] / 2, column + 48), -1, 0)
            return np.degrees(np.arctan2(y, x)), np.degrees(np.arcsin(z / R))
        return {"globe": ((column + 48) * 1.25, self.lat + row * 0.8), "plane": (column * 21e3, row * 22e3),
                "box": (self.lon + column * 0.25, self.lat + row * 0.2)}[self.kind]

    def place_of(self, x, y):
        return np.stack(np.broadcast_arrays(x, y, 0.0), -1) if self.kind == "plane" else on_sphere(x, y)

    def place(self, row, column):
        if self.kind != "turned":
            return self.place_of(*self.coordinates(row, column))
        centre = on_sphere(self.lon, self.lat)
        east, north = self.east_north(centre)
        z = np.asarray(((column - 48) * 21e3 + (row - self.shape[0] / 2) * 22e3j) * np.exp(1j * self.angle))[..., None]
        return R * unit(centre + z.real * east + z.imag * north)

    def up(self, places):
        return np.array([0.0, 0.0, 1.0]) if self.kind == "plane" else unit(places)

    def east_north(self, places):
        east = np.array([1.0, 0.0, 0.0]) if self.kind == "plane" else unit(np.cross([0, 0, 1], places))
        return east, np.cross(self.up(places), east)

    def centre(self, vortex, snapshot):
        return self.place(vortex.row + 0.4 * snapshot, vortex.column + 0.3 * snapshot)

    def spin(self, vortex, snapshot, places):
        """The angular velocity about the centre, and the square of the distance from it, in radii."""
        squared = np.sum((places - self.centre(vortex, snapshot)) ** 2, -1) / self.radius ** 2
        return vortex.speed / self.radius * np.exp(0.5 - squared / 2), squared

    def _by_level(self, vortex):
        return np.array(vortex.by_level[:len(self.depths)])[:, None, None]

    def components(self, *directions):
        """The velocity toward each, on (time, depth, row, column)."""
        all_ = np.zeros((len(directions), len(self.days), len(self.depths), *self.shape))
        for snapshot in range(len(self.days)):
            for vortex in self.vortices:
                centre = self.centre(vortex, snapshot)
                flow = self.spin(vortex, snapshot, self.places)[0][..., None] * np.cross(self.up(centre),
                                                                                         self.places - centre)
                for component, direction in zip(all_, directions):
                    component[snapshot] += self._by_level(vortex) * np.sum(flow * unit(direction), -1)
        return all_

    def okubo_weiss(self, vortex, snapshot):
        spin, squared = self.spin(vortex, snapshot, self.places)
        return -4 * (self._by_level(vortex) * spin) ** 2 * (1 - squared)

    def cores(self):
        """Whether each cell is within a vortex's radius."""
        return np.array([sum(self.okubo_weiss(one, snapshot) < 0 for one in self.vortices) > 0
                         for snapshot in range(len(self.days))])

    def eddies(self):
        """One for each vortex and snapshot, of the cells in which the exact W is below 0.2 of its deviation."""
        is_sea = np.pad(~self.is_land & self.is_stored, 1)
        if self.kind == "globe":
            is_sea[:, 0], is_sea[:, -1] = is_sea[:, -2], is_sea[:, 1]
        has_w = is_sea[1:-1, 1:-1] & is_sea[:-2, 1:-1] & is_sea[2:, 1:-1] & is_sea[1:-1, :-2] & is_sea[1:-1, 2:]
        thickness = np.gradient(self.depths) if len(self.depths) > 1 else np.ones(1)
        for snapshot in range(len(self.days)):
            ws = [self.okubo_weiss(vortex, snapshot) for vortex in self.vortices]
            threshold = -0.2 * sum(ws)[:, has_w].std(axis=1)[:, None, None]
            for number, (vortex, w) in enumerate(zip(self.vortices, ws)):
                areas = self.areas * (has_w & (w < threshold))
                weights, by_level = areas * thickness[:, None, None], areas.sum(axis=(1, 2))
                place = np.tensordot(weights.sum(axis=0), self.places, 2) / weights.sum()
                yield Eddy(snapshot, number, np.sign(vortex.speed), place, by_level.max(), w[areas > 0].min(),
                           np.average(self.depths, weights=by_level * thickness), *self.depths[by_level > 0][[0, -1]])

    def orbits(self, seconds):
        """Where some particles start, as x and y, and their places so much later in the first snapshot's top level."""
        whole = [one for one in self.vortices if self.kind == "globe" and not 60 < one.column < 110
                 or self.kind != "globe" and 10 < one.column < 90]
        for vortex in whole:
            for rows, columns in (0, -3), (3, 0), (-3, 1):
                cell = vortex.row + rows, vortex.column + columns
                centre, start = self.centre(vortex, 0), self.place(*cell)
                angle, arm = self.spin(vortex, 0, start)[0] * seconds, start - centre
                end = centre + arm * np.cos(angle) + np.cross(self.up(centre), arm) * np.sin(angle)
                yield *self.coordinates(*cell), end
