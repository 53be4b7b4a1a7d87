"""The whole state of the analyst's modules, for a job that finds their members by names which no digest can follow.

It is sent with the call. A machine takes all that differs from its own import, or nothing, since one value may say
that another is filled. See journal/module-state.md.
"""

import contextlib
import importlib
import io
import pickle
from collections.abc import Callable, Container
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from .._errors import BadInput
from .._fingerprint._code import instructions, is_analysts, is_analysts_code
from .._fingerprint._digest import _is_start_time
from ._imported_values import _places_in_libraries
from ._module_variables import Variables, analysts_modules, assign, digest_of_variable, is_cache, variables
from ._shared_objects import Place

Freeze = Callable[[Any, Callable[[Any], Any]], bytes]  # pickles a value, with this for its `persistent_id`

_MAX_LARGE_BYTES = 32 << 20  # for all large values together
_MAX_SMALL_BYTES = 1 << 20
_WITHOUT_IDENTITY = (type(None), bool, int, float, complex, str, bytes, tuple)


class _Value(NamedTuple):
    places: list[Place]
    digest: str
    pickled: bytes | str  # or why it cannot be sent
    is_handle: bool  # as an open file is, which a module makes again where it lacks one


class _TooLarge(Exception):
    pass


def _cleans_up(kind: type) -> bool:
    """The `__del__` of a copy might delete the client's files."""
    return is_analysts(str(kind.__module__)) and hasattr(kind, "__del__")


class _Packer:
    """Pickles each value by itself, so that a machine loads only those that it lacks. An object that the value shares
    with another variable, with the call or with a library becomes a reference."""

    def __init__(self, values: dict[Place, Any], freeze: Freeze, in_call: Container[int]) -> None:
        self._ids, self._freeze, self._in_call = set(map(id, values.values())), freeze, in_call
        self._in_libraries = _places_in_libraries(of_nan=False)
        self._left_bytes = _MAX_LARGE_BYTES
        self.shared_with_call: dict[int, Any] = {}
        self._owners: dict[int, tuple[Any, int]] = {}  # each object that equals no copy, and the first value with it
        self.entangled: set[int] = set()  # the ids of the values that share such an object, or an array's cells

    def _reference_to(self, part: Any, whole: Any) -> Any:
        if (kind := type(part)) in _WITHOUT_IDENTITY:
            return None
        if id(part) in self._in_call:
            self.shared_with_call[id(part)] = part
            return "call", id(part)
        if issubclass(kind, (type, FunctionType, ModuleType)):
            return None
        for module, name in self._in_libraries.get(id(part), ()):
            if name[:1] != "_" and not is_analysts(module):
                return "library", module, name
        if issubclass(kind, io.TextIOWrapper) or _cleans_up(kind):  # Cloudpickle would read the file.
            raise TypeError("it has an open file or the like")
        if part is not whole and id(part) in self._ids:
            return "variable", id(part)
        if part is not whole and (kind is object or is_analysts(str(kind.__module__))) and (
                getattr(kind, "__hash__") is object.__hash__):
            if (owner := self._owners.setdefault(id(part), (part, id(whole)))[1]) != id(whole) in self._ids:
                self.entangled |= {owner, id(whole)}
        if kind is np.ndarray and type(base := part.base) is np.ndarray and id(base) in self._ids and base.flags.forc:
            return "view", id(base), part.shape, part.dtype, part.ctypes.data - base.ctypes.data, part.strides
        if kind is np.ndarray and part.flags.writeable:
            owner = part.base if type(part.base) is np.ndarray else part
            first, holder = self._owners.setdefault(id(owner), (part, id(whole)))
            if first is not part and id(whole) in self._ids:  # Their copies would have no cells in common.
                self.entangled |= {holder, id(whole)}
        return None

    def _pickled(self, value: Any) -> bytes:
        size_bytes = 0

        def reference_to(part: Any) -> Any:
            nonlocal size_bytes
            if (reference := self._reference_to(part, value)) is None:
                is_array = issubclass(kind := type(part), np.ndarray) and kind is not np.memmap
                size_bytes += part.nbytes if is_array else len(part) if kind in (str, bytes, bytearray) else 8
                if size_bytes > max(self._left_bytes, _MAX_SMALL_BYTES):
                    raise _TooLarge("it is too large")
            return reference

        pickled = self._freeze(value, reference_to)
        self._left_bytes -= len(pickled)
        return pickled

    def _is_handle(self, value: Any, depth: int = 3) -> bool:
        """Or a table of nothing else. Any other object may hold a setting beside its handle."""
        if issubclass(kind := type(value), (dict, list, tuple, set)):
            members = value.values() if issubclass(kind, dict) else value
            return depth > 0 and all(self._is_handle(one, depth - 1) for one in members)
        try:
            self._pickled(value)
        except Exception as error:
            return _cleans_up(kind) or not (
                type(error) is _TooLarge or is_analysts(str(kind.__module__)) or "Namespace" in kind.__name__)
        return False

    def pack(self, value: Any) -> _Value:
        try:
            return _Value([], digest_of_variable(value), self._pickled(value), False)
        except Exception as error:  # A class may say with any exception that it cannot be pickled.
            return _Value([], digest_of_variable(value), str(error), self._is_handle(value))


class _Unpacker:
    """On a machine. It keeps each value that the import has made just as the client has it."""

    def __init__(self, sent: dict[int, _Value], shared_with_call: dict[int, Any], own: Variables) -> None:
        self._sent, self._shared_with_call = sent, shared_with_call
        self._loaded: dict[int, Any] = {}
        self._begun: set[int] = set()
        self.differences: dict[Place, int] = {}
        digests = {key: digest_of_variable(one) for key, one in {id(one): one for one in own.values.values()}.items()}
        for key, value in sent.items():
            for place in value.places:
                if place in own.values and digests[id(own.values[place])] == value.digest:
                    self._loaded[key] = own.values[place]
                elif place[:-1] in own.holders:
                    self.differences[place] = key

    def load(self, key: int) -> Any:
        if key not in self._loaded:
            if isinstance(pickled := self._sent[key].pickled, str) or key in self._begun:
                raise TypeError(pickled if isinstance(pickled, str) else "it needs a variable that cannot be loaded")
            self._begun.add(key)
            reader = type("Reader", (pickle.Unpickler,), {"persistent_load": self._referred_to})
            self._loaded[key] = reader(io.BytesIO(pickled)).load()
        return self._loaded[key]

    def _referred_to(self, reference: tuple) -> Any:
        match reference:
            case "call", key:
                return self._shared_with_call[key]
            case "library", module, name:
                return getattr(importlib.import_module(module), name)
            case "view", key, shape, dtype, offset, strides:
                return np.ndarray(shape, dtype, self.load(key), offset, strides)
        return self.load(reference[1])


class ModuleState:
    """`in_call` has the ids of the objects that are sent with the call anyway."""

    def __init__(self, freeze: Freeze, in_call: Container[int], left_out: Container[str]) -> None:
        holders, values = variables()
        packer = _Packer(values, freeze, in_call)
        self._values: dict[int, _Value] = {}
        for place, one in values.items():
            if id(one) not in self._values:
                self._values[id(one)] = packer.pack(one)
            self._values[id(one)].places.append(place)
        for key in packer.entangled & self._values.keys():
            self._values[key] = self._values[key]._replace(pickled="it shares objects with another", is_handle=True)
        self._shared_with_call, self._left_out = packer.shared_with_call, left_out
        self._cached = {place: one.cache_info().currsize for place, one in (holders | values).items() if is_cache(one)
                        and is_analysts(str(getattr(one, "__module__", "")))}

    def _changes(self, own: Variables) -> tuple[dict[Place, Any], dict[Place, str], set[Place]]:
        """The values to assign; why each of the others cannot be had; and which of those are handles."""
        unpacker = _Unpacker(self._values, self._shared_with_call, own)
        changes, lacking = {}, {}
        for place, key in unpacker.differences.items():
            try:
                if (value := unpacker.load(key)) is own.holders.get(place, self):  # It was pickled as its name.
                    raise TypeError("it has the name of the function that it replaces")
                if value is not own.values.get(place, self):
                    changes[place] = value
            except Exception as error:
                # What a reload has left behind cannot be loaded, and no code uses it.
                if place in own.values or place in own.holders or isinstance(self._values[key].pickled, str):
                    lacking[place] = str(error)
        return changes, lacking, {place for place in lacking if self._values[unpacker.differences[place]].is_handle or (
            place not in own.values and place not in own.holders)}

    def _may_be_setting(self, place: Place, own: Any) -> bool:
        """Unlike what differs once the client has merely used the module: private flags, and cells that xarray read."""
        return not (_is_start_time(own) or str(type(own).__module__).startswith("xarray.") or _is_private(place)
                    or any(name in self._left_out for name in place[1:]))

    def apply(self) -> bool:
        """On a machine, once it has imported the job's modules. Returns whether it now has the client's state."""
        modules = None
        while modules != (modules := analysts_modules().keys()):  # Loading a value may import more.
            changes, lacking, handles = self._changes(own := variables())
        present = own.holders | own.values
        caches = [place for place, size in self._cached.items()
                  if is_cache(present.get(place)) and present[place].cache_info().currsize < size]
        settings = [place for place in [*changes, *lacking]
                    if place not in handles and self._may_be_setting(place, own.values.get(place))]
        traces = _traces_of_use(changes, own)
        if traces and set(settings) <= set(traces) and not lacking:
            return False
        lacking |= {place: "it may say that a library is set up" for place in traces if changes[place] is True}
        if (lacking or caches) and settings:
            raise _refusal(settings[0], lacking, caches)
        if lacking or caches:
            return False
        for place, value in changes.items():
            with contextlib.suppress(AttributeError, TypeError):  # Then the client cannot have set it either.
                assign(own.holders[place[:-1]], place[-1], value)
        return True


def _is_private(place: Place) -> bool:
    return any(str(name)[:1] == "_" != str(name)[-1:] for name in place[1:])


def _traces_of_use(changes: dict[Place, Any], own: Variables) -> list[Place]:
    """The changes by which the modules may have noted a set-up outside them, which a machine must do for itself.

    Those are the private values that their code can change, or else the flags that it sets, if nothing else differs.
    """
    changed = [place for place in changes if not _is_start_time(own.values.get(place))]
    functions = [one for one in [*own.holders.values(), *own.values.values()] if issubclass(type(one), FunctionType)]
    assigned = {step.argval for one in (functions if changed else ()) if is_analysts_code(one)
                for step in instructions(one.__code__) if step.opname in ("STORE_ATTR", "STORE_DEREF", "STORE_GLOBAL")}
    if all(changes[place] is True and place[-1] in assigned for place in changed):
        return changed
    return [place for place in filter(_is_private, changed)
            if place[-1] in assigned or type(changes[place]) not in _WITHOUT_IDENTITY]


def _refusal(setting: Place, lacking: dict[Place, str], caches: list[Place]) -> BadInput:
    start = f"`{'.'.join(setting)}` is not as an import leaves it, and the job may look it up, but a pool's machines"
    if lacking:
        place, why = next(iter(lacking.items()))
        return BadInput(f"{start} cannot be sent `{'.'.join(place)}` ({why}): run this job here, with pool=False")
    calls = " and ".join(f"{'.'.join(place)}.cache_clear()" for place in caches)
    return BadInput(f"{start} cannot be sent the cached results that may go with it: call {calls}, or run this job "
                    "here, with pool=False")
