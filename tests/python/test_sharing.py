"""What blocks would share by accident, they do not: objects, and streams of random numbers."""

import array
import datetime
import enum
import functools
import operator
import random
import shutil
import sys
from types import SimpleNamespace

import dask.array
import numba
import numpy as np
import pandas as pd
import pytest
import scipy.stats
import xarray as xr
from harness import BLOCKWORK
from scipy import stats

import blockwork as bw

ZEROS, EMPTY, TEMPLATE = np.zeros(4), [], xr.DataArray(np.zeros(4), dims="x")
GENERATOR, LEGACY = np.random.default_rng(0), np.random.RandomState(0)


class Callable:
    def __init__(self):
        self.sums = np.zeros(4)

    def __call__(self):
        return self.sums


CALLABLE = Callable()


@functools.cache
def cached_zeros():
    return np.zeros(4)


@pytest.mark.parametrize("share, array_in", [
    (lambda state: ZEROS, lambda state: state),
    (lambda state: ZEROS[1:], lambda state: state),
    (lambda state: setattr(state, "sums", cached_zeros()), lambda state: state.sums),
    (lambda state: {"parts": (1, [ZEROS])}, lambda state: state["parts"][1][0]),
    (lambda state: TEMPLATE, lambda state: state.data),
    (lambda state: [*([i] for i in range(300)), [ZEROS]], lambda state: state[-1][0]),
    (lambda state: [CALLABLE], lambda state: state[0].sums),
    (lambda state: np.array([None, {"sums": ZEROS}]), lambda state: state[1]["sums"]),
])
def test_an_array_that_many_blocks_take_becomes_each_ones_own(run, share, array_in):
    job = bw.Job(blocks=8)
    job.load(lambda block: SimpleNamespace(), rereadable=True)
    job.each(share)
    job.each(lambda state: array_in(state).__iadd__(1).fill(array_in(state)[0]))
    firsts = job.merge(lambda state: [array_in(state)[0]], operator.add)
    assert run(job).get(firsts) == [1] * 8


def test_so_does_a_list(run):
    job = bw.Job(blocks=8)
    job.load(lambda block: {}, rereadable=True)
    job.exchange(job.grid.adjacent(), lambda state, outbox: None, lambda state, inbox: state.update(ids=EMPTY))
    job.each(lambda state, block: state["ids"].append(block.id))
    ids = job.merge(lambda state: state["ids"], operator.add)
    assert run(job).get(ids) == list(range(8))


class Phase(enum.Enum):
    WARM = 1


def put_zeros(state):
    state.update(phase=None, sums=ZEROS)


@pytest.mark.parametrize("declare", [
    lambda job: [job.each(lambda state: state.update(phase=Phase.WARM)), job.each(lambda state: put_zeros(state))],
    lambda job: job.exchange(job.grid.adjacent(), lambda state, outbox: put_zeros(state),
                             lambda state, inbox: state["sums"].__iadd__(1).fill(state["sums"][0])),
    lambda job: job.merge(lambda state: put_zeros(state) or 0, max)], ids=["after-an-enum", "send", "value_of"])
def test_no_callback_can_leave_a_shared_array(run, declare):
    job = bw.Job(blocks=8)
    job.load(lambda: {}, rereadable=True)
    declare(job)
    job.each(lambda state: state["sums"].__iadd__(1).fill(state["sums"][0]))
    firsts = job.gather(lambda state: [state["sums"][0]])
    assert set(run(job).get(firsts)) in ({1}, {2})


def test_an_array_of_the_state_can_be_resized_whatever_was_saved(run):
    job = bw.Job(blocks=3)
    job.load(lambda: {"track": np.zeros(1000)})
    with job.repeat(12):
        job.each(lambda state: state["track"].resize(len(state["track"]) + 1))
        total = job.merge(lambda state: len(state["track"]), operator.add)
    assert run(job, machines=3, processes=1, commit=3, kill="m1@10").get(total) == 3036


def test_a_state_that_shares_nothing_is_not_copied_again(run):
    def load(block):
        heat = np.zeros((2000, 3))
        return SimpleNamespace(heat=heat, rows=list(heat), phase=Phase.WARM, shape=(1, 2), addresses=set())

    job = bw.Job(blocks=4)
    job.load(load, rereadable=True)
    job.each(lambda state: None)
    with job.repeat(30):
        job.each(lambda state: state.addresses.add((id(state), state.heat.ctypes.data)))
    most = job.merge(lambda state: len(state.addresses), max)
    result = run(job, commit=7)
    assert result.get(most) == 1 or result.blocks_moved > 0


def drawing_job(draw):
    job = bw.Job(blocks=6)
    job.load(lambda block: [draw(block)], rereadable=True)
    with job.repeat(3), job.repeat(2):
        job.exchange(job.grid.adjacent(), lambda drawn, outbox: None,
                     lambda drawn, inbox, block: drawn.append(draw(block)))
        job.each(lambda drawn, block: drawn.append(draw(block)))
    return job, job.merge(list, operator.add)


@pytest.mark.parametrize("draw", [
    lambda block: np.random.normal(), lambda block: random.gauss(0, 1), lambda block: GENERATOR.random(),
    lambda block, rand=LEGACY.rand: rand(), lambda block: np.random.default_rng(block.seed).random()])
def test_random_numbers_differ_everywhere_and_depend_only_on_the_scripts_seed(run, draw):
    def numbers(**options):
        np.random.seed(1), random.seed(1), LEGACY.seed(1)
        GENERATOR.bit_generator.state = np.random.PCG64(1).state
        job, drawn = drawing_job(draw)
        return run(job, **options).get(drawn)

    first = numbers(machines=1, processes=1)
    assert len(set(first)) == len(first) == 6 * 13
    assert numbers(machines=3, commit=2, kill="m1@4") == first


def test_two_jobs_draw_different_numbers_and_a_callbacks_own_seed_stands(run):
    (one, first), (other, second) = (drawing_job(lambda block: np.random.rand()) for _ in range(2))
    assert not set(run(one).get(first)) & set(run(other).get(second))
    job, drawn = drawing_job(lambda block: np.random.seed(5) or np.random.rand())
    assert set(run(job).get(drawn)) == {np.random.RandomState(5).rand()}


def test_a_job_that_hashes_strings_is_resumed_only_with_the_same_hashes(jobs, script, tmp_path, monkeypatch):
    path = script("""
        import blockwork as bw

        job = bw.Job(blocks=2)
        job.load(lambda block: hash("eddy") % 2)
        job.run(processes=1, dir="job")
    """)

    def status(seed, *command):
        monkeypatch.setenv("PYTHONHASHSEED", str(seed))
        return jobs.spawn(command, tmp_path / f"{seed}-{len(command)}").wait()

    for first, expected in ("random", 2), (1, 0):  # A resume takes over the first seed, whatever its own is.
        shutil.rmtree(tmp_path / "job", ignore_errors=True)
        assert status(first, sys.executable, path) == 0
        assert status(2 + expected, BLOCKWORK, "resume", "job", "--unchanged") == expected


def test_the_functions_of_fields_steps_and_conditions_are_seeded_too(run, tmp_path):
    def drawn(**options):
        np.random.seed(1)
        job = bw.Job(cells=8, blocks=8)
        job.load(lambda: [])
        top = job.top(lambda state: np.random.rand(1), 8)
        with job.repeat(40), job.when(lambda now: np.random.rand() < 0.5):
            job.each(lambda state, block: state.append(block.iteration))
        job.write_field(path := tmp_path / f"{len(options)}.nc", noise=lambda state: np.random.rand(1))
        chosen = job.gather(lambda state: state)
        result = run(job, **options)
        return [*result.get(top).value, *xr.load_dataset(path).noise.values], result.get(chosen)

    numbers, chosen = drawn()
    assert len(set(numbers)) == 16 and 0 < len(chosen) < 8 * 40
    assert drawn(machines=1, processes=1) == (numbers, chosen)


class Ensemble:
    def __init__(self):
        self.rng = np.random.default_rng(0)
        self.settings = SimpleNamespace(noise={"sst": [random.Random(0)]}, normal=stats.norm())
        self.settings.normal.random_state = np.random.RandomState(0)

    def own(self):
        return self.rng.random()

    def nested(self):
        return self.settings.noise["sst"][0].random()

    def of_scipy(self):
        return self.settings.normal.rvs()


@pytest.mark.parametrize("method", ["own", "nested", "of_scipy"])
def test_a_generator_inside_an_object_is_seeded_too(run, method):
    def numbers(**options):
        job = bw.Job(blocks=8)
        job.load(getattr(Ensemble(), method))
        drawn = job.gather(lambda number: [number])
        return run(job, **options).get(drawn)

    first = numbers()
    assert len(set(first)) == 8 and numbers(machines=1, processes=1) == first


def test_a_generator_for_each_block_is_loaded_as_the_script_made_it(run):
    generators = [np.random.default_rng(block) for block in range(4)]
    job = bw.Job(blocks=4)
    job.load(lambda block: generators[block.id])
    drawn = job.gather(lambda generator: [generator.random()])
    assert run(job).get(drawn) == [np.random.default_rng(block).random() for block in range(4)]


TABLE, BYTES = np.zeros(2, [("sums", "f8", 4)]), bytearray(32)


@pytest.mark.parametrize("share, array_in", [
    (lambda state: TABLE[0], lambda state: state["sums"]), (lambda state: TABLE[0]["sums"], lambda state: state),
    (lambda state: np.lib.stride_tricks.as_strided(ZEROS, (2,), (16,)), lambda state: state),
    (lambda state: np.frombuffer(BYTES), lambda state: state),
    (lambda state: np.ndarray(4, float, BYTES), lambda state: state)],
    ids=["record", "field of a record", "as_strided", "frombuffer", "buffer"])
def test_a_view_that_is_no_slice_becomes_each_blocks_own_too(run, share, array_in):
    test_an_array_that_many_blocks_take_becomes_each_ones_own(run, share, array_in)


def test_tuples_that_hold_one_another_many_times_are_searched_once(run):
    tree = ()
    for _ in range(60):
        tree = tree, tree
    job = bw.Job(blocks=2)
    job.load(lambda: {})
    job.each(lambda state: state.update(tree=tree))
    job.each(lambda state: state.clear())
    sizes = job.gather(lambda state: [len(state)])
    assert run(job, machines=1).get(sizes) == [0, 0]


class Zone(datetime.tzinfo):
    pass


def test_an_object_is_not_excused_for_having_the_address_of_an_earlier_one(run):
    """A datetime does not show that it holds its zone, which therefore seems shared even in a copy."""
    kept = []

    def replace(state):
        address = id(state["zone"])
        state.clear()
        kept.extend(Zone() for _ in range(1000))
        state["zone"] = next((zone for zone in kept if id(zone) == address), kept[-1])

    job = bw.Job(blocks=1)
    job.load(lambda: {})
    job.each(lambda state: state.update(zone=(zone := Zone()), when=datetime.datetime(2000, 1, 1, tzinfo=zone)))
    job.each(replace)
    is_shared = job.gather(lambda state: [any(state["zone"] is zone for zone in kept)])
    assert run(job, machines=1).get(is_shared) == [False]


def draws_after_an_import(_):
    import random as imported

    return imported.random()


@pytest.mark.parametrize("make, draw", [
    (np.random.default_rng, lambda rng: stats.qmc.LatinHypercube(2, seed=rng).random(4)[0, 0]),
    (np.random.SeedSequence, lambda seeds: np.random.default_rng(seeds.spawn(1)[0]).random()),
    (dask.array.random.default_rng, lambda rng: float(rng.random(1).compute()[0])),
    (random.seed, draws_after_an_import)], ids=["SciPy", "SeedSequence", "Dask", "import"])
def test_generators_that_are_spawned_or_imported_in_a_callback_are_seeded_too(run, make, draw):
    def numbers(**options):
        source = make(5)
        job = bw.Job(blocks=8)
        job.load(lambda: draw(source))
        drawn = job.gather(lambda number: [number])
        return run(job, **options).get(drawn)

    first = numbers()
    assert len(set(first)) == 8 and numbers(machines=1, processes=1) == first


def test_seed_sequences_keep_their_own_numbers_and_each_blocks_own_keeps_its_children(run):
    def drawn_from(own):
        return [np.random.default_rng(one).random() for one in (common, own, *own.spawn(2))]

    common, seeds = np.random.SeedSequence(1), np.random.SeedSequence(2).spawn(4)
    job = bw.Job(blocks=4)
    job.load(lambda block: drawn_from(seeds[block.id]))
    drawn = job.gather(lambda numbers: [numbers])
    assert run(job).get(drawn) == list(map(drawn_from, np.random.SeedSequence(2).spawn(4)))


@pytest.mark.parametrize("make, draw", [
    (lambda seed: pd.Series([np.random.default_rng(seed)]), lambda column: column[0].random()),
    (lambda seed: pd.DataFrame({"depth": [1], "rng": [random.Random(seed)]}), lambda table: table.rng[0].random())],
    ids=["Series", "DataFrame"])
def test_generators_in_a_table_are_seeded_too(run, make, draw):
    test_generators_that_are_spawned_or_imported_in_a_callback_are_seeded_too(run, make, draw)


def test_a_column_with_a_generator_for_each_block_is_loaded_as_the_script_made_it(run):
    members = pd.DataFrame({"rng": map(np.random.default_rng, range(4))})
    job = bw.Job(blocks=4)
    job.load(lambda block: members.rng[block.id].random())
    drawn = job.gather(lambda number: [number])
    assert run(job).get(drawn) == [np.random.default_rng(block).random() for block in range(4)]


def test_a_view_of_a_standard_array_becomes_each_blocks_own_too(run):
    numbers = array.array("d", [0] * 4)
    test_an_array_that_many_blocks_take_becomes_each_ones_own(run, lambda _: np.frombuffer(numbers), lambda own: own)


@pytest.mark.parametrize("share", [lambda _: np.from_dlpack(ZEROS), lambda _: np.from_dlpack(ZEROS)[1:]])
def test_so_does_an_array_from_dlpack(run, share):
    test_an_array_that_many_blocks_take_becomes_each_ones_own(run, share, lambda own: own)


@pytest.mark.parametrize("make, draw", [
    (lambda seed: xr.DataArray(np.array([np.random.default_rng(seed)])), lambda held: held.values[0].random()),
    (lambda seed: xr.Dataset(attrs={"rng": np.random.default_rng(seed)}), lambda held: held.attrs["rng"].random()),
    (lambda seed: np.array([(np.random.default_rng(seed),)], [("rng", "O")]), lambda held: held["rng"][0].random())],
    ids=["DataArray", "attribute", "record"])
def test_generators_in_xarrays_objects_and_in_records_are_seeded_too(run, make, draw):
    test_generators_that_are_spawned_or_imported_in_a_callback_are_seeded_too(run, make, draw)


def test_every_block_may_draw_from_all_members_though_they_are_as_many_as_the_blocks(run):
    members = [np.random.default_rng(member) for member in range(70)]
    job = bw.Job(blocks=70)
    job.load(lambda: None)
    drawn = job.gather(lambda _: [member.random() for member in members])
    assert len(set(run(job).get(drawn))) == 70 * 70


@pytest.mark.parametrize("make", [np.random.default_rng, np.random.RandomState, random.Random])
def test_but_of_a_long_list_that_may_have_one_for_each_block_only_from_its_own(run, make):
    def numbers(offsets):
        generators = list(map(make, range(70)))
        job = bw.Job(blocks=70)
        job.load(lambda block: [generators[block.id - offset].random() for offset in offsets])
        drawn = job.gather(list)
        return run(job).get(drawn)

    assert numbers([0]) == [make(block).random() for block in range(70)]
    with pytest.raises(bw.BadInput, match=r"only from \[block.id\]"):
        numbers(range(70))


@pytest.mark.parametrize("library", ["numba", "ctypes"])
def test_a_view_that_compiled_code_has_made_becomes_each_blocks_own_too(run, library):
    view = numba.njit(lambda cells: cells[1:]) if library == "numba" else (
        lambda cells: np.ctypeslib.as_array(np.ctypeslib.as_ctypes(cells))[1:])
    view(ZEROS)
    test_an_array_that_many_blocks_take_becomes_each_ones_own(run, lambda _: view(ZEROS), lambda own: own)


def test_seeds_that_differ_only_beyond_32_bits_give_other_numbers():
    """Among 65,536 blocks, two would have the same low bits in every other step."""
    seed = bw._workers._random._seeder_of(generator := np.random.RandomState(1))
    assert len({seed(one) or generator.rand() for one in (5, 5 + 2**32, 5 + 2**63)}) == 3


class Drawn(list):
    def __add__(self, later):
        return Drawn([*self, *later, np.random.rand()])


@pytest.mark.parametrize("combine", [lambda earlier, later: [*earlier, *later, GENERATOR.random()], operator.add])
def test_random_numbers_in_combine_depend_only_on_the_scripts_seed(run, combine):
    def numbers(**options):
        np.random.seed(1)
        GENERATOR.bit_generator.state = np.random.PCG64(1).state
        job = bw.Job(cells=16, blocks=16)
        job.load(lambda block: [], rereadable=True)
        with job.repeat(2):
            merged = job.merge(lambda drawn: Drawn(), combine)
            job.each(lambda drawn, block: drawn.extend(block.get(merged)))
            job.merge_along(0, lambda drawn: Drawn(), combine, list.extend)
            job.scan(lambda drawn: Drawn(), Drawn(), combine, list.extend)
        last = job.gather(lambda drawn, block: drawn if block.id == 15 else None)
        return run(job, **options).get(last)

    alone = numbers(processes=1)
    assert len(set(alone)) == len(alone) == 90
    assert numbers(processes=4) == alone == numbers(machines=3, processes=1, kill="m1@3")


def test_so_do_those_in_a_merge_of_arrays(run):
    def numbers(**options):
        np.random.seed(1)
        job = bw.Job(blocks=16)
        job.load(lambda block: None)
        merged = job.merge_arrays(64, float, lambda state: np.zeros(64), lambda a, b: a + b + np.random.rand(len(a)))
        return run(job, **options).get(merged).tolist()

    assert numbers(processes=1) == numbers(processes=4)


@pytest.mark.parametrize("combine", [np.add, lambda a, b: a + b + GENERATOR.random(a.shape)], ids=["plain", "draws"])
def test_and_in_its_finish_and_its_shares_whether_split_or_not(run, combine):
    def numbers(split, **options):
        np.random.seed(1)
        GENERATOR.bit_generator.state = np.random.PCG64(1).state
        job = bw.Job(blocks=8)
        job.load(lambda block: [], rereadable=True)
        with job.repeat(2):
            merged = job.merge_arrays((2, 5), "2f8", lambda _: np.ones((2, 5, 2)), combine,
                                      lambda whole: whole[1, 4] + np.random.rand(2), split=split)
            job.each(lambda drawn, block: drawn.extend(block.get(merged).tolist() if block.id == 0 else ()))
        job.scatter_arrays(5, int, lambda _: 10**6 * np.arange(5), lambda a, b: combine(a, b).astype(int),
                           lambda drawn, first, share: drawn.extend(enumerate(share.tolist(), first)), split=split)
        once = job.merge_arrays(2, float, lambda _: np.ones(2), np.add, lambda _: scipy.stats.uniform.rvs())
        drawn = job.gather(list)
        result = run(job, **options)
        return [*result.get(drawn), result.get(once)]

    alone = numbers(False, processes=1)
    assert len(set(alone[:4])) == 4 and min(alone[:4]) > 8
    assert alone[4:-1] == [(i, 8 * 10**6 * i) for i in range(5)]
    assert numbers(True, processes=2) == alone == numbers(None, machines=3, processes=1, kill="m1@3")


@pytest.mark.parametrize("functions", [[lambda a, b: a + b + scipy.stats.uniform.rvs(size=len(a))],
                                       [np.add, lambda whole: scipy.stats.uniform.rvs()]], ids=["combine", "finish"])
def test_one_that_cannot_be_seeded_and_draws_unseen_is_refused(run, functions):
    job = bw.Job(blocks=4)
    job.load(lambda: None)
    with job.repeat(2):
        job.merge_arrays(8, float, lambda _: np.ones(8), *functions)
    with pytest.raises(bw.BadInput, match="has drawn from a generator"):
        run(job)


class Counted(random.Random):
    seedings = 0

    def seed(self, *arguments):
        Counted.seedings += 1
        super().seed(*arguments)


@pytest.mark.parametrize("hold, own", [
    (list, lambda held, block: held[block.position[0]]),
    (lambda generators: xr.DataArray(np.array(generators)), lambda held, block: held.values[block.id]),
    (lambda generators: np.array([*zip(generators)], [("rng", "O")]), lambda held, block: held["rng"][block.id])],
    ids=["by position", "DataArray", "records"])
def test_a_block_that_takes_its_own_generator_does_not_wait_for_all_to_be_seeded(run, hold, own):
    held = hold(list(map(Counted, range(70))))
    job = bw.Job(blocks=70)
    job.load(lambda block: [(own(held, block).random(), Counted.seedings)])
    drawn = job.gather(list)
    numbers, seedings = zip(*run(job, machines=1, processes=1).get(drawn))
    assert max(seedings) - min(seedings) < 3 * 70
    assert list(numbers) == [random.Random(block).random() for block in range(70)]
