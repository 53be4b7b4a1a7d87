"""Where a script stands as it launches a job: on which lines, and in which turn of each loop around them.

Two jobs may have one fingerprint although their callbacks read different files. A resume that skips the first must not
take the second for it. See journal/call-sites.md.
"""

import ast
import contextlib
import functools
import inspect
import linecache
import os
from collections.abc import Container, Iterator
from pathlib import Path
from types import FrameType
from typing import Any

from .._errors import BadInput
from ._circumstances import is_temporary
from ._code import is_analysts
from ._digest import digest_of

Loop = tuple[int, int, list[str], bool]  # its first and last line, its variables, and whether it is a `while`


def _names_in(node: ast.AST) -> list[str]:
    return [one.id for one in ast.walk(node) if isinstance(one, ast.Name)]


def _targets(loop: ast.For | ast.comprehension) -> list[str]:
    """Without the count of `enumerate`, which begins anew if the script lists only what is left to do."""
    is_counted = isinstance(loop.iter, ast.Call) and _names_in(loop.iter.func) == ["enumerate"]
    return _names_in(loop.target.elts[-1] if is_counted and isinstance(loop.target, ast.Tuple) else loop.target)


@functools.lru_cache(maxsize=64)
def _loops_in(source: str) -> list[Loop]:
    loops: list[Loop] = []
    with contextlib.suppress(SyntaxError, ValueError):  # The file has been edited since it was loaded.
        for node in ast.walk(ast.parse(source)):
            if isinstance(node, ast.While):
                loops.append((node.lineno, node.end_lineno or 0, _names_in(node.test), True))
            elif isinstance(node, ast.For):
                loops.append((node.body[0].lineno, node.end_lineno or 0, _targets(node), False))
            elif isinstance(node, (ast.ListComp, ast.SetComp, ast.DictComp, ast.GeneratorExp)):
                loops += [(node.lineno, node.end_lineno or 0, _targets(one), False) for one in node.generators]
    return loops


def _frames_of_analyst() -> Iterator[FrameType]:
    frame = inspect.currentframe()
    while frame is not None:
        if "__file__" in frame.f_globals and is_analysts(str(frame.f_globals.get("__name__"))):
            yield frame
        frame = frame.f_back


def _loop_variables(frame: FrameType) -> Iterator[tuple[str, Any]]:
    """Of a `while`, only counts and lists. Its condition may also name a deadline."""
    for first, last, names, is_while in _loops_in("".join(linecache.getlines(frame.f_code.co_filename))):
        for name in names if first <= (frame.f_lineno or 0) <= last else ():
            value = frame.f_locals.get(name, frame.f_globals.get(name))
            if not is_while or type(value) in (int, list):
                yield name, value


def _described(value: Any) -> str:
    if type(value) in (list, tuple):
        return digest_of(list(map(_described, value)))
    if isinstance(value, (str, os.PathLike)) and os.sep in str(value) and is_temporary(Path(str(value))):
        return "" if is_temporary(Path(name := os.path.basename(str(value)))) else digest_of(name)
    with contextlib.suppress(BadInput):  # The job does not use it, or it would have been refused by now.
        return digest_of(value)
    return ""


def call_site(left_out: Container[str]) -> tuple[list[int], dict[str, str]]:
    """The lines, and a digest of each loop's variables, by the words for them."""
    frames = list(_frames_of_analyst())
    turns: dict[str, str] = {}
    for name, value in (variable for frame in frames for variable in _loop_variables(frame)):
        if name not in left_out:
            words = f"the loop's variable `{name}`"
            turns[words] = turns.get(words, "") + _described(value)
    return [frame.f_lineno for frame in frames], turns
