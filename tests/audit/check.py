"""Checks the record of one job against each promise. It shares no code with the system or its other checkers."""

import argparse
import bisect
import functools
import itertools
import re
import subprocess
import sys
from pathlib import Path

import lineage
import windows
from record import Record

REFERENCE = Path(__file__).resolve().parents[2] / "reference"
RUINS = ["destroy_one", "gone_for_good", "empty_disk", "old_disk", "corrupt_disk", "hide_every_disk"]
RESULT_SAVED_WITHIN_SECONDS = 10  # before status last showed that the job had not ended
KILLED = -9


def committed(status):
    return -1 if status["committed_round"] is None else status["committed_round"]


def machines_in(faults, names=None):
    return {machine for fault in faults for machine in fault["machines"] if not names or fault["name"] in names}


def faults_that_met_the_result(record):
    running_at = max([record.job["time"]] + [one["asked"] for one in record.statuses() if one["state"] != "done"])
    return [fault for fault in record.faults() if fault["until"] > running_at - RESULT_SAVED_WITHIN_SECONDS]


def has_lost_the_result(run):
    return "no longer in a store" in run["stderr"]


def is_a_stranger(record, run):
    """With no trace of the run on its disk, a machine cannot tell it from an earlier one on a used ledger."""
    members = {member["name"] for status in record.statuses() for member in status["machines"]}
    has_no_trace = run["machine"] not in members or run["machine"] in machines_in(
        faults_that_met_the_result(record), [ruin for ruin in RUINS if ruin != "corrupt_disk"])
    return run["exit_status"] == 2 and "ended without this machine" in run["stderr"] and has_no_trace


def waits_to_load(record, status):
    return has_one_off_input(record) and not status["machines"] and "not re-readable" in status.get("reason", "")


def has_one_off_input(record):
    return record.job["program"] in ["audit", "windows"] and record.job["arguments"][1] == "one-off"


def reports_a_catalog(record, outcome):
    return "eddies" in outcome or (record.job["program"] == "windows" and "answer" in outcome)


def catalogs_of(record, key="catalog"):
    """Every one that was seen on any machine, and one for each launcher that claimed to have written it."""
    seen = {note.get(key) for note in record.of("launcher") + record.of("appeared")} - {None}
    return seen | {run.get(key) for run, outcome in record.outcomes() if reports_a_catalog(record, outcome)}


class Commits:
    """What status had shown as committed, by any time."""

    def __init__(self, record):
        self.firsts = []
        for status in record.statuses():
            if committed(status) > (committed(self.firsts[-1]) if self.firsts else -1):
                self.firsts.append(status)
        self._times = [status["time"] for status in self.firsts]

    def shown_by(self, time):
        return self.firsts[:bisect.bisect_left(self._times, time)]


def check_commits_stand(record, skew):
    """Whichever machine is asked, and whatever is on its disk."""
    commits = Commits(record)
    for status in record.statuses():
        if (shown := commits.shown_by(status["asked"] - skew)) and committed(status) < committed(shown[-1]):
            yield f"round {committed(shown[-1])} was committed, and then status showed {status}"
    done_at = min((status["time"] for status in record.statuses() if status["state"] == "done"), default=float("inf"))
    for status in record.statuses():
        if status["asked"] > done_at + skew and status["state"] != "done":
            yield f"the job was done, and then status showed {status}"


def check_rereadable_input_is_no_commit(record):
    for status in record.statuses():
        if committed(status) == 0 and not has_one_off_input(record):
            yield f"input that can be read again was shown as committed: {status}"


def check_nothing_saved_runs_again(record, skew):
    """A worker that was evicted may run on for a while. Its work is exempt, unless status shows it alive again."""
    commits, last_alive = Commits(record), {}
    names = {machine["name"] for status in record.statuses() for machine in status["machines"]}
    for status in record.statuses():
        for machine in (machine for machine in status["machines"] if machine["alive"]):
            last_alive.update({(name, pid): status["time"] for pid in machine["pids"]
                               for name in [machine["name"], None]})
    rounds = [committed(status) for status in commits.firsts]
    for entry in record.entries:
        index, worker = bisect.bisect_left(rounds, entry["round"]), entry["worker"]
        if index < len(rounds) and entry["time"] > (shown := commits.firsts[index]["time"]) + skew:
            alive_at = last_alive.get((worker["host"] if worker["host"] in names else None, worker["pid"]), 0)
            if worker["born"] > shown + skew or alive_at >= shown:
                yield f"round {rounds[index]} was shown as committed at {shown}, and then this ran: {entry}"


def check_one_failure_never_pauses(record):
    commits, faults = Commits(record), record.faults()
    for status in (status for status in record.statuses() if status["missing_blocks"]):
        # The copies of a commit were made after the one before it, which was not there yet at this time.
        earlier = [first for first in commits.firsts if committed(first) < committed(status)]
        since = earlier[-2]["asked"] if len(earlier) > 1 else 0
        faulted = machines_in(fault for fault in faults if fault["time"] < status["time"] and fault["until"] > since)
        if len(faulted & set(status["missing_held_by"])) < 2:
            yield f"blocks were missing though only {sorted(faulted)} had met a fault: {status}"


def check_job_outlives_a_machine(record):
    for fault in (fault for fault in record.faults() if fault["name"] == "destroy_one"):
        during = [status for status in record.statuses() if fault["time"] < status["asked"] < fault["until"]]
        if any(status["missing_blocks"] for status in during):
            yield f"the job paused for want of one machine: {fault}"
        if not during or not (during[-1]["state"] == "done" or committed(during[-1]) > committed(during[0])):
            yield f"the job did not go on without one machine: {fault}"


def check_result_has_two_copies(record):
    """A job that ended amid faults may say that it has one. A holder's disk may have been ruined since."""
    again = record.of("asked-again")
    if not again:
        return
    faults = [fault for fault in faults_that_met_the_result(record) if fault["time"] < again[-1]["time"]]
    faulted = machines_in(faults)
    holders = {note["machine"] for note in again
               if '"delivered_by"' not in note["stdout"] and '"done"' in note["stdout"]}
    ruined = machines_in(faults, RUINS)
    holders |= ruined & {run["machine"] for run in record.of("launcher") if has_lost_the_result(run)}
    admitted = any("result has only one copy" in run["stderr"] for run in record.of("launcher"))
    if len(holders) < 2 and not (admitted and {note["machine"] for note in again} - holders <= faulted):
        yield f"only {sorted(holders)} could give the result again, and only {sorted(faulted)} had met a fault"


def check_output_stays(record):
    """A catalog that a launcher reported is still there at the very end, whatever lost power."""
    left = {note["machine"]: note["catalog"] for note in record.of("left")}
    for run, outcome in record.outcomes():
        if reports_a_catalog(record, outcome) and left.get(run["machine"], run["catalog"]) != run["catalog"]:
            yield f"{run['machine']} reported a catalog, and was left with {left[run['machine']]}"


def check_input_is_saved_first(record, surviving, skew):
    began = min((entry["time"] for entry in record.entries if entry["round"] > 0), default=float("inf"))
    for history in surviving.values():
        if has_one_off_input(record) and history and history[0]["time"] > began + skew:
            yield f"input that is not re-readable was loaded after round 1 had begun: {history[0]}"


def check_pauses(record):
    for status in record.statuses():
        if status["missing_blocks"] and status["state"] != "paused":
            yield f"blocks were missing, but the job was not paused: {status}"
        if status["state"] == "paused" and status["running"] and not (status["missing_blocks"]
                                                                      or waits_to_load(record, status)):
            yield f"the job paused, and named no blocks: {status}"
    for fault in (fault for fault in record.faults() if fault["name"] == "hide_every_disk"):
        last = [status for status in record.statuses() if status["time"] < fault["until"]][-1]
        if last["state"] != "done" and last["missing_blocks"] != [[0, record.blocks - 1]]:
            yield f"no disk had any copy, but status showed {last}"


def check_output_waits_for_the_end(record, skew):
    appeared_at = min((note["time"] for note in record.of("appeared")), default=float("inf"))
    for status in record.statuses():
        if status["asked"] > appeared_at + skew and status["state"] != "done":
            yield f"an output had its final name at {appeared_at}, and then status showed {status}"


def check_launchers(record):
    succeeded = [run for run, _ in record.outcomes()]
    ruined = machines_in(faults_that_met_the_result(record), RUINS)
    for run in record.of("launcher"):
        if run["exit_status"] == 0 and run not in succeeded:
            yield f"exit status 0 without an outcome: {run}"
        is_exempt = run["exit_status"] == 1 and run["machine"] in ruined and has_lost_the_result(run)
        if run["exit_status"] > 0 and not is_exempt and not is_a_stranger(record, run):
            yield f"a fault made a launcher fail: {run}"
    if not any(status["state"] == "done" for status in record.statuses()):
        yield "the faults ended, but the job did not"
    if not any("answer" in outcome or "eddies" in outcome for _, outcome in record.outcomes()):
        yield "nobody gave the answer"


def check_processes(record):
    """The job would recover from a bug that ends one of its processes, and so hide it."""
    faulted = machines_in(record.faults())
    for run in record.of("launcher"):
        if run["survivors"]:
            yield f"processes outlived their launcher: {run}"
        if run["exit_status"] == KILLED and run["machine"] not in faulted:
            yield f"a launcher was killed, but by no fault: {run}"
    for run in record.of("launcher") + record.of("no-status"):
        if run["exit_status"] not in [0, 1, 2, KILLED] or re.search(r"terminate called|\.[ch]pp:\d+", run["stderr"]):
            yield f"a process crashed: {run}"
    for event in (event for event in record.events if event["event"] == "worker-ended"):
        if not re.search("Killed|has stopped", event["detail"]):
            yield f"a worker crashed: {event}"
        elif "Killed" in event["detail"] and event["by"] not in faulted:
            yield f"a worker was killed, but by no fault: {event}"


@functools.cache
def ask_reference(script, *arguments):
    return subprocess.run([sys.executable, REFERENCE / script, *arguments], capture_output=True, text=True)


def check_drill(record):
    right = ask_reference("drill.py", *record.job["arguments"]).stdout.strip()
    for run, outcome in record.outcomes():
        if outcome.get("answer", right) != right:
            yield f"a drill's answer differs from the reference: {run}"


def check_catalogs(record):
    script = "census_grids.py" if record.job["program"] == "model-census" else "census.py"
    for catalog in catalogs_of(record):
        if catalog not in record.catalogs:
            yield "a launcher claimed a catalog that is not there"
        elif record.job["program"] == "windows":
            yield from windows.check_table(record, record.catalogs[catalog])
        elif (done := ask_reference(script, *record.job["arguments"], "--check",
                                    record.catalogs[catalog])).returncode != 0:
            yield f"a catalog differs from the reference: {done.stdout}{done.stderr}"


def check_labels(record):
    """The reference checks them only beside a catalog."""
    for catalog in sorted(catalogs_of(record) & record.catalogs.keys())[:1]:
        for labels in catalogs_of(record, "labels"):
            if labels not in record.catalogs or ask_reference(
                    "census_grids.py", *record.job["arguments"], "--check", record.catalogs[catalog],
                    "--labels", record.catalogs[labels]).returncode != 0:
                yield f"the labels {labels} are missing, or differ from the reference"


def check(record, skew=0):
    """The first few breaches of each promise that was broken, by its number."""
    checks = {1: [], 3: [], 4: [check_pauses(record), check_launchers(record), check_processes(record),
                                check_output_waits_for_the_end(record, skew)],
              2: [check_commits_stand(record, skew), check_nothing_saved_runs_again(record, skew),
                  check_rereadable_input_is_no_commit(record), check_one_failure_never_pauses(record),
                  check_job_outlives_a_machine(record), check_result_has_two_copies(record),
                  check_output_stays(record)]}
    if record.job["program"] == "census":
        checks[1].append(check_catalogs(record))
    elif record.job["program"] == "model-census":
        checks[1] += [check_catalogs(record), check_labels(record)]
    elif record.job["program"] == "drill":
        checks[1].append(check_drill(record))
    elif record.job["program"] == "windows":
        surviving = lineage.surviving(record)
        checks[1] += [lineage.check_merges(record, surviving), lineage.check_gathered(record, surviving),
                      windows.check_group_merges(record, surviving), windows.check_bounds(record),
                      check_catalogs(record)]
        checks[2] += [check_input_is_saved_first(record, surviving, skew), lineage.check_restores(record)]
        checks[3] += [lineage.check_exchanges(surviving), lineage.check_discarded_exchanges(record)]
        checks[4].append(windows.check_complete(record, surviving))
    else:
        surviving = lineage.surviving(record)
        checks[1] += [check(record, surviving) for check in
                      [lineage.check_merges, lineage.check_scatter_arrays, lineage.check_sums_and_conditions,
                       lineage.check_gathered]]
        checks[2] += [check_input_is_saved_first(record, surviving, skew), lineage.check_restores(record)]
        checks[3] += [lineage.check_exchanges(surviving), lineage.check_discarded_exchanges(record),
                      lineage.check_quiet_loops(record), lineage.check_ghosts(record, surviving)]
        checks[4].append(lineage.check_complete(record, surviving))
    found = {promise: [breach for one in its for breach in itertools.islice(one, 2)] for promise, its in checks.items()}
    return {promise: breaches for promise, breaches in sorted(found.items()) if breaches}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", help="a folder")
    parser.add_argument("--skew-ms", type=float, default=0, help="by how much the machines' clocks may differ")
    options = parser.parse_args()
    broken = check(Record(options.record), options.skew_ms / 1000)
    for promise in range(1, 5):
        print(f"promise {promise}:", *broken.get(promise, ["kept"]), sep="\n  " if promise in broken else " ")
    sys.exit(1 if broken else 0)
