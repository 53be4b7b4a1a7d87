"""Lists the variables of the analyst's modules, and hashes each by itself.

Among them are the attributes of classes, and the defaults and closures of functions, which may hold a table under
another name.
"""

import contextlib
import inspect
import sys
from collections.abc import Iterable
from types import CellType, FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from .._fingerprint._code import is_analysts
from .._fingerprint._digest import Digest, Lookup
from .._fingerprint._orders import InOrder
from ._shared_objects import Place, _is_generator


def is_cache(value: Any) -> bool:
    return type(value).__name__ == "_lru_cache_wrapper"


def _home_of(value: Any) -> Place | None:
    """The place at which an import makes it, if it is a module, a class or a function."""
    if issubclass(kind := type(value), ModuleType):
        return tuple(str(object.__getattribute__(value, "__dict__").get("__name__")).rsplit(".", 1))
    if not (issubclass(kind, (type, FunctionType, staticmethod, classmethod)) or is_cache(value)):
        return None
    module, name = getattr(value, "__module__", None), getattr(value, "__qualname__", "<none>")
    is_scripts = module == "__main__" or (kind is FunctionType and value.__globals__.get("__name__") == "__main__")
    return None if "<" in name or is_scripts else (module, *name.split("."))


def _defaults_of(function: FunctionType) -> dict[str, Any]:
    """From the last to the first."""
    code = function.__code__
    return dict(zip(code.co_varnames[:code.co_argcount][::-1], (function.__defaults__ or ())[::-1]))


def _cells_of(function: FunctionType) -> dict[str, CellType]:
    return dict(zip(function.__code__.co_freevars, function.__closure__ or ()))


def _members(holder: Any) -> dict[str, Any]:
    members = {name: one for name, one in list(getattr(holder, "__dict__", {}).items())
               if not str(name)[:1] == str(name)[-1:] == "_" or issubclass(type(one), FunctionType)}  # Python's own
    if isinstance(holder, (staticmethod, classmethod)):
        members["__wrapped__"] = holder.__func__
    if inspect.isfunction(holder):
        members |= _defaults_of(holder) | (holder.__kwdefaults__ or {})
        for name, cell in _cells_of(holder).items():
            with contextlib.suppress(ValueError):  # It is not set yet.
                members[name] = cell.cell_contents
    return members


def assign(holder: Any, name: str, value: Any) -> None:
    """No setter runs again."""
    function: Any = holder if inspect.isfunction(holder) else None
    if isinstance(holder, type):
        type.__setattr__(holder, name, value)
    elif function and name in (cells := _cells_of(function)):
        cells[name].cell_contents = value
    elif function and name in (function.__kwdefaults__ or ()):
        function.__kwdefaults__[name] = value
    elif function and name in (defaults := _defaults_of(function)):
        function.__defaults__ = tuple((defaults | {name: value}).values())[::-1]
    else:
        vars(holder)[name] = value


def analysts_modules() -> dict[str, ModuleType]:
    return {name: module for name, module in list(sys.modules.items())
            if module is not sys.modules["__main__"] and is_analysts(name) and getattr(module, "__file__", None)}


class Variables(NamedTuple):
    holders: dict[Place, Any]  # the modules, and the classes and functions that are where an import puts them
    values: dict[Place, Any]  # all else in those


def variables() -> Variables:
    found: list[tuple[Place, Any]] = [((name,), module) for name, module in analysts_modules().items()]
    values = {}
    for place, holder in found:  # which grows
        for name, one in _members(holder).items():
            is_wrapped = name == "__wrapped__" and place.count(name) < 8  # A wrapper may name itself.
            if not is_wrapped and _home_of(one) != (*place, name):
                values[*place, name] = one
            elif not issubclass(type(one), ModuleType):
                found.append(((*place, name), one))
    return Variables(dict(found), values)


class _DigestOfVariable(Digest):
    """It does not follow code into a module, whose variables count by themselves. So do the states of generators."""

    def _hash(self, value: Any) -> str:
        """A notebook has streams of another kind."""
        is_stream = type(value).__name__ in ("OutStream", "TextIOWrapper") and not value.closed and (
            getattr(value, "name", None) in ("stdout", "stderr", "<stdout>", "<stderr>"))
        return "a stream" if is_stream else super()._hash(value)

    def _parts(self, value: Any) -> Iterable[Any]:
        if home := _home_of(value):
            return home
        if issubclass(kind := type(value), FunctionType):
            return [value.__code__, Lookup(_members(value))]
        if kind is np.memmap and value.filename and value.mode != "c":  # Its cells are those of the file.
            (value := value.view()).flags.writeable = False
        return [] if _is_generator(value) else super()._parts(set(value) if issubclass(kind, InOrder) else value)


def digest_of_variable(value: Any) -> str:
    """A view differs if the array beneath it does, so that the two are replaced together."""
    base = value.base if type(value) is np.ndarray and type(value.base) is np.ndarray else None
    try:
        return _DigestOfVariable().of(value, base)
    except Exception as error:  # The job may never use it.
        return type(error).__name__
