"""Numba builds the values of outer variables into a function as it compiles it, and a pool's machines compile afresh.

Numba does not remember those values. So the client compiles the function again, and compares the two codes.
"""

import collections
import contextlib
import pickle
import re
import weakref
from collections.abc import Callable, Iterable, Iterator
from types import FunctionType, ModuleType
from typing import Any

from .._errors import BadInput
from .._fingerprint._code import is_analysts_code, variables_of
from .._fingerprint._digest import _kinds, digest_of

# What differs between two compilations of one function: names, labels, comments, and the lengths of names.
_NAMES = re.compile(r'c"missing Environment[^"]*"|(c"[^"]*")|[@%!#](?:"[^"]*"|[-\w$.]+)|^\S+:| *;.*|\[\d+ x i8\]')

# For each dispatcher that has passed, a digest of what it named then, and how many versions it had compiled.
_passed: weakref.WeakKeyDictionary[Any, tuple[str, int]] = weakref.WeakKeyDictionary()


def _dispatcher_of(value: Any) -> Any:
    kind: Any = type(value)
    if "numba.CPUDispatcher" in (kinds := _kinds(kind)):
        return value
    return getattr(value, "_dispatcher", None) if kinds & {"numba.DUFunc", "numba.GUFunc"} else None


def _is_librarys(name: str, value: Any) -> bool:
    """Whether it is a library's module, or its function under that function's own name."""
    code = getattr(value, "__wrapped__", value) if callable(value) else value
    is_code = type(code) is ModuleType or (callable(code) and getattr(code, "__name__", name) == name)
    return is_code and not is_analysts_code(code)


def _lines(compiled: Any) -> collections.Counter[str]:
    """And each function as a whole. The pickles are left out, since they are messages and code in object mode."""
    text = compiled.library.get_llvm_str()
    lines = [_NAMES.sub(r"\1", line) for line in text.splitlines() if "pickle" not in line]
    called = re.findall(r"^declare .*?@(?!_Z)([\w.]+)", text, re.M)  # as `sin` is
    return collections.Counter([*lines, *called, *re.findall(r"^define .*?^}", "\n".join(lines), re.M | re.S)])


def _compiled_again(dispatcher: Any, signature: Any, inherited: dict[str, Any]) -> Any:
    """None if it cannot be. A machine then says why."""
    own = dispatcher.py_func
    function = FunctionType(own.__code__, dict(own.__globals__), own.__name__, own.__defaults__, own.__closure__)
    try:
        options = inherited | dispatcher.targetoptions
        fresh = type(dispatcher)(function, locals=dispatcher.locals, targetoptions=options)
        function.__globals__.update({name: fresh for name, one in own.__globals__.items() if one is dispatcher})
        # A constant that the function returns is part of its type, and may be the one that has changed.
        fresh.compile(signature.args if hasattr(signature.return_type, "literal_value") else signature)
        return next(one for one in fresh.overloads.values() if one.signature.args == signature.args)
    except Exception:
        return None


def _is_stale(dispatcher: Any, compiled: Any, inherited: dict[str, Any]) -> bool:
    """Code in object mode looks its variables up as it runs. Code from Numba's cache on disk cannot be listed."""
    if compiled.objectmode or isinstance(compiled.type_annotation, str):
        return False

    def new_lines() -> collections.Counter[str]:
        return _lines(_compiled_again(dispatcher, compiled.signature, inherited) or compiled) - _lines(compiled)

    # A line that only one compilation has is a matter of chance.
    return bool((found := new_lines()) and found & new_lines())


def _options_of(compiled: Any) -> dict[str, Any]:
    """A function inherits these from the caller for which it was compiled, which the job need not name."""
    context = compiled.target_context
    return {"fastmath": set(getattr(context.fastmath, "flags", ())), "forceinline": bool(compiled.fndesc.inline),
            "error_model": "python" if context.error_model.raise_on_fp_zero_division else "numpy"}


def _choices(dispatcher: Any, compiled: Any) -> Iterator[dict[str, Any]]:
    yield {}
    if type(dispatcher).__name__ == "CPUDispatcher":
        yield _options_of(compiled)


def _heirs(values: Iterable[Any]) -> dict[tuple[str, int, int], Any]:
    """The analyst's functions that leave `fastmath` to their first caller, by their full names, lines and numbers.
    One with a cache on disk gets the client's code from there."""
    found, counts = {}, collections.Counter[tuple[str, int]]()
    for one in {id(one): one for one in values}.values():
        if type(one).__name__ == "CPUDispatcher" and is_analysts_code(one.py_func) and not (
                one.stats.cache_path or one.targetoptions.keys() & {"fastmath", "parallel"}):  # which starts threads
            own = one.py_func
            counts[name := (f"{own.__module__}.{own.__qualname__}", own.__code__.co_firstlineno)] += 1
            found[*name, counts[name]] = one
    return found


def _versions_of(dispatcher: Any) -> Iterator[tuple[bytes, dict[str, Any]]]:
    """The types of the arguments of each, if they can be pickled, and its options."""
    for compiled in dispatcher.overloads.values():
        if not compiled.objectmode and not isinstance(compiled.type_annotation, str):
            with contextlib.suppress(Exception):
                yield pickle.dumps(compiled.signature.args), _options_of(compiled)


class InheritedOptions:
    """A machine may come to a helper through another caller than the client did, and `fastmath` drops tests for NaN."""

    def __init__(self, values: list[Any]) -> None:
        self._versions = {key: list(_versions_of(heir)) for key, heir in _heirs(values).items() if heir.overloads}
        options = [*(one.targetoptions for one in map(_dispatcher_of, values) if one is not None),
                   *(own for versions in self._versions.values() for _, own in versions)]
        if not any(one.get("fastmath") for one in options):
            self._versions = {}

    def compile(self, values: Callable[[], list[Any]]) -> None:
        """On a machine, it makes the versions that the client has. Any others inherit as they would in the client."""
        heirs = [(heir, heir.targetoptions, self._versions[key])
                 for key, heir in _heirs(values() if self._versions else []).items() if self._versions.get(key)]
        for heir, own, versions in heirs:  # since compiling one compiles those that it calls
            heir._compiler.targetoptions = versions[0][1] | own
        for heir, own, versions in reversed(heirs):
            for arguments, options in versions:
                heir._compiler.targetoptions = options | own
                with contextlib.suppress(Exception):  # A callback that needs this version says why it fails.
                    heir.compile(pickle.loads(arguments))
        for heir, own, _ in heirs:
            heir._compiler.targetoptions = own


def refuse_stale_functions(values: Iterable[Any]) -> None:
    dispatchers = [one for one in map(_dispatcher_of, values) if one is not None and one.overloads]
    for dispatcher in dispatchers:
        function = dispatcher.py_func
        if not is_analysts_code(function) or all(_is_librarys(name, one) for name, _, one in variables_of(function)):
            continue
        state = digest_of(function), len(dispatcher.overloads)
        versions = list(dispatcher.overloads.values()) if _passed.get(dispatcher) != state else []
        if any(all(_is_stale(dispatcher, one, options) for options in _choices(dispatcher, one)) for one in versions):
            raise BadInput(f"Numba has compiled `{function.__name__}` with other values than its variables have now, "
                           "and a pool's machines would use the new ones: define that function again, or run this job "
                           "here, with pool=False")
        _passed[dispatcher] = state
