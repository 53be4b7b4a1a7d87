"""Tells which writable memory maps are input. NumPy's `memmap` opens a file for writing unless it is told otherwise.

A write to a map cannot be seen, so this goes by the callbacks' code. A map that they hand on may be their output.
"""

import inspect
import itertools
import re
from collections.abc import Sequence
from types import CodeType
from typing import Any

import numpy as np

from . import _code
from ._digest import place_to_write
from ._variables import referents

# Unlike a bare index, which gives a view, these give nothing through which the map could be written.
_HARMLESS = re.compile(r"len$|\.(dtype|ndim|shape|size)\b|(\[\] )*\.(copy|item|max|mean|min|std|sum|tolist|var)\b")


def _only_reads(code: CodeType, name: str) -> bool:
    steps = [step for step in _code.instructions(code) if step.opname != "EXTENDED_ARG"]
    by_block = sum(before.opname in ("LOAD_METHOD", "LOAD_ATTR") and before.argval == "read"
                   and step.opname in ("LOAD_GLOBAL", "LOAD_DEREF") and step.argval == name
                   for before, step in itertools.pairwise(steps))
    others = [use for use in _code.uses_in_code(code).get(name, [""]) if not _HARMLESS.match(use)]
    return others == [""] * by_block


def only_read(reachable: Sequence[Any], named_later: Sequence[Any]) -> set[str]:
    """The files of those that a callback after `load` reads, and that no callback can write through a map."""
    paths = {id(one): path for one in reachable if isinstance(one, np.ndarray) and (path := place_to_write(one))}
    found = {paths[id(one)] for one in named_later if id(one) in paths}
    for holder in reachable if found else ():
        held = [id(one) for one in referents(holder) if id(one) in paths]
        for name, _, value in _code.variables_of(holder) if held and inspect.isfunction(holder) else ():
            if id(value) in held and _only_reads(holder.__code__, name):
                held.remove(id(value))
        found.difference_update(map(paths.get, held))
    return found
