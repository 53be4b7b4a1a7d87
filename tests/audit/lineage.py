"""Promises 1 and 3, from the histories of audit_job.cpp. Each check yields what it finds wrong.

Callbacks run again after a fault, and may then do something else. So the answer is traced back, digest by
digest, to the one history of each block that it came from, and these histories must agree with each other.
"""

import collections
import json
import math
import re
import struct

ARRAY_LENGTH = 37
ITERATION = ("work (talk hear ){%d}whisper (overhear whisper )*scatter gather show see "
             "offer take (aside )?offer-scan take-scan offer-array take-array offer-spread take-spread (addend sum )+")
SENDER_OF = {"hear": "talk", "overhear": "whisper", "gather": "scatter"}


def order_of(record):
    return [(i * 13 + 5) % record.blocks for i in range(record.blocks)]


def answers(record):
    return [json.loads(outcome["answer"]) for _, outcome in record.outcomes() if "answer" in outcome]


def surviving(record):
    """Each block's entries, from its load to its share of the answer. A history ends early where it is broken."""
    by_digest = {(entry["block"], entry["after"]): entry for entry in record.entries}
    given = [row for answer in answers(record)[:1] for row in answer]
    histories = {block: [] for block in range(record.blocks)}
    for last in record.entries:
        if last["step"] == "offer-last" and last["rows"][0] in given:
            history = [last]
            while earlier := by_digest.get((last["block"], history[-1]["before"])):
                history.append(earlier)
            histories[last["block"]] = history[::-1]
    return histories


def check_complete(record, histories):
    """With more than 30 blocks, every third iteration has a hot spell of 30 more exchanges."""
    iterations = (ITERATION % (32 if record.blocks > 30 and iteration % 3 == 0 else 2)
                  for iteration in range(int(record.job["arguments"][0])))
    plan = re.compile(f"load {''.join(iterations)}offer-last ")
    for block, history in histories.items():
        if answers(record) and not plan.fullmatch("".join(f"{entry['step']} " for entry in history)):
            yield f"the answer does not rest on block {block} having run the whole plan once"


def by_iteration(record, histories, step):
    """For each iteration, the entries of that step, in the declared order of their blocks."""
    iterations = collections.defaultdict(list)
    for block in order_of(record):
        for entry in histories[block]:
            if entry["step"] == step:
                iterations[entry["iteration"]].append(entry)
    return iterations


def fold_arrays(rows):
    values = [0] * ARRAY_LENGTH
    for _, word in rows:
        values = [(3 * value + word + i) % 2**64 for i, value in enumerate(values)]
    return [values]


def check_merges(record, histories):
    offers, order = collections.defaultdict(list), order_of(record)
    for block in order:
        for entry in histories[block]:
            if entry["step"].startswith("offer"):
                offers[entry["step"], entry["iteration"]] += entry["rows"]
    for answer in answers(record):
        if answer != offers["offer-last", int(record.job["arguments"][0])] or [row[0] for row in answer] != order:
            yield f"an answer is not each block's value once and in order: {answer}"

    arrays = {iteration: fold_arrays(rows) for (step, iteration), rows in offers.items() if step == "offer-array"}
    for entry in (entry for history in histories.values() for entry in history):
        expected = {"take": offers["offer", entry["iteration"]], "take-array": arrays.get(entry["iteration"]),
                    "take-scan": offers["offer-scan", entry["iteration"]][:order.index(entry["block"])]}
        if entry["rows"] != expected.get(entry["step"], entry["rows"]):
            yield f"a merge did not give what the blocks offered: {entry}"

    for entry in record.entries:  # even work that was thrown away later
        expected = {"take": order, "take-scan": order[:order.index(entry["block"])]}
        if entry["step"] in expected and [row[0] for row in entry["rows"]] != expected[entry["step"]]:
            yield f"a merge did not give each block once and in order: {entry}"


def check_scatter_arrays(record, histories):
    offers = by_iteration(record, histories, "offer-spread")
    for iteration, entries in by_iteration(record, histories, "take-spread").items():
        whole, = fold_arrays(entry["rows"][0] for entry in offers[iteration])
        shares = [entry["rows"] for entry in entries]
        sizes = [len(share) for _, share in shares]
        if ([value for _, share in shares for value in share] != whole or max(sizes) - min(sizes) > 1
                or any(whole[first:first + len(share)] != share for (first,), share in shares)):
            yield f"in iteration {iteration} the merged array was not shared out evenly and in order: {shares}"


def bits_of_sum(words):
    """Along one fixed binary tree, whatever the schedule."""
    numbers = [math.ldexp((word - (word >> 63 << 64)) >> 11, word % 8) for word in words]
    while len(numbers) > 1:
        numbers = [sum(numbers[i:i + 2]) for i in range(0, len(numbers), 2)]
    return int.from_bytes(struct.pack(">d", *numbers), "big")


def check_sums_and_conditions(record, histories):
    addends, offers, asides = (by_iteration(record, histories, step) for step in ["addend", "offer", "aside"])
    for iteration, entries in by_iteration(record, histories, "sum").items():
        turns = len(entries) // record.blocks
        sums = [bits_of_sum(entry["rows"][0][1] for entry in addends[iteration][turn::turns]) for turn in range(turns)]
        if [entry["rows"][0][0] for entry in entries] != sums * record.blocks:
            yield f"in iteration {iteration} the blocks did not all get the bits {sums}"
        if [bits % 3 == 0 for bits in sums] != [True] * (turns - 1) + [False]:
            yield f"in iteration {iteration} a loop did not run for just as long as its merged value said"
        if len(asides[iteration]) != (record.blocks if offers[iteration][0]["rows"][0][1] % 2 == 0 else 0):
            yield f"in iteration {iteration} a step did not run just when its merged value said"


def check_gathered(record, histories):
    """Each piece comes from the very state that gave the block's share of the answer."""
    pieces = collections.defaultdict(list)
    last_states = {block: history[-1]["after"] for block, history in histories.items() if history}
    for entry in record.entries:
        if entry["step"] == "hand-in" and entry["before"] == last_states.get(entry["block"]):
            pieces[entry["block"]] += entry["rows"]
    for rows in (json.loads(outcome["gathered"]) for _, outcome in record.outcomes() if "answer" in outcome):
        if [row[0] for row in rows] != order_of(record) or any(row not in pieces[row[0]] for row in rows):
            yield f"a gathered list is not each block's piece once and in order: {rows}"


def check_restores(record):
    known = {entry["after"] for entry in record.entries}
    for restore in record.restores:
        if restore["state"] not in known:
            yield f"a block was restored to a state that none ever had: {restore}"


def check_ghosts(record, histories):
    shown = {(iteration, entry["block"]): entry["rows"][0][1]
             for iteration, entries in by_iteration(record, histories, "show").items() for entry in entries}
    for iteration, entries in by_iteration(record, histories, "see").items():
        for entry in entries:
            if entry["rows"] != [[shown.get((iteration, (entry["block"] + side) % record.blocks)) for side in [-1, 1]]]:
                yield f"ghost cells did not hold what the neighbors showed: {entry}"


def occasion(entry):
    """A redistribution takes several rounds, and happens once in an iteration."""
    step = SENDER_OF.get(entry["step"], entry["step"])
    return step, entry["iteration"] if step == "scatter" else entry["round"]


def check_exchanges(histories):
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


def check_quiet_loops(record):
    for entry in record.entries:
        if entry["step"] == "overhear" and not entry["rows"]:
            yield f"a quiet loop called a block that had received nothing: {entry}"


def check_discarded_exchanges(record):
    """Even in work that was thrown away later, what came from a block is all that one run of it sent for that round."""
    envelopes = {(occasion(entry), *((entry["block"], *row) for row in entry["rows"] if row[0] == to))
                 for entry in record.entries if entry["step"] in SENDER_OF.values() for to, *_ in entry["rows"]}
    for entry in (entry for entry in record.entries if entry["step"] in SENDER_OF):
        for sender in {row[0] for row in entry["rows"]}:
            rows = [tuple(row) for row in entry["rows"] if row[0] == sender]
            if (occasion(entry), *rows) not in envelopes or rows[0][1] != entry["block"]:
                yield f"block {sender} never sent this in that round: {entry}"
