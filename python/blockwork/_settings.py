"""The settings that the analyst's code puts into installed packages.

A package's globals are mostly caches and facts about the machine, and Python does not record who has assigned to
one. But the analyst's source shows it: `physics.GAIN = 2`, `physics.TABLE.update(u=2)`, or `physics.set_gain(2)`.
A method, or a call whose result is used, is more often no setter. It must be named like one, and what it keeps counts
only if code that the callbacks may reach names that.
"""

import ast
import functools
import inspect
import os
import re
import sys
import textwrap
from collections.abc import Container, Iterable, Iterator
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any

import numpy as np

from . import _code
from ._digest import Lookup, digest_of

_CHANGING_METHODS = {"append", "clear", "extend", "insert", "pop", "remove", "setdefault", "update"}
# Whole words, so not Z_SCORES, or the TEMP_DIR of the temperatures.
_ABOUT_THE_MACHINE = re.compile(r"(?<![a-z])((n|num|max)?(threads?|cpus?|cores|workers)|verbos[a-z]*|cache[ds]?(dir)?|"
                                r"tmp_?dir|tempdir|scratch(dir)?)(?![a-z])", re.I)
_SETTER = re.compile(r"(set|setup|config|configure|init|initiali[sz]e|use|update|load|select)(?![a-z])")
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
def _changed_and_called_in(file: str) -> tuple[set[str], set[str], set[str]]:
    """The full names of what a module changes in those that it imports, of what it calls for the effect alone, and of
    all that it calls which is named like a setter."""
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

    calls = in_full(_dotted(node.func) for node in nodes if isinstance(node, ast.Call) and (node.args or node.keywords))
    return (in_full(name for node in nodes for name in _changed_by(node)),
            in_full(_dotted(node.value.func) for node in nodes if isinstance(node, ast.Expr)
                    and isinstance(node.value, ast.Call) and (node.value.args or node.value.keywords)),
            {name for name in calls if _SETTER.match(name.rpartition(".")[2])})


def _uses(names: set[str], node: ast.AST) -> bool:
    """Whether the value of an assignment or a loop, or an argument of a call, is made from one of them."""
    given = [*node.args, *node.keywords] if isinstance(node, ast.Call) else [
        getattr(node, part, None) for part in ("value", "iter", "context_expr")]
    return any(isinstance(part, ast.Name) and part.id in names
               for one in given if isinstance(one, ast.AST) for part in ast.walk(one))


def _made_from_arguments(function: FunctionType, nodes: list[ast.AST], is_method: bool) -> set[str]:
    """Its parameters, and the local variables that get their values from those, as opposed to a clock."""
    code = function.__code__
    own, (positional, *starred) = {*code.co_varnames, *code.co_cellvars}, inspect.getargs(code)
    own -= {*positional[:is_method]}
    given: set[str] = set()
    more = {*positional[is_method:], *filter(None, starred)}
    while not more <= given:
        given |= more
        users = [node for node in nodes if _uses(given, node)]
        more = {name.partition(".")[0] for node in users for name in _changed_by(node)} | {
            one.id for node in users for one in ast.walk(node)
            if isinstance(one, ast.Name) and isinstance(one.ctx, ast.Store)}
        more &= own
    return given


@functools.cache
def _set_by(function: FunctionType, depth: int = _MAX_DEPTH_OF_CALLS, owner: str = "") -> set[str]:
    """The globals into which a function puts what it is given, also by calling others for their effect alone.
    For a method, `owner` is the full name of its object or class, whose attributes count too."""
    function = inspect.unwrap(function)  # whose source is what `inspect` finds
    if type(function) is not FunctionType:
        return set()
    try:
        nodes = _code.parse(textwrap.dedent(inspect.getsource(function)))
    except OSError:
        return set()
    code, module, found = function.__code__, function.__globals__.get("__name__"), set()
    own, given = {*code.co_varnames, *code.co_cellvars}, _made_from_arguments(function, nodes, bool(owner))
    selves = code.co_varnames[:bool(owner and code.co_argcount)]

    def in_full(name: str) -> str:
        first, dot, rest = name.partition(".")
        return owner + dot + rest if first in selves else "" if first in own else f"{module}.{name}"

    for node in nodes:
        if not isinstance(node, ast.AugAssign) and _uses(given, node):
            found |= set(filter(None, map(in_full, _changed_by(node))))
        if depth and isinstance(node, ast.Expr) and isinstance(node.value, ast.Call) and _uses(given, node.value):
            if owner:
                found |= _set_by_call_of(in_full(_dotted(node.value.func)), depth - 1)
            elif type(called := _value_of(f"{module}.{_dotted(node.value.func)}")) is FunctionType:
                found |= _set_by(called, depth - 1)
    return found


def _set_by_call_of(name: str, depth: int = _MAX_DEPTH_OF_CALLS) -> set[str]:
    """For a function, or a method of an object or a class that a package holds."""
    called, owner = _value_of(name), name.rpartition(".")[0]
    is_method = type(called) is classmethod or (
        type(called) is FunctionType and not issubclass(type(_value_of(owner)), (ModuleType, type)))
    if type(called) in (classmethod, staticmethod):
        called = called.__func__
    if type(called) is not FunctionType or str(called.__module__).partition(".")[0] in _code.PACKAGES_OF_MEANS:
        return set()  # such as a logger's `setLevel`
    return _set_by(called, depth, owner if is_method else "")


def _words_in(code: CodeType) -> set[str]:
    """The globals and attributes that it names, and the texts that it might give to `getattr`."""
    return {*code.co_names, *(one for one in code.co_consts if type(one) is str)}.union(
        *(_words_in(one) for one in code.co_consts if type(one) is CodeType))


def _functions_in(member: Any) -> list[FunctionType]:
    """A function, and what it wraps or stands for, without running any of the package's code."""
    if type(member) in (classmethod, staticmethod, MethodType):
        member = member.__func__
    elif type(member) is property:
        member = member.fget
    found: list[FunctionType] = []
    while type(member) is FunctionType and member not in found:
        found.append(member)
        member = vars(member).get("__wrapped__")
    return found


def _words_reached(package: str, reachable: Iterable[Any]) -> set[str]:
    """Those of the callbacks' functions, and of all that has such a name in the package, and so on."""
    by_name: dict[str, list[FunctionType]] = {}
    for module in [one for name, one in sys.modules.copy().items() if name.partition(".")[0] == package]:
        for name, member in list(getattr(module, "__dict__", {}).items()):
            by_name.setdefault(name, []).extend(_functions_in(member))
            for inner, method in vars(member).items() if issubclass(type(member), type) else ():
                if inner not in ("__init__", "__setitem__", "__setattr__"):  # which name what they set
                    by_name.setdefault("__" if inner.startswith("__") else inner, []).extend(_functions_in(method))
    functions = [function for one in reachable for function in _functions_in(one)]
    words: set[str] = set()
    for function in functions:  # which grows
        new = _words_in(function.__code__) - words
        if function.__globals__.get("__name__", "").partition(".")[0] == package:
            new |= {"__"} - words  # an operator names no method
        words |= new
        functions += [one for word in new for one in by_name.get(word, ())]
    return words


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


def _describes_machine(table: Any) -> bool:
    """As Zarr's options do, among which is its number of threads."""
    return type(table) is dict and any(
        _ABOUT_THE_MACHINE.search(str(key)) or _describes_machine(value) for key, value in table.items())


def digests(left_out: Container[str], reachable: list[Any]) -> dict[str, str]:
    """By their full names, for those that are numbers, texts, arrays, or plain tables of them. `reachable` is all
    that the callbacks name or hold."""
    names: set[str] = set()
    if_used: set[str] = set()
    for module, file in _code.loaded_files().items():
        if file.endswith(".py") and _code.is_analysts(module) and os.access(file, os.R_OK):
            changed, called, likely_setters = _changed_and_called_in(file)
            setters = [one for one in map(_value_of, called) if type(one) is FunctionType]
            names = names.union(changed, *map(_set_by, setters))
            if_used = if_used.union(*map(_set_by_call_of, likely_setters | {f"{one}.__setitem__" for one in changed}))
    words = functools.cache(lambda package: _words_reached(package, reachable))
    names |= {name for name in if_used - names if _is_plain(value := _value_of(name))
              and not _describes_machine(value) and name.rpartition(".")[2] in words(name.partition(".")[0])}
    values = {name: _value_of(name) for name in sorted(names) if not _ABOUT_THE_MACHINE.search(name.partition(".")[2])
              and name not in left_out and name.rpartition(".")[2] not in left_out}
    return {name: digest_of(Lookup(value) if type(value) is dict else value)
            for name, value in values.items() if _is_plain(value)}
