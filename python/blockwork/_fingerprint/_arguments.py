"""Puts the arguments of every step, and of every call of the library, into the job's fingerprint.

It goes by their signatures, so an argument or a step that is added counts without further ado.
"""

import contextvars
import dataclasses
import functools
import inspect
import os
from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple, TypeVar

import numpy as np

from .._launching._pool import travels
from .._launching._recipes import in_history
from .._reading._datasets import Dataset, Variable
from ._digest import Lookup, cells_of, labels_of, without_remarks
from .._errors import BadInput

Function = TypeVar("Function", bound=Callable[..., Any])
Class = TypeVar("Class", bound=type)

# The methods of Job whose arguments change neither the answer nor the saved work.
NOT_STEPS = {"block_memory", "leave_out_of_fingerprint", "name", "name_steps", "placement_hints", "record_settings",
             "run", "self_contained", "slide"}
_MAX_COPIED_BYTES = 1 << 20


@dataclasses.dataclass
class Naming:
    """A call may run several jobs, also through other calls, and each needs a name of its own."""

    name: str = ""
    finished_jobs: int = 0


class PresentCall(NamedTuple):
    describe: Callable[[], tuple]  # for the fingerprint
    rereadable: list[Any]  # the paths that tasks of Dask read
    is_self_contained: bool
    naming: Naming
    jobs: list[Any]  # their plans are dropped when the call ends


# It is emptied when the call ends, since an event loop that was started meanwhile keeps a copy of the context.
_present_call: contextvars.ContextVar[list[PresentCall]] = contextvars.ContextVar("the call of the library")


def _as_given(value: Any) -> Any:
    """It is hashed when the job runs, and by then the script may have used a list or an array again."""
    if type(value) in (list, tuple):
        return [_as_given(one) for one in value]
    if type(value) is dict:
        return {key: _as_given(one) for key, one in value.items()}
    if isinstance(value, np.ndarray):
        return value.copy() if type(value) is np.ndarray and value.nbytes <= _MAX_COPIED_BYTES else value
    package = str(type(value).__module__).partition(".")[0]
    if isinstance(value, (Variable, Dataset)) or (package in ("xarray", "dask", "zarr", "netCDF4", "h5py") and (
            hasattr(value, "shape") or hasattr(type(value), "data_vars"))):
        # The cells of a field count as the job's input. But a threshold or the edges of bins may be a DataArray too.
        cells = cells_of(value)
        return labels_of(value), _as_given(cells) if type(cells) is np.ndarray and cells.ndim <= 1 else None
    return None if isinstance(value, Iterator) else value  # the grid or the plan has what it gave


def _described(name: str, value: Any) -> Any:
    if name in ("path", "output"):  # machines may have other folders
        return value is not None and os.path.splitext(os.fspath(value).rstrip("/"))[1]
    if name == "rereadable":  # likewise, and the files have stamps
        return [_as_given(one) for one in (value if isinstance(value, (list, tuple)) else [value])
                if not isinstance(one, (str, os.PathLike))]
    if name == "attrs":
        return without_remarks(value or {})
    if name == "fields" and isinstance(value, Mapping):  # each may have attributes
        return {key: (one[0], without_remarks(one[1])) if type(one) is tuple and isinstance(one[-1], Mapping) else one
                for key, one in value.items()}
    if name == "initial":
        return _as_given(value)
    return Lookup(_as_given(value)) if type(value) is dict else _as_given(value)


def _describe_call(function: Callable, arguments: tuple, keywords: dict[str, Any]) -> tuple:
    bound = inspect.signature(function).bind(*arguments, **keywords)
    bound.apply_defaults()
    return function.__name__, {name: _described(name, value) for name, value in bound.arguments.items()
                               if name not in ("self", "options")}  # run options change no answer


def _describing(step: Callable) -> Callable:
    @functools.wraps(step)
    def declare(job: Any, /, *arguments: Any, **keywords: Any) -> Any:
        declared = step(job, *arguments, **keywords)  # first, since it refuses bad arguments in better words
        job._calls.append(_describe_call(step, (job, *arguments), keywords))
        return declared

    return declare


def describes_its_steps(job_class: Class) -> Class:
    for part in job_class.__mro__[:-1]:
        for name, member in list(vars(part).items()):
            if inspect.isfunction(member) and not name.startswith("_") and name != "run":
                setattr(part, name, in_history(member if name in NOT_STEPS else _describing(member)))
    return job_class


def as_name(name: Any) -> str:
    if not isinstance(name, (str, int, np.integer, os.PathLike)) or name == "":
        raise BadInput(f"a job's name is a text that is not empty, such as f\"member {{n}}\", and not {name!r}")
    return os.fsdecode(name) if isinstance(name, os.PathLike) else str(name)


def is_in_library_call() -> bool:
    return bool(_present_call.get([]))


def _present_naming() -> Naming:
    present = _present_call.get([])
    return present[0].naming if present else Naming()


def name_of_next_job() -> str:
    """Within a `library_call`. It is empty if that has no name."""
    naming = _present_naming()
    return f"{naming.name} (job {naming.finished_jobs + 1})" if naming.name and naming.finished_jobs else naming.name


def note_finished_job() -> None:
    _present_naming().finished_jobs += 1


def library_call(function: Function) -> Function:
    """For every public function that makes a `LibraryCall`. It adds the keywords that they all have."""
    @functools.wraps(function)
    def call(*arguments: Any, rereadable: Any = (), self_contained: bool = False, name: str | None = None,
             **keywords: Any) -> Any:
        if not isinstance(self_contained, (bool, np.bool_)):
            raise BadInput(f"`self_contained` must be True or False, and not {self_contained!r}")
        paths = list(rereadable or ()) if isinstance(rereadable, (list, tuple, type(None))) else [rereadable]
        if not all(isinstance(path, (str, os.PathLike)) for path in paths):
            raise BadInput(f"`rereadable` takes the path of a file or a folder, or a list of them, not {rereadable!r}")
        jobs: list[Any] = []
        naming = _present_naming() if name is None else Naming(as_name(name))
        present = [PresentCall(functools.partial(_describe_call, function, arguments, keywords), paths,
                               bool(self_contained), naming, jobs)]
        outer = _present_call.set(present)
        try:
            return function(*arguments, **keywords)
        finally:
            _present_call.reset(outer)
            present.clear()
            for job in jobs:  # A plan's callbacks refer to its job, and Python collects no cycle through the engine.
                job._plan = None

    signature = inspect.signature(function)
    *named, options = signature.parameters.values()
    added = [one for one in inspect.signature(call, follow_wrapped=False).parameters.values()
             if one.kind is one.KEYWORD_ONLY]
    setattr(call, "__signature__", signature.replace(parameters=[*named, *added, options]))
    return travels(call)  # type: ignore[return-value]


def present_call() -> PresentCall:
    """Raises LookupError outside a `library_call`."""
    return _present_call.get()[0]
