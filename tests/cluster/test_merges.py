"""Every kind of merge against one fixed binary tree, to the bit, whatever the schedule or fault."""

import functools
import math
import struct

import matplotlib.image
import numpy as np
import pytest
from harness import BLOCKWORK, blockwork


def term(block, element):
    word = (block * 1009 + element + 1) * 0x9E3779B97F4A7C15 % 2**64
    return math.ldexp((word - (word >> 63 << 64)) >> 11, (word >> 20) % 12)


def left_branch(values):
    return 1 << (len(values) - 1).bit_length() - 1


def tree(values):
    if len(values) == 1:
        return values[0]
    return tree(values[:left_branch(values)]) + tree(values[left_branch(values):])


def prefixes(before, values):
    if len(values) == 1:
        return [before]
    left, right = values[:left_branch(values)], values[left_branch(values):]
    return prefixes(before, left) + prefixes(before + tree(left), right)


def bits_of(numbers):
    return "".join(f"{struct.unpack('Q', struct.pack('d', x))[0]} " for x in numbers)


@functools.cache
def expected(blocks, length, step):
    order = [place * step % blocks for place in range(1, blocks + 1)]
    firsts = [term(block, 0) for block in order]
    array = list(tree([np.array([term(block, i) for i in range(length)]) for block in order]))
    bounds = [-(-place * length // blocks) for place in range(blocks + 1)]
    mail = [[] for _ in order]
    for block in range(blocks):
        for serial, to in enumerate([block + 1, 0, block * block + 5, 0], 1):
            mail[to % blocks].append(block * 10 + serial)
    lists = {"sums": [tree(firsts)] * 2, "split": array, "array": array,
             "spread": [x for a, b in zip(bounds, bounds[1:]) for x in [a, *array[a:b]]],
             "scan": prefixes(0.1, firsts),
             "gathered": [term(block, 0) for block in order for _ in range(block % 3)],
             "mail": [x for block in order for x in [*mail[block], 0]]}
    return {name: bits_of(numbers) for name, numbers in lists.items()}


def check(jobs, shape, *options):
    job = jobs.start(*shape, *options, program=BLOCKWORK.parent / "merge_job")
    outcome = job.outcome()
    assert {name: outcome[name] for name in expected(*shape)} == expected(*shape)
    return job, outcome


SHAPE = (64, 100, 1)


def test_the_sum_is_sensitive_to_bracketing(jobs):
    job = jobs.start(*SHAPE, "--machines 2 --processes 1", program=BLOCKWORK.parent / "merge_job")
    rows = [np.array([term(block % 64, i) for i in range(100)]) for block in range(1, 65)]
    assert bits_of([sum(rows)[0]] * 2) != job.outcome()["sums"]
    assert bits_of(sum(rows)) != job.outcome()["split"]


@pytest.mark.parametrize("layout", ["--machines 1 --processes 1", "--machines 3 --processes 1",
                                    "--machines 2 --processes 5"])
@pytest.mark.parametrize("schedule", ["auto", "64", "2,2,2,2,2,2", "4,4,4", "2,32", "16,1,4"])
def test_every_power_of_two_schedule_gives_the_same_bits(jobs, schedule, layout):
    check(jobs, SHAPE, layout, "--schedule", schedule)


def test_any_other_schedule_gives_the_same_bits_on_every_run(jobs):
    layouts = ["--processes 1", "--machines 2 --processes 5", "--machines 3 --processes 2 --kill m1@2"]
    outcomes = [jobs.start(60, 100, 7, "--schedule 3,4,5", layout, program=BLOCKWORK.parent / "merge_job").outcome()
                for layout in layouts]
    for name in expected(60, 100, 7):
        assert len({outcome[name] for outcome in outcomes}) == 1, name
    assert outcomes[0]["split"] != expected(60, 100, 7)["split"]  # the schedule does show in the bits


@pytest.mark.sanitized
@pytest.mark.parametrize("shape", [(1, 5, 1), (1, 0, 1), (2, 1, 1), (13, 0, 5), (13, 3, 5),
                                   (33, 5000, 7), (257, 40, 100), (4093, 70, 1)], ids=str)
def test_awkward_counts_and_orders(jobs, shape):
    job, outcome = check(jobs, shape, "--machines 3 --processes 2")
    absent = (1 << (shape[0] - 1).bit_length()) - shape[0]
    assert all(merge["auto"] and merge["absent_blocks"] == absent for merge in outcome["merges"])
    assert (f"padded with {absent} absent blocks" in job.stderr) == (absent > 0)


# Radix-k, its gathering, a spread merge, a scan, a redistribution and a plain merge.
@pytest.mark.parametrize("how", ["", "--commit every", "--commit every --recovery rollback"])
@pytest.mark.parametrize("round", [1, 5, 6, 9, 10, 16, 17, 19, 20])
def test_the_same_bits_when_a_machine_dies(jobs, round, how):
    fault = f"--kill m{round % 3}@{round}"
    _, outcome = check(jobs, (64, 100, 27), "--machines 3 --processes 2 --schedule 4,4,4", how, fault)
    assert outcome["recoveries"] >= 1


def test_auto_says_what_it_chose(jobs):
    job, outcome = check(jobs, SHAPE, "--machines 2 --processes 2")
    assert [merge["schedule"] for merge in outcome["merges"]] == outcome["schedules"]
    assert all(merge["predicted_ms"] > 0 and merge["measured_ms"] > 0 for merge in outcome["merges"])
    assert outcome["merges"][0]["split_levels"] > 0
    assert job.stderr.count("auto chose") == len(outcome["merges"])


def test_plan_shows_a_choice_that_follows_the_network():
    def choice(network):
        shown = blockwork("plan --blocks 31 --machines 31 --value-bytes 262144", network)
        assert shown.returncode == 0, shown.stderr
        assert all(words in shown.stdout for words in ["pairwise", "one receiver", "1 absent"])
        return next(row for row in shown.stdout.splitlines() if row.startswith("auto")).split()[-1]

    assert choice("--round-trip-ms 40 --mbit-s 10000") == "32"
    assert choice("--round-trip-ms 1 --mbit-s 100") == "2,2,2,2,2"
    assert blockwork("plan --blocks 0").returncode == 2


@pytest.mark.parametrize("fault", ["", "--commit every --kill m1@2"])
def test_the_compositing_example(jobs, fault):
    picture = jobs.folder / "picture.png"
    jobs.start(picture, "--machines 3 --processes 2", fault,
               program=BLOCKWORK.parent / "compositing").outcome()
    assert matplotlib.image.imread(picture).std() > 0.1
