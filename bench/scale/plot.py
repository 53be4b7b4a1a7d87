"""Draws the census's time against the number of machines, from summarize.py's rows."""
import argparse
import collections
import csv
import statistics
import textwrap

import matplotlib.pyplot as plt

SERIES = {"census": ("undisturbed", "#1f6fb4"),
          "census+m0@8": ("the root's machine dies in the final merge, in round 8", "#e0b030"),
          "census+m0@10": ("the same, in round 10", "#d9701a"),
          "census+m0@result": ("it dies as it saves its pieces", "#b03060"),
          "census+m1@7": ("the coordinator's machine dies", "#5bb0a0")}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("timings")
    parser.add_argument("picture")
    parser.add_argument("--batches", nargs="+", required=True)
    parser.add_argument("--caption", required=True, help="what the machines were")
    options = parser.parse_args()

    seconds = collections.defaultdict(lambda: collections.defaultdict(list))
    with open(options.timings, newline="") as file:
        for row in csv.DictReader(file):
            batch, _, run = row["job"].split(".")
            if batch in options.batches and run in SERIES:
                seconds[run][int(row["machines"])].append(float(row["seconds"]))

    figure, axes = plt.subplots(figsize=(6.4, 4), layout="constrained")
    for place, (run, (label, color)) in enumerate(SERIES.items()):
        aside = 1.05 ** place  # so that the dots of one size do not hide each other
        dots = [(count * aside, one) for count, runs in seconds[run].items() for one in runs]
        axes.plot(*zip(*dots), "o", color=color, markersize=4, label=label)
    counts = sorted(seconds["census"])
    axes.plot(counts, [statistics.median(seconds["census"][count]) for count in counts], color=SERIES["census"][1])
    axes.set_xscale("log", base=2)
    axes.set_xticks(counts, [f"{count} machines\n{count} GiB" for count in counts])
    axes.set(ylim=0, ylabel="seconds from the last start to the catalog", title="The census, 1 GiB a machine")
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(frameon=False, title="dots are runs; the line joins medians", alignment="left", fontsize=9)
    figure.supxlabel(textwrap.fill(options.caption, 100), fontsize=8)
    figure.savefig(options.picture, dpi=110)


if __name__ == "__main__":
    main()
