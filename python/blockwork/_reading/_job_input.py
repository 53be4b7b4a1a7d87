"""The input of one run of a job: every declared path, and every array on disk that its callbacks name.

All of it is compared before each commit and before the result is published, whoever reads it. Only scratch that is
named in `leave_out_of_fingerprint`, and an array that is only assigned to, are exempt. See journal/declared-input.md.
"""

import contextlib
import inspect
import os
from collections.abc import Collection, Iterable, Iterator, Sequence
from typing import Any

from .. import _engine
from .._fingerprint import _identity
from .._plans import _merging
from .._workers import _state
from . import _absent_chunks, _opaque, _remembered, _remote, _zarr_guard
from .._plans._block import Merged, PlanContext
from .._fingerprint._code import is_analysts, variables_of
from ._datasets import Dataset, Variable
from .._fingerprint._digest import Digest
from .._errors import BadInput, JobFailed
from .._plans._grid import Grid
from .._workers._imports import when_imported
from ._input import _flattened, files_to_watch
from ._places import places_of


def _is_path(value: Any) -> bool:
    return isinstance(value, (str, os.PathLike))


def _values_named(names: Collection[str], reachable: Iterable[Any]) -> Iterator[Any]:
    """Of the variables and attributes with these names."""
    for value in reachable if names else ():
        if inspect.isfunction(value):
            yield from (one for name, _, one in variables_of(value) if name in names)
        elif inspect.ismodule(value) or is_analysts(str(type(value).__module__)) or (
                type(value).__module__ in ("argparse", "types")):
            yield from (one for name, one in getattr(value, "__dict__", {}).items() if name in names)


def _places_of_scratch(values: Iterable[Any]) -> Iterator[str]:
    for value in values:
        value = value.name if type(value).__name__ == "TemporaryDirectory" else value
        if _is_path(value):
            yield from [_identity.absolute(value)] if os.fspath(value) else []
        else:
            yield from places_of(value)


class JobInput(contextlib.AbstractContextManager):
    """Enter it around the launch. Raises BadInput for input that cannot be compared, or has changed already.

    Args:
        declared: the paths and arrays that `load` was told of, and those that the library's steps read.
        reachable: all that the analyst's callbacks can reach.
        loaded: the array that `load` was given, if any.
        digest: one that has hashed all of those.
        left_out: the names of scratch.

    Attributes:
        rereadable: the engine's list of all of it.
        stamps: the sizes, times and versions of the files that are not declared.
    """

    def __init__(self, grid: Grid, declared: Sequence[Any], reachable: Sequence[Any], loaded: Sequence[Any],
                 digest: Digest, left_out: Collection[str], is_rereadable: bool) -> None:
        self._reader = reader = grid._input
        scratch = list(_flattened(_values_named(left_out, reachable)))
        self._scratch = list(_places_of_scratch([*left_out, *scratch]))
        ids_of_scratch = set(map(id, scratch))
        named = [one for one in reachable if id(one) not in ids_of_scratch]
        met = digest.values_met()
        self._sources = [*declared, *loaded, *named, *met]
        self._list(declared, digest.arrays, named, is_rereadable)
        # A map that the script has filled counts by its cells, so its time matters only within this launch.
        self._compared.append(_engine.Rereadable.as_of_now(files_to_watch(digest._filled)))
        of_dask = list(filter(_opaque.is_dask_array, met))
        self._compared += reader.settle(of_dask, [_identity.absolute(one) for one in declared if _is_path(one)])
        self._held = _opaque.held_by_tasks(filter(reader.runs_tasks, of_dask), without=scratch)
        self._remote = _remote.RemoteInput(digest.arrays, set(self.rereadable.paths()), reader.files.etag_of)
        self._may_write = bool(named)

    def _list(self, declared: Sequence[Any], arrays: Sequence[Any], named: Sequence[Any], is_rereadable: bool) -> None:
        files = self._reader.files
        stored = {path: variable for source in declared
                  for path, variable in files.stored_under(source).items() if path not in _identity.downloads}
        parts = {path: stored[path].rereadable() for path in sorted(stored)}
        own = [source._raw.rereadable() for source in declared if isinstance(source, (Variable, Dataset))]
        paths = files_to_watch(declared, without=stored)
        urls = list(filter(_identity.is_url, paths))
        at_urls = [_engine.Dataset(_engine.expand_urls(urls)).rereadable()] if urls else []
        paths = [path for path in paths if not _identity.is_url(path)]
        others = [one for one in arrays if not any(one is given for given in declared)]
        more_paths = sorted(set(files_to_watch(others, without=stored)).difference(paths))
        more = [one._raw.rereadable() for one in others if isinstance(one, (Variable, Dataset))]
        inspected = [*own, *at_urls, *parts.values(), *more]
        self.rereadable = _engine.Rereadable(paths + more_paths, inspected)
        self.stamps = [_engine.stamps_of(more_paths), *(one.stamps() for one in more)]
        self._listed = {path for part in inspected for path in part.paths()}
        self._listed |= files.list_chunks(others, without=self._listed)
        self._chunks = _absent_chunks.chunks_under(paths + more_paths, without=self._listed)
        # The engine's workers compare the paths of a re-readable job, and its reader checks what it reads. That leaves
        # the files that callbacks could read through xarray or by a URL, and those of any other job.
        through_xarray = {path for one in named for path in files.stored_under(one) if not _identity.is_url(path)}
        self._compared = [*(part for path, part in parts.items() if path in through_xarray), *at_urls]
        if not is_rereadable:
            self._compared.append(_engine.Rereadable.as_of_now(paths + more_paths))

    def __enter__(self) -> "JobInput":
        with contextlib.ExitStack() as on_failure:
            on_failure.enter_context(self._remote)
            # All versions are noted by now, so what passes these checks cannot change unseen.
            self._reader.files.check_computed()
            _remembered.refuse_if_moved(self._sources, self._reader.files)
            on_failure.pop_all()
        return self

    def __exit__(self, kind: Any, error: Any, traceback: Any) -> None:
        self._remote.__exit__()
        if isinstance(error, (BadInput, JobFailed)) and self._may_write and any(
                words in str(error) for words in ("an input file has changed", "changed while it was being read")):
            error.args = (f"{error}. If the job itself writes it, name its variable in job.leave_out_of_fingerprint, "
                          "and keep it out of the paths in rereadable=",)

    @property
    def identity(self) -> tuple[Any, Any]:
        """For the fingerprint: the versions of remote arrays, and the cells that were computed once."""
        return self._remote.stamps, self._reader.digests_of_computed()

    @property
    def needs_last_step(self) -> bool:
        return self._remote.can_change_unseen

    @property
    def reader_bytes(self) -> int:
        return self._remote.reader_bytes

    def check_remote(self) -> None:
        """The engine cannot compare what only other libraries can reach."""
        self._remote.check_unchanged()

    def start_worker(self) -> None:
        _engine.Rereadable([], self._compared).compare_in_this_worker()
        self._remote.start_worker()
        self._reader.start_worker()
        for array in self._held:  # a task may run many times, so it must not change what it holds
            array.flags.writeable = False
        when_imported("zarr", self._guard)  # a callback may be the first to import it

    def _guard(self, zarr: Any) -> None:
        if hasattr(zarr.storage, "LocalStore"):  # Zarr 2 has none
            _absent_chunks.guard(zarr.storage, self._listed, self._chunks)
            _zarr_guard.guard(zarr, self.rereadable.paths(), self._scratch)


class LastCheck:
    """The step in which one worker compares a job's remote arrays, since their listings are too slow for each to."""

    def __init__(self) -> None:
        self._input: JobInput | None = None

    def _check(self) -> None:
        assert self._input is not None
        self._input.check_remote()

    def declare(self, plan: Any, grid: Grid, job_input: JobInput) -> None:
        def is_changed(lent: Any) -> bool:
            PlanContext(grid, lent).get(all_have_read)
            self._check()
            return False

        is_new = self._input is None and job_input.needs_last_step  # a job may be run again
        if is_new and plan.slides():
            plan.compare_input_of_windows(_state.check_may_save, self._check)
        elif is_new:
            plan.name_steps("check input")
            all_have_read: Merged[int] = Merged(grid, plan.merge(lambda state, lent: 0, max, _merging.hints(())))
            plan.close_when(plan.open_when(is_changed))
        if self._input is not None or job_input.needs_last_step:
            self._input = job_input
