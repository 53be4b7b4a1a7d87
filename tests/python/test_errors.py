"""A mistake is reported where the analyst made it."""

import operator
import os
import sys

import numpy as np
import pytest

import blockwork as bw


def test_an_exception_shows_the_traceback_with_block_and_round(jobs, script):
    path = script("""
        import numpy, blockwork as bw

        def invert(number):
            return 1 / number

        def work(state, block):
            invert(block.id - 5 or block.iteration - 2)

        job = bw.Job(cells=8, blocks=8, ghost=1)
        job.load(lambda block: numpy.zeros(3))
        with job.repeat(4):
            job.each(work)
            job.swap_ghosts()
        job.run()
    """)
    job = jobs.start(path, "--machines 2 --processes 2", program=sys.executable)
    assert job.outcome(exit_status=1)["state"] == "failed"
    report = job.stderr[job.stderr.index("block 5 failed in round 3: ZeroDivisionError"):]
    frames = [line.strip() for line in report.splitlines() if line.startswith("  File")]
    assert frames == [f'File "{path}", line 8, in work', f'File "{path}", line 5, in invert']
    assert "return 1 / number" in report


def test_bad_input_ends_a_script_with_status_2_and_one_line(jobs, script):
    path = script("""
        import blockwork as bw

        def load(block):
            raise bw.BadInput("the file has no salinity")

        job = bw.Job(blocks=2)
        job.load(load)
        job.run()
    """)
    job = jobs.start(path, "--processes 1", program=sys.executable)
    assert job.wait() == 2
    assert job.stderr.endswith("blockwork: the file has no salinity\n")
    assert "Traceback" not in job.stderr


def test_bad_input_may_name_a_file_whose_name_is_not_text(run):
    def load(block):
        raise bw.BadInput(os.fsdecode(b"no \xff.nc"))

    job = bw.Job(blocks=1)
    job.load(load)
    with pytest.raises(bw.BadInput, match=r"no \\udcff.nc"):
        run(job)


def keep_block(job):
    kept = []
    job.each(lambda state, block: kept.append(block))
    job.each(lambda state: kept[0].id)


def when_unread(holds):
    def declare(job):
        merged = job.merge(np.any, operator.or_)
        with job.when(lambda now: holds(merged)):
            job.each(np.negative)

    return declare


def swap_after(change):
    return lambda job: (job.each(change), job.swap_ghosts())


@pytest.mark.parametrize("declare, complaint", [
    (keep_block, "after its callback had returned"),
    (swap_after(lambda tile: tile[1:-1]), r"shape \(6,\), which is block.ghost_shape, not \(4,\)"),
    (swap_after(lambda tile: tile[::-1]), "C order"),
    (swap_after(lambda tile: {"heat": tile}), "name the array"),
    (swap_after(lambda tile, block: tile.astype(["i8", "f8"][block.id])), "another dtype"),
    (lambda job: job.merge(lambda tile: lambda: 0, operator.add), "pickle|local object"),
    (lambda job: job.merge(len, lambda earlier, later: earlier[0]), "not subscriptable"),
    (lambda job: job.merge_arrays(4, float, lambda tile: tile, np.add), r"\(4,\), not \(6,\)"),
    (lambda job: job.merge(len, sum), r"(?s)not iterable.*combine\(int, int\). It takes two values"),
    (lambda job: job.merge(lambda tile: None, list.extend), "forget to return"),
    (lambda job: job.merge(list, lambda earlier, later: earlier.extend(later)), "forget to return"),
    (lambda job: job.merge(lambda tile, block: [block.id], lambda a, b: b.extend(a) or a), "changes `later`"),
    (lambda job: job.merge_arrays(1, int, lambda tile, block: [block.id + 1], lambda a, b: (np.add(a, b, out=b), a)[1]),
     "changes `later`"),
    (lambda job: job.merge_arrays(6, float, lambda tile: tile, np.add, int), "TypeError"),
    (lambda job: (job.each(lambda tile: {"heat": tile}), job.swap_ghosts("Heat")), r"it has \['heat'\]"),
    (lambda job: (job.each(lambda tile: tile.mean()), job.swap_ghosts("heat")), "The state is a float64"),
    (lambda job: job.each(lambda tile, block: block.read(np.arange(8), np.nan)), "int64 cannot hold NaN"),
    (lambda job: job.each(lambda tile, block: block.read(np.arange(8), -np.inf)), "int64 cannot hold -inf"),
    (lambda job: job.each(lambda tile, block: block.read(np.ones(8, "i2"), 1e20)), r"int16 cannot hold 1e\+20"),
    (lambda job: job.merge_arrays(1, "i2", lambda tile: np.array([70000]), np.maximum), "int16 cannot hold"),
    (lambda job: job.swap_ghosts(lambda tile: tile.astype("f4")), "a new copy each time"),
    (lambda job: job.redistribute(lambda tile, outbox: 0 * tile, print), "cannot return a new state"),
    (lambda job: job.redistribute(lambda tile, outbox: (yield 0, tile), print), "generator"),
    (when_unread(lambda merged: merged), "no value of its own"),
    (when_unread(lambda merged: merged != 0), "cannot be compared"),
    (lambda job: job.each(lambda tile: sys.exit(0)), "SystemExit"),
    (lambda job: job.exchange(job.grid.adjacent(), lambda tile, outbox: outbox.send(7, 0), print),
     "block 7, which is not one of its links"),
])
def test_a_mistake_in_a_callback_fails_the_job(run, declare, complaint):
    job = bw.Job(cells=8, blocks=2, ghost=1)
    job.load(np.zeros(8))
    declare(job)
    with pytest.raises(bw.JobFailed, match=complaint):
        run(job)


def test_a_mistake_in_the_plan_or_the_options_is_bad_input(run):
    with pytest.raises(bw.BadInput):
        bw.Job(cells=3, blocks=4)
    job = bw.Job(blocks=4)
    with pytest.raises(bw.BadInput, match="call load"):
        run(job)
    job.load(lambda block: 0)
    with pytest.raises(bw.BadInput, match="`machine` is not an argument of this call, and not a run option"):
        run(job, machine=3)
    with job.repeat(2), pytest.raises(bw.BadInput, match="after the `with`"):
        run(job)


def test_a_step_that_would_do_nothing_is_refused(run):
    job = bw.Job(cells=8, blocks=2)
    with pytest.raises(bw.BadInput, match="pick a variable"):
        job.load({"heat": np.zeros(8)})
    job.load(np.zeros(8))
    with pytest.raises(bw.BadInput, match="ghost=1"):
        job.swap_ghosts()
    job.repeat(3)
    with pytest.raises(bw.BadInput, match="need `with`"):
        run(job)


def test_a_callback_with_the_wrong_parameters_is_refused_before_any_work(tmp_path):
    job = bw.Job(cells=8, blocks=2)
    with pytest.raises(bw.BadInput, match="with 1 argument, and then the block"):
        job.write_zarr(tmp_path / "out.zarr", heat=lambda state, block, depth: state)
    with pytest.raises(bw.BadInput, match="with 2 arguments"):
        job.redistribute(lambda state: None, print)


def test_a_combine_may_use_up_a_later_value_that_adds_nothing(run):
    def union(earlier, later):
        while later:
            earlier.add(later.pop())
        return earlier

    job = bw.Job(blocks=4)
    job.load(lambda block: set(range(4 - block.id)))
    merged = job.merge(set, union)
    assert run(job).get(merged) == {0, 1, 2, 3}


def test_a_second_load_is_refused():
    job = bw.Job(cells=8, blocks=2)
    job.load(np.zeros(8))
    with pytest.raises(bw.BadInput, match="loads once"):
        job.load(np.ones(8))


@pytest.mark.parametrize("text", [
    "for k in 1, 2: job.merge(lambda state: k, max)",
    "def work(state): return [k for _ in state]\nfor k in 1, 2: job.each(work)",
    "def level(state): return state[k]\nfor k in 1, 2: job.merge(lambda state: level(state), max)",
    "[job.swap_ghosts(lambda state: state[k]) for k in 'uv']",
    "k = job.merge(len, max); job.each(lambda state, block: block.get(k))\n" * 2,
])
def test_callbacks_that_need_two_values_of_one_variable_are_refused(text):
    with pytest.raises(bw.BadInput, match="`k` has changed"):
        exec(text, {"job": bw.Job(cells=8, ghost=1)})


def test_a_variable_may_be_bound_to_each_callback_or_be_set_later(run):
    for _ in range(2):  # as when a notebook's cell is run again
        job = bw.Job(blocks=2)
        job.load(lambda block: [])
        with job.repeat_while(lambda now: now.get(length) < 4):
            for k in 1, 2:
                job.each(lambda state, k=k: state + [k])
            job.redistribute(lambda state, outbox: [outbox.send(0, k) for k in state], lambda state, inbox: None)
            length = job.merge(len, max)
        states = job.merge(lambda state, block: state + [block.get(length)], operator.add)
        assert run(job).get(states) == [1, 2, 1, 2, 4] * 2


def test_an_exception_in_finish_reaches_the_caller(run):
    job = bw.Job(blocks=2)
    job.load(lambda block: 0)
    with pytest.raises(KeyError):
        run(job, finish=lambda result: {}["absent"])
