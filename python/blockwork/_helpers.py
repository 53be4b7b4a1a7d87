"""Follows a variable into the function to which it is passed, to see what that does with it."""

import dis
import inspect
from collections.abc import Iterator, Mapping
from types import CodeType, FunctionType
from typing import Any

from . import _code

_LOADS = "LOAD_GLOBAL", "LOAD_DEREF", "LOAD_FAST"


def _start(step: dis.Instruction) -> tuple[int, int]:
    return step.positions.lineno or 0, step.positions.col_offset or 0


def _callee(steps: list[dis.Instruction], call: int, variables: Mapping[str, Any]) -> tuple[Any, Mapping[str, Any]]:
    """The code and the variables of a function that is given by its name, or as a lambda."""
    line, column = _start(steps[call])  # a lambda stands in parentheses
    first = min(index for index in range(call + 1) if _start(steps[index]) in ((line, column), (line, column + 1)))
    for step, following in zip(steps[first:first + 3], steps[first + 1:]):
        if isinstance(step.argval, CodeType):
            return step.argval, variables
        if step.opname in _LOADS[:2] and _start(step) == _start(steps[call]):
            function = variables.get(step.argval)
            if type(function) is FunctionType and _start(following) != _start(step):
                return function.__code__, {name: value for name, _, value in _code.variables_of(function)}
            break
    return None, {}


def _parameter(code: CodeType, steps: list[dis.Instruction], load: int,
               variables: Mapping[str, Any]) -> tuple[CodeType, str, Mapping[str, Any]] | None:
    """If that step loads a whole argument of a call: the function, its name for it, and its variables."""
    later, keywords = 0, ()  # the values that lie on the stack above this one
    for index, step in enumerate(steps[load + 1:], load + 1):
        if step.opname == "KW_NAMES":
            keywords = code.co_consts[step.arg or 0]
        elif step.opname == "CALL" and later < (step.arg or 0):
            break
        elif step.opcode in dis.hasjrel or _start(step) <= _start(steps[load]):
            return None
        else:
            later += -(step.arg or 0) - 1 if step.opname == "CALL" else dis.stack_effect(step.opcode, step.arg)
            keywords = ()
    else:
        return None
    callee, its_variables = _callee(steps, index, variables)
    if callee is None or callee.co_flags & (inspect.CO_VARARGS | inspect.CO_VARKEYWORDS):
        return None
    names = [*callee.co_varnames[:(step.arg or 0) - len(keywords)], *keywords]
    return (callee, names[-1 - later], its_variables) if len(names) == step.arg else None


def _arguments(code: CodeType, name: str, variables: Mapping[str, Any]) -> Iterator[Any]:
    """For each use of a variable, in the order of `uses_in_code`."""
    steps = [step for step in dis.get_instructions(code) if step.opname not in ("EXTENDED_ARG", "PRECALL")]
    for index, step in enumerate(steps):
        if step.opname.startswith(_LOADS) and step.argval == name:
            yield _parameter(code, steps, index, variables)
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from _arguments(inner, name, variables)


def uses_of(name: str, code: CodeType, variables: Mapping[str, Any], depth: int = 4) -> list[str]:
    """As from `uses_in_code`, but with what a function does in place of each "" for passing the variable to it."""
    uses, arguments = _code.uses_in_code(code).get(name, [""]), list(_arguments(code, name, variables))
    if len(uses) != len(arguments) or any(  # from Python 3.13, one step may load two variables
            "FAST" in step.opname and type(step.argval) is tuple and name in step.argval
            for step in _code.instructions(code)):
        return [""]
    return [one for use, passed in zip(uses, arguments) for one in (
        uses_of(passed[1], passed[0], passed[2], depth - 1) if passed and not use and depth else [use])]
