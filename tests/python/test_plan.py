"""Each kind of step, against the same work done on the whole array."""

import functools
import json
import operator
import os
import threading
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

import blockwork as bw


def gather(job, value_of=lambda state: state):
    """Every block's value, in the order of merging."""
    return job.merge(lambda state: [value_of(state)], operator.iadd)


def numbered(blocks):
    job = bw.Job(blocks=blocks)
    job.load(lambda block: block.id, rereadable=True)
    return job


@dataclass
class Tile:
    heat: np.ndarray
    current: np.ndarray


@pytest.mark.parametrize("schedule", ["auto", (3, 4), (12,)])
def test_a_merge_sees_each_block_once_in_the_declared_order(run, schedule):
    job = numbered(12)
    order = np.random.default_rng(0).permutation(12)
    job.order(order)
    job.placement_hints(weights=np.arange(1, 13))
    ids = gather(job)
    assert run(job, schedule=schedule).get(ids) == order.tolist()


def test_morton_order(run):
    job = numbered((4, 4))
    job.order("morton")
    ids = gather(job)
    assert run(job).get(ids)[:8] == [0, 1, 4, 5, 2, 3, 6, 7]


def test_ghosts_of_several_arrays_are_filled_in_place(run):
    heat = np.arange(11 * 14, dtype=np.float32).reshape(11, 14)
    current = np.stack([heat, -heat], axis=-1).astype(np.int16)
    job = bw.Job(cells=(11, 14), blocks=(3, 4), ghost=(1, 2), periodic=(False, True))
    job.load(lambda block: Tile(block.read(heat, fill=-1), block.read(current, fill=-1)))
    job.swap_ghosts("heat", lambda tile: tile.current)
    tiles = gather(job)

    for block, tile in enumerate(run(job).get(tiles)):
        rows, columns = job.grid.bounds(block)
        for whole, swapped in (heat, tile.heat), (current, tile.current):
            wrapped = np.concatenate([whole[:, -2:], whole, whole[:, :2]], axis=1)
            edge = np.full_like(wrapped[:1], -1)
            padded = np.concatenate([edge, wrapped, edge])
            assert np.array_equal(
                swapped, padded[rows.start:rows.stop + 2, columns.start:columns.stop + 4])


def test_messages_arrive_in_order_and_as_they_were_when_sent(run):
    def send(state, outbox, block):
        message = {"array": np.array([block.id])}
        for to in outbox.links:
            outbox.send(to, message)
            message["array"] += 100
            outbox.send(to, message)

    job = numbered(5)
    job.exchange(job.grid.links(lambda block: [0] if block else []), send,
                 lambda state, inbox: [(sender, m["array"].item()) for sender, m in inbox])
    heard = gather(job)
    expected = [(sender, sender + extra) for sender in (1, 2, 3, 4) for extra in (0, 100)]
    assert run(job).get(heard) == [expected, [], [], [], []]


def test_a_quiet_loop_runs_until_the_news_has_reached_the_end(run):
    def send(hops, outbox):
        for to in outbox.links if hops >= 0 else []:
            outbox.send(to, hops + 1)

    job = bw.Job(blocks=11)
    job.load(lambda block: 0 if block.id == 0 else -1)
    job.exchange_until_quiet(job.grid.links(lambda block: [block + 1] if block < 10 else []), send,
                             lambda hops, inbox: inbox[0][1])
    hops = gather(job)
    assert run(job).get(hops) == list(range(11))


def test_a_quiet_loop_counts_its_own_iterations(run):
    def send(seen, outbox, block):
        seen.append(block.iteration)
        if len(seen) % 10 != 0:
            outbox.send(block.id, None)

    job = bw.Job(blocks=2)
    job.load(lambda block: [])
    with job.repeat(2):
        job.exchange_until_quiet(job.grid.links(lambda block: [block]), send, lambda seen, inbox: None)
    seen = gather(job)
    assert run(job).get(seen) == [2 * list(range(10))] * 2


def test_a_redistribution_reaches_any_block(run):
    def send(state, outbox):
        for number in range(state, 100, 10):
            outbox.send(number // 10, number)

    job = numbered(10)
    job.redistribute(send, lambda state, inbox: [number for _, number in inbox], ways=3)
    numbers = job.merge(list, operator.add)
    assert run(job).get(numbers) == list(range(100))


def test_a_scan_tells_each_block_what_came_before(run):
    job = numbered(6)
    whole = job.scan(str, "<", operator.add, lambda state, before: before, schedule=(2, 3))
    befores = gather(job)
    result = run(job)
    assert result.get(whole) == "012345"
    assert result.get(befores) == ["<012345"[:count] for count in range(1, 7)]


@pytest.mark.parametrize("split", [None, False, True])
def test_arrays_are_merged_in_order_whether_split_or_not(run, split):
    def maps_of(block):  # each element is x -> a x + b
        return np.random.default_rng(block).integers(1, 9, (5, 7, 2))

    def compose(first, then):
        return first * then[..., :1] + then * [0, 1]

    job = numbered(12)
    whole = job.merge_arrays((5, 7), "2i8", maps_of, compose, split=split)
    largest = job.merge_arrays((5, 7, 2), "f4", maps_of, np.add, np.max, split=split)
    job.scatter_arrays((5, 7), "2i8", maps_of, compose, lambda state, first, share: (first, share),
                       split=split)
    shares = gather(job)
    result = run(job, machines=3, kill="m2@1")

    expected = functools.reduce(compose, map(maps_of, range(12)))
    assert np.array_equal(result.get(whole), expected)
    assert result.get(largest) == sum(map(maps_of, range(12))).max()
    assert sum(len(share) for _, share in result.get(shares)) == 35
    for first, share in result.get(shares):
        assert np.array_equal(share, expected.reshape(35, 2)[first:first + len(share)])


def test_a_masked_element_is_merged_as_nan(run):
    job = numbered(3)
    total = job.merge_arrays(2, float, lambda state: np.ma.masked_equal([5, state], 1), np.add)
    np.testing.assert_equal(run(job).get(total), [15, np.nan])


def test_a_note_that_is_no_number_is_printed_as_text(run, capfd):
    run(numbered(1), json=True,
        finish=lambda result: result.notes.update(output=Path("a/b"), count=np.int32(3), shape=(1, 2)))
    outcome = json.loads(capfd.readouterr().out)
    assert (outcome["output"], outcome["count"], outcome["shape"]) == ("a/b", 3, "(1, 2)")


def test_loops_and_conditions_nest_and_read_merged_values(run):
    job = numbered(4)
    with job.repeat_while(lambda now: now.get(total) < 1000):
        with job.repeat(3):
            job.each(lambda state, block: state + block.iteration)
            with job.when(lambda now: now.iteration == 1):
                job.each(lambda state: 2 * state)
        with job.repeat(0):
            job.each(lambda state: -1)
        total = job.merge(int, operator.add)
    job.each(lambda state, block: (state, block.get(total)))
    states = gather(job)

    expected = np.arange(4)
    while expected.sum() < 1000:
        expected = 2 * (expected + 1) + 2
    assert run(job).get(states) == [(state, expected.sum()) for state in expected]


def test_a_block_cannot_change_the_input_or_a_merged_value_for_others(run):
    whole = np.zeros(8)

    def change(state, block):
        state += 1
        block.get(merged).append("mine")
        return whole.sum(), len(block.get(merged)), block.get(merged)[0].flags.writeable

    job = bw.Job(cells=8, blocks=4)
    job.load(lambda block: whole[block.bounds], rereadable=True)
    merged = gather(job)
    job.each(change)
    seen = gather(job)
    assert run(job, machines=1, processes=1).get(seen) == [(0, 5, False)] * 4


def test_the_callers_threads_go_on_while_a_job_runs(run, tmp_path):
    (asked, ask), answer = os.pipe(), tmp_path / "answer"
    os.mkfifo(answer)
    threading.Thread(target=lambda: answer.write_bytes(os.read(asked, 1)), daemon=True).start()
    job = numbered(1)
    echo = job.merge(lambda state: os.write(ask, b"?") and answer.read_bytes(), operator.add)
    assert run(job, machines=1).get(echo) == b"?"


def test_each_worker_has_its_own_offset_in_a_file_that_was_open(run, tmp_path):
    (tmp_path / "input").write_bytes(b"abcdefgh")
    with open(tmp_path / "input", "rb", buffering=0) as file:
        file.read(2)
        job = numbered(1)
        letters = job.merge(lambda state: file.read(3), operator.add)
        assert run(job).get(letters) == b"cde"
        assert file.tell() == 2


def test_a_job_gathers_several_lists_through_a_death(run):
    import pandas

    job = bw.Job(blocks=12)
    job.load(lambda block: block.id, rereadable=True)
    words = job.gather(lambda number: [str(number)] * (number % 3))
    pairs = job.gather(lambda number: np.full((number % 2, 2), number))
    table = job.gather(lambda number: pandas.DataFrame({"n": [number]}) if number > 9 else None)
    nothing = job.gather(lambda number: None)
    job.merge(lambda number: number, max)
    job.each(lambda number: number + 1)
    result = run(job, machines=3, kill="m1@1")
    assert result.get(words) == [str(n) for n in range(1, 13) for _ in range(n % 3)]
    assert result.get(pairs).tolist() == [[n, n] for n in range(1, 13, 2)]
    assert result.get(table).equals(pandas.DataFrame({"n": [10, 11, 12]}))
    assert result.get(nothing) == []
    with job.repeat(2), pytest.raises(bw.BadInput, match="outside loops"):
        job.gather(list)


@pytest.mark.parametrize("blocks", [1, 2, 5])
def test_a_block_knows_the_direction_of_each_link(run, blocks):
    job = bw.Job({"lat": 2, "lon": 10}, blocks=(2, blocks), periodic=(False, True))
    job.load(lambda: {})

    def send(heard, outbox, block):
        for direction, neighbor in block.neighbors("faces", "lon").items():
            outbox.send(neighbor, (direction, block.position[1]))

    job.exchange(job.grid.adjacent("faces", "lon"), send, lambda heard, inbox: dict(one for _, one in inbox))
    heard = job.gather(lambda heard: [heard])
    assert run(job).get(heard) == 2 * [{(0, 1): (x - 1) % blocks, (0, -1): (x + 1) % blocks} for x in range(blocks)]


def test_a_gather_reads_the_last_merge(run):
    job = bw.Job(cells=4, blocks=2)
    job.load(np.array([1.0, 2, 4, 9]))
    total = job.merge(np.sum, operator.add)
    above = job.gather(lambda cells, block: cells[cells > block.get(total) / 4])
    assert run(job).get(above).tolist() == [9]


def test_a_merge_of_arrays_in_days_does_not_cut_off_hours(run):
    job = bw.Job(blocks=4)
    job.load(lambda: np.array([18], "m8[h]"))
    job.merge_arrays(1, "m8[D]", lambda hours: hours, np.add)
    with pytest.raises(bw.JobFailed, match="cannot hold"):
        run(job)


def test_a_gather_keeps_keys_that_count_from_0(run):
    job = bw.Job(cells=12, blocks=2)
    job.load(np.arange(12) % 3)
    sums = job.gather(lambda basins: pd.Series(np.ones(6)).groupby(basins).sum())
    assert run(job).get(sums).index.tolist() == [0, 1, 2] * 2


def test_a_gather_keeps_masks_and_keys(run):
    sst = np.ma.masked_greater([10.0, 1e20, 12, 14], 1e10)
    rows = pd.DataFrame({"station": [1, 1, 5, 7], "sst": [10.0, 20, 30, 40]})
    job = bw.Job(cells=4, blocks=2)
    job.load(lambda block: block.bounds[0])
    cells = job.gather(lambda own: sst[own] if own.start == 0 else sst[own].data)
    means = job.gather(lambda own: rows[own].groupby("station").mean())
    counted = job.gather(lambda own: rows[own].reset_index(drop=True))
    result = run(job)
    assert result.get(cells).tolist() == [10, None, 12, 14]
    pd.testing.assert_frame_equal(result.get(means), rows.groupby("station").mean())
    pd.testing.assert_frame_equal(result.get(counted), rows)
