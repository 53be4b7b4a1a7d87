"""One short recorded job keeps every promise, and the checker rejects each forgery of its record."""

import copy
import json
import sys
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).resolve().parents[1] / "cluster"))

from check import Commits, check, committed  # noqa: E402
from harness import BLOCKWORK, Jobs, wait_until  # noqa: E402
from histories import surviving  # noqa: E402
from record import Record, Recorder  # noqa: E402

LAPS = 4


@pytest.fixture(scope="module")
def true_record(tmp_path_factory):
    """Three stand-in machines, of which one is destroyed with its store after a commit."""
    jobs = Jobs(tmp_path_factory.mktemp("audit"))
    recorder = Recorder(jobs.folder / "record")
    recorder.job("audit", LAPS, "fickle")
    (recorder.folder / "hold").touch()
    job = jobs.start(recorder.folder, LAPS, "fickle --machines 3 --processes 2 --commit 7",
                     program=BLOCKWORK.parent / "audit_job")

    def ask():
        return recorder.status(BLOCKWORK, "status", job.dir, "--json")

    try:
        wait_until(lambda: (status := ask()) and committed(status) > 0, "a commit")
        recorder.fault("destroy_one", "m1")
        job.destroy_machine("m1")
        (recorder.folder / "hold").unlink()
        wait_until(lambda: ask()["state"] == "done", "the end")
        recorder.launcher("here", job.wait(), job.stdout, job.stderr, jobs.folder)
    finally:
        jobs.end_all()
    return Record(recorder.folder)


def first_entry(record, step, rows=2):
    return next(entry for history in surviving(record).values() for entry in history
                if entry["step"] == step and len(entry["rows"]) >= rows)


def change_answer(record, change):
    outcome = json.loads(record.of("launcher")[0]["stdout"])
    outcome["answer"] = json.dumps(change(json.loads(outcome["answer"])))
    record.of("launcher")[0]["stdout"] = json.dumps(outcome) + "\n"


def add_status(record, **changes):
    shown = Commits(record).firsts[-1]
    record.notes.insert(record.notes.index(shown) + 1,
                        {**shown, "asked": shown["time"] + 1e-4, "time": shown["time"] + 2e-4, **changes})


def merge_out_of_order(record):
    change_answer(record, lambda rows: [rows[1], rows[0], *rows[2:]])


def scan_counts_a_block_twice(record):
    rows = first_entry(record, "take-scan")["rows"]
    rows.append(rows[-1])


def merge_takes_a_value_that_was_thrown_away(record):
    first_entry(record, "take")["rows"][3][1] += 1


def split_merge_gets_one_element_wrong(record):
    first_entry(record, "take-array", 1)["rows"][0][-1] += 1


def commit_taken_back(record):
    add_status(record, committed_round=None)


def committed_round_runs_again(record):
    shown = Commits(record).firsts[-1]
    entry = next(entry for entry in record.entries if entry["round"] <= committed(shown)
                 and any(entry["worker"]["pid"] in one["pids"] for one in shown["machines"] if one["alive"]))
    record.entries.append({**entry, "time": shown["time"] + 1})


def one_failure_pauses_the_job(record):
    add_status(record, state="paused", missing_blocks=[[10, 19]], missing_held_by=["m1", "m2"])


def message_lost(record):
    first_entry(record, "hear")["rows"].pop()


def message_repeated(record):
    rows = first_entry(record, "overhear", 1)["rows"]
    rows.append(rows[-1])


def message_from_another_round_in_work_thrown_away(record):
    entry = first_entry(record, "hear")
    record.entries.append({**entry, "after": 0, "round": entry["round"] + 1})


def partial_answer(record):
    change_answer(record, lambda rows: rows[:-1])


def block_skips_a_step(record):
    record.entries = [entry for entry in record.entries if (entry["block"], entry["step"]) != (7, "work")]


def pause_names_no_blocks(record):
    add_status(record, state="paused", running=True)


def success_without_an_outcome(record):
    record.notes.append({**record.of("launcher")[0], "stdout": ""})


FORGERIES = {1: [merge_out_of_order, scan_counts_a_block_twice, merge_takes_a_value_that_was_thrown_away,
                 split_merge_gets_one_element_wrong],
             2: [commit_taken_back, committed_round_runs_again, one_failure_pauses_the_job],
             3: [message_lost, message_repeated, message_from_another_round_in_work_thrown_away],
             4: [partial_answer, block_skips_a_step, pause_names_no_blocks, success_without_an_outcome]}


def test_a_true_record_is_accepted(true_record):
    assert check(true_record) == {}
    assert true_record.statuses()[-1]["recoveries"] > 0


@pytest.mark.parametrize("promise", FORGERIES)
def test_a_doctored_record_is_rejected(true_record, promise):
    for forge in FORGERIES[promise]:
        record = copy.deepcopy(true_record)
        forge(record)
        assert promise in check(record), forge.__name__
