"""A whole `Job` on a pool. Each machine declares its steps again, and one sends back all that `Result.get` can give."""

import functools
import pickle
from collections.abc import Callable
from typing import Any

from .._plans._block import Answer, Merged
from .._plans._result import Result
from .._writing._outputs import Table
from . import _pool
from ._freezing import frozen
from ._recipes import Step


class _SentResult(Result):
    def __init__(self, attributes: dict[str, Any], values: list[tuple[Any, bytes]]) -> None:
        vars(self).update(attributes)
        self._values = values

    def get(self, merged: Any) -> Any:
        for handle, value in self._values:
            if handle is merged:
                answer, error = pickle.loads(value)
                if error is not None:
                    raise error
                return answer
        raise LookupError("that value is another job's; read it from that job's result")


def _handles_in(returned: Any) -> list[Any]:
    if type(returned) in (list, tuple, dict):
        parts = returned.values() if type(returned) is dict else returned
        return [handle for one in parts for handle in _handles_in(one)]
    return [returned] if isinstance(returned, (Answer, Merged)) else []


def _declare_again(job: Any, steps: list[Step]) -> None:
    """A callback may name a merge that is declared after it, so the handles exist before their steps do."""
    returned: list[Any] = []
    for step in steps:
        returned.append(step.call.make(step.method, job if step.scope is None else returned[step.scope]))
        for thawed, new in zip(_handles_in(step.returned), _handles_in(returned[-1]), strict=True):
            vars(thawed).update(vars(new))


def _frozen_value(result: Result, handle: Any) -> bytes:
    """An error, as of a merge that never ran, is raised only if the client asks for that value."""
    try:
        return frozen((result.get(handle), None))
    except Exception as error:
        return frozen((None, error))


def _run_on_machine(job: Any, template: Any, steps: list[Step], finish: Any, options: dict[str, Any],
                    check: Callable[[Any], None]) -> tuple:
    job.grid._dimensions.template = template
    _declare_again(job, steps)
    check((job._calls, job._identity))
    result = job.run(finish, **options)
    return ({name: one for name, one in vars(result).items() if name not in ("_grid", "_result")},
            [_frozen_value(result, handle) for step in steps for handle in _handles_in(step.returned)],
            [table.row_count for table in job._history.arguments_of_type(Table)])


def run(job: Any, finish: Any, options: dict[str, Any], run_options: Any) -> Result:
    steps = list(job._history.steps)
    task = functools.partial(_run_on_machine, job, job.grid._dimensions.template, steps, finish, options)
    attributes, values, row_counts = _pool.send(run_options, task, job._is_self_contained, job)
    for table, count in zip(job._history.arguments_of_type(Table), row_counts, strict=True):
        table._rows_from_pool = count
    handles = [handle for step in steps for handle in _handles_in(step.returned)]
    return _SentResult(attributes | {"_grid": job.grid}, list(zip(handles, values, strict=True)))
