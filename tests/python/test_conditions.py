"""Loops and conditions take one way through the plan for all blocks, and end when the work has."""

import operator
import os
import time

import pytest

import blockwork as bw

FAULTS = [{}, dict(kill="m0@9", commit=4), dict(kill="m1@9", commit=4), dict(kill="m0@9"),
          dict(kill="m0@9", commit=4, recovery="rollback")]


def with_empty_lists(blocks):
    job = bw.Job(blocks=blocks, periodic=[True])
    job.load(lambda block: [], rereadable=True)
    return job


def note_iteration(seen, block):
    seen.append(block.iteration)


def distinct_states(job):
    return job.merge(lambda seen: {tuple(seen)}, operator.or_)


@pytest.mark.parametrize("exchanges", [False, True])
@pytest.mark.parametrize("faults", FAULTS)
def test_a_condition_that_differs_each_time_has_one_value_for_all_blocks(run, faults, exchanges):
    job = with_empty_lists(12)
    with job.repeat(40), job.when(lambda now: os.urandom(1)[0] % 2):
        job.each(note_iteration)
        if exchanges:
            job.exchange(job.grid.adjacent(), lambda seen, outbox: None, lambda seen, inbox: None)
    states = distinct_states(job)
    (seen,) = run(job, machines=3, **faults).get(states)
    assert 0 < len(seen) < 40


@pytest.mark.parametrize("faults", FAULTS)
def test_a_loop_ends_for_all_blocks_at_once_though_clocks_differ(run, faults):
    job = with_empty_lists(12)
    with job.repeat_while(lambda now: now.iteration < 20 + os.getpid() % 16):
        job.each(note_iteration)
    states = distinct_states(job)
    (seen,) = run(job, machines=3, **faults).get(states)
    assert seen == tuple(range(len(seen))) and 20 <= len(seen) < 36


def test_decisions_are_kept_for_a_worker_that_is_far_behind(run, tmp_path):
    def wait_for_the_first_block(seen, block):
        while block.id == 1 and not (tmp_path / "ahead").exists():
            time.sleep(0.01)

    def say_when_ahead(seen, block):
        if block.id == 0:
            (tmp_path / "ahead").touch()

    job = with_empty_lists(2)
    job.each(wait_for_the_first_block)
    with job.repeat(500), job.when(lambda now: now.iteration % 2):
        job.each(note_iteration)
    job.each(say_when_ahead)
    states = distinct_states(job)
    result = run(job, processes=1, recovery="rollback", commit=100_000)
    assert (result.get(states), result.recoveries) == ({tuple(range(1, 500, 2))}, 0)


def test_every_runs_in_each_period_and_at_the_end_and_takes_no_round(run):
    job = with_empty_lists(2)
    with pytest.raises(bw.BadInput, match="inside a loop"), job.every(2):
        pass
    job = with_empty_lists(2)
    with job.repeat(8), job.every(3):
        job.each(lambda seen, block: seen.append((block.iteration, block.round)))
    states = distinct_states(job)
    assert run(job).get(states) == {((2, 3), (5, 6), (7, 8))}


@pytest.mark.parametrize("faults", FAULTS[:3])
def test_a_quiet_loop_goes_on_while_a_block_is_busy(run, faults):
    def work_a_little(state, outbox):
        state["calls"] += 1
        state["left"] -= 1
        return state["left"] > 0

    job = bw.Job(blocks=6)
    job.load(lambda block: {"left": 1 + 5 * block.id, "calls": 0}, rereadable=True)
    job.exchange_until_quiet(job.grid.adjacent(), work_a_little, lambda state, inbox: None)
    calls = job.merge(lambda state: [state["calls"]], operator.add)
    assert run(job, machines=3, **faults).get(calls) == [1, 6, 11, 16, 21, 26]


def test_a_count_is_not_taken_for_an_answer_to_whether_a_block_is_busy(run):
    job = with_empty_lists(2)
    job.exchange_until_quiet(job.grid.adjacent(), lambda seen, outbox: 3, lambda seen, inbox: None)
    with pytest.raises(bw.JobFailed, match="returns True if it is still busy"):
        run(job)
