"""Checks a record of pool.py against the promises, by their numbers in docs/promise-list.md."""

import copy


def was_cancelled_by_another(record, call):
    """A job outlives a client that dies, but not that client's next answer."""
    end = call["ended"] if call["fate"] != "dies" else min(
        (one["ended"] for one in record["calls"] if one["status"] == 0 and one["began"] > call["ended"]),
        default=float("inf"))
    return any(fault["name"] == "cancel" and fault["began"] < end and call["began"] < fault["ended"]
               for fault in record["faults"])


def check_calls(record):
    owners = {}
    for call in record["calls"]:
        who = f"call {call['serial']}"
        if call["status"] == 0 and call["answer"] != call["expected"]:
            yield 148, f"{who} got {call['answer']}"
        if call["status"] == 0 and call["kind"] == "script" and call["rows"] != call["expected"]:
            yield 148, f"{who} has returned, and its output has {call['rows']}"
        is_excused = call["fate"] or "has cancelled" in call["said"] and was_cancelled_by_another(record, call)
        if call["status"] != 0 and not is_excused:
            yield 151, f"{who} failed: {call['said']}"
        jobs = {job for job, _ in call["loads"]}
        if len(jobs) > 1 or any(owners.setdefault(job, who) != who for job in jobs):
            yield 150, f"{who} was run as the jobs {sorted(jobs)}"
        is_published = any(output["rows"] == call["expected"] for output in record["outputs"])
        if call["fate"] == "dies" and jobs and not is_published and not was_cancelled_by_another(record, call):
            yield 153, f"the job of {who} ended with its client"


def check_outputs(record):
    latest = {}
    for output in record["outputs"]:
        call = next((one for one in record["calls"]
                     if (one["client"], one["expected"]) == (output["client"], output["rows"])), None)
        if not call:
            yield 148, f"the output of client {output['client']} had {output['rows']}"
            continue
        if call["serial"] < latest.get(call["client"], 0):
            yield 152, f"call {call['serial']} has published over a later one"
        latest[call["client"]] = call["serial"]
        if call["fate"] != "dies" and sum(time < call["ended"] for _, time in call["loads"]) < len(call["expected"]):
            yield 152, f"call {call['serial']} has published, though it was cancelled before it had loaded its blocks"


def check(record):
    """The breaches, as pairs of a promise's number and a sentence."""
    return [*check_calls(record), *check_outputs(record)]


# ---- Each doctor alters a sound record, and returns the promise that it then breaks.


def answered(record, kind):
    return [call for call in record["calls"] if call["status"] == 0 and call["kind"] == kind]


def give_an_earlier_answer(record):
    first, second = answered(record, "drill")[0], answered(record, "drill")[1]
    second["answer"] = first["answer"]
    return 148


def return_before_publishing(record):
    answered(record, "script")[0]["rows"] = None
    return 148


def publish_a_part(record):
    record["outputs"][0]["rows"].pop()
    return 148


def publish_in_anothers_folder(record):
    record["outputs"][0]["client"] += "'s neighbour"
    return 148


def run_twice(record):
    answered(record, "script")[0]["loads"][0][0] += 1
    return 150


def fail_with_a_machine(record):
    [call for call in record["calls"] if not call["fate"]][0].update(status=1, said="it has no machines left")
    return 151


def publish_late(record):
    first = record["outputs"][0]
    later = [one for one in record["outputs"] if one["client"] == first["client"]][1]
    record["outputs"].insert(record["outputs"].index(later) + 1, first)
    return 152


def ignore_an_interrupt(record):
    call = answered(record, "script")[0]
    call.update(status=1, fate="interrupts", ended=call["loads"][0][1])
    return 152


def end_with_the_client(record):
    call = [one for one in record["calls"] if one["fate"] == "dies" and one["loads"]
            and not was_cancelled_by_another(record, one)][0]
    record["outputs"] = [one for one in record["outputs"] if one["rows"] != call["expected"]]
    return 153


DOCTORS = [give_an_earlier_answer, return_before_publishing, publish_a_part, publish_in_anothers_folder, run_twice,
           fail_with_a_machine, publish_late, ignore_an_interrupt, end_with_the_client]


def count_rejected(record):
    count = 0
    for doctor in DOCTORS:
        try:
            promise = doctor(doctored := copy.deepcopy(record))
        except IndexError:  # A short record has no such call.
            continue
        assert promise in dict(check(doctored)), f"the checker accepts a record after {doctor.__name__}"
        count += 1
    return count
