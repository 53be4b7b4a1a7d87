"""How long a job got no further, in seconds that it cannot blame on its own `--commit N`."""

import itertools

from check import committed

NOTICED_WITHIN_SECONDS = 5  # of a fault's end
LONGEST_ROUND_SECONDS = 1


def redone(record):
    """(from, until) of each step by which it did again what a fault had undone, while no commit was due yet."""
    every = record.job.get("commit_every")
    if not every:
        return  # it may commit whenever it likes
    rollbacks = [event["time"] for event in record.events if event["event"] == "rollback"]
    faults, statuses = record.faults(), record.statuses()
    for start, end in itertools.pairwise([*rollbacks, float("inf")]):
        if not any(fault["time"] < start < fault["until"] + NOTICED_WITHIN_SECONDS for fault in faults):
            continue
        since = [one for one in statuses if start < one["asked"] and one["time"] < end and one["state"] == "running"]
        for _, shown in itertools.groupby(since, lambda one: one["recoveries"]):
            reached = next(shown)
            for status in shown:
                if status["round"] <= reached["round"]:
                    continue
                if status["round"] <= max(committed(status), 0) + every:
                    yield max(reached["time"], status["time"] - LONGEST_ROUND_SECONDS), status["time"]
                reached = status


def longest_stall(record):
    """For which status showed no new round, no new commit and no end, less the time spent on `redone` rounds."""
    furthest, times = (-1, -1), [record.job["time"]]
    end = min((run["time"] for run, _ in record.outcomes()), default=record.notes[-1]["time"])
    for status in (status for status in record.statuses() if status["time"] < end):
        reached = max(furthest[0], status["round"]), max(furthest[1], committed(status))
        if reached != furthest:
            furthest = reached
            times.append(status["time"])
    steps = list(redone(record))
    return max(later - earlier - sum(until - since for since, until in steps if earlier <= since and until <= later)
               for earlier, later in itertools.pairwise([*times, end]))
