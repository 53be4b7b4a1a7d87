"""Labelling, merge trees and particles as steps of an analyst's own plan."""

import collections
import contextlib
import os
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence
from typing import Any

from .._writing import _outputs
from . import _fold_swap, _particle_step, _persistence_step
from ._block import Answer
from .._reading._adjacency import Adjacency
from .._reading._datasets import Dataset
from .._reading._dimensions import names_of
from .._errors import BadInput
from ._grid import Grid
from ._label_step import LabelStep, checked_measure


def _with_members(values: Iterable[Any]) -> Iterator[Any]:
    """In place of a Dataset of `bw.open`, those of its variables that can be read."""
    for value in values:
        if not isinstance(value, Dataset):
            yield value
        for name in value if isinstance(value, Dataset) else ():
            with contextlib.suppress(BadInput):
                yield value[name]


class AlgorithmSteps:
    """A part of `Job`."""

    grid: Grid
    _open_scopes: list
    _loaded: list[Any]
    _variables: Any
    _inputs: Sequence[Any]
    _field_paths: set[str]
    _source: Callable[..., Any]
    _check_may_write_field: Callable[..., None]
    _state_as_loaded: Callable[..., list[Any]]

    def _adjacency(self, cells: Any) -> Adjacency:
        known = self.grid._dimensions
        others = known._variables_on_grid(_with_members([*self._loaded, *self._inputs, *self._variables.reachable()]))
        return Adjacency((one for one in (cells, *known.with_coordinates(), *others)
                          if names_of(one) and known.spans(one)), cells)

    def label(self, cells: Any = None, above: float | None = None, below: float | None = None, *,
              connectivity: int = 1, min_cells: int = 1, measure: Mapping[str, Any] | None = None,
              track: int | Hashable | None = None, output: str | os.PathLike | None = None,
              receive_labels: Callable[..., Any] | None = None,
              receive_regions: Callable[..., Any] | None = None, fold: str | None = None,
              like: Any = None) -> Answer | None:
        """The steps of `bw.label`, which describes the other arguments, on this job's grid and seams.

        With windows, they stand inside `each_window`, and `track` is the windows' dimension.

        Args:
            cells: a variable on the grid; or an array of the state, with or without ghosts, as
                `swap_ghosts` names one; or None if the state is the array. So is each of `measure`.
            receive_labels: `receive_labels(state, labels)` is given the id of the region of each of the
                block's cells, or -1. It may return a new state, as in `each`.
            receive_regions: `receive_regions(state, regions)` is given some rows of the DataFrame, and
                may return a new state. Each region goes to one block, which need not be near it.
            like: a variable on whose points an array of the state lies, as for `swap_ghosts`. A north fold needs it if
                the job has variables on different points.

        Returns:
            What `Result.get` takes to give the whole DataFrame; in a loop, that of the last iteration.
            None with `receive_regions`, since the rows are then not kept.

        Example:
            >>> import blockwork as bw, numpy as np
            >>> job = bw.Job(cells=4, blocks=2, dims=["time"])
            >>> _ = job.load(np.array([1., 2., 4., 9.]))
            >>> regions = job.label(np.sqrt, above=1.2)
            >>> job.run().get(regions)[["id", "cells", "max"]]
               id  cells  max
            0   1      3  3.0
        """
        if self.grid.windows and not self._open_scopes:
            raise BadInput("the grid has windows: declare label inside `with job.each_window():`")
        if self._plan.slides():
            raise BadInput("a job that slides cannot label: declare label inside `with job.each_window():`, "
                           "or call bw.label, which slides by itself")
        if like is None:
            located = next(iter(self._state_as_loaded()), None) if cells is None else cells
        elif names_of(cells):
            raise BadInput("`like` places an array of the state, but a variable has its own points: leave `like` out")
        else:
            located = _fold_swap.checked_like(self.grid, like)
        file = None
        if output is not None:
            self._check_may_write_field(output)
            file = _outputs.new_field(self.grid, output, self.grid._dimensions.names(),
                                      getattr(cells, "coords", {}), "label", {})
        keep_labels = output is not None or receive_labels is not None
        types_found: collections.deque = collections.deque(maxlen=1)
        source = self._source(cells, types_found.append, answers_block=receive_labels is not None)
        step = LabelStep(self, cells, source,
                         {name: self._source(field) for name, field in checked_measure(measure).items()},
                         above=above, below=below, connectivity=connectivity, min_cells=min_cells,
                         track_axis=None if track is None else self.grid.axis_numbers([track])[0],
                         keep_labels=keep_labels, type_found=lambda: types_found[0],
                         dated=[cells, *self.grid._dimensions.with_coordinates()], adjacency=self._adjacency(located),
                         fold=fold, remedy="name a variable on the points of these cells, as in label(..., like=t)")
        if keep_labels:
            step.use_labels(file, receive_labels)
        if output is not None:
            self._field_paths.add(_outputs.absolute(output))
        if receive_regions is None:
            return step.gather_regions()
        step.receive_regions(receive_regions)
        return None

    def persistence(self, cells: Any, of: str = "maxima", min_persistence: float = 0, *,
                    fold: str | None = None) -> Answer:
        """The steps of `bw.persistence`, for a variable or for an array in the state.

        Args:
            cells: a variable, the name of an array in the state, or a function of the state.
            of, min_persistence, fold: as for `bw.persistence`. The job's grid says which axes are periodic.

        Returns:
            What `Result.get` takes to give the DataFrame.

        Example:
            >>> import blockwork as bw, numpy as np
            >>> job = bw.Job(cells=4, blocks=2, dims=["time"])
            >>> _ = job.load(np.array([1., 2., 4., 9.]))
            >>> peaks = job.persistence(lambda cells: cells % 4)
            >>> job.run().get(peaks)["id"].tolist()
            [1, 3]
        """
        return _persistence_step.declare(self, self._source(cells), of, min_persistence,
                                         self._adjacency(cells), fold)

    def advect(self, u: Any, v: Any, x: Any, y: Any, *, step: Any, start: Any = None, end: Any = None,
               duration: Any = None, record_every: int | None = None, sphere: bool | None = None) -> Answer:
        """The steps of `bw.advect`, which describes the arguments.

        The job's dimensions are time, y and x, with one block along time.

        Returns:
            What `Result.get` takes to give the Dataset.

        Example:
            >>> import blockwork as bw, numpy as np, xarray as xr
            >>> u = xr.DataArray(np.ones((2, 2, 2)), coords={"time": [0, 3], "y": [0, 10], "x": [0, 10]})
            >>> job = bw.Job.like(u, blocks={"x": 2})
            >>> _ = job.load(lambda: None)
            >>> ends = job.advect(u, u, x=[1], y=[2], step=0.5)
            >>> job.run().get(ends).y.values
            array([5.])
        """
        return _particle_step.declare_in_own_job(self, u, v, x, y, step, start, end, duration, record_every, sphere)
