"""Objects that hold a part of the engine cannot be pickled, so they remember how to be made again on a pool."""

import contextlib
import functools
import io
import itertools
import os
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple, TypeVar

Function = TypeVar("Function", bound=Callable[..., Any])


def _copied(value: Any) -> Any:
    """The script may use a list again before the job runs."""
    if type(value) in (list, tuple):
        return type(value)(map(_copied, value))
    return {key: _copied(one) for key, one in value.items()} if type(value) is dict else value


def _both(value: Any) -> tuple[Any, ...]:
    is_used_up = isinstance(value, Iterator) and not isinstance(value, io.IOBase)
    return itertools.tee(value) if is_used_up else (value, _copied(value))


class Call(NamedTuple):
    """The arguments of a call, and the directory to which its paths are relative."""

    arguments: tuple
    keywords: dict[str, Any]
    directory: str

    def make(self, function: Callable, *first: Any) -> Any:
        with contextlib.chdir(self.directory if os.path.isdir(self.directory) else "."):
            return function(*first, *self.arguments, **self.keywords)


def call_and_record(function: Callable, first: Any, arguments: tuple, keywords: dict[str, Any]) -> tuple[Any, Call]:
    """Returns what `function(first, *arguments, **keywords)` does, and the call without `first`."""
    pairs, named = list(map(_both, arguments)), {name: _both(one) for name, one in keywords.items()}
    returned = function(first, *(pair[0] for pair in pairs), **{name: pair[0] for name, pair in named.items()})
    try:
        directory = os.getcwd()
    except OSError:  # it has been deleted
        directory = ""
    return returned, Call(tuple(pair[1] for pair in pairs), {name: pair[1] for name, pair in named.items()}, directory)


def _construct(kind: type, initializer: Callable, call: Call) -> Any:
    made: Any = object.__new__(kind)
    call.make(initializer, made)
    return made


def remade(method: Function) -> Function:
    """For `__init__`, or a method that returns a new object. That gets a `_recipe`, as `__reduce__` would give."""
    @functools.wraps(method)
    def recording(self: Any, /, *arguments: Any, **keywords: Any) -> Any:
        made, call = call_and_record(method, self, arguments, keywords)
        if made is None:
            self._recipe = _construct, (type(self), recording, call)
        elif made is not self:
            made._recipe = call.make, (recording, self)
        return made

    return recording  # type: ignore[return-value]


class Step(NamedTuple):
    method: Callable  # of the job; or, if `scope` is set, of what the step with that number returned
    call: Call
    returned: Any = None
    scope: int | None = None


def _enter(scope: Any) -> None:
    scope.__enter__()


def _leave(scope: Any) -> None:
    scope.__exit__(None, None, None)


class History:
    """The calls by which a job was declared, without those that they have made themselves."""

    def __init__(self) -> None:
        self.steps: list[Step] = []
        self._is_in_call = False

    def call(self, public: Callable, method: Callable, job: Any, arguments: tuple, keywords: dict[str, Any]) -> Any:
        if self._is_in_call:
            return method(job, *arguments, **keywords)
        self._is_in_call = True
        try:
            returned, call = call_and_record(method, job, arguments, keywords)
        finally:
            self._is_in_call = False
        is_scope = isinstance(returned, contextlib.ContextDecorator)
        self.steps.append(Step(public, call, None if is_scope else returned))
        return self._noting_ends(returned, len(self.steps) - 1) if is_scope else returned

    def arguments_of_type(self, kind: type) -> list[Any]:
        return [one for step in self.steps for one in (*step.call.arguments, *step.call.keywords.values())
                if isinstance(one, kind)]

    @contextlib.contextmanager
    def _noting_ends(self, scope: Any, number: int) -> Iterator[None]:
        with scope:
            self.steps.append(Step(_enter, Call((), {}, ""), scope=number))
            yield
        self.steps.append(Step(_leave, Call((), {}, ""), scope=number))


def in_history(method: Callable) -> Callable:
    @functools.wraps(method)
    def recording(job: Any, /, *arguments: Any, **keywords: Any) -> Any:
        return job._history.call(recording, method, job, arguments, keywords)

    return recording
