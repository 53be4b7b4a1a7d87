"""Draws the map of `blockwork census --map`. It is built into the command, which runs it.

Standard input has a line of JSON, and then the float64 arrays that it lists: see map.cpp.
"""

import json
import sys

import numpy as np
from matplotlib.collections import EllipseCollection, LineCollection
from matplotlib.colors import LinearSegmentedColormap
from matplotlib.figure import Figure
from matplotlib.lines import Line2D
from matplotlib.patches import Patch
from matplotlib.ticker import FuncFormatter, MaxNLocator

LAND, COAST = "#d6cdb8", "#4a4433"
COLORS = np.array(["#ff8254", "#56c8ff"])  # anticyclonic and cyclonic
SEA = LinearSegmentedColormap.from_list("sea", ["#091830", "#2a6690"]).with_extremes(under=LAND)
METRES_PER_DEGREE = 6_371_000 * np.pi / 180


def to_sphere(x, y):
    x, y = np.radians(x), np.radians(y)
    return np.stack([np.cos(y) * np.cos(x), np.cos(y) * np.sin(x), np.sin(y)])


def from_sphere(p):
    return np.degrees([np.arctan2(p[1], p[0]), np.arctan2(p[2], np.hypot(p[0], p[1]))])


def with_letter(degrees, positive, negative):
    letter = "" if abs(degrees) in (0, 180) else positive if degrees > 0 else negative
    return f"{abs(degrees):g}\N{DEGREE SIGN}{letter}"


class Plane:
    """Each projection places points, says how wide and high a metre is there, and labels the axes."""

    max_step = np.inf  # a longer line would cross the cut at which the picture's sides meet

    def __init__(self, about):
        self.units, self.metres = about["units"], about["metres"]

    def place(self, x, y):
        return x, y

    def metre(self, y):
        return 1 / self.metres[0], 1 / self.metres[1]

    def label(self, axes):
        axes.set(xlabel=f"x ({self.units[0]})", ylabel=f"y ({self.units[1]})",
                 aspect=self.metres[1] / self.metres[0])


class Cylindrical:
    max_step = 180

    def __init__(self, x, y):
        mean = np.nanmean(to_sphere(x, np.zeros_like(x)), axis=(1, 2))
        is_global = np.hypot(mean[0], mean[1]) < 0.2
        self.middle = (180 if np.nanmax(x) > 270 else 0) if is_global else from_sphere(mean)[0]
        self.aspect = 1 if is_global else 1 / max(np.cos(np.radians(np.nanmean(y))), 0.2)

    def place(self, x, y):
        return self.middle + (x - self.middle + 180) % 360 - 180, y

    def metre(self, y):
        return 1 / (METRES_PER_DEGREE * np.maximum(np.cos(np.radians(y)), 0.05)), 1 / METRES_PER_DEGREE

    def label(self, axes):
        axes.set(xlabel="longitude", ylabel="latitude", aspect=self.aspect)
        axes.xaxis.set_major_formatter(FuncFormatter(lambda x, _: with_letter((x + 180) % 360 - 180, "E", "W")))
        axes.yaxis.set_major_formatter(FuncFormatter(lambda y, _: with_letter(y, "N", "S")))
        for axis in axes.xaxis, axes.yaxis:
            axis.set_major_locator(MaxNLocator(8, steps=[1, 2, 3, 6, 10]))


class Polar:
    """The stereographic projection, in kilometres from the pole."""

    max_step = np.inf

    def __init__(self, y):
        self.sign = np.sign(np.nanmean(y))

    def place(self, x, y):
        reach = 2 * 6371 * np.tan(np.radians(90 - self.sign * y) / 2)
        return reach * np.sin(np.radians(x)), -self.sign * reach * np.cos(np.radians(x))

    def metre(self, y):
        return (2e-3 / (1 + np.sin(np.radians(self.sign * y))),) * 2

    def label(self, axes):
        distance = f"km from the {'North' if self.sign > 0 else 'South'} Pole, toward"
        axes.set(xlabel=f"{distance} 90\N{DEGREE SIGN}E", aspect=1,
                 ylabel=f"{distance} {180 if self.sign > 0 else 0}\N{DEGREE SIGN}")
        x, y = np.meshgrid(np.linspace(*axes.get_xlim(), 200), np.linspace(*axes.get_ylim(), 200))
        latitude = self.sign * (90 - 2 * np.degrees(np.arctan(np.hypot(x, y) / (2 * 6371))))
        circles = axes.contour(x, y, latitude, 5, colors="gray", linewidths=0.5, linestyles="dotted")
        axes.clabel(circles, fmt=lambda degrees: with_letter(degrees, "N", "S"), fontsize=8)


def choose_projection(about, x, y):
    if not about["spherical"]:
        return Plane(about)
    near_pole = about["curvilinear"] and np.nanmin(abs(y)) > 30 and np.nanmax(abs(y)) > 85
    return Polar(y) if near_pole else Cylindrical(x, y)


def corners_of(x, y, spherical):
    """Half way between the cells' centres."""
    p = np.pad(to_sphere(x, y) if spherical else np.stack([x, y]), ((0, 0), (1, 1), (1, 1)),
               mode="reflect", reflect_type="odd")
    p = (p[:, 1:, 1:] + p[:, 1:, :-1] + p[:, :-1, 1:] + p[:, :-1, :-1]) / 4
    return from_sphere(p) if spherical else p


def draw_tile(axes, projection, about, fast, x, y, speed):
    """Returns its mesh, and the x and y of the corners that are shown."""
    corner_x, corner_y = projection.place(*corners_of(x, y, about["spherical"]))
    around = np.stack([corner_x[1:, 1:], corner_x[1:, :-1], corner_x[:-1, 1:], corner_x[:-1, :-1]])
    shown = np.ptp(around, axis=0) < projection.max_step  # which is false where a corner is missing
    land = np.isnan(speed)
    mesh = axes.pcolormesh(np.nan_to_num(corner_x), np.nan_to_num(corner_y),
                           np.ma.masked_where(~shown, np.where(land, -1, speed)),
                           cmap=SEA, vmin=0, vmax=fast or 1)

    x, y = projection.place(x, y)
    if min(land.shape) > 1 and land[shown].any() and not land[shown].all():
        crosses = [abs(np.diff(x, axis=axis, prepend=x.take([0], axis))) > projection.max_step for axis in (0, 1)]
        axes.contour(np.nan_to_num(x), np.nan_to_num(y), np.ma.masked_where(~shown | np.any(crosses, 0), 1.0 * land),
                     [0.5], colors=COAST, linewidths=0.5, corner_mask=False)
    used = np.pad(shown, (0, 1)) | np.pad(shown, (1, 0))
    return mesh, corner_x[used], corner_y[used]


def draw_sea(figure, axes, projection, about, x, y, speed):
    land = np.isnan(speed)
    fast = np.percentile(speed[~land], 98) if not land.all() else 0
    tiles = zip(*(np.split(one, about.get("tiles", 1)) for one in (x, y, speed)))
    meshes, *corners = zip(*(draw_tile(axes, projection, about, fast, *tile) for tile in tiles))
    figure.colorbar(meshes[0], cax=axes.inset_axes([1.02, 0, 0.02, 1]), label="speed at the first level")
    for set_limits, values in zip((axes.set_xlim, axes.set_ylim), map(np.concatenate, corners)):
        if values.size and np.ptp(values) > 0:
            set_limits(values.min(), values.max())


def draw_eddies(axes, projection, about, track, snapshot, rotation, x, y, radius):
    colors = COLORS[((rotation * y if about["spherical"] else rotation) > 1e-9).astype(int)]
    points = np.stack(projection.place(x, y), axis=1)
    order = np.lexsort((snapshot, track))
    start, end = order[:-1], order[1:]
    step = (track[start] == track[end]) & (abs(points[start, 0] - points[end, 0]) < projection.max_step)
    axes.add_collection(LineCollection(np.stack([points[start[step]], points[end[step]]], axis=1),
                                       colors=colors[end[step]], linewidths=0.7, alpha=0.7), autolim=False)
    last = (snapshot == about["last_snapshot"]) & np.isfinite(points).all(axis=1)
    width, height = (2 * radius[last] * metre for metre in projection.metre(y[last]))
    axes.add_collection(EllipseCollection(
        width, height, 0, units="xy", offsets=points[last], offset_transform=axes.transData,
        facecolors=colors[last], edgecolors=colors[last], linewidths=0.3, zorder=3), autolim=False)
    return last.sum()


def draw_legend(axes, about, first_snapshot):
    kinds = ("anticyclonic", "cyclonic") if about["spherical"] else ("clockwise", "anticlockwise")
    handles = [Line2D([], [], color=color, marker="o", linestyle="", label=kind) for color, kind in zip(COLORS, kinds)]
    if first_snapshot < about["last_snapshot"]:
        handles.append(Line2D([], [], color="gray", label=f"tracks since snapshot {first_snapshot:.0f}"))
    handles.append(Patch(facecolor=LAND, edgecolor=COAST, label="land or no data"))
    axes.legend(handles=handles, ncol=len(handles), frameon=False, loc="upper center",
                bbox_to_anchor=(0.5, 0), borderaxespad=4)


def draw(about, cells, eddies):
    figure = Figure(figsize=(13, 9), dpi=170)
    axes = figure.add_subplot()
    projection = choose_projection(about, *cells[:2])
    draw_sea(figure, axes, projection, about, *cells)
    count = draw_eddies(axes, projection, about, *eddies)
    projection.label(axes)
    axes.set_title(f"{count:,} eddy cores at {about['date'] or 'snapshot %d' % about['last_snapshot']}")
    draw_legend(axes, about, eddies[1].min(initial=about["last_snapshot"]))
    return figure


def main(stream, path):
    about = json.loads(stream.readline())
    values = np.frombuffer(stream.read())
    cells, eddies = np.split(values, [3 * about["rows"] * about["columns"]])
    with np.errstate(all="ignore"):
        figure = draw(about, np.moveaxis(cells.reshape(about["rows"], about["columns"], 3), 2, 0),
                      eddies.reshape(-1, 6).T)
        with open(path, "wb") as file:  # Pillow would resolve the link, and this file has no name
            figure.savefig(file, format="png", bbox_inches="tight", metadata={"Comment": about.get("comment", "")})


if __name__ == "__main__":
    main(sys.stdin.buffer, sys.argv[1])
