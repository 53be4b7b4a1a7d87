"""Where a script stands as it launches a job: on which lines, and in which turn of each loop around them.

Two jobs may have one fingerprint although their callbacks read different files. A resume that skips the first must not
take the second for it. See journal/call-sites.md.
"""

import ast
import collections
import contextlib
import dataclasses
import datetime
import functools
import inspect
import itertools
import linecache
import os
import re
from collections.abc import Callable, Container, Iterator
from pathlib import Path
from types import FrameType, FunctionType
from typing import Any, TypeGuard

import numpy as np

from .._errors import BadInput
from ._circumstances import is_temporary
from ._code import is_analysts
from ._digest import _is_start_time, _kinds, digest_of

Rule = Callable[[Any, FrameType], Any]  # what counts of a variable's value, or None
Loop = tuple[int, int, dict[str, Rule]]  # its first and last line, and its variables
Call = tuple[int, int, str]  # its first and last line, and the name that it calls

_NAMES = (int, str, os.PathLike, datetime.date, np.integer, np.datetime64)  # the types of what may name a member
_launched: list[None] = []  # has an item for each call site so far


def _names_in(node: ast.AST) -> list[str]:
    return [one.id for one in ast.walk(node) if isinstance(one, ast.Name)]


def _is_call_of(node: ast.AST, name: str) -> TypeGuard[ast.Call]:
    return isinstance(node, ast.Call) and _names_in(node.func) == [name]


def _whole(value: Any, frame: FrameType) -> Any:
    return [value]


def _unless_time(value: Any, frame: FrameType) -> Any:
    if type(value) is int:
        return _countdown_or_members(value, frame)
    return None if isinstance(value, (float, datetime.datetime, datetime.timedelta)) else [value]


def _count_or_members(value: Any, frame: FrameType) -> Any:
    """What is left to do does not say which member has just been taken, so it counts as a countdown does."""
    if type(value) in (list, collections.deque, dict, set):
        return [value if type(value) is set else list(value), len(_launched)]
    return value if type(value) is int else None


def _countdown_or_members(value: Any, frame: FrameType) -> Any:
    """A countdown is lower by one whether the script skips its first job or its last, so it must match no other job."""
    return [value, len(_launched)] if type(value) is int else _count_or_members(value, frame)


def _members_and_taken(variable: str, function: str, value: Any, frame: FrameType) -> Any:
    """The member that was taken is in that variable, or else it is the first argument of that function."""
    taken = _variable(frame, variable)
    for called in _frames_of_analyst():
        if called.f_back is frame and called.f_code.co_name == function and called.f_code.co_argcount:
            taken = _variable(called, called.f_code.co_varnames[0])
    if type(value) in (list, collections.deque) and issubclass(type(taken), (*_NAMES, float)):
        return [list(value), [taken]]
    return _count_or_members(value, frame)


def _without_start_times(item: Any) -> Any:
    def is_start(one: Any) -> bool:
        is_of_pandas = type(one).__name__ == "Timestamp" and issubclass(type(one), datetime.datetime)
        return _is_start_time(one.to_pydatetime(warn=False) if is_of_pandas else one)

    return {key: one for key, one in item.items() if not is_start(one)} if type(item) is dict else item


def _item(index: str, values: Any, frame: FrameType) -> Any:
    kind: Any = type(values)
    if type(at := _variable(frame, index)) is not int or at < 0:
        return None
    if "pandas.DataFrame" in _kinds(kind):
        return [list(_without_start_times(dict(enumerate(row))).values())
                for row in values.iloc[at:at + 1].to_numpy().tolist()]
    is_list = kind in (list, tuple, range, str, dict, collections.deque) or (
        _kinds(kind) & {"numpy.ndarray", "pandas.Index", "pandas.Series"} and values.ndim == 1)
    return list(map(_without_start_times, itertools.islice(values, at, at + 1))) if is_list else None


def _variables_of_for(loop: ast.For | ast.comprehension) -> dict[str, Rule]:
    """A count begins anew if the script lists only what is left to do. So that of `enumerate` is left out, and that of
    `range(len(left))` comes with its item."""
    target = loop.target
    if _is_call_of(loop.iter, "enumerate") and isinstance(target, ast.Tuple):
        target = target.elts[-1]
    variables: dict[str, Rule] = {}
    if _is_call_of(loop.iter, "range") and isinstance(target, ast.Name):
        variables = dict.fromkeys(_names_in(loop.iter), functools.partial(_item, target.id))
    variables.update(dict.fromkeys(_names_in(target), _whole))
    return variables


def _variables_of_while(loop: ast.While) -> dict[str, Rule]:
    """Its condition may also name a deadline."""
    if re.fullmatch(r"(time\.)?(time|monotonic)\(\) <=? \w+", ast.unparse(loop.test)):
        return dict.fromkeys(_names_in(loop.test), lambda value, frame: None)
    counts_down = isinstance(loop.test, ast.Name) or re.fullmatch(r"\w+ (>|>=|!=) [01]", ast.unparse(loop.test))
    variables: dict[str, Rule] = dict.fromkeys(_names_in(loop.test),
                                               _countdown_or_members if counts_down else _count_or_members)
    lowered = re.findall(r"\b(\w+) (?:-=|= \1 -) ", ast.unparse(loop))
    variables.update(dict.fromkeys(variables.keys() & lowered, _countdown_or_members))
    taking = re.match(r"(?:(\w+) = |(\w+)\()(\w+)\.pop(?:left)?\(0?\)(?:$|[,)])", ast.unparse(loop.body[0]))
    if taking and taking[3] in variables and not any(
            isinstance(one, ast.Name) and isinstance(one.ctx, ast.Store) and one.id == taking[1]
            for later in loop.body[1:] for one in ast.walk(later)):
        variables[taking[3]] = functools.partial(_members_and_taken, taking[1] or "", taking[2] or "")
    variables.update({one.target.id: _unless_time for one in ast.walk(loop.test) if isinstance(one, ast.NamedExpr)})
    return variables


@functools.lru_cache(maxsize=64)
def _parsed(source: str) -> tuple[list[Loop], list[Call]]:
    loops: list[Loop] = []
    calls: list[Call] = []
    with contextlib.suppress(SyntaxError, ValueError):  # The file has been edited since it was loaded.
        for node in ast.walk(ast.parse(source)):
            if isinstance(node, ast.While):
                loops.append((node.lineno, node.end_lineno or 0, _variables_of_while(node)))
            elif isinstance(node, ast.For):
                loops.append((node.body[0].lineno, node.end_lineno or 0, _variables_of_for(node)))
            elif isinstance(node, (ast.ListComp, ast.SetComp, ast.DictComp, ast.GeneratorExp)):
                loops += [(node.lineno, node.end_lineno or 0, _variables_of_for(one)) for one in node.generators]
            elif isinstance(node, ast.Call):
                name = getattr(node.func, "id", getattr(node.func, "attr", ""))
                calls.append((node.lineno, node.end_lineno or 0, name))
    return loops, calls


def _around(frame: FrameType) -> tuple[list[Loop], list[str]]:
    """The loops around its present line, and the names that the line calls."""
    loops, calls = _parsed("".join(linecache.getlines(frame.f_code.co_filename)))
    line = frame.f_lineno or 0
    return ([loop for loop in loops if loop[0] <= line <= loop[1]],
            [name for first, last, name in calls if first <= line <= last])


def _frames_of_analyst() -> Iterator[FrameType]:
    frame = inspect.currentframe()
    while frame is not None:
        if "__file__" in frame.f_globals and is_analysts(str(frame.f_globals.get("__name__"))):
            yield frame
        frame = frame.f_back


def _variable(frame: FrameType, name: str) -> Any:
    return frame.f_locals.get(name, frame.f_globals.get(name))


def _loop_variables(frame: FrameType) -> Iterator[tuple[str, Any]]:
    for _, _, variables in _around(frame)[0]:
        for name, what_counts in variables.items():
            if (value := what_counts(_variable(frame, name), frame)) is not None:
                yield name, value


def _is_called_by_name(frame: FrameType, caller: FrameType) -> bool:
    """As opposed to by `map` or an executor, whose loop is not in the script."""
    if frame.f_code.co_name == "__init__" or (
            frame.f_back is caller and not {"map", "starmap"}.intersection(caller.f_code.co_names)):
        return True
    names = _around(caller)[1]
    return frame.f_code.co_name in names or any(
        type(called := _variable(caller, name)) is FunctionType and called.__code__ is frame.f_code for name in names)


def _arguments(frame: FrameType, caller: FrameType | None) -> Iterator[tuple[str, Any]]:
    """They stand for the variables of a loop that has none. Lists and objects are left out, since they may hold the
    results so far."""
    if caller and _is_called_by_name(frame, caller) and all(variables for _, _, variables in _around(caller)[0]):
        return
    given = inspect.getargvalues(frame)
    for name in filter(None, [*given.args, given.varargs]):
        if name != "self" and (found := _names_among(given.locals.get(name))):
            yield name, found


def _names_among(value: Any) -> list[Any]:
    """A float counts only by itself, since a dict may also hold how long each step has taken."""
    if issubclass(kind := type(value), (float, np.floating)):
        return [] if _is_start_time(value) else [value]
    if dataclasses.is_dataclass(kind):
        value = tuple(getattr(value, field.name, None) for field in dataclasses.fields(kind))
    members = value.values() if issubclass(kind, dict) else value if issubclass(type(value), tuple) else [value]
    return [one for one in members if issubclass(type(one), _NAMES) and not _is_start_time(one)]


def _described(value: Any, depth: int = 4) -> str:
    """The depth is limited, since a list may hold itself."""
    if type(value) in (list, tuple) and depth > 0:
        return digest_of([_described(one, depth - 1) for one in value])
    if isinstance(value, (str, os.PathLike)) and os.sep in str(value) and is_temporary(Path(str(value))):
        return "" if is_temporary(Path(name := os.path.basename(str(value)))) else digest_of(name)
    with contextlib.suppress(BadInput):  # The job does not use it, or it would have been refused by now.
        return digest_of(value)
    return ""


def call_site(left_out: Container[str], with_arguments: bool) -> tuple[list[int], dict[str, str]]:
    """The lines, and a digest of each loop's variables, by the words for them."""
    frames = list(_frames_of_analyst())
    found = [("the loop's variable", *one) for frame in frames for one in _loop_variables(frame)]
    if with_arguments:
        found += [("the argument", *one) for pair in zip(frames, [*frames[1:], None]) for one in _arguments(*pair)]
    turns: dict[str, str] = {}
    for kind, name, value in found:
        if name not in left_out:
            words = f"{kind} `{name}`"
            turns[words] = turns.get(words, "") + _described(value)
    _launched.append(None)
    return [frame.f_lineno for frame in frames], turns
