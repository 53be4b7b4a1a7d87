"""Each mutates a true record, and says which promise that breaks, and in what words the checker must say so."""

import collections
import json
import shutil

import netCDF4

from check import Commits, committed
from lineage import surviving

MUTATIONS = collections.defaultdict(list)


def mutation(promise, words, program="audit"):
    def register(mutate):
        MUTATIONS[program].append((mutate, promise, words))
        return mutate

    return register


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


def add_fault(record, name, machines, since, until):
    record.notes += [{"kind": kind, "time": time, "name": name, "machines": machines}
                     for kind, time in [("fault", since), ("repaired", until)]]


def add_launcher(record, **changes):
    record.notes.append({**record.of("launcher")[0], **changes})


def add_launcher_without_the_result(record):
    add_launcher(record, machine="m2", exit_status=1, stdout="", stderr="the result is no longer in a store")


@mutation(1, "an answer is not each block's value once")
def merge_out_of_order(record):
    change_answer(record, lambda rows: [rows[1], rows[0], *rows[2:]])


@mutation(1, "did not give what the blocks offered")
def scan_counts_a_block_twice(record):
    rows = first_entry(record, "take-scan")["rows"]
    rows.append(rows[-1])


@mutation(1, "did not give what the blocks offered")
def merge_takes_a_value_that_was_thrown_away(record):
    first_entry(record, "take")["rows"][3][1] += 1


@mutation(1, "did not give what the blocks offered")
def split_merge_gets_one_element_wrong(record):
    first_entry(record, "take-array", 1)["rows"][0][-1] += 1


@mutation(2, "was committed, and then")
def commit_taken_back(record):
    add_status(record, committed_round=None)


@mutation(2, "and then this ran")
def committed_round_runs_again(record):
    shown = Commits(record).firsts[-1]
    entry = next(entry for entry in record.entries if entry["round"] <= committed(shown)
                 and any(entry["worker"]["pid"] in one["pids"] for one in shown["machines"] if one["alive"]))
    record.entries.append({**entry, "time": shown["time"] + 1})


@mutation(2, "blocks were missing though only")
def one_failure_pauses_the_job(record):
    add_status(record, state="paused", missing_blocks=[[10, 19]], missing_held_by=["m1", "m2"])


@mutation(3, "was sent")
def message_lost(record):
    first_entry(record, "hear")["rows"].pop()


@mutation(3, "was sent")
def message_repeated(record):
    rows = first_entry(record, "overhear", 1)["rows"]
    rows.append(rows[-1])


@mutation(3, "never sent this")
def message_from_another_round_in_work_thrown_away(record):
    entry = first_entry(record, "hear")
    record.entries.append({**entry, "after": 0, "round": entry["round"] + 1})


@mutation(4, "the whole plan")
def partial_answer(record):
    change_answer(record, lambda rows: rows[:-1])


@mutation(4, "the whole plan")
def block_skips_a_step(record):
    record.entries = [entry for entry in record.entries if (entry["block"], entry["step"]) != (7, "work")]


@mutation(4, "named no blocks")
def pause_names_no_blocks(record):
    add_status(record, state="paused", running=True)


@mutation(4, "without an outcome")
def success_without_an_outcome(record):
    add_launcher(record, stdout="")


@mutation(1, "evenly and in order")
def share_of_an_array_is_misplaced(record):
    first_entry(record, "take-spread")["rows"][0][0] += 1


@mutation(1, "did not all get the bits")
def sum_is_off_in_its_last_bit(record):
    first_entry(record, "sum", 1)["rows"][0][0] ^= 1


@mutation(1, "did not run just when")
def condition_is_ignored(record):
    first = next(entry for entry in surviving(record)[5] if entry["step"] == "offer")
    first["rows"][0][1] ^= 1


@mutation(1, "a gathered list")
def gathered_chunk_is_from_another_state(record):
    change_answer(record, lambda rows: [[rows[0][0], 0], *rows[1:]], "gathered")


@mutation(2, "none ever had")
def block_is_restored_damaged(record):
    record.restores[0]["state"] ^= 1


@mutation(2, "was done, and then")
def end_taken_back(record):
    last = record.statuses()[-1]
    record.notes.append({**last, "asked": last["time"] + 1, "time": last["time"] + 2, "state": "running"})


@mutation(2, "could give the result again")
def result_has_one_copy(record):
    add_launcher(record, kind="asked-again")


@mutation(2, "loaded after round 1")
def input_is_not_saved_first(record):
    record.job["arguments"][1] = "one-off"
    first_entry(record, "load", 1)["time"] = record.notes[-1]["time"]


@mutation(3, "ghost cells")
def ghosts_come_from_the_wrong_sides(record):
    first_entry(record, "see", 1)["rows"][0].reverse()


@mutation(4, "no disk had any copy")
def pause_names_too_few_blocks(record):
    add_status(record, state="paused", missing_blocks=[[0, 28]])
    shown = Commits(record).firsts[-1]["time"]
    add_fault(record, "hide_every_disk", ["m0", "m1", "m2"], shown, shown + 3e-4)


@mutation(4, "outlived their launcher")
def worker_is_left_running(record):
    record.of("launcher")[0]["survivors"] = [4100]


@mutation(4, "a worker crashed")
def worker_crashes_unnoticed(record):
    record.events.append({"event": "worker-ended", "detail": "worker 0: Segmentation fault"})


@mutation(4, "the faults ended, but the job did not")
def job_never_ends(record):
    record.notes = [note for note in record.notes if note.get("state") != "done"]


@mutation(1, "did not give each block once")
def merge_out_of_order_in_work_thrown_away(record):
    entry = first_entry(record, "take")
    record.entries.append({**entry, "after": 0, "rows": entry["rows"][::-1]})


@mutation(1, "for just as long")
def loop_ends_too_soon(record):
    """The last sum of an iteration is made one that asks for another turn."""
    turn = [[entry for entry in history if entry["step"] == "addend" and entry["iteration"] == 1][-1]
            for history in surviving(record).values()]
    for entry in turn:
        entry["rows"][0][1] = 0


@mutation(2, "can be read again was shown")
def rereadable_input_counts_as_a_commit(record):
    add_status(record, committed_round=0)


@mutation(2, "for want of one machine")
def job_pauses_while_one_machine_is_gone(record):
    add_status(record, state="paused", missing_blocks=[[10, 19]], missing_held_by=["m1", "m2"])
    shown = Commits(record).firsts[-1]["time"]
    add_fault(record, "destroy_one", ["m2"], shown, shown + 3e-4)


@mutation(2, "did not go on without")
def job_waits_for_a_machine_that_is_gone(record):
    add_status(record, state="running")
    shown = Commits(record).firsts[-1]["time"]
    add_fault(record, "destroy_one", ["m2"], shown, shown + 3e-4)


@mutation(2, "could give the result again")
def holder_loses_the_result_in_a_mere_pause(record):
    add_fault(record, "pause", ["m2"], record.job["time"], float("inf"))
    add_launcher_without_the_result(record)
    add_launcher(record, kind="asked-again")


@mutation(3, "had received nothing")
def quiet_loop_calls_an_idle_block(record):
    record.entries.append({**first_entry(record, "overhear", 1), "after": 0, "rows": []})


@mutation(4, "was not paused")
def job_runs_without_some_blocks(record):
    add_status(record, state="running", missing_blocks=[[10, 19]])


@mutation(4, "made a launcher fail")
def launcher_gives_up(record):
    add_launcher(record, machine="m1", exit_status=1, stdout="")


@mutation(4, "made a launcher fail")
def result_is_lost_long_after_the_disk_was(record):
    record.job["time"] -= 60
    add_fault(record, "empty_disk", ["m2"], record.job["time"], record.job["time"] + 1)
    add_launcher_without_the_result(record)


@mutation(4, "made a launcher fail")
def member_with_its_disk_is_called_a_stranger(record):
    add_launcher(record, machine="m2", exit_status=2, stdout="", stderr="a run that ended without this machine")


@mutation(4, "named no blocks")
def job_waits_to_save_input_that_it_can_read_again(record):
    add_status(record, state="paused", running=True, machines=[], reason="the input is not re-readable")


@mutation(4, "nobody gave the answer")
def each_leaves_the_answer_to_another(record):
    record.of("launcher")[0]["stdout"] = '{"state": "done", "delivered_by": "m0"}\n'


@mutation(4, "a process crashed")
def launcher_crashes(record):
    add_launcher(record, exit_status=-11)


@mutation(4, "a process crashed")
def status_crashes(record):
    add_launcher(record, kind="no-status", exit_status=-6)


@mutation(4, "a launcher was killed")
def launcher_runs_out_of_memory(record):
    add_launcher(record, machine="m2", exit_status=-9)


@mutation(4, "a worker was killed")
def worker_runs_out_of_memory(record):
    record.events.append({"event": "worker-ended", "by": "m2", "detail": "worker 0 died: Killed"})


@mutation(1, "a catalog differs", "census")
@mutation(1, "a catalog differs", "model-census")
def eddy_is_left_out(record):
    path = record.catalogs[name := record.of("launcher")[0]["catalog"]]
    record.catalogs[name] = path.with_name("doctored")
    record.catalogs[name].write_text("".join(path.read_text().splitlines(keepends=True)[:-1]))


@mutation(1, "not there", "census")
@mutation(1, "not there", "windows")
def catalog_is_never_written(record):
    record.of("launcher")[0]["catalog"] = None


@mutation(2, "was left with", "census")
@mutation(2, "was left with", "windows")
def catalog_is_lost_with_the_power(record):
    add_launcher(record, kind="left", catalog=None)


@mutation(1, "a drill's answer differs", "drill")
def answer_of_another_drill(record):
    record.job["arguments"] += ["--seed", "2"]


@mutation(1, "a catalog differs", "census")
def catalog_is_seen_half_written(record):
    path = record.catalogs[record.of("launcher")[0]["catalog"]]
    record.catalogs["half"] = path.with_name("half")
    record.catalogs["half"].write_bytes(path.read_bytes()[:path.stat().st_size // 2])
    add_launcher(record, kind="appeared", catalog="half")


@mutation(1, "are missing, or differ", "model-census")
def labels_are_never_written(record):
    record.of("launcher")[0]["labels"] = None


@mutation(1, "are missing, or differ", "model-census")
def cell_gets_the_label_of_another_eddy(record):
    path = record.catalogs[name := record.of("launcher")[0]["labels"]]
    record.catalogs[name] = shutil.copy(path, path.with_name("doctored-labels"))
    with netCDF4.Dataset(record.catalogs[name], "r+") as labels:
        labels["eddy"][0, 0, 5, 5] = labels["eddy"][:].max()


def change_table(record, change):
    path = record.catalogs[name := record.of("launcher")[0]["catalog"]]
    record.catalogs[name] = path.with_name("doctored")
    record.catalogs[name].write_text("".join(change(path.read_text().splitlines(keepends=True))))


@mutation(1, "the table is not", "windows")
def row_is_written_twice(record):
    change_table(record, lambda lines: lines[:10] + lines[9:])


@mutation(1, "the table is not", "windows")
def piece_is_left_compressed(record):
    change_table(record, lambda lines: lines)
    path = record.catalogs[record.of("launcher")[0]["catalog"]]
    path.write_bytes(path.read_bytes()[:-4] + b"\x28\xb5\x2f\xfd")


@mutation(1, "the table is not", "windows")
def last_row_is_lost(record):
    change_table(record, lambda lines: lines[:-1])


@mutation(1, "the table is not", "windows")
def rows_change_places(record):
    change_table(record, lambda lines: [lines[0], lines[2], lines[1], *lines[3:]])


@mutation(1, "the table is not", "windows")
def row_comes_from_work_that_was_thrown_away(record):
    first_entry(record, "emit", 1)["rows"][0][1] += 4


@mutation(1, "what its group offered", "windows")
def group_takes_a_value_of_another_window(record):
    first_entry(record, "take-plane")["rows"][1][1] += 1


@mutation(1, "its group's blocks once", "windows")
def discarded_group_merge_counts_a_block_twice(record):
    entry = first_entry(record, "take-row")
    record.entries.append({**entry, "after": 0, "rows": entry["rows"] + entry["rows"][-1:]})


@mutation(1, "cells of another window", "windows")
def restored_block_is_a_window_behind(record):
    first_entry(record, "bounds", 1)["rows"][0][2] += 4


@mutation(3, "was sent", "windows")
def message_is_lost_in_a_window(record):
    first_entry(record, "hear", 1)["rows"].pop()


@mutation(4, "gone through every window", "windows")
def block_skips_a_step_of_a_window(record):
    entry = first_entry(record, "emit", 1)
    record.entries.remove(entry)
    next(later for later in record.entries if later.get("before") == entry["after"])["before"] = entry["before"]


@mutation(4, "had its final name", "windows")
def table_appears_while_the_job_runs(record):
    add_launcher(record, kind="appeared", time=record.job["time"])
