"""Checks every job of a run of series.py, and counts the faults that the jobs really met."""

import argparse
import collections
import concurrent.futures as futures
import itertools
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "cluster"))

from check import check  # noqa: E402
from self_faults import LANES_WITHOUT_MOVES  # noqa: E402
from harness import BLOCKWORK  # noqa: E402
from record import Record  # noqa: E402
from stalls import LONGEST_STALL_SECONDS, longest_stall  # noqa: E402

EPOCHS = ["replay", "rollback", "move", "move-by-replay", "takeover", "takeover-from-live"]
ROUTINE = ["round", "checkpoint", "connection-broke", "launched", "node-started", "cas-lost", "ended"]
STRIKE_SECONDS = 0.05  # from the note of a fault until it is done
LONGEST_STATUS_SECONDS = 2
LEAST = {"faults": 100, "struck while: blocks were moving": 10, "paths: replay": 1, "paths: rollback": 1}


def lane_of(name):
    return name.rpartition("-")[0]


def record_of(name, gathered):
    parts = [name, f"faults-{lane_of(name)}", "faults"]
    return Record(*(folder for part in parts for folder in sorted(gathered.glob(f"*/{part}"))))


def tell_story(record):
    """The faults, what status showed and the system's own log, by time."""
    lines = [(event["time"], f"{event['by']} {event['event']} {event['detail']}") for event in record.events
             if event["event"] not in ROUTINE]
    for fault in record.faults():
        lines += [(fault["time"], f"FAULT {fault['name']} {' '.join(fault['machines'])}"),
                  (fault["until"], f"REPAIRED {fault['name']}")]
    for shown, statuses in itertools.groupby(record.statuses(), lambda one: (one["state"], one["missing_held_by"])):
        first = next(statuses)
        lines.append((first["time"], f"STATUS {shown}, round {first['round']}"))
    for time, line in sorted(lines):
        print(f"{time - record.job['time']:7.2f} {line}")


def moves(record, skew):
    """(from, until) of each: from the coordinator's decision until its blocks were restored, or the next epoch."""
    epochs = [event for event in record.events if event["event"] in EPOCHS]
    for event, then in zip(epochs, [*(event["time"] for event in epochs[1:]), float("inf")]):
        ends = [restore["time"] + restore["takes_ms"] / 1000 for restore in record.restores
                if event["time"] - skew < restore["time"] < then - skew]
        if event["event"] == "move" and ends:
            yield event["time"], min(max(ends), then)


def faults_met(record, lane, skew):
    """Those that struck between the job's start and its end, by what tells one from another: (name, if in a move)."""
    start, end = (min((event["time"] for event in record.events if event["event"] == name), default=float("inf"))
                  for name in ["start", "ended"])
    windows, met = list(moves(record, skew)), {}
    for fault in (fault for fault in record.faults() if start < fault["time"] < end):
        # A fault from outside is noted a while before it is done, so it is never counted as in a move.
        in_move = "slot" in fault and any(begin + skew < fault["time"] < until - skew - STRIKE_SECONDS
                                          for begin, until in windows)
        key = (lane, fault["slot"], fault["name"]) if "slot" in fault else fault["time"]
        met[key] = max(met.get(key, ()), (fault["name"], in_move))
    return met


def use_ocean_file(record, folder):
    size = record.job["arguments"][0]
    grid = "curvilinear" if record.job["program"] == "model-census" else "rectilinear"
    record.job["arguments"][0] = ocean = Path(folder, f"{grid}-{size}.nc")
    if not ocean.exists():
        subprocess.run([BLOCKWORK, "synth", size, "--grid", grid, "-o", ocean], check=True, capture_output=True)


def longest_wait_for_status(record):
    return max((one["time"] - one["asked"] for one in record.of("status") + record.of("no-status")), default=0)


def check_series_job(record):
    """What only a job of a series is held to: times, and the notes without which some checks pass unseen."""
    if (seconds := longest_stall(record)) > LONGEST_STALL_SECONDS:
        yield f"it stood still for {seconds:.0f} s"
    if (seconds := longest_wait_for_status(record)) > LONGEST_STATUS_SECONDS:
        yield f"status took {seconds:.1f} s"
    for kind in ["asked-again", "left"]:
        if not record.of(kind):
            yield f"no machine noted '{kind}'"


def check_jobs(names, gathered, skew):
    """The counts of some jobs, the faults that they met, their slowest figures, and their breaches."""
    counts, met, worst, trouble = collections.Counter(), {}, collections.Counter(), []
    with tempfile.TemporaryDirectory() as scratch:
        for name in names:
            lane, record = lane_of(name), record_of(name, gathered)
            if record.job["program"] in ["census", "model-census"]:
                use_ocean_file(record, scratch)
            trouble += [f"{name}: promise {promise}: {breach[:1500]}"
                        for promise, breaches in check(record, skew).items() for breach in breaches]
            trouble += [f"{name}: {breach}" for breach in check_series_job(record)]
            met |= faults_met(record, lane, skew)
            worst |= {f"stall of {name}": longest_stall(record), "wait for status": longest_wait_for_status(record)}
            counts.update(f"paths: {event['event']}" for event in record.events if event["event"] in [*EPOCHS, "pause"])
            counts.update({f"jobs: {record.job['program']}": 1, "recorded: callbacks": len(record.entries),
                           "recorded: statuses": len(record.of("status")), "recorded: restores": len(record.restores),
                           "recorded: launchers": len(record.of("launcher"))})
    return counts, met, worst, trouble


def report(gathered, skew, processes, least=LEAST):
    """Prints the verdict, and returns whether every promise was kept under enough faults."""
    names = sorted({path.parent.name for path in gathered.glob("*/*-[0-9]*/*.notes")})
    # The censuses go together, so that the reference sees each distinct catalog once.
    batches = [[name for name in names if lane_of(name) == lane] for lane in LANES_WITHOUT_MOVES]
    batches += [[name] for name in names if lane_of(name) not in LANES_WITHOUT_MOVES]
    counts, met, worst, trouble = collections.Counter(), {}, collections.Counter(), []
    with futures.ProcessPoolExecutor(processes) as pool:
        for part in pool.map(check_jobs, batches, itertools.repeat(gathered), itertools.repeat(skew)):
            counts, met, worst, trouble = counts + part[0], met | part[1], worst | part[2], trouble + part[3]
    for name, in_move in met.values():
        counts.update(["faults", f"faults: {name}"])
        counts.update(["struck while: blocks were moving", f"struck while blocks moved: {name}"] * in_move)
    trouble += ["no job was recorded"] * (not names)
    trouble += [f"too few of '{name}' to be sure" for name in least if counts[name] < least[name]]
    print(*(f"{count:8} {name}" for name, count in sorted(counts.items())),
          f"{worst.pop('wait for status', 0):8.1f} s, the longest wait for status",
          *(f"{seconds:8.1f} s, the longest {name}" for name, seconds in worst.most_common(5)),
          *(trouble or ["every promise was kept"]), sep="\n")
    return not trouble


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("gathered", type=Path, help="a folder with a copy of each machine's --record in it")
    parser.add_argument("--skew-ms", type=float, default=0, help="by how much the machines' clocks may differ")
    parser.add_argument("--processes", type=int, default=6)
    parser.add_argument("--story", metavar="JOB", help="instead, tell what befell one job, such as bulk-007")
    options = parser.parse_args()
    if options.story:
        sys.exit(tell_story(record_of(options.story, options.gathered)))
    sys.exit(0 if report(options.gathered, options.skew_ms / 1000, options.processes) else 1)
