"""Turns the events that machine.py left on all machines into a row of timings for each run, or a timeline."""
import argparse
import collections
import csv
import gzip
import json
import statistics
import sys
from pathlib import Path

# Counted in the column "events". A run in which nothing goes wrong has none of them.
WARNINGS = ["takeover", "takeover-from-live", "replay", "rollback", "epoch", "pause", "rejoin", "worker-lost",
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


def seconds_idle_at_replay(events):
    """For each recovery, how long the last survivor and the median one had run no callback when they learned of it."""
    recoveries = [event["time"] for event in events if event["event"] in ("replay", "rollback")]
    found = []
    for time, next_time in zip(recoveries, [*recoveries[1:], float("inf")]):
        since = [event["time"] - int(event["detail"].split()[0]) / 1000
                 for event in named(events, "idle-before-recovery") if time - 0.1 < event["time"] < next_time - 0.1]
        if since:
            found.append("/".join(f"{max(time - pick(since), 0):.2f}" for pick in (max, statistics.median)))
    return found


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
        "idle_to_replay": " ".join(seconds_idle_at_replay(events)),
        "catalog_bytes": " ".join({str(event["bytes"]) for event in named(events, "catalog")}),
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


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", help="holds the --out folder of every machine")
    parser.add_argument("--batch", default="*")
    parser.add_argument("--timeline", metavar="TEXT", help="of each run whose name has this in it")
    options = parser.parse_args()
    jobs = read_jobs(options.folder, options.batch)
    if options.timeline is not None:
        for job in [job for job in jobs if options.timeline in job]:
            print_timeline(job, jobs[job])
        return
    rows = [row_of(job, events) for job, events in jobs.items()]
    writer = csv.DictWriter(sys.stdout, rows[0], lineterminator="\n")
    writer.writeheader()
    writer.writerows(rows)


if __name__ == "__main__":
    main()
