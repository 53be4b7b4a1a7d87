"""Each doctors a true record, and says which promise that breaks, and in what words the checker must say so."""

import collections
import json

from check import Commits, committed
from histories import surviving

FORGERIES = collections.defaultdict(list)


def forgery(promise, words, program="audit"):
    return lambda forge: FORGERIES[program].append((forge, promise, words))


def first_entry(record, step, rows=2):
    return next(entry for history in surviving(record).values() for entry in history
                if entry["step"] == step and len(entry["rows"]) >= rows)


def change_answer(record, change, key="answer"):
    outcome = json.loads(record.of("launcher")[0]["stdout"])
    outcome[key] = json.dumps(change(json.loads(outcome[key])))
    record.of("launcher")[0]["stdout"] = json.dumps(outcome) + "\n"


def add_status(record, **changes):
    shown = Commits(record).firsts[-1]
    record.notes.insert(record.notes.index(shown) + 1,
                        {**shown, "asked": shown["time"] + 1e-4, "time": shown["time"] + 2e-4, **changes})


@forgery(1, "once and in order")
def merge_out_of_order(record):
    change_answer(record, lambda rows: [rows[1], rows[0], *rows[2:]])


@forgery(1, "did not give what the blocks offered")
def scan_counts_a_block_twice(record):
    rows = first_entry(record, "take-scan")["rows"]
    rows.append(rows[-1])


@forgery(1, "did not give what the blocks offered")
def merge_takes_a_value_that_was_thrown_away(record):
    first_entry(record, "take")["rows"][3][1] += 1


@forgery(1, "did not give what the blocks offered")
def split_merge_gets_one_element_wrong(record):
    first_entry(record, "take-array", 1)["rows"][0][-1] += 1


@forgery(2, "was committed, and then")
def commit_taken_back(record):
    add_status(record, committed_round=None)


@forgery(2, "and then this ran")
def committed_round_runs_again(record):
    shown = Commits(record).firsts[-1]
    entry = next(entry for entry in record.entries if entry["round"] <= committed(shown)
                 and any(entry["worker"]["pid"] in one["pids"] for one in shown["machines"] if one["alive"]))
    record.entries.append({**entry, "time": shown["time"] + 1})


@forgery(2, "had been harmed")
def one_failure_pauses_the_job(record):
    add_status(record, state="paused", missing_blocks=[[10, 19]], missing_held_by=["m1", "m2"])


@forgery(3, "was sent")
def message_lost(record):
    first_entry(record, "hear")["rows"].pop()


@forgery(3, "was sent")
def message_repeated(record):
    rows = first_entry(record, "overhear", 1)["rows"]
    rows.append(rows[-1])


@forgery(3, "never sent this")
def message_from_another_round_in_work_thrown_away(record):
    entry = first_entry(record, "hear")
    record.entries.append({**entry, "after": 0, "round": entry["round"] + 1})


@forgery(4, "the whole plan")
def partial_answer(record):
    change_answer(record, lambda rows: rows[:-1])


@forgery(4, "the whole plan")
def block_skips_a_step(record):
    record.entries = [entry for entry in record.entries if (entry["block"], entry["step"]) != (7, "work")]


@forgery(4, "named no blocks")
def pause_names_no_blocks(record):
    add_status(record, state="paused", running=True)


@forgery(4, "without an outcome")
def success_without_an_outcome(record):
    record.notes.append({**record.of("launcher")[0], "stdout": ""})


@forgery(1, "evenly and in order")
def share_of_an_array_is_misplaced(record):
    first_entry(record, "take-spread")["rows"][0][0] += 1


@forgery(1, "did not all get the bits")
def sum_is_off_in_its_last_bit(record):
    first_entry(record, "sum", 1)["rows"][0][0] ^= 1


@forgery(1, "did not run just when")
def condition_is_ignored(record):
    first = next(entry for entry in surviving(record)[5] if entry["step"] == "offer")
    first["rows"][0][1] ^= 1


@forgery(1, "a gathered list")
def gathered_piece_is_from_another_state(record):
    change_answer(record, lambda rows: [[rows[0][0], 0], *rows[1:]], "gathered")


@forgery(2, "none ever had")
def block_is_restored_damaged(record):
    record.restores[0]["state"] ^= 1


@forgery(2, "was done, and then")
def end_taken_back(record):
    last = record.statuses()[-1]
    record.notes.append({**last, "asked": last["time"] + 1, "time": last["time"] + 2, "state": "running"})


@forgery(2, "could give the result again")
def result_has_one_copy(record):
    run = record.of("launcher")[0]
    record.notes.append({**run, "kind": "asked-again"})


@forgery(2, "loaded after round 1")
def input_is_not_saved_first(record):
    record.job["arguments"][1] = "one-off"
    first_entry(record, "load", 1)["time"] = record.notes[-1]["time"]


@forgery(3, "ghost cells")
def ghosts_come_from_the_wrong_sides(record):
    first_entry(record, "see", 1)["rows"][0].reverse()


@forgery(4, "no disk had any copy")
def pause_names_too_few_blocks(record):
    add_status(record, state="paused", missing_blocks=[[0, 28]])
    shown = Commits(record).firsts[-1]["time"]
    record.notes += [{"kind": kind, "time": shown + after, "name": "hide_every_disk", "machines": ["m0", "m1", "m2"]}
                     for kind, after in [("fault", 0), ("mended", 3e-4)]]


@forgery(4, "outlived their launcher")
def worker_is_left_running(record):
    record.of("launcher")[0]["survivors"] = [4100]


@forgery(4, "a worker crashed")
def worker_crashes_unnoticed(record):
    record.events.append({"event": "worker-ended", "detail": "worker 0: Segmentation fault"})


@forgery(4, "the job did not")
def job_never_ends(record):
    record.notes = [note for note in record.notes if note.get("state") != "done"]


@forgery(1, "differs from the reference", "census")
def eddy_is_left_out(record):
    path = record.catalogs[name := record.of("launcher")[0]["catalog"]]
    record.catalogs[name] = path.with_name("doctored")
    record.catalogs[name].write_text("".join(path.read_text().splitlines(keepends=True)[:-1]))


@forgery(1, "not there", "census")
def catalog_is_never_written(record):
    record.of("launcher")[0]["catalog"] = None


@forgery(2, "was left with", "census")
def catalog_is_lost_with_the_power(record):
    record.notes.append({**record.of("launcher")[0], "kind": "left", "catalog": None})


@forgery(1, "differs from the reference", "drill")
def answer_of_another_drill(record):
    record.job["arguments"] += ["--seed", "2"]
