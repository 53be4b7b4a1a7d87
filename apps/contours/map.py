"""Draws the map of `blockwork contours --map`. It is built into the command, which runs it.

Standard input has a line of JSON, and then the float32 arrays that it describes: see map.cpp.
"""

import json
import sys
from typing import Any

import numpy as np
from matplotlib import colormaps
from matplotlib.collections import LineCollection
from matplotlib.figure import Figure

COLORS = {"anticyclonic": "#c2361a", "cyclonic": "#14559e"}


def draw(about: dict[str, Any], values: np.ndarray) -> Figure:
    height, *outlines = np.split(values, np.cumsum(about["sizes"])[:-1])
    west, east, south, north = about["extent"]
    figure = Figure(figsize=(13, 9), dpi=170)
    axes = figure.add_subplot()
    limit = np.percentile(abs(np.nan_to_num(height)), 99.5) or 1
    image = axes.imshow(height.reshape(about["rows"], -1), origin="lower", extent=about["extent"], vmin=-limit,
                        vmax=limit, cmap=colormaps["RdBu_r"].with_extremes(bad="#d6cdb8"), alpha=0.6)
    figure.colorbar(image, cax=axes.inset_axes((1.02, 0, 0.02, 1)), label="filtered height (m)")
    for (polarity, color), flat in zip(COLORS.items(), outlines):
        rings = flat.reshape(-1, 2, about["points"]).transpose(0, 2, 1)
        # An outline that crosses the seam shows at both sides.
        copies = np.concatenate([rings + [turn, 0] for turn in (-360, 0, 360)])
        axes.add_collection(LineCollection(copies, colors=color, linewidths=0.4 if len(rings) > 500 else 1,
                                           label=f"{len(rings):,} {polarity}"), autolim=False)
    axes.set(xlim=(west, east), ylim=(south, north), xlabel="longitude", ylabel="latitude",
             aspect=1 / max(np.cos(np.radians((south + north) / 2)), 0.2), title=f"Eddies at {about['when']}")
    axes.legend(ncol=2, frameon=False, loc="upper center", bbox_to_anchor=(0.5, 0), borderaxespad=4)
    return figure


def main(path: str) -> None:
    about = json.loads(sys.stdin.buffer.readline())
    figure = draw(about, np.frombuffer(sys.stdin.buffer.read(), np.float32))
    with open(path, "wb") as file:  # Pillow would resolve the link, and this file has no name
        figure.savefig(file, format="png", bbox_inches="tight", metadata={"Comment": about["comment"]})


if __name__ == "__main__":
    main(sys.argv[1])
