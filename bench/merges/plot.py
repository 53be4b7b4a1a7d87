#!/usr/bin/env python3
"""Draws the cost model's predictions against the times measured: plot.py timings.csv PICTURE"""
import csv
import sys

import matplotlib.pyplot as plt

NETWORKS = {"plain": "plain", "far": "20 ms added each way", "capped": "100 Mbit/s"}
KINDS = {"whole": {"color": "#1f6fb4", "s": 12}, "split": {"color": "#d9701a", "s": 12},
         "auto": {"facecolors": "none", "edgecolors": "black", "s": 60}}


def kind_of(row):
    return "auto" if row["way"] == "auto" else "split" if int(row["split_levels"]) else "whole"


def main(timings, picture):
    with open(timings, newline="") as file:
        rows = list(csv.DictReader(file))
    figure, panels = plt.subplots(1, 3, figsize=(11, 4), sharex=True, sharey=True, layout="constrained")
    for axes, (network, title) in zip(panels, NETWORKS.items()):
        axes.plot([3, 6000], [3, 6000], color="gray", linewidth=0.8)
        for kind, style in KINDS.items():
            shown = [row for row in rows if row["network"] == network and kind_of(row) == kind]
            axes.scatter(*([float(row[column]) for row in shown] for column in ("median_ms", "predicted_ms")),
                         label=kind, **style)
        axes.set(xscale="log", yscale="log", title=title, xlabel="measured, ms")
    panels[0].set_ylabel("predicted, ms")
    panels[0].legend()
    figure.suptitle("Merges of 64 B to 4 MiB on 32 separate machines, three runs")
    figure.savefig(picture, dpi=90)


if __name__ == "__main__":
    main(*sys.argv[1:])
