"""Finds what the tasks of a graph of Dask pass to the analyst's functions, and under which names.

Dask and xarray put wrappers around a function, fuse tasks into one, and keep an argument under a key of its own.
"""

import collections
import functools
import inspect
import itertools
import types
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np

from ._digest import _kinds
from ._orders import _is_own_function, _is_set, _parts


def is_layer(value: Any) -> bool:
    kind: Any = type(value)
    return bool(_kinds(kind) & {"dask.Blockwise", "dask.MaterializedLayer"})


def _name_of(function: Any) -> str:
    """Of a library's function. It is empty for anything else."""
    return function.__qualname__ if inspect.isfunction(function) and not _is_own_function(function) else ""


def _inner_call(function: Any, given: Sequence[Any], keywords: dict[str, Any]) -> Any:
    """The function, arguments and keywords of the call that a wrapper makes. None if it is no known wrapper."""
    if type(function) is functools.partial:
        return function.func, [*function.args, *given], function.keywords | keywords
    if type(function) is np.vectorize:
        return function.pyfunc, given, keywords
    if inspect.ismethod(function):
        return function.__func__, [function.__self__, *given], keywords
    if (name := _name_of(function)) == "_pass_extra_kwargs" and type(given[1]) in (list, tuple):
        return given[0], given[2 + len(given[1]):], keywords
    if name == "_inner_apply_along_axis" and {"func1d", "func1d_args", "func1d_kwargs"} <= keywords.keys():
        return keywords["func1d"], [None, *(keywords["func1d_args"] or ())], keywords["func1d_kwargs"] or {}
    if name and [type(one) for one in given[1:3]] in ([list, dict], [tuple, dict]):  # as in xarray's `map_blocks`
        return given[:3]
    if not name and _is_own_function(method := inspect.getattr_static(type(function), "__call__", None)):
        return method, [function, *given], keywords
    return None


class _CopyInNamespace(types.SimpleNamespace):
    """Dask copies a set in the older form of a task as it runs that, and the copy may have another order.
    A pool's machine makes its own copy, so that the two orders are compared."""

    __slots__ = ("_made_from",)

    def __init__(self, name: str, members: Any) -> None:
        super().__init__(**{name: type(members)(tuple(members))})
        self._made_from = lambda: (name, members)

    def __reduce__(self) -> tuple:
        return type(self), self._made_from()


class _Arguments:
    def __init__(self) -> None:
        self._copied: set[int] = set()  # the ids of the sets that Dask will copy
        self.found: dict[tuple[str, int], types.SimpleNamespace] = {}

    def value_of(self, task: Any, data: Mapping[Any, Any]) -> Any:
        """Notes the calls that it makes. Its value is None if only one of those could tell."""
        kind: Any = type(task)
        if kind is tuple and task and callable(task[0]):  # the older form of a task
            self._copied.update(id(one) for part in task[1:] for one in (part if type(part) is list else [part])
                                if _is_set(one))
            self._note_call(task[0], [self.value_of(one, data) for one in task[1:]], {})
        if not (kinds := _kinds(kind)) & {"dask.GraphNode", "dask.TaskRef"}:
            return task
        if "dask.DataNode" in kinds:
            return task.value
        if "dask.Task" not in kinds:
            return data.get(getattr(task, "target", task.key))
        given = [self.value_of(one, data) for one in task.args]
        if "dask.Dict" in kinds:
            return {key: one for key, one in zip(given[::2], given[1::2]) if type(key) in (int, str)}
        if "dask.NestedContainer" in kinds or _name_of(task.func) == "_identity_cast":
            return given
        if _name_of(task.func) == "_execute_subgraph" and len(given) >= 3 and type(given[0]) is dict:
            inner = collections.ChainMap(dict(zip(given[2], given[3:])), _data_in([given[0]]), data)  # type: ignore
            for one in given[0].values():
                self.value_of(one, inner)
        else:
            self._note_call(task.func, given, {name: self.value_of(one, data) for name, one in task.kwargs.items()})
        return None

    def _note_call(self, function: Any, given: Sequence[Any], keywords: dict[str, Any]) -> None:
        if _is_own_function(function):
            positional, _, others = inspect.getargs(code := function.__code__)
            names = itertools.chain(code.co_varnames[:code.co_argcount], itertools.repeat(""))
            for name, one in [*zip(names, given), *keywords.items()]:
                if (name, id(one)) not in self.found and (_is_set(one) or _parts(one)):
                    self.found[name, id(one)] = types.SimpleNamespace(**{name: one})
                    if id(one) in self._copied:
                        self.found[f"a copy in {name}", id(one)] = _CopyInNamespace(name, one)
                if others and name and name not in positional and (name, id(one)) in self.found:
                    self.found[f"{others} {name}", id(one)] = types.SimpleNamespace(**{others: {name: one}})
        elif call := _inner_call(function, given, keywords):
            self._note_call(*call)
        elif type(function).__name__ == "Compose" and hasattr(function, "first"):  # of toolz, as in a reduction
            for one in function.first, *function.funcs:
                self._note_call(one, given, keywords)
                given, keywords = [], {}
        else:
            for one in *given, *keywords.values():
                if type(one) in (functools.partial, np.vectorize, types.MethodType):
                    self._note_call(one, [], {})


def _data_in(graphs: Iterable[Mapping[Any, Any]]) -> dict[Any, Any]:
    """By their keys, the values that need no computing."""
    return {key: one.value if type(one).__name__ == "DataNode" else one for graph in graphs
            for key, one in graph.items() if type(one).__name__ == "DataNode" or _is_set(one) or type(one) is dict}


def arguments_in(layers: Iterable[Any]) -> list[Any]:
    """Further roots for `Orders`."""
    layers, arguments = list(layers), _Arguments()
    data = _data_in(layer for layer in layers if not hasattr(layer, "task"))
    for layer in layers:
        if hasattr(layer, "task"):  # It has one for all blocks, which refers to the operands by their numbers.
            operands = {f"__dask_blockwise__{number}": arguments.value_of(one, data)
                        for number, (one, _) in enumerate(layer.indices)}
            arguments.value_of(layer.task, collections.ChainMap(operands, data))
        else:
            for task in layer.values():
                arguments.value_of(task, data)
    return list(arguments.found.values())
