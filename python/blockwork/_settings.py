"""The settings that the analyst's code puts into installed packages.

A package's globals are mostly caches and facts about the machine, and Python does not record who has assigned to
one. But the analyst's source shows it: `physics.GAIN = 2`, `physics.TABLE.update(u=2)`, or `physics.set_gain(2)`.
"""

import ast
import functools
import inspect
import os
import re
import sys
import textwrap
from collections.abc import Container, Iterator
from types import FunctionType
from typing import Any

import numpy as np

from . import _code
from ._digest import Lookup, digest_of

_CHANGING_METHODS = {"append", "clear", "extend", "insert", "pop", "remove", "setdefault", "update"}
# Whole words, so not Z_SCORES, or the TEMP_DIR of the temperatures.
_ABOUT_THE_MACHINE = re.compile(r"(?<![a-z])((n|num|max)?(threads?|cpus?|cores|workers)|verbos[a-z]*|cache[ds]?(dir)?|"
                                r"tmp_?dir|tempdir|scratch(dir)?)(?![a-z])", re.I)
_MAX_DEPTH_OF_CALLS = 3  # through which an argument is followed
_ABSENT = object()


def _dotted(node: ast.AST) -> str:
    """Gives "a.b" for `a.b` and for `a.b[i].c`. Empty unless it begins with a name."""
    names: list[str] = []
    while isinstance(node, (ast.Attribute, ast.Subscript)):
        names, node = [node.attr, *names] if isinstance(node, ast.Attribute) else [], node.value
    return ".".join([node.id, *names]) if isinstance(node, ast.Name) else ""


def _changed_by(node: ast.AST) -> Iterator[str]:
    """The variables and attributes to which a statement or a call gives a value."""
    if isinstance(node, (ast.Assign, ast.AugAssign, ast.AnnAssign)):
        for target in node.targets if isinstance(node, ast.Assign) else [node.target]:
            for one in getattr(target, "elts", [target]):
                yield _dotted(one)
    elif isinstance(node, ast.Call) and isinstance(node.func, ast.Attribute) and node.func.attr in _CHANGING_METHODS:
        yield _dotted(node.func.value)
    elif isinstance(node, ast.Call) and _dotted(node.func) == "setattr" and len(node.args) == 3:
        if isinstance(name := node.args[1], ast.Constant):
            yield f"{_dotted(node.args[0])}.{name.value}"


@functools.cache
def _changed_and_called_in(file: str) -> tuple[set[str], set[str]]:
    """The full names of what a module changes in those that it imports, and of what it calls for the effect alone."""
    with open(file, "rb") as source:
        nodes = _code.parse(source.read())
    imported: dict[str, str] = {}
    for node in nodes:
        if isinstance(node, ast.Import):
            imported |= {one.asname or one.name.partition(".")[0]: one.name if one.asname else
                         one.name.partition(".")[0] for one in node.names}
        elif isinstance(node, ast.ImportFrom) and not node.level:
            imported |= {one.asname or one.name: f"{node.module}.{one.name}" for one in node.names}

    def in_full(names: Iterator[str]) -> set[str]:
        return {imported[first] + dot + rest for first, dot, rest in (name.partition(".") for name in names)
                if first in imported}

    return (in_full(name for node in nodes for name in _changed_by(node)),
            in_full(_dotted(node.value.func) for node in nodes if isinstance(node, ast.Expr)
                    and isinstance(node.value, ast.Call) and (node.value.args or node.value.keywords)))


def _uses(names: set[str], node: ast.AST) -> bool:
    """Whether the value of an assignment or a loop, or an argument of a call, is made from one of them."""
    given = [*node.args, *node.keywords] if isinstance(node, ast.Call) else [
        getattr(node, part, None) for part in ("value", "iter", "context_expr")]
    return any(isinstance(part, ast.Name) and part.id in names
               for one in given if isinstance(one, ast.AST) for part in ast.walk(one))


def _made_from_arguments(function: FunctionType, nodes: list[ast.AST]) -> set[str]:
    """Its parameters, and the local variables that get their values from those, as opposed to a clock."""
    code = function.__code__
    own, (positional, *starred) = {*code.co_varnames, *code.co_cellvars}, inspect.getargs(code)
    given: set[str] = set()
    more = {*positional, *filter(None, starred)}
    while not more <= given:
        given |= more
        users = [node for node in nodes if _uses(given, node)]
        more = {name.partition(".")[0] for node in users for name in _changed_by(node)} | {
            one.id for node in users for one in ast.walk(node)
            if isinstance(one, ast.Name) and isinstance(one.ctx, ast.Store)}
        more &= own
    return given


@functools.cache
def _set_by(function: FunctionType, depth: int = _MAX_DEPTH_OF_CALLS) -> set[str]:
    """The globals into which a function puts what it is given, also by calling others for their effect alone."""
    function = inspect.unwrap(function)  # whose source is what `inspect` finds
    if type(function) is not FunctionType:
        return set()
    try:
        nodes = _code.parse(textwrap.dedent(inspect.getsource(function)))
    except OSError:
        return set()
    own, given = {*function.__code__.co_varnames, *function.__code__.co_cellvars}, _made_from_arguments(function, nodes)
    module, found = function.__globals__.get("__name__"), set()
    for node in nodes:
        if not isinstance(node, ast.AugAssign) and _uses(given, node):
            found |= {f"{module}.{name}" for name in _changed_by(node) if name.partition(".")[0] not in own}
        if depth and isinstance(node, ast.Expr) and isinstance(node.value, ast.Call) and _uses(given, node.value):
            if type(called := _value_of(f"{module}.{_dotted(node.value.func)}")) is FunctionType:
                found |= _set_by(called, depth - 1)
    return found


def _value_of(name: str) -> Any:
    """Without running any of the package's code."""
    parts = name.split(".")
    if parts[0] not in sys.modules or _code.is_analysts(parts[0]) or not _code.version_of(parts[0]):
        return _ABSENT
    value: Any = sys.modules[parts[0]]
    for count, part in enumerate(parts[1:], 2):
        value = inspect.getattr_static(value, part, sys.modules.get(".".join(parts[:count]), _ABSENT))
    return value


def _is_plain(value: Any, depth: int = 4) -> bool:
    if type(value) in (dict, list, tuple) and depth > 0:
        members = [*value, *value.values()] if type(value) is dict else value
        return all(_is_plain(one, depth - 1) for one in members)
    if type(value) is np.ndarray or issubclass(type(value), np.generic):
        return not value.dtype.hasobject
    return value is None or type(value) in (bool, int, float, complex, str)


def digests(left_out: Container[str]) -> dict[str, str]:
    """By their full names, for those that are numbers, texts, arrays, or plain tables of them."""
    names: set[str] = set()
    for module, file in _code.loaded_files().items():
        if file.endswith(".py") and _code.is_analysts(module) and os.access(file, os.R_OK):
            changed, called = _changed_and_called_in(file)
            setters = [one for one in map(_value_of, called) if type(one) is FunctionType]
            names = names.union(changed, *map(_set_by, setters))
    values = {name: _value_of(name) for name in sorted(names) if not _ABOUT_THE_MACHINE.search(name.partition(".")[2])
              and name not in left_out and name.rpartition(".")[2] not in left_out}
    return {name: digest_of(Lookup(value) if type(value) is dict else value)
            for name, value in values.items() if _is_plain(value)}
