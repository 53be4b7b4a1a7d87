"""The state of one variable of a module, in a form that another process can compare with its own."""

import array
import contextlib
import dataclasses
import enum
import hashlib
import pickle
from collections.abc import Iterable
from types import CellType, FunctionType, MethodType
from typing import Any

import numpy as np

from .._fingerprint._digest import _kinds
from ._compiled import _dispatcher_of, refuse_stale_functions
from ._value_parts import Names, digest_of_all, is_written_by_analyst, parts_of

_ATOMS = {type(None), type(...), bool, int, float, complex, str, bytes, range}
_ARRAYS = np.ndarray, np.memmap


@dataclasses.dataclass
class State:
    """Attributes:
        hash: of the values; None if something in it cannot be compared.
        objects: the id of each object in it that can be changed or told from its equal. An array counts as the owner
            of its memory. Two variables that share one in the client must share one on a machine.
        addresses: for each of those, that of the array's first cell, or 0.
        caught_up: what the client has read from files or compiled, in the order of the walk. A machine does the same.
    """

    hash: str | None = None
    objects: array.array = dataclasses.field(default_factory=lambda: array.array("Q"))
    addresses: array.array = dataclasses.field(default_factory=lambda: array.array("Q"))
    caught_up: list[Any] = dataclasses.field(default_factory=list)


def _has_identity(kind: Any) -> bool:
    """Unlike a tuple, a date or a type of NumPy, which equal values may share by chance."""
    if kind is FunctionType or kind is MethodType or issubclass(kind, (type, enum.Enum)):
        return False
    return kind is CellType or kind.__hash__ in (None, object.__hash__) or is_written_by_analyst(kind.__module__)


class Survey:
    """Takes the states of variables, in one process.

    Attributes:
        compiled: the functions of Numba that it has met.
    """

    def __init__(self) -> None:
        self.compiled: list[Any] = []
        self.names = Names()
        self.met: dict[int, tuple[int, Any]] = {}  # It holds each object, so that its id is not used again.

    def state_of(self, name: str, value: Any, of_client: State | None = None) -> State:
        walk = _Walk(self, name, of_client)
        with contextlib.suppress(Exception):  # A class may say with any exception that it cannot be pickled.
            walk.add(value)
            walk.state.hash = walk.hash.hexdigest()
        return walk.state


class _Walk:
    def __init__(self, survey: Survey, name: str, of_client: State | None, is_for_sorting: bool = False) -> None:
        self.state, self.hash = State(), hashlib.blake2b(digest_size=16)
        self._survey, self._name, self._is_for_sorting = survey, name, is_for_sorting
        self._to_catch_up = iter(of_client.caught_up) if of_client else None
        self._numbers: dict[int, int] = {}  # of the objects with an identity
        self._open: dict[int, int] = {}  # the others that it is in the middle of

    def _write(self, *words: Any) -> None:
        self.hash.update(ascii(words).encode())

    def _note(self, value: Any, address: int = 0) -> None:
        self._survey.met.setdefault(id(value), (len(self._survey.met), value))
        self.state.objects.append(id(value))
        self.state.addresses.append(address)

    def add(self, value: Any) -> None:
        if (kind := type(value)) in _ATOMS:
            return self._write(value)
        if (name := self._survey.names.of(value)) and name != self._name:
            return self._write("named", name)
        if id(value) in self._numbers or id(value) in self._open:
            return self._write("again", self._numbers.get(id(value)), self._open.get(id(value)))
        if _has_identity(kind) and kind not in _ARRAYS:
            self._numbers[id(value)] = len(self._numbers)
            self._note(value)
        self._open[id(value)] = len(self._open)
        parts = list(self._parts(value))
        self._write(kind.__name__, len(parts))
        if is_written_by_analyst(kind.__module__):
            self.add(kind)
        if set(map(type, parts)) <= _ATOMS:
            self._write(*parts)
        else:
            for part in parts:
                self.add(part)
        del self._open[id(value)]

    def _parts(self, value: Any) -> Iterable[Any]:
        kind: Any = type(value)
        if kind in (set, frozenset):
            return [] if self._is_for_sorting else sorted(value, key=self._sorting_key)
        if kind in _ARRAYS:
            return self._parts_of_array(value)
        if "xarray.Variable" in _kinds(kind):
            return [value.dims, value.attrs, sorted(value.encoding.items()), self._cells_of(value)]
        if (dispatcher := _dispatcher_of(value)) is not None:
            return self._parts_of_compiled(value, dispatcher)
        return parts_of(value)

    def _sorting_key(self, member: Any) -> tuple[str, int]:
        """Members that only their identity tells apart go in the order in which the modules have named them."""
        if type(member) in _ATOMS:
            return ascii(member), 0
        earlier = self._survey.met.get(id(member), (0,))[0]
        (walk := _Walk(self._survey, self._name, None, is_for_sorting=True)).add(member)
        return walk.hash.hexdigest(), earlier

    def _parts_of_array(self, cells: np.ndarray) -> list[Any]:
        owner = cells
        while isinstance(owner.base, np.ndarray):
            owner = owner.base
        self._note(owner, cells.ctypes.data)
        strides = [stride for stride, length in zip(cells.strides, cells.shape) if length > 1]
        if cells.dtype.hasobject:
            return [str(cells.dtype), cells.shape, *cells.ravel().tolist()]
        return [digest_of_all(cells), *strides]

    def _as_in_client(self, own: Any) -> Any:
        self.state.caught_up.append(own)
        return own if self._to_catch_up is None else next(self._to_catch_up)

    def _cells_of(self, variable: Any) -> Any:
        """xarray keeps the cells that it has read, and the client may have changed those. So a machine reads them."""
        can_cache = type(variable._data).__name__ == "MemoryCachedArray"
        how = self._as_in_client("lazy" if not variable._in_memory else "cached" if can_cache else "loaded")
        if how != "lazy" and not variable._in_memory and variable.chunks is None:
            variable.load() if how == "loaded" else variable.values
        if variable._in_memory:
            return variable.values if how == "cached" else variable._data
        if not hasattr(variable._data, "get_duck_array") and variable.chunks is None:  # as for an array with units
            return variable._data
        return digest_of_all(variable._data)

    def _parts_of_compiled(self, function: Any, dispatcher: Any) -> list[Any]:
        """What was compiled does not count if compiling again gives the same. But a ufunc casts to the loops it has."""
        if self._to_catch_up is None:
            refuse_stale_functions([function])
        self._survey.compiled.append(function)
        if type(function).__name__ == "DUFunc":
            for signature in pickle.loads(self._as_in_client(pickle.dumps(list(dispatcher.overloads)))):
                if signature not in dispatcher.overloads:
                    function.add(signature)
        is_fixed = function is not dispatcher or not dispatcher._can_compile
        return [dispatcher.py_func, sorted(dispatcher.targetoptions.items()), str(dispatcher.locals),
                list(map(str, dispatcher.overloads)) if is_fixed else None]
