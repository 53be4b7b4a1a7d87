"""Draws the census's time against the number of machines, from summarize.py's rows."""
import argparse
import collections
import csv
import statistics
import textwrap

import matplotlib.pyplot as plt

SERIES = {"before": ("before the catalog was gathered", "#9a9a9a"),
          "census": ("undisturbed", "#5bb0a0"),
          "census-tree": ("undisturbed, with a fixed schedule", "#1f6fb4"),
          "census-tree+m0@10": ("the same, and a machine dies in the final merge", "#d9701a")}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("timings")
    parser.add_argument("picture")
    parser.add_argument("--batches", nargs="+", required=True)
    parser.add_argument("--before", nargs="+", required=True, help="batches of the older program")
    parser.add_argument("--caption", required=True, help="what the machines were")
    options = parser.parse_args()

    seconds = collections.defaultdict(lambda: collections.defaultdict(list))
    with open(options.timings, newline="") as file:
        for row in csv.DictReader(file):
            batch, _, run = row["job"].split(".")
            run = "before" if batch in options.before else run
            if batch in options.batches + options.before and run in SERIES:
                seconds[run][int(row["machines"])].append(float(row["seconds"]))

    figure, axes = plt.subplots(figsize=(6.4, 4), layout="constrained")
    for run, (label, color) in SERIES.items():
        counts = sorted(seconds[run])
        axes.plot(counts, [statistics.median(seconds[run][count]) for count in counts], color=color, label=label)
        for count in counts:
            axes.plot([count] * len(seconds[run][count]), seconds[run][count], "o", color=color, markersize=4)
    axes.set_xscale("log", base=2)
    axes.set_xticks(counts, [f"{count} machines\n{count} GiB" for count in counts])
    axes.set(ylim=0, ylabel="seconds from the last start to the catalog", title="The census, 1 GiB a machine")
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(frameon=False, title="dots are runs, lines the medians", alignment="left")
    figure.supxlabel(textwrap.fill(options.caption, 100), fontsize=8)
    figure.savefig(options.picture, dpi=110)


if __name__ == "__main__":
    main()
