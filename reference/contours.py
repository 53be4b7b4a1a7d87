"""The atlas of docs/spec/contours.md, written for clarity. It is serial, slow and only for small grids.

Unlike the program, it filters cell by cell, and has ContourPy draw every contour of the whole map.
"""

import dataclasses
from collections.abc import Iterator
from typing import Any

import contourpy
import numpy as np
from matplotlib.path import Path
from scipy import ndimage, special

R = 6_370_997
Eddy = dict[str, Any]


@dataclasses.dataclass
class Settings:
    wavelength: float = 700
    filter_order: int = 1
    step: float = 0.002
    shape_error: float = 70
    min_cells: int = 5
    max_cells: int = 1000
    min_amplitude: int = 2
    points: int = 20
    overlap: float = 5
    gap: int = 4
    min_length: int = 10


def geostrophic_speed(height: np.ndarray, lon: np.ndarray, lat: np.ndarray, periodic: bool) -> np.ndarray:
    padded = np.pad(height, 4, constant_values=np.nan)
    if periodic:
        padded[4:-4] = np.pad(height, [(0, 0), (4, 4)], "wrap")

    def slope(axis: int) -> np.ndarray:
        at = {k: np.roll(padded, -k, axis)[4:-4, 4:-4] for k in range(-4, 5)}
        stencils = [4 / 5, -1 / 5, 4 / 105, -1 / 280], [3 / 4, -3 / 20, 1 / 60], [2 / 3, -1 / 12], [1 / 2]
        centred = [sum(c * (at[k] - at[-k]) for k, c in enumerate(one, 1)) for one in stencils]
        best = np.full(height.shape, np.nan)
        for difference in [*centred, at[1] - at[0], at[0] - at[-1]]:
            best = np.where(np.isnan(best), difference, best)
        return best

    phi = np.radians(lat)[:, None]
    gradient = np.hypot(slope(0) / np.radians(lat[1] - lat[0]), slope(1) / np.radians(lon[1] - lon[0]) / np.cos(phi))
    coriolis = np.where(phi == 0, np.nan, 2 * 7.2921e-5 * abs(np.sin(phi)))
    return np.where(np.isnan(height), np.nan, 9.807 / coriolis * gradient / R)


def high_pass(height: np.ndarray, lon: np.ndarray, lat: np.ndarray, settings: Settings) -> np.ndarray:
    result, sea, phi = height.copy(), np.isfinite(height), np.radians(lat)
    apart = abs(np.arange(len(lon))[:, None] - np.arange(len(lon)))
    for row, own in enumerate(phi):
        haversine = (np.sin((phi[:, None] - own) / 2) ** 2
                     + np.cos(own) * np.cos(phi[:, None]) * np.sin(np.radians(lon - lon[0]) / 2) ** 2)
        x = np.maximum(2 * R * np.arcsin(np.sqrt(haversine)) / (1000 * settings.wavelength), 1e-12)
        weights = np.sinc(x / settings.filter_order) * special.j1(2 * np.pi * x) / x * (x < settings.filter_order)
        near = np.flatnonzero(weights.any(axis=1))
        sums = sum(weights[j][apart] @ np.c_[np.nan_to_num(height[j]), sea[j]] for j in near)
        result[row, sea[row]] -= np.divide(*np.asarray(sums)[sea[row]].T)
    return result


def area_of(x: np.ndarray, y: np.ndarray) -> float:
    """It is positive if the polygon goes anticlockwise."""
    return float(x @ np.roll(y, -1) - y @ np.roll(x, -1)) / 2


def shape_of(ring: np.ndarray) -> Eddy:
    """A ring has a longitude and a latitude in each row, and ends as it begins."""
    lon, lat = ring[:-1].T
    x, y = R * np.radians(lon - lon.mean()) * np.cos(np.radians(lat)), R * np.radians(lat - lat.mean())
    a, b, c = np.linalg.lstsq(np.c_[2 * x, 2 * y, np.ones_like(x)], x * x + y * y, rcond=None)[0]
    radius = np.sqrt(c + a * a + b * b)
    inward = np.minimum(radius / np.hypot(x - a, y - b), 1)
    area, circle = area_of(x, y), np.pi * radius**2
    latitude = lat.mean() + np.degrees(b / R)
    return dict(longitude=lon.mean() + np.degrees(a / R) / np.cos(np.radians(latitude)), latitude=latitude,
                radius=radius, area=area,
                contour_shape_error=100 * (circle + area - 2 * area_of((x - a) * inward, (y - b) * inward)) / circle)


def resampled(ring: np.ndarray, factor: int) -> np.ndarray:
    east, north = np.diff(ring, axis=0).T
    along = np.r_[0, np.hypot(east * np.cos(np.radians(ring[1:, 1] - north / 2)), north).cumsum()]
    return np.stack([np.interp(np.linspace(0, along[-1], factor * len(ring)), along, one) for one in ring.T], 1)


def simplified(ring: np.ndarray, points: int) -> np.ndarray:
    while len(ring) > points:
        before, after = ring[:-2] - ring[1:-1], ring[2:] - ring[1:-1]
        ring = np.delete(ring, 1 + abs(before[:, 0] * after[:, 1] - before[:, 1] * after[:, 0]).argmin(), 0)
    return np.r_[ring, np.repeat(ring[:1], points - len(ring), 0)]


class Map:
    """One snapshot. A periodic one is laid out twice, and an eddy counts if its extremum is in the middle half."""

    def __init__(self, height: np.ndarray, lon: np.ndarray, lat: np.ndarray, settings: Settings,
                 speed: np.ndarray | None) -> None:
        self.settings, self.origin = settings, np.array([lon[0], lat[0]])
        self.steps, self.columns = np.array([lon[1] - lon[0], lat[1] - lat[0]]), len(lon)
        self.periodic = bool(np.isclose(self.steps[0] * len(lon), 360))
        speed = geostrophic_speed(height, lon, lat, self.periodic) if speed is None else speed
        self.h, self.speed = (np.tile(one, 1 + self.periodic) for one in (high_pass(height, lon, lat, settings), speed))
        self.taken = np.zeros(height.shape, bool)

    def contours(self, h: np.ndarray) -> Iterator[tuple[int, np.ndarray, tuple[np.ndarray, np.ndarray]]]:
        """The level, the ring and the cells of each closed contour, from the lowest up."""
        lines = contourpy.contour_generator(z=np.ma.masked_invalid(h), corner_mask=True, line_type="SeparateCode")
        for level in range(int(np.nanmin(h) // self.settings.step), int(np.nanmax(h) // self.settings.step) + 1):
            for ring, codes in zip(*lines.lines(level * self.settings.step)):
                if codes[-1] != Path.CLOSEPOLY:
                    continue
                (west, south), (east, north) = np.ceil(ring.min(0)).astype(int), ring.max(0).astype(int)
                rows, columns = np.mgrid[south:north + 1, west:east + 1].reshape(2, -1)
                inside = Path(ring).contains_points(np.c_[columns, rows])
                ring = ring[:-1] if area_of(*ring.T) > 0 else ring[:0:-1]
                on_column = abs(ring[:, 0] - ring[:, 0].round()) < 1e-11
                ring = np.roll(ring, -np.lexsort((ring[:, 1], ring[:, 0].round(), ~on_column))[0], 0)
                yield level, self.origin + self.steps * np.r_[ring, ring[:1]], (rows[inside], columns[inside])

    def eddies(self, sign: int) -> list[Eddy]:
        h, settings, found = sign * self.h, self.settings, []
        lowered = np.nan_to_num(h, nan=-np.inf)
        maxima = ndimage.label(h == ndimage.maximum_filter(lowered, 3), np.ones((3, 3)))[0]
        nests: dict[tuple[int, ...], list[Any]] = {}
        for level, ring, cells in self.contours(h):
            if len(cells[0]) == 0:
                continue
            peak = tuple(one[lowered[cells].argmax()] for one in cells)
            if peak in nests:
                if h[peak] > level * settings.step:
                    nests[peak].append((level, ring, len(cells[0])))
            elif ((not self.periodic or 0.5 <= peak[1] / self.columns < 1.5)
                  and settings.min_cells <= len(cells[0]) <= settings.max_cells
                  and (h[cells] > level * settings.step).all()
                  and not self.taken[cells[0], cells[1] % self.columns].any()
                  and len(set(maxima[cells]) - {0}) == 1
                  and h[peak] >= (level + settings.min_amplitude) * settings.step
                  and shape_of(ring)["contour_shape_error"] <= settings.shape_error):
                self.taken[cells[0], cells[1] % self.columns] = True
                nests[peak] = [(level, ring, len(cells[0]))]
        for peak in sorted(nests, key=lambda cell: (cell[0], cell[1] % self.columns)):
            found.append(self.measure(nests[peak], h[peak], sign))
        return found

    def mean_speed(self, ring: np.ndarray) -> float:
        places = ((resampled(ring, 2)[1:] - self.origin) / self.steps).T[::-1]
        sums, weights = (ndimage.map_coordinates(one, places, order=1)
                         for one in (np.nan_to_num(self.speed), 1.0 * np.isfinite(self.speed)))
        return float(np.mean(sums[weights > 0] / weights[weights > 0]))

    def measure(self, nest: list[Any], peak: float, sign: int) -> Eddy:
        step, points = self.settings.step, self.settings.points
        speeds = [self.mean_speed(ring) for _, ring, _ in nest]
        fastest = max((speeds[i], i) for i, one in enumerate(nest) if i == 0 or one[2] > self.settings.min_cells)[1]
        inner, centre = (shape_of(resampled(nest[i][1], 10)) for i in (-1, fastest))
        eddy = dict(longitude=centre["longitude"], latitude=centre["latitude"], longitude_max=inner["longitude"],
                    latitude_max=inner["latitude"], amplitude=peak - nest[0][0] * step, speed_average=speeds[fastest],
                    inner_contour_height=sign * nest[-1][0] * step, num_contours=len(nest),
                    uavg_profile=np.interp(np.linspace(0, len(nest) - 1, points), range(len(nest)), speeds))
        for kind, (level, ring, _) in dict(effective=nest[0], speed=nest[fastest]).items():
            shape = shape_of(resampled(ring, 10)) | dict(contour_height=sign * level * step)
            shape["contour_longitude"], shape["contour_latitude"] = simplified(ring, points).T
            eddy |= {f"{kind}_{name}": shape[name] for name in shape.keys() - {"longitude", "latitude"}}
            eddy[f"num_point_{kind[0]}"] = len(ring)
        least = -180 if self.origin[0] < 0 else 0
        turns = (eddy["longitude"] - least) // 360 if self.periodic else 0
        return {name: value - 360 * turns if "longitude" in name else value for name, value in eddy.items()}


def eddies_of(height: np.ndarray, lon: np.ndarray, lat: np.ndarray, settings: Settings,
              speed: np.ndarray | None = None) -> dict[str, list[Eddy]]:
    """The coordinates rise, and land is NaN."""
    snapshot = Map(height, lon, lat, settings, speed)
    return {"anticyclonic": snapshot.eddies(1), "cyclonic": snapshot.eddies(-1)}


def overlap_of(one: Eddy, other: Eddy) -> float:
    """The intersection over the union, added up along a thousand lines of latitude."""
    turns = 360 * round((one["longitude"] - other["longitude"]) / 360)
    rings = [(eddy["effective_contour_longitude"] + shift, eddy["effective_contour_latitude"])
             for eddy, shift in ((one, 0), (other, turns))]
    south, north = max(y.min() for _, y in rings), min(y.max() for _, y in rings)
    if south >= north or max(x.min() for x, _ in rings) >= min(x.max() for x, _ in rings):
        return 0
    lines, spans = south + (north - south) * (np.arange(1000)[:, None] + 0.5) / 1000, []
    for x, y in rings:
        with np.errstate(all="ignore"):
            crossings = x[:-1] + (lines - y[:-1]) * np.diff(x) / np.diff(y)
        crossings = np.sort(np.where((y[:-1] > lines) != (y[1:] > lines), crossings, np.nan))
        spans.append((crossings[:, 0:-1:2], crossings[:, 1::2]))
    (a, b), (c, d) = spans
    widths = np.minimum(b[:, :, None], d[:, None]) - np.maximum(a[:, :, None], c[:, None])
    shared = np.nansum(np.maximum(widths, 0)) * (north - south) / 1000
    return float(shared / (sum(area_of(*ring) for ring in rings) - shared))


def tracks_of(days: dict[int, list[Eddy]], settings: Settings) -> list[list[tuple[int, Eddy]]]:
    """The day and the eddy of each detection, for the long tracks of one polarity. A missing day has no entry."""
    tracks: list[list[tuple[int, Eddy]]] = []
    for day, eddies in sorted(days.items()):
        pairs = [(overlap_of(track[-1][1], eddy), number, index)
                 for number, track in enumerate(tracks) for index, eddy in enumerate(eddies)
                 if day - track[-1][0] - 1 <= (settings.gap if len(track) > 1 else 0)]
        free = dict(enumerate(eddies))
        for overlap, number, index in sorted(pairs, reverse=True):
            if overlap > settings.overlap / 100 and index in free and tracks[number][-1][0] < day:
                tracks[number].append((day, free.pop(index)))
        tracks += [[(day, eddy)] for eddy in free.values()]
    return [track for track in tracks if track[-1][0] - track[0][0] + 1 >= settings.min_length]
