"""A Dataset, of which the script's own process reads some cells before the census. That obeys the rules of a job."""

import contextlib
import sys
import threading
from collections.abc import Iterable, Iterator
from typing import Any

from .. import _engine
from .._errors import BadInput
from .._fingerprint import _identity
from . import _opaque, _remembered
from ._dask import repeatable
from ._input import Input


class ScriptInput:
    """Some variables of a Dataset. `rereadable` has the files that tasks of Dask read for them.

    Attributes:
        dataset: the same, in which these variables give the same cells however often they are computed.
        reader: reads them, here and in the job.
        lock: for the reader, which the engine may call on two threads while it plans.
    """

    def __init__(self, dataset: Any, names: Iterable[Any], rereadable: Iterable[Any]) -> None:
        paths = [_identity.absolute(one) for one in rereadable]
        urls = list(filter(_identity.is_url, paths))
        self._declared = _engine.Rereadable([], [
            _engine.Rereadable.as_of_now([path for path in paths if path not in urls]),
            *([_engine.Dataset(_engine.expand_urls(urls)).rereadable()] if urls else [])])
        self.reader, self.lock = Input(), threading.Lock()
        self._files, as_given = self.reader.files, [dataset[name] for name in names]
        self._files.inspect(as_given)
        _remembered.refuse_if_moved(as_given, self._files)
        self.dataset = dataset
        for name in (one.name for one in as_given if _opaque.is_dask_array(one.variable._data)):
            cells = repeatable(given_cells := dataset.variables[name].data)
            if "distributed" in sys.modules and sys.modules["distributed"].futures_of(given_cells):
                if not _opaque.is_small(cells):
                    raise BadInput(f"{name} is persisted on a cluster of Dask, where workers cannot read it. Give it "
                                   "as it was before .persist(), or call .load() if it fits in memory")
                cells = given_cells.compute()
            elif _opaque.has_opaque_source(given_cells):
                if _opaque.is_small(cells):
                    with self._files.reading([cells]):
                        cells = repeatable(*_opaque.computed(cells))
                elif not paths:
                    raise _opaque.too_large(cells)
            if cells is not given_cells:
                self.dataset = dataset.copy(deep=False) if self.dataset is dataset else self.dataset
                self.dataset.variables[name].data = cells
        self._files.check_computed()

    @contextlib.contextmanager
    def reading(self, *variables: Any) -> Iterator[None]:
        """Raises BadInput if they change meanwhile. The job compares them again before it begins."""
        lazy = [variable._data for variable in variables if not variable._in_memory]
        with self._files.reading(lazy), _opaque.read_only(_opaque.held_by_tasks(filter(_opaque.is_dask_array, lazy))):
            yield
        if lazy:
            self._declared.check_unchanged()
            self._files.check_computed()
