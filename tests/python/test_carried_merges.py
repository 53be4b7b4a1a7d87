"""A merged value that a loop carries is right or refused, and so is an extreme that meets NaN."""

import collections
import contextlib
import dataclasses
import functools
import math
import operator
import types

import numpy as np
import pytest

import blockwork as bw


def ones(blocks=4):
    job = bw.Job(blocks=blocks)
    job.load(lambda block: 1, rereadable=True)
    return job


def total_of(job):
    return job.merge(lambda x: x, operator.add)


def taking(merged):
    return lambda x, block: block.get(merged)


@pytest.mark.parametrize("options", [{}, dict(machines=3, kill="m1@9", commit=2), dict(machines=3, kill="m0@7"),
                                     dict(machines=3, kill="m0@9", commit=3, recovery="rollback"), dict(check=True)])
def test_a_loop_reads_the_old_value_and_the_new_as_a_serial_one_does(run, options):
    job = ones()
    old = job.carry(total_of(job))
    with job.repeat(9):
        job.each(lambda x, block: x + block.get(old))
        new = total_of(job)
        job.each(lambda x, block: x + block.get(new) - 2 * block.get(old))
        job.update(old, new)
        job.each(lambda x, block: (x * block.get(old)) % 1009)
    x, total = 1, 4
    for _ in range(9):
        x += total
        x, total = x + 4 * x - 2 * total, 4 * x
        x = x * total % 1009
    last = total_of(job)
    result = run(job, **options)
    assert (result.get(old), result.get(last)) == (total, 4 * x)


def test_an_update_that_is_skipped_leaves_the_value_and_a_condition_sees_one_that_is_not(run):
    job = ones()
    total = job.carry(total_of(job))
    with job.repeat_while(lambda now: now.get(total) < 100):
        job.each(lambda x, block: x + block.get(total))
        with job.every(2):
            job.update(total, total_of(job))
    assert run(job).get(total) == 324


def test_a_step_of_the_library_is_carried_too(run):
    job = bw.Job(cells=8, blocks=2)
    job.load(np.arange(8.))
    median = job.carry(job.quantile(lambda cells: cells, 0.5))
    with job.repeat(2):
        job.each(lambda cells, block: cells + block.get(median))
        job.update(median, job.quantile(lambda cells: cells, 0.5))
    with pytest.raises(bw.BadInput, match="one kind"):
        job.update(median, job.merge(len, operator.add))
    with pytest.raises(bw.BadInput, match="merges of this job"):
        job.update(median, total_of(ones()))
    assert run(job).get(median) == 14


def by_default_argument(job):
    total = total_of(job)
    with job.repeat(3):
        job.each(lambda x, block, total=total: block.get(total))
        total = total_of(job)


def by_closure(job):
    total = total_of(job)
    with job.repeat(3):
        job.each(lambda x, block: block.get(total))
        total = total_of(job)


def in_a_dict(job):
    held = {"total": total_of(job)}
    with job.repeat(3):
        job.each(taking(held["total"]))
        held["total"] = total_of(job)


def in_an_object(job):
    held = types.SimpleNamespace(total=total_of(job))
    with job.repeat_while(lambda now: now.iteration < 3):
        job.each(functools.partial(lambda merged, x, block: block.get(merged), held.total))
        held.total = total_of(job)


def by_a_swap(job):
    one, other = total_of(job), total_of(job)
    with job.repeat(3):
        job.each(taking(one))
        one, other = other, one


def twice_in_an_iteration(job):
    with job.repeat(4):
        total = total_of(job)
        with job.every(2):
            job.each(lambda x, block: block.get(total))
        total = total_of(job)


def in_a_condition(job):
    with job.repeat(4):
        total = total_of(job)
        with job.when(lambda now: now.iteration == 0):
            total = total_of(job)
        job.each(taking(total))


def step(job, total):
    job.each(taking(total))
    return total_of(job)


def in_a_tuple(job):
    state = total_of(job), 0
    with job.repeat(3):
        state = step(job, state[0]), 1


@dataclasses.dataclass(slots=True)
class Solver:
    sums: dict


def deep_in_an_object(job):
    solvers = [Solver(collections.OrderedDict(heat=total_of(job)))]
    with job.repeat(3):
        solvers[0].sums["heat"] = step(job, solvers[0].sums["heat"])


def in_a_body_that_a_helper_repeats(job):
    def body_from(total):
        def body():
            nonlocal total
            total = step(job, total)
        return body

    body = body_from(total_of(job))
    with job.repeat(3):
        body()


def under_a_context_manager_of_the_scripts(job):
    @contextlib.contextmanager
    def iterations():
        with job.repeat(3):
            yield

    total = total_of(job)
    with iterations():
        total = step(job, total)


def at_the_end_of_a_list(job):
    totals = [total_of(job)]
    with job.repeat(3):
        totals.append(step(job, totals[-1]))


def read_only_by_the_condition(job):
    total = total_of(job)
    with job.repeat_while(lambda now, total=total: now.get(total) < 200):
        total = total_of(job)


def read_only_by_an_update(job):
    total, previous = total_of(job), job.carry(total_of(job))
    with job.repeat(3):
        job.update(previous, total)
        total = total_of(job)


@pytest.mark.parametrize("declare", [
    by_default_argument, by_closure, in_a_dict, in_an_object, by_a_swap, twice_in_an_iteration, in_a_condition,
    in_a_tuple, deep_in_an_object, in_a_body_that_a_helper_repeats, under_a_context_manager_of_the_scripts,
    at_the_end_of_a_list, read_only_by_the_condition, read_only_by_an_update])
def test_an_assignment_that_the_plan_would_not_follow_is_refused(declare):
    with pytest.raises(bw.BadInput, match=r"write `job.update\("):
        declare(ones())


def test_a_callback_that_expects_a_copy_to_keep_the_old_value_is_refused(run):
    def grown(is_copied):
        job = ones()
        total = job.carry(total_of(job))
        first = total if is_copied else job.carry(total)
        with job.repeat_while(lambda now: now.get(total) < 8 * now.get(first) and now.iteration < 9):
            job.each(lambda x: 2 * x)
            job.update(total, total_of(job))
        return run(job).get(total)

    with pytest.raises(bw.BadInput, match="`first` and `total` are one carried value.*job.carry"):
        grown(is_copied=True)
    assert grown(is_copied=False) == 32


def test_a_merge_keeps_its_value_and_so_does_a_copy_by_carry(run):
    job = ones()
    first = total_of(job)
    total = job.carry(first)
    with job.repeat(3):
        old = job.carry(total)
        job.update(total, step(job, total))
    with pytest.raises(bw.BadInput, match="cannot be changed"):
        job.update(first, total)
    assert list(map(run(job).get, [first, old, total])) == [4, 64, 256]


def test_a_variable_may_be_used_again_for_the_next_loop(run):
    job = ones()
    for _ in range(2):
        with job.repeat(2):
            total = total_of(job)
            job.each(taking(total))
    assert run(job).get(total) == 256


@pytest.mark.parametrize("missing", [math.nan, np.float32("nan"), np.ma.masked, np.array(np.nan)], ids=repr)
@pytest.mark.parametrize("schedule", [(16,), (2, 2, 2, 2)])
def test_min_and_max_skip_the_blocks_without_a_value(run, missing, schedule):
    job = bw.Job(blocks=16)
    job.load(lambda block: [missing if block.id % 4 == 0 else {5: 99., 9: -7.}.get(block.id, 1.), None])
    first = operator.itemgetter(0)
    highest = job.scan(first, math.nan, max, lambda state, before: state.__setitem__(1, before))
    merges = [highest, job.merge(first, min), job.merge(lambda state: state[:1], functools.partial(max, key=first))]
    befores = job.gather(lambda state: state[1:])
    result = run(job, schedule=schedule)
    assert list(map(result.get, merges)) == [99, -7, [99]]
    assert result.get(befores)[2:] == [1] * 4 + [99] * 10


def test_a_pair_with_nan_is_refused(run):
    def highest(land):
        job = bw.Job(blocks=8)
        job.load(lambda block: (land if block.id == 4 else block.id % 6, block.id))
        found = job.merge(lambda pair: pair, max)
        return run(job).get(found)

    with pytest.raises(bw.BadInput, match="-math.inf in place of the NaN"):
        highest(math.nan)
    assert highest(-math.inf) == (5, 5)
