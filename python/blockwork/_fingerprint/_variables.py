"""Refuses a plan whose callbacks count on one variable having two values.

    for depth in (0, 10):
        totals.append(job.merge(lambda tile: tile[depth].sum(), operator.add))

Callbacks run once the loop has ended, so both of these would give the total at depth 10.
"""

import builtins
import functools
import gc
import inspect
import itertools
import sys
import types
from typing import Any

import numpy as np

from .._plans._block import Merged
from ._code import imports_of, is_analysts, names_in_code, variables_of
from ._digest import is_gone
from .._errors import BadInput
from .._plans._grid import Grid


def _function_in(value: Any) -> Any:
    while isinstance(value, functools.partial) or inspect.ismethod(value):
        value = value.func if isinstance(value, functools.partial) else value.__func__
    return value if inspect.isfunction(value) else None


def _functions_from(callback: Any) -> list[Any]:
    """The callback, and the functions of its own module that it calls by name, and so on."""
    functions = list(filter(None, [_function_in(callback)]))
    for function in functions:  # which grows
        for _, _, value in variables_of(function):
            called = _function_in(value)
            if called and called.__globals__ is function.__globals__ and called not in functions:
                functions.append(called)
    return functions


def _as_list(objects: np.ndarray) -> list[Any]:
    """It may have a generator for each block, which is known only of a list."""
    return objects.ravel().tolist()


def referents(value: Any) -> list[Any]:
    """Of a library's code only the closures count, since its globals are caches and settings."""
    if inspect.isfunction(value):
        is_own = is_analysts(value.__globals__.get("__name__", ""))
        named = [one for _, holder, one in variables_of(value) if is_own or holder is not value.__globals__]
        named += [sys.modules[name] for name in (imports_of(value) if is_own else ()) if name in sys.modules]
        named = list(itertools.filterfalse(is_gone, named))
        names = names_in_code(value.__code__)
        modules = [vars(one) for one in named if inspect.ismodule(one) and is_analysts(one.__name__)]
        in_modules = [module[name] for module in modules for name in sorted(names & module.keys())]
        return [*named, *in_modules, value.__defaults__, value.__kwdefaults__, vars(value)]
    if isinstance(value, type):
        return [*vars(value).values(), *value.__bases__] if is_analysts(value.__module__) else []
    if isinstance(value, (np.ndarray, np.void)):
        if value.dtype.names:
            return [_as_list(np.asarray(value)[name]) for name in value.dtype.names if value.dtype[name].hasobject]
        return value.ravel().tolist() if value.dtype.kind == "O" else []
    if (xarray := sys.modules.get("xarray")) and isinstance(value, (xarray.DataArray, xarray.Dataset, xarray.Variable)):
        variables = [getattr(value, "variable", value)] if not isinstance(value, xarray.Dataset) else [
            *value.variables.values()]
        return [*(one._attrs for one in variables), getattr(value, "_attrs", None),
                *(_as_list(one._data) for one in variables
                  if isinstance(one._data, np.ndarray) and one.dtype.hasobject)]
    if (pandas := sys.modules.get("pandas")) and isinstance(value, (pandas.DataFrame, pandas.Series)):
        table = pandas.DataFrame(value)  # as lists, since a column may have a generator for each block
        return [table.iloc[:, i].tolist() for i, dtype in enumerate(table.dtypes) if dtype == object]
    # The generators in a graph of Dask are its data, and must not be touched.
    is_opaque = str(type(value).__module__).partition(".")[0] in ("blockwork", "dask", "logging", "pandas", "xarray")
    return [] if is_opaque or isinstance(value, (types.ModuleType, types.FrameType)) else gc.get_referents(value)


def _is_same(a: Any, b: Any) -> bool:
    return a is b or (type(a) is type(b) and isinstance(a, (int, float, str)) and a == b)


class Variables:
    """The value of each variable when a callback that names it was first declared."""

    def __init__(self, grid: Grid) -> None:
        self._grid = grid
        self._first: dict[tuple[str, int], tuple[Any, Any]] = {}  # the holder keeps its id taken
        self.callbacks: list[Any] = []

    def functions(self) -> list[Any]:
        return [function for callback in self.callbacks for function in _functions_from(callback)]

    def values(self) -> list[Any]:
        """All that the callbacks so far name or have bound, as it is now."""
        values: list[Any] = []
        for callback in self.callbacks:
            if isinstance(callback, functools.partial):
                values += [*callback.args, *callback.keywords.values()]
            for function in _functions_from(callback):
                values += [value for _, _, value in variables_of(function)]
                values += [*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()]
        return list(itertools.filterfalse(is_gone, values))

    def reachable(self) -> list[Any]:
        """Also what those hold, at any depth: in containers, attributes, methods and the analyst's own modules."""
        found = list(self.callbacks)
        seen = set(map(id, found))
        for value in found:  # which grows
            for one in referents(value):
                if type(one) not in (int, float, str, bytes) and id(one) not in seen:
                    seen.add(id(one))
                    if not is_gone(one):
                        found.append(one)
        return found

    def changed_merges(self) -> list[str]:
        """The variables that named one merge when a callback was declared, and now name another."""
        return [name for function in self.functions() for name, holder, value in variables_of(function)
                if isinstance(first := self._first.get((name, id(holder)), (None, None))[1], Merged)
                and isinstance(value, Merged) and value is not first]

    def check(self, *callbacks: Any) -> None:
        """Raises BadInput if a variable has changed since an earlier callback named it."""
        self.callbacks += callbacks
        for name, holder, value in [variable for callback in callbacks
                                    for function in _functions_from(callback)
                                    for variable in variables_of(function)]:
            # A variable may be set after the callback is declared. Until then it is unset, or is
            # left from the last time that a notebook's cell was run.
            if value is None or value is getattr(builtins, name, None) or (
                    isinstance(value, Merged) and value._grid is not self._grid):
                continue
            _, first = self._first.setdefault((name, id(holder)), (holder, value))
            if isinstance(first, Merged) and isinstance(value, Merged) and value is not first:
                raise BadInput(
                    f"`{name}` has changed since an earlier step that uses it was declared, but callbacks "
                    f"run later, and all would see its last merge: begin with `{name} = job.carry(job.merge(...))`, "
                    f"and then write `job.update({name}, job.merge(...))`; or use another name")
            if not _is_same(first, value):
                raise BadInput(
                    f"`{name}` has changed since an earlier step that uses it was declared, but "
                    "callbacks run later, and all would see its last value: give each its own, as "
                    f"in `lambda state, {name}={name}: ...`, or use another name")
