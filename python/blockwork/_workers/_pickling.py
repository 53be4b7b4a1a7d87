"""Splits any picklable value into parts: a pickle, a table of its arrays, and their memory.

Plain pickle falls short in two ways. Its bytes depend on which equal strings and dtypes happen to
be one object, which changes when a state is restored, and replay compares bytes. And it turns an
array and a view of it into two arrays, so a job would behave differently after a recovery.
"""

import copyreg
import ctypes
import functools
import io
import itertools
import operator
import pickle
import sys
from collections.abc import Callable, Container, Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np

from . import _layouts

_MAX_ARRAYS_COMPARED = 16


def _masked(data: np.ndarray, mask: Any, fill: Any, is_hard: bool) -> np.ma.MaskedArray:
    return np.ma.MaskedArray(data, mask, fill_value=fill, hard_mask=is_hard)


def _of_subclass(cells: np.ndarray, kind: type, attributes: dict) -> np.ndarray:
    array = cells.view(kind)
    if attributes:
        vars(array).update(attributes)
    return array


def _pickles_as_ndarray(kind: type) -> bool:
    return all(getattr(kind, name) is getattr(np.ndarray, name)
               for name in ("__reduce__", "__reduce_ex__", "__setstate__"))


def _owner_of(array: np.ndarray) -> np.ndarray:
    while isinstance(base := array.base, (np.ndarray, _View)) or _is_record_in_array(base):
        array = base.owner if isinstance(base, _View) else base
    return array


def _is_record_in_array(value: Any) -> bool:
    """Unlike any other scalar, `table[0]` is a view."""
    return issubclass(type(value), np.void) and value.dtype.names is not None and value.base is not None


def _buffer_under(array: np.ndarray) -> Any:
    base = _owner_of(array).base
    return base.obj if type(base) is memoryview else base


def _view_of_bytes(buffer: bytearray, is_writable: bool, shape: tuple, dtype: np.dtype, *place: Any) -> np.ndarray:
    array = np.ndarray(shape, dtype, np.frombuffer(buffer, np.uint8), *place)
    array.flags.writeable = is_writable
    return array


def objects_in(array: np.ndarray) -> list[Any]:
    """For the engine: each object to which an array refers, as often as it does."""
    array = np.asarray(array)
    if array.dtype.names:
        return [one for name in array.dtype.names for one in objects_in(array[name])]
    return array.ravel().tolist() if array.dtype.kind == "O" else []


class _View:
    """NumPy lays an array of objects over existing memory only through the array interface."""

    def __init__(self, owner: np.ndarray, offset: int, interface: dict) -> None:
        self.owner = owner
        self.__array_interface__ = dict(interface, data=(owner.ctypes.data + offset, False))


def _view_of_objects(owner: np.ndarray, offset: int, interface: dict) -> np.ndarray:
    return np.asarray(_View(owner, offset, interface))


@functools.lru_cache(maxsize=1024)
def _is_of_pandas(kind: type) -> bool:
    return any(str(base.__module__).partition(".")[0] == "pandas" for base in kind.__mro__)


def _set_table(table: Any, saved: tuple) -> None:
    state, sharers = saved
    table.__setstate__(state)
    for block, refs in zip(table._mgr.blocks, sharers, strict=True):
        block.refs = refs
        refs.add_reference(block)


def _index_among(refs: Any, make: Callable, arguments: tuple) -> Any:
    index = make(*arguments)
    index._references = refs
    refs.add_index_reference(index)
    return index


def _reduce_pandas(value: Any) -> Any:
    """Tables that share memory copy it before they write, by a list of the sharers which their own pickles leave out.

    Here the memory is still shared afterwards, so the lists are made again.
    """
    pandas = sys.modules["pandas"]
    if type(value).__name__ == "BlockValuesRefs":
        return type(value), ()
    if isinstance(value, (pandas.DataFrame, pandas.Series)) and hasattr(value._mgr, "blocks"):
        make, arguments, *rest = value.__reduce_ex__(5)
        if make is copyreg.__newobj__:  # and not a subclass's own
            return make, arguments, (rest[0], [block.refs for block in value._mgr.blocks]), None, None, _set_table
    if isinstance(value, pandas.Index) and vars(value).get("_references") is not None:
        return _index_among, (value._references, *value.__reduce__()[:2])
    return NotImplemented


class _Pickler(pickle.Pickler):
    """Stands in a number for an array, one object for equal strings, a sorted list for a set."""

    def __init__(self, file: io.BytesIO, owners: Container[int] = ()) -> None:
        """`owners` has the ids of the arrays of objects, and of the bytearrays, whose views are to be kept."""
        super().__init__(file, protocol=5)
        self.arrays: list[np.ndarray] = []
        self.opaque: list[np.ndarray] = []  # those that pickle themselves, apart from their views
        self.bytearrays: set[int] = set()  # their ids
        self._owners = owners
        self._strings: dict[str, str] = {}
        self._seen: dict[int, tuple[Any, Any]] = {}  # holds each value, so its id is not reused

    def persistent_id(self, value: Any) -> Any:
        kind = type(value)
        if kind is str:
            return self._strings.setdefault(value, value)
        if kind is bytearray:
            self.bytearrays.add(id(value))
        if kind is not np.ndarray and kind is not set:
            return None
        if id(value) not in self._seen:
            self._seen[id(value)] = value, self._stand_in(value)
        return self._seen[id(value)][1]

    def reducer_override(self, value: Any) -> Any:
        """An array's own pickle would part it from its views, drop the attributes of a subclass,
        and soften a hard mask."""
        kind = type(value)
        if _is_record_in_array(value):
            return operator.getitem, (np.asarray(value), ())
        if not issubclass(kind, np.ndarray) or value is np.ma.masked:
            return _reduce_pandas(value) if _is_of_pandas(kind) else NotImplemented
        if kind is np.ma.MaskedArray:
            # Reading `fill_value` would settle it, and so saving a state would change it.
            return _masked, (value.data, np.ma.getmask(value), value._fill_value, value.hardmask)
        if kind is not np.ndarray and _pickles_as_ndarray(kind):
            attributes = {} if kind is np.memmap else getattr(value, "__dict__", {})
            return _of_subclass, (value.view(np.ndarray), kind, attributes)
        if kind is np.ndarray and self._is_view_of_objects(value):
            owner = _owner_of(value)
            interface = dict(value.__array_interface__, data=None)
            return _view_of_objects, (owner, value.ctypes.data - owner.ctypes.data, interface)
        if kind is np.ndarray and self._is_view_of_bytes(value):
            offset = value.ctypes.data - np.frombuffer(buffer := _buffer_under(value), np.uint8).ctypes.data
            return _view_of_bytes, (buffer, value.flags.writeable, value.shape, value.dtype, offset, value.strides)
        self.opaque.append(value)
        return NotImplemented

    def _is_view_of_objects(self, array: np.ndarray) -> bool:
        """Such memory cannot be saved as bytes, so the view is saved as a place in its owner."""
        return (bool(self._owners) and (owner := _owner_of(array)) is not array
                and id(owner) in self._owners)

    def _is_view_of_bytes(self, array: np.ndarray) -> bool:
        return bool(self._owners) and array.size > 0 and id(_buffer_under(array)) in self._owners

    def _stand_in(self, value: np.ndarray | set) -> int | list | None:
        if isinstance(value, set):
            return sorted(value) if set(map(type, value)) in ({int}, {str}) else None
        is_view = self._is_view_of_objects(value) or self._is_view_of_bytes(value)
        if value.dtype.hasobject or value.nbytes == 0 or is_view:
            return None
        self.arrays.append(value)
        return len(self.arrays) - 1


class _Unpickler(pickle.Unpickler):
    def __init__(self, file: io.BytesIO, arrays: list[np.ndarray]) -> None:
        super().__init__(file)
        self._arrays = arrays
        self._sets: dict[int, tuple[list, set]] = {}

    def persistent_load(self, stand_in: Any) -> Any:
        if type(stand_in) is str:
            return stand_in
        if type(stand_in) is int:
            return self._arrays[stand_in]
        return self._sets.setdefault(id(stand_in), (stand_in, set(stand_in)))[1]


def _addresses(array: np.ndarray) -> tuple[int, int]:
    """The first byte of an array's memory, and the one after its last."""
    reaches = [(count - 1) * stride for count, stride in zip(array.shape, array.strides)]
    start = array.ctypes.data
    return (start + sum(reach for reach in reaches if reach < 0),
            start + sum(reach for reach in reaches if reach > 0) + array.itemsize)


def _overlapping(arrays: list[np.ndarray]) -> Iterator[tuple[list[int], int, int]]:
    """Each set of arrays that share memory: their indices, and the addresses that they span."""
    runs: list[list] = []
    for (low, high), index in sorted(zip(map(_addresses, arrays), itertools.count())):
        if not runs or low >= runs[-1][2]:
            runs.append([[], low, high])
        runs[-1][0].append(index)
        runs[-1][2] = max(runs[-1][2], high)
    for members, low, high in runs:
        pairs = itertools.combinations((arrays[index] for index in members), 2)
        if len(members) > _MAX_ARRAYS_COMPARED or any(np.shares_memory(*pair) for pair in pairs):
            yield members, low, high


def _code_of(dtype: np.dtype) -> str | bytes:
    is_plain = dtype.kind != "V" and dtype.metadata is None
    return dtype.str if is_plain else pickle.dumps(dtype)


def _lay_out(arrays: list[np.ndarray], keep_views: bool, is_new: Callable[[np.ndarray], bool]) -> tuple[list, list]:
    """The buffers to save, and for each array how to find it in one of them."""
    spans = {}
    if keep_views and len(arrays) > 1:
        spans = {index: (low, high) for members, low, high in _overlapping(arrays)
                 for index in members}
    table: list[tuple] = []
    buffers: list[Any] = []
    buffer_of_span: dict[int, int] = {}
    for index, array in enumerate(arrays):
        is_exact = keep_views and not is_new(array)
        if index in spans:
            low, high = spans[index]
            if low not in buffer_of_span:
                buffer_of_span[low] = len(buffers)
                span: Any = (ctypes.c_char * (high - low)).from_address(low)
                span.kept_alive = array
                buffers.append(span)
            owns = array.flags.owndata and _addresses(array) == (low, high)
            place: tuple = buffer_of_span[low], array.ctypes.data - low, array.strides, None, owns
        else:
            layout = _layouts.layout_of(array) if is_exact else _layouts.plain_layout(array)
            place = len(buffers), 0, None, layout, keep_views and (array.flags.owndata or not is_exact)
            buffers.append(_layouts.cells_in(array, layout))
        table.append((_code_of(array.dtype), array.shape, is_exact and not array.flags.writeable, *place))
    return table, buffers


def _arrays_in(table: list[tuple], buffers: list[Any]) -> list[np.ndarray]:
    """The inverse of `_lay_out`. Only an array that owns its memory can be resized."""
    arrays: dict[int, np.ndarray] = {}
    for index in sorted(range(len(table)), key=lambda index: not table[index][-1]):  # owners before their views
        code, shape, _, buffer, offset, strides, layout, owns = table[index]
        dtype = pickle.loads(code) if isinstance(code, bytes) else code
        if layout is not None:
            arrays[index] = _layouts.array_from(buffers[buffer], shape, dtype, layout, owns)
            continue
        arrays[index] = np.ndarray(shape, dtype, buffers[buffer], offset, strides)
        if owns:
            arrays[index] = arrays[index].copy("K")
            buffers[buffer] = arrays[index].ravel("K").view(np.uint8)
    for index, (_, _, is_read_only, *_) in enumerate(table):
        if is_read_only:
            arrays[index].flags.writeable = False
    return [arrays[index] for index in range(len(table))]


def _parted_views(pickler: _Pickler) -> list[np.ndarray]:
    """The arrays that have pickled themselves although they share memory with another."""
    opaque = [array for array in pickler.opaque if array.size > 0]
    groups = _overlapping(opaque + pickler.arrays) if opaque else ()
    return [opaque[index] for members, _, _ in groups for index in members if index < len(opaque)]


def _can_own_views(owner: np.ndarray) -> bool:
    """Whether it is an array of objects that comes back from a pickle with the same layout."""
    return (type(owner) is np.ndarray and owner.dtype.hasobject and owner.dtype.kind in "OV"
            and owner.flags.forc)


def pack(value: Any, keep_views: bool = False, is_new: Callable[[np.ndarray], bool] = lambda array: False) -> list[Any]:
    """The parts of `value`. Some are its own memory, so they are to be copied before it changes.

    With `keep_views`, as for a state, arrays also keep their layout, unless `is_new` asks for that of a new array.
    """
    pickler = _Pickler(file := io.BytesIO())
    pickler.dump(value)
    viewed = pickler.bytearrays and pickler.bytearrays & {id(_buffer_under(array)) for array in pickler.arrays}
    if keep_views and ((parted := _parted_views(pickler)) or viewed):
        owners = viewed | {id(owner) for owner in map(_owner_of, parted) if _can_own_views(owner)}
        pickler = _Pickler(file := io.BytesIO(), owners)
        pickler.dump(value)
        for array in _parted_views(pickler):
            raise TypeError(f"the state holds two views of one {type(array).__name__} of {array.dtype}, "
                            "which a recovery would part: keep one, and make the other when it is needed")
    table, buffers = _lay_out(pickler.arrays, keep_views, is_new)
    return [file.getvalue(), pickle.dumps(table, protocol=5), *buffers]


def unpack(parts: list[Any]) -> Any:
    """The value again. Its arrays lie in `parts`, and are read-only if those are."""
    stream, table, *buffers = parts
    return _Unpickler(io.BytesIO(stream), _arrays_in(pickle.loads(table), buffers)).load()


def as_if_restored(state: Any, shared: Iterable[Any] | None = None) -> Any:
    """A copy of `state` that shares nothing with the rest of the process.

    Its arrays are like new ones: writable and without gaps. If `shared` is given, that holds only for those among
    these objects, and their views. The others come back as they do in a recovery.
    """
    ids = None if shared is None else set(map(id, shared))

    def is_new(array: Any) -> bool:
        return ids is None or id(array) in ids or id(_owner_of(array)) in ids

    return unpack([bytearray(part.view(np.uint8) if isinstance(part, np.ndarray) else part)
                   for part in pack(state, keep_views=True, is_new=is_new)])


class _FloatSplitter(pickle.Pickler):
    """Gives equal bytes for equal values, however they came about, and sets real numbers aside."""

    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file, protocol=5)
        self.fast = True  # no memo, which would show what is one object and what is two equal ones
        self.singles: list[np.ndarray] = [np.empty(0, "f4")]
        self.doubles: list[np.ndarray] = [np.empty(0, "f8")]

    def persistent_id(self, value: Any) -> Any:
        if isinstance(value, (set, frozenset)):
            return "set", sorted(value, key=_as_text)
        if isinstance(value, dict):
            return type(value).__name__, sorted(value.items(), key=lambda item: _as_text(item[0]))
        if not isinstance(value, (float, complex, np.inexact)) and type(value) is not np.ndarray:
            return None
        array = np.asarray(value)
        if array.dtype.names:
            return [(name, array[name]) for name in array.dtype.names]
        if array.dtype.kind == "c":
            return array.real, array.imag
        if array.dtype.kind != "f":
            return array.dtype.str, array.shape, array.tolist() if array.dtype.hasobject else array.tobytes()
        reals = self.singles if array.itemsize <= 4 else self.doubles
        reals.append(array.astype(reals[0].dtype).ravel())
        return array.dtype.str, array.shape


def _as_text(value: Any) -> bytes:
    return b"".join(map(bytes, split_floats(value)))


class Tagged(NamedTuple):
    """A value in a merge, with the seeds of the first and the last block that it covers."""

    value: Any
    first_seed: int
    last_seed: int


class Taught(NamedTuple):
    """A value in the scan of a job that slides, with what its workers have learned about the grid's dimensions."""

    tagged: Tagged | None
    lessons: tuple[dict, dict]


def untagged(value: Any) -> Any:
    value = value.tagged if type(value) is Taught else value
    return value.value if type(value) is Tagged else value


def split_floats(value: Any) -> list[Any]:
    """For --check: all but the floating-point numbers of `value`, its singles, and its doubles."""
    value, file = untagged(value), io.BytesIO()
    splitter = _FloatSplitter(file)
    try:
        splitter.dump(value)
    except (RecursionError, ValueError):  # it contains itself, which takes a memo
        return [b"".join(map(bytes, pack(value))), splitter.singles[0], splitter.doubles[0]]
    return [file.getvalue(), np.concatenate(splitter.singles), np.concatenate(splitter.doubles)]
