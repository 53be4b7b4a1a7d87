"""How long a job got no further, in seconds that it cannot blame on its own `--commit N`.

Such a job may save nothing before its commit is due, so faults that come faster than that throw its work away. Only
the time spent on that work is exempt, at the pace at which it was first done. Waiting and recovering count, and so
does the last attempt: with one fault, nothing is exempt.
"""

import itertools

from check import committed

LONGEST_STALL_SECONDS = 45
NOTICED_WITHIN_SECONDS = 1.5  # the silence for which a machine is evicted
LONGEST_ROUND_SECONDS = 1


def distinct_faults(record):
    """One that is done on many machines is noted by each."""
    faults = []
    for fault in record.faults():
        if not any(fault["time"] < seen["until"] and all(fault[key] == seen[key] for key in ["name", "machines"])
                   for seen in faults):
            faults.append(fault)
    return faults


def last_advance(statuses):
    """When the first was asked that showed their furthest round."""
    running = [status for status in statuses if status["state"] == "running"]
    return max(running, key=lambda status: status["round"])["asked"] if running else 0


def attempts_undone_by_faults(record):
    """(from, until, its statuses) of each: from one rollback until the next.

    A fault explains one rollback, however long it lasts, and none if the job went on to new rounds after it.
    """
    rollbacks = [event["time"] for event in record.events if event["event"] == "rollback"]
    unblamed = sorted(distinct_faults(record), key=lambda fault: fault["until"])
    for start, end in itertools.pairwise([None, *rollbacks]):
        causes = [fault for fault in unblamed if fault["time"] < end < fault["until"] + NOTICED_WITHIN_SECONDS]
        if causes:
            unblamed.remove(causes[0])
        if causes and start is not None:
            shown = [status for status in record.statuses() if start < status["asked"] and status["time"] < end]
            if any(last_advance(shown) < fault["time"] + NOTICED_WITHIN_SECONDS for fault in causes):
                yield start, end, shown


def seconds_by_round(statuses):
    """For how long it was seen to work on each round, the first time that these statuses pass it."""
    running, seconds = [status for status in statuses if status["state"] == "running"], {}
    reached = next(iter(running), None)
    for status in running:
        if rounds := range(reached["round"], status["round"]):
            seconds |= dict.fromkeys(rounds, min(status["time"] - reached["time"], LONGEST_ROUND_SECONDS) / len(rounds))
            reached = status
    return seconds


def wasted_work(record):
    """(from, until, seconds exempt) of each attempt that a fault undid before a commit was due."""
    every, statuses = record.job.get("commit_every"), record.statuses()
    if not every:
        return  # it may commit whenever it likes
    at_first = seconds_by_round(statuses)
    for start, end, shown in attempts_undone_by_faults(record):
        if all(status["round"] // every <= max(committed(status), 0) // every for status in shown
               if status["state"] == "running"):
            again = seconds_by_round(shown)
            yield start, end, min(sum(again.values()), sum(at_first.get(number, 0) for number in again))


def longest_stall(record):
    """For which status showed no new round, no new commit and no end, less the `wasted_work` in it."""
    furthest, times = (-1, -1), [record.job["time"]]
    end = min((run["time"] for run, _ in record.outcomes()), default=record.notes[-1]["time"])
    for status in (status for status in record.statuses() if status["time"] < end):
        reached = max(furthest[0], status["round"]), max(furthest[1], committed(status))
        if reached != furthest:
            furthest = reached
            times.append(status["time"])
    wasted = list(wasted_work(record))
    return max(later - earlier - sum(seconds for since, until, seconds in wasted if earlier <= since and until <= later)
               for earlier, later in itertools.pairwise([*times, end]))
