import numpy as np
import pandas as pd
import pytest

import blockwork as bw
from blockwork._workers._pickling import as_if_restored, pack

SQUARE = np.arange(36.).reshape(6, 6)
ARRAYS = [
    SQUARE, SQUARE.T, SQUARE[::-2, 1:4], np.array(3), np.zeros((0, 2)), np.array(["ab", "c"]),
    np.array([1, None]), np.array(["2020-01-02"], "M8[s]"), np.arange(3, dtype=">i4"),
    np.array([(1, 2.5)], [("n", "i1"), ("x", "f8")]), np.broadcast_to(1j, (2, 2)),
    np.ma.masked_less(SQUARE, 5),
]


def bytes_of(value):
    return [part.tobytes() if isinstance(part, np.ndarray) else part for part in pack(value)]


@pytest.mark.parametrize("array", ARRAYS)
def test_an_array_comes_back_equal_and_writable(array):
    copy = as_if_restored(array)
    assert (type(copy), copy.dtype, copy.shape) == (type(array), array.dtype, array.shape)
    assert copy.tolist() == array.tolist()
    assert copy.flags.fnc == array.flags.fnc
    assert copy.flags.writeable and not np.shares_memory(copy, array)


def test_a_table_comes_back():
    table = pd.DataFrame({"x": [1.5, 2], "name": ["a", "b"], "kind": pd.Categorical(["c", "c"])})
    pd.testing.assert_frame_equal(as_if_restored(table), table)


def test_what_was_one_object_still_is():
    cycle, names = [], {"a", "b"}
    cycle += [cycle, names, names, SQUARE, SQUARE]
    copy = as_if_restored(cycle)
    assert copy[0] is copy and copy[1] is copy[2] and copy[3] is copy[4] and copy[1] == names


def test_views_still_share_memory():
    whole, inner, flipped = as_if_restored([SQUARE, SQUARE[1:-1, 1:-1], SQUARE[::-1].T])
    inner += 100
    assert whole.sum() == SQUARE.sum() + 1600
    assert np.array_equal(flipped, whole[::-1].T)


def test_a_masked_array_keeps_its_views_and_its_kind_of_mask():
    land = np.ma.masked_array(SQUARE, SQUARE == 7, fill_value=-9, hard_mask=True)
    whole, inner, cells = as_if_restored([land, land[1:-1, 1:-1], land.data])
    inner[:] = 100
    inner[3, 3] = np.ma.masked
    assert (whole[2, 2], cells[2, 2], whole.fill_value) == (100, 100, -9)
    assert np.argwhere(whole.mask).tolist() == [[1, 1], [4, 4]]
    assert as_if_restored(np.ma.asarray(SQUARE)).mask is np.ma.nomask


def test_views_of_arrays_of_objects_still_share_memory():
    names = np.array([["a", "b"], ["c", None]])
    rows = np.array([(1.5, "a"), (2.5, "b")], [("x", "f8"), ("name", "O")])
    state = [names, names[::-1, 1], rows, rows["x"], rows["name"]]
    names, column, rows, x, name = as_if_restored(as_if_restored(state))
    column[0], x[0], name[1] = "d", 7, "e"
    assert (names.tolist(), rows.tolist()) == ([["a", "b"], ["c", "d"]], [(7, "a"), (2.5, "e")])


class WithUnits(np.ndarray):
    units = "m"


def test_a_subclass_keeps_its_views_and_its_attributes():
    rows, depth = np.rec.fromarrays([np.zeros(3)], names="x"), np.zeros(2).view(WithUnits)
    depth.units = "km"
    rows, x, depth = as_if_restored([rows, rows.x, depth])
    x += 1
    assert (rows.x.tolist(), type(depth), depth.units) == ([1, 1, 1], WithUnits, "km")


class PicklesItself(np.ndarray):
    def __reduce__(self):
        return super().__reduce__()


def test_views_that_cannot_be_kept_are_refused():
    array = np.zeros(4).view(PicklesItself)
    assert type(as_if_restored(array)) is PicklesItself
    with pytest.raises(TypeError, match="two views of one PicklesItself"):
        as_if_restored([array, array[1:]])


def test_separate_slices_of_a_large_array_do_not_bring_it_along():
    large = np.zeros((1000, 1000))
    parts = pack([large[:, 0], large[:, 1]], keep_views=True)
    assert sum(memoryview(part).nbytes for part in parts) < 17_000


def test_a_restored_state_gives_the_same_bytes_in_a_message():
    def message(state):
        return [state, {"cells": np.ones(2), "names": {0}}]

    names = set(range(100))
    names -= set(range(100)) - {1, 8}
    state = {"cells": SQUARE[::2], "names": names}
    assert bytes_of(message(as_if_restored(state))) == bytes_of(message(state))


@pytest.mark.parametrize("derive", [
    lambda table: table.rename(columns={"x": "y"}), lambda table: table.reset_index(drop=True),
    lambda table: table["x"], lambda table: table[1:], lambda table: table.set_index("x"), lambda table: table.T,
    lambda table: table.copy(deep=False), lambda table: table["day"], lambda table: table["kind"].to_frame()])
@pytest.mark.parametrize("changed", [0, 1])
def test_tables_that_share_memory_change_each_other_no_more_than_before(derive, changed):
    def make():
        table = pd.DataFrame({"x": [1.5, 2, 3], "n": pd.array([1, 2, None]), "kind": pd.Categorical(list("abc")),
                              "day": pd.date_range("2020-01-01", periods=3)})
        return [table, derive(table)]

    wanted, restored = make(), as_if_restored(as_if_restored(make()))
    for state in wanted, restored:
        table = state[changed]
        for column in [(column,) for column in range(table.shape[1])] if table.ndim == 2 else [()]:
            table.iloc[(-1, *column)] = table.iloc[(0, *column)]
    assert all(ours.equals(theirs) for ours, theirs in zip(restored, wanted))


def restored(state):
    """As in a recovery."""
    return as_if_restored(state, shared=())


CUBE = np.random.default_rng(0).normal(288, 3, (200, 12, 150)).astype("f4")


@pytest.mark.parametrize("array", [
    np.moveaxis(CUBE, 0, -1), np.moveaxis(CUBE, 0, -1).copy("K"), CUBE[1:-1, 1:-1, 1:-1], CUBE[::2], CUBE[..., ::3],
    CUBE[::-1, :, ::-1], CUBE[:, 3].T, CUBE[:, None, :1, 5:], np.broadcast_to(CUBE[:, :1], CUBE.shape), CUBE.T,
    np.lib.stride_tricks.sliding_window_view(CUBE[0], 100, 1), np.rec.fromarrays([CUBE, CUBE > 0]).f0])
def test_a_restored_array_gives_the_same_bits(array):
    copy = restored(restored(array))
    assert np.array_equal(copy, array)
    assert all(copy.flags[flag] == array.flags[flag] for flag in "CFW")
    for axis in None, *range(array.ndim), (0, -1):
        assert np.array_equal(copy.sum(axis), array.sum(axis))


def test_a_restored_array_owns_its_memory_if_it_did():
    whole = np.zeros((3, 4), "M8[s]")
    alone, whole, row = restored([np.zeros(3), whole, whole[1]])
    assert alone.flags.owndata and whole.flags.owndata and row.base is whole


def test_a_death_changes_no_bit_of_a_state_whose_axes_were_moved(run):
    def means(**options):
        job = bw.Job(cells=(365, 12, 12), blocks=(1, 3, 2))
        job.load(np.random.default_rng(0).normal(288, 3, (365, 12, 12)).astype("f4"))
        job.each(lambda cells: np.moveaxis(cells, 0, -1))
        with job.repeat(10):
            job.merge(lambda series: 0, max)
        found = job.gather(lambda series: series.mean(axis=-1).ravel())
        return run(job, processes=1, **options).get(found).tolist()

    assert means(machines=3, commit=1, kill="m1@12") == means(machines=1)


@pytest.mark.parametrize("other_field", ["f8", "O"])
def test_a_record_stays_a_view_of_its_array(other_field):
    table = np.zeros(3, [("count", "i8"), ("other", other_field)])
    table, record = as_if_restored(as_if_restored((table, table[1])))
    record["count"] += 1
    assert type(record) is np.void and table["count"].tolist() == [0, 1, 0]


def test_an_array_stays_a_view_of_its_bytearray():
    memory = bytearray(8)
    state = memory, np.frombuffer(memory, "u1")[::-2]
    assert bytes_of(as_if_restored(state)) == bytes_of(state)
    memory, odd = as_if_restored(as_if_restored(state))
    odd[1] = 7
    assert list(memory) == [0, 0, 0, 0, 0, 7, 0, 0]
