"""Input that the script's own process reads, as the census does to copy a Dataset. It obeys the rules of a job's."""

import os
from collections.abc import Callable, Iterable
from typing import Any

from .. import _engine
from .._fingerprint import _identity
from . import _opaque, _remembered, _remote, _watching
from ._dask import repeatable
from ._xarray import Files


class ScriptInput:
    """Some variables of a Dataset. `rereadable` is a path or several: the files that tasks of Dask read for them.

    Attributes:
        dataset: the same, in which these variables give the same cells however often they are computed.
    """

    def __init__(self, dataset: Any, names: Iterable[Any], rereadable: Any = None) -> None:
        given = [rereadable] if isinstance(rereadable, (str, os.PathLike)) else rereadable or []
        paths = [_identity.absolute(one) for one in given]
        urls = list(filter(_identity.is_url, paths))
        self._declared = _engine.Rereadable([], [
            _engine.Rereadable.as_of_now([path for path in paths if path not in urls]),
            *([_engine.Dataset(urls).rereadable()] if urls else [])])
        self._files, self._as_given = Files(), [dataset[name] for name in names]
        self._check_openings()
        self.dataset = dataset
        for name in (one.name for one in self._as_given if _opaque.is_dask_array(one.variable._data)):
            cells = repeatable(given_cells := dataset.variables[name].data)
            if _opaque.has_opaque_source(given_cells):
                if _opaque.is_small(cells):
                    with self._files.reading([cells]):
                        cells = repeatable(_opaque.computed(cells))
                elif not paths:
                    raise _opaque.too_large(cells)
            if cells is not given_cells:
                self.dataset = dataset.copy(deep=False) if self.dataset is dataset else self.dataset
                self.dataset.variables[name].data = cells
        self._files.check_computed()
        self._lazy = [self.dataset.variables[one.name]._data for one in self._as_given]

    def _check_openings(self) -> None:
        self._files.inspect(self._as_given, afresh=True)
        _remembered.refuse_if_moved(self._as_given, self._files)

    def copy(self, write: Callable[[], list[str]], digest_of: Callable[[str], str]) -> list[str]:
        """Calls `write`, which reads the variables and returns the paths of their copy. Raises BadInput if they change
        meanwhile. If they may only have grown, or gained a link, a second copy with the same bytes shows that none of
        these cells have changed."""
        def watched() -> tuple[list[str], list[Any]]:
            with (watch := _watching.Watch(lists_remote=False)).reading(self._lazy), _opaque.read_only(held):
                self._check_openings()
                _remote.refuse_replaced_files(watch.arrays)
                paths = write()
            self._declared.check_unchanged()
            return paths, watch.doubted()

        held = _opaque.held_by_tasks(filter(_opaque.is_dask_array, self._lazy))
        paths, doubted = watched()
        if doubted:
            first = list(map(digest_of, paths))
            for array in doubted:
                _watching.forget_cells(array)
            if list(map(digest_of, watched()[0])) != first:
                raise _watching.changed(doubted[0])
        return paths
