"""The steps that write tables and fields while a job runs."""

import os
from collections.abc import Callable, Mapping, Sequence
from typing import Any, TypeVar

from .._writing import _outputs, _provenance
from . import _fields
from .._errors import BadInput
from ._grid import Grid
from .._fingerprint._variables import Variables

Callback = TypeVar("Callback", bound=Callable[..., Any])


class OutputSteps:
    """A part of `Job`."""

    grid: Grid
    _plan: Any
    _variables: Variables
    _open_scopes: list
    _field_paths: set[str]
    _settings: dict[str, str]
    _inputs: Sequence[Any]
    _sources: list[Any]
    _other_inputs: list[Any]
    _callback: Callable[[Callable, int], Callable]
    _finder: Callable[[_fields.Field], Callable]

    def write_table(self, table: _outputs.Table, rows_of: Callback) -> Callback:
        """Adds `rows_of(state)` of every block to a table. It may stand in a loop.

        The rows are a DataFrame, a dict of arrays, a structured array, or None. They are in the order
        in which such steps are reached, and within a step in the declared order of the blocks. No
        block keeps them, and the file appears, complete, before `run` returns. For Zarr, and for
        a CSV in an object store, this takes a scan and a redistribution; otherwise no round.
        """
        call = self._callback(rows_of, 1)
        self._plan.write_table(table._file, lambda state, lent: table._arrays(call(lent, state)))
        return rows_of

    def write_field(self, path: str | os.PathLike, like: Any = None, attrs: Mapping[str, Any] | None = None,
                    along: str | None = None,
                    **fields: _fields.Field | tuple[_fields.Field, Mapping[str, Any]]) -> None:
        """Has every block write its cells, compressed. The file appears when the job is complete.

        Args:
            path: ends in .zarr or .nc. The machines need not share it.
            like: an xarray variable on the same grid, whose dimensions and coordinates to use.
            attrs: the attributes of the whole file.
            along: inside `repeat`, or `every` within that, the name of a new first dimension. It has a
                position for each time that the step runs, and the iteration as its coordinate.
            fields: for each variable to write, its array as `swap_ghosts` names one, with or
                without the ghost layer; or a pair of that and its attributes. Masked cells become NaN.
        """
        self._check_may_write_field(path, along)
        file, arrays_of = _outputs.declare_field(self.grid, path, like, attrs, fields, self._finder)
        if along is not None:
            counts = dict(self._open_scopes)
            _outputs.declare_loop(file, str(along), counts["repeat"], counts.get("every", 1))
        self._plan.write_field(file, arrays_of)
        self._field_paths.add(_outputs.absolute(path))

    write_zarr = write_field  # its earlier name

    def record_settings(self, **settings: Any) -> None:
        """Adds to what every NetCDF and Zarr output of this job says about how it was made.

        Outputs record the command, the version, the input files and the grid anyway.
        """
        self._settings |= {name: _provenance.as_text(value) for name, value in settings.items()}

    def _declare_provenance(self, found_in_callbacks: Sequence[Any] = ()) -> None:
        """The arrays that callbacks name count as input too, so that no output replaces their files."""
        inputs = _provenance.input_paths([*self._inputs, *self._sources],
                                         [*self._other_inputs, *self._variables.values(), *found_in_callbacks])
        self._plan.set_provenance(_provenance.command(), self._settings, inputs)

    def _check_may_write_field(self, path: str | os.PathLike, along: str | None = None) -> None:
        scopes = ["each_window" if kind == "slide" else kind for kind, _ in self._open_scopes]
        if self.grid.windows and scopes[:1] != ["each_window"]:
            raise BadInput("the grid has windows: declare write_field inside `with job.each_window():`")
        loops = scopes[1:] if scopes[:1] == ["each_window"] else scopes
        if loops not in ([], ["repeat"], ["repeat", "every"]):
            raise BadInput("a field's shape must be known before the job runs, so it cannot be written inside "
                           f"{' and '.join(loops)}: use one `repeat`, with or without `every`")
        if bool(loops) != (along is not None):
            raise BadInput("write_field writes each cell once: give it `along`, such as along='step', if and "
                           "only if it stands inside `repeat`")
        if _outputs.absolute(path) in self._field_paths:
            raise BadInput(f"{path} is written twice: give all of its fields in one call")
