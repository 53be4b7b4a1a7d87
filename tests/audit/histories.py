"""Promises 1 and 3, from the diaries of audit_job.cpp. Each check yields what it finds wrong.

Callbacks run again after a fault, and may then do something else. So the answer is traced back, digest by
digest, to the one history of each block that it came from, and these histories must agree with each other.
"""

import collections
import json
import re

BLOCKS = 30
ORDER = [(i * 13 + 5) % BLOCKS for i in range(BLOCKS)]
ARRAY_LENGTH = 37
LAP = ("work talk hear talk hear whisper (overhear whisper )*scatter gather "
       "offer take offer-scan take-scan offer-array take-array ")
SENDER_OF = {"hear": "talk", "overhear": "whisper", "gather": "scatter"}


def answers(record):
    return [json.loads(outcome["answer"]) for _, outcome in record.outcomes() if "answer" in outcome]


def surviving(record):
    """Each block's entries, from its load to its share of the answer. A history ends early where it is broken."""
    by_digest = {(entry["block"], entry["after"]): entry for entry in record.entries}
    given = [row for answer in answers(record)[:1] for row in answer]
    histories = {block: [] for block in range(BLOCKS)}
    for last in record.entries:
        if last["step"] == "offer-last" and last["rows"][0] in given:
            history = [last]
            while earlier := by_digest.get((last["block"], history[-1]["before"])):
                history.append(earlier)
            histories[last["block"]] = history[::-1]
    return histories


def check_complete(record, histories):
    plan = re.compile(f"load ({LAP}){{{record.job['arguments'][0]}}}offer-last ")
    for block, history in histories.items():
        if answers(record) and not plan.fullmatch("".join(f"{entry['step']} " for entry in history)):
            yield f"the answer does not rest on block {block} having run the whole plan once"


def fold_arrays(rows):
    values = [0] * ARRAY_LENGTH
    for _, word in rows:
        values = [(3 * value + word + i) % 2**64 for i, value in enumerate(values)]
    return [values]


def check_merges(record, histories):
    offers = collections.defaultdict(list)
    for block in ORDER:
        for entry in histories[block]:
            if entry["step"].startswith("offer"):
                offers[entry["step"], entry["lap"]] += entry["rows"]
    for answer in answers(record):
        if answer != offers["offer-last", int(record.job["arguments"][0])] or [row[0] for row in answer] != ORDER:
            yield f"an answer is not each block's value once and in order: {answer}"

    arrays = {lap: fold_arrays(rows) for (step, lap), rows in offers.items() if step == "offer-array"}
    for entry in (entry for history in histories.values() for entry in history):
        expected = {"take": offers["offer", entry["lap"]], "take-array": arrays.get(entry["lap"]),
                    "take-scan": offers["offer-scan", entry["lap"]][:ORDER.index(entry["block"])]}
        if entry["rows"] != expected.get(entry["step"], entry["rows"]):
            yield f"a merge did not give what the blocks offered: {entry}"

    for entry in record.entries:  # even work that was thrown away later
        expected = {"take": ORDER, "take-scan": ORDER[:ORDER.index(entry["block"])]}
        if entry["step"] in expected and [row[0] for row in entry["rows"]] != expected[entry["step"]]:
            yield f"a merge did not give each block once and in order: {entry}"


def occasion(entry):
    """A redistribution takes several rounds, and happens once in a lap."""
    step = SENDER_OF.get(entry["step"], entry["step"])
    return step, entry["lap"] if step == "scatter" else entry["round"]


def check_exchanges(record, histories):
    sent, received = collections.defaultdict(list), collections.defaultdict(list)
    for block, history in histories.items():
        for entry in history:
            for row in entry["rows"]:
                if entry["step"] in SENDER_OF:
                    received[occasion(entry), block].append(row)
                elif entry["step"] in SENDER_OF.values():
                    sent[occasion(entry), row[0]].append([block, *row])
    for key in sent.keys() | received.keys():
        if sent[key] != received[key]:
            yield f"in {key[0]}, block {key[1]} was sent {sent[key]} and received {received[key]}"

    # Even in work that was thrown away later, what came from a block is all that one run of it sent for that round.
    letters = {(occasion(entry), *((entry["block"], *row) for row in entry["rows"] if row[0] == to))
               for entry in record.entries if entry["step"] in SENDER_OF.values() for to, *_ in entry["rows"]}
    for entry in (entry for entry in record.entries if entry["step"] in SENDER_OF):
        for sender in {row[0] for row in entry["rows"]}:
            rows = [tuple(row) for row in entry["rows"] if row[0] == sender]
            if (occasion(entry), *rows) not in letters or rows[0][1] != entry["block"]:
                yield f"block {sender} never sent this in that round: {entry}"
