"""Turns the events that machine.py left on all machines into a row of timings for each run, or a timeline."""
import argparse
import collections
import csv
import gzip
import json
import statistics
import sys
from pathlib import Path

from samples import COLUMNS, PERIOD_S

# Counted in the column "events". A run in which nothing goes wrong has none of them.
WARNINGS = ["takeover", "takeover-with-votes", "replay", "rollback", "epoch", "pause", "rejoin", "worker-lost",
            "transfer-timeout", "ledger-unreachable", "cas-unknown", "log-over-budget", "quarantine", "piece-lost",
            "output-damaged", "store-stalled", "move", "move-by-replay", "congestion", "connection-broke", "died"]


def read_jobs(folder, pattern):
    jobs = collections.defaultdict(list)
    for path in Path(folder).rglob(f"{pattern}.m*.jsonl.gz"):
        for line in gzip.decompress(path.read_bytes()).splitlines():
            event = json.loads(line)
            jobs[event["job"]].append(event)
    return {job: sorted(events, key=lambda event: event["time"]) for job, events in sorted(jobs.items())}


def named(events, name):
    return [event for event in events if event["event"] == name]


def last_start(events):
    """When the last machine's command began, not counting a return after a fault."""
    return max({event["by"]: event["time"] for event in reversed(named(events, "command-started"))}.values())


def seconds_to_replay(events):
    """From each death until its blocks were given to other machines. A machine may note its death more than once."""
    deaths = {event["by"]: event["time"] for event in reversed(named(events, "died"))}
    recoveries = [event["time"] for event in events if event["event"] in ("replay", "rollback")]
    return [next((round(time - death, 2) for time in recoveries if time > death), "never")
            for death in sorted(deaths.values())]


def row_of(job, events):
    ends = named(events, "command-ended")
    outcome = next((end["outcome"] for end in ends if "merges" in end["outcome"]), {})
    counts = collections.Counter(event["event"] for event in events)
    dead = {event["by"] for event in named(events, "died")}
    exits = [end["time"] for end in ends if end["by"] not in dead]

    def seconds_to(name):
        return next((round(event["time"] - last_start(events), 2) for event in named(events, name)), "")

    return {
        "job": job,
        "machines": named(events, "command-started")[0]["machines"],
        "seconds": seconds_to("delivered"),
        "to_start": seconds_to("start"),
        "to_pieces": seconds_to("result-made"),
        "to_result": seconds_to("ended"),
        "median_processor_seconds": round(statistics.median(sum(end["processor_seconds"][:2]) for end in ends), 2),
        "most_processor_seconds": round(max(sum(end["processor_seconds"][:2]) for end in ends), 2),
        "merge_ms": " ".join(str(merge["measured_ms"]) for merge in outcome.get("merges", [])),
        "answer": outcome.get("answer") or " ".join({event["sha256"][:16] for event in named(events, "catalog")}),
        "eddies": outcome.get("eddies", ""),
        "commits": outcome.get("commits", ""),
        "input": " ".join(f"{name}={count}" for name, count in outcome.get("input", {}).items() if count),
        "failed_machines": sum(end["status"] != 0 for end in ends if end["by"] not in dead),
        "events": " ".join(f"{name}={counts[name]}" for name in WARNINGS if counts[name]),
        "to_last_exit": round(exits[-1] - last_start(events), 2) if exits else "",
        "disk_floor": " ".join(str(event["seconds"]) for event in named(events, "disk-floor")),
        "link_floor": " ".join(str(event["seconds"]) for event in named(events, "link-floor")),
        "to_replay": " ".join(map(str, seconds_to_replay(events))),
        "catalog_bytes": " ".join({str(event["bytes"]) for event in named(events, "catalog")}),
        "to_death": seconds_to("died"),
        "start_spread": round(last_start(events) - named(events, "command-started")[:2][-1]["time"], 2),
    }


def print_timeline(job, events):
    """An event that many machines note is one line, from its first time to its last."""
    print(job)
    zero = last_start(events)
    counts = collections.Counter(event["event"] for event in events)
    shown = set()
    for event in events:
        name, span = event["event"], ""
        if counts[name] > 12 and name not in ("round", "checkpoint", "commit"):
            if name in shown:
                continue
            shown.add(name)
            span = f"({counts[name]} times, to {named(events, name)[-1]['time'] - zero:.2f})"
        print(f"{event['time'] - zero:8.2f} {event['by']:8} {name} {event.get('detail', '')[:220]} {span}")


def print_load(job, events):
    """For each period, the samples of the coordinator, of the last writer, and the mean of all that lived."""
    zero, dead = last_start(events), {event["by"] for event in named(events, "died")}
    periods = collections.defaultdict(dict)
    for end in [end for end in named(events, "command-ended") if end["by"] not in dead]:
        for time, *values in end["samples"]:
            periods[round((time - zero) / PERIOD_S)][end["by"]] = values
    roles = [event["by"] for name in ["round", "output-writer"] for event in named(events, name)[-1:]]
    print(f"{job}: the share of busy machines; then {', '.join(COLUMNS[1:])} of the mean, {' and '.join(roles)}")
    for period, machines in sorted(periods.items()):
        busy = statistics.mean(sum(values[:3]) > 0.8 for values in machines.values())
        rows = [map(statistics.mean, zip(*machines.values())), *(machines.get(role, []) for role in roles)]
        print(f"{period * PERIOD_S:5.1f} {busy:4.0%}", *(" ".join(
            f"{value:4.{2 if column < 4 else 0}f}" for column, value in enumerate(row)) for row in rows), sep=" | ")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", help="holds the --out folder of every machine")
    parser.add_argument("--batch", default="*")
    parser.add_argument("--timeline", metavar="TEXT", help="of each run whose name has this in it")
    parser.add_argument("--load", metavar="TEXT", help="what the machines' cores and links did in those runs")
    options = parser.parse_args()
    jobs = read_jobs(options.folder, options.batch)
    for text, show in (options.timeline, print_timeline), (options.load, print_load):
        if text is not None:
            for job in [job for job in jobs if text in job]:
                show(job, jobs[job])
            return
    rows = [row_of(job, events) for job, events in jobs.items()]
    writer = csv.DictWriter(sys.stdout, rows[0], lineterminator="\n")
    writer.writeheader()
    writer.writerows(rows)


if __name__ == "__main__":
    main()
