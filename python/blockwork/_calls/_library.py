"""What the calls of the analysis library share: making a job for them, and opening its output."""

import importlib.util
import math
import os
from collections.abc import Callable, Hashable, Iterable, Mapping
from typing import TYPE_CHECKING, Any

import numpy as np

from .. import _engine
from .._fingerprint import _arguments
from .._launching import _options
from .._reading import _input
from .._writing import _outputs, _read_back
from .._errors import JobFailed
from .._plans._job import Job
from . import _sizing
from ._matching import Fields
from .._reading._packing import PACKING
from .._plans._result import Result

if TYPE_CHECKING:
    import xarray


class LibraryCall:
    """The job of one call of the library. Its blocks are loaded, with None as their state.

    The public function that makes it is marked with `_arguments.library_call`.

        call = LibraryCall("total", {"field": field}, periodic=periodic, blocks=blocks, options=options)
        total = _engine.some_algorithm(call.job._plan, call.sources["field"])
        result = call.run()

    Args:
        name: what the report calls its steps.
        fields: `Fields`, or what that takes.
        periodic, blocks, ghost, windows: as for `Job.like`.
        options: run options.
        grid: the arguments of `Grid`, for an algorithm that chooses its own; see `_input.grid_like`.
        broadcasts: false if that grid has other axes than the fields, which leaves `inputs` and `sources` empty.

    Attributes:
        inputs, sources: for each field, a bw::Field and a bw::CellSource on the job's grid.
        ns_per_cell: roughly what a worker takes for a cell. If that is finite, a small input gets few workers.
    """

    def __init__(self, name: str, fields: Mapping[str, Any], *, periodic: Hashable | Iterable[Hashable] = (),
                 blocks: Mapping[str, int] | None = None, ghost: int | Mapping[str, int] = 0,
                 windows: Hashable | None = None, options: Mapping[str, Any] | None = None,
                 grid: dict[str, Any] | None = None, broadcasts: bool = True) -> None:
        self.fields = fields if isinstance(fields, Fields) else Fields(fields)
        self.dims, self.shape, self.axis = self.fields.dims, self.fields.shape, self.fields.axis
        periodic, options = _input.periodic_names(periodic), dict(options or {})
        self.fields.check_names(periodic=periodic, blocks=blocks)
        grid = grid or _input.grid_like(self.fields.sizes, [] if blocks else self.fields.chunk_boundaries(), blocks,
                                        ghost, periodic, windows, _options.run_options(options))
        self.job = Job._with_reader(self.fields.reader, grid, windows, options)
        self.job._plan.load_nothing()
        self.job.name_steps(name)
        self.ns_per_cell = _sizing.NS_PER_CELL.get(name, math.inf)
        self.job.record_settings(call=name, periodic=periodic, fields=list(self.fields.values()))
        self.inputs = {name: self.job._field(field) for name, field in self.fields.items() if broadcasts}
        self.sources = {name: _engine.Source(field) for name, field in self.inputs.items()}

    def output(self, path: str | os.PathLike, name: str, attrs: Mapping[str, Any] | None = None) -> Any:
        """A bw::FieldOutput with one variable, whose type is that of the cells that it is given.

        It has the dimensions and coordinates of the fields, and by default the first one's attributes.
        """
        self.fields.check_output(path)
        return _outputs.new_field(self.job.grid, path, self.dims, self.fields.coords, name,
                                  self.fields.attrs if attrs is None else attrs)

    def run(self, *derived: str, finish: Callable[[Result], None] | None = None) -> Result:
        """Runs the job. `derived` is what the call has taken from the cells of arguments that the job does not read."""
        call = _arguments.present_call()
        self.job._inputs, self.job._is_self_contained = call.rereadable, call.is_self_contained
        call.jobs.append(self.job)
        self.job._calls.append(call.describe())
        self.job._identity += derived
        self.job._useful_processes = _sizing.useful_workers(self.job.grid, self.job._sources, math.prod(self.shape),
                                                            self.ns_per_cell)
        return self.job.run(finish)

    def run_and_open(self, file: Any, path: str | os.PathLike, name: str, coords: Mapping[Hashable, Any],
                     *derived: str) -> "xarray.DataArray":
        """Runs the job, and returns the variable that it has written, with `coords`, to the engine's field `file`."""
        self.run(*derived)
        self._refuse_if_replaced(file, path)
        array = _open_output(path, name, coords)
        self._refuse_if_replaced(file, path)  # from here on, the array sees to that itself
        return array

    @staticmethod
    def _refuse_if_replaced(file: Any, path: str | os.PathLike) -> None:
        # A script that is resumed does not run its finished jobs again, and a later one may have used the path.
        if not file.is_published():
            raise JobFailed(f"{os.fspath(path)} is no longer what this call wrote, or this machine does not see it: "
                            "give each call an output of its own in a shared folder, and start the script again")


def load_xarray() -> None:
    """The first DataArray takes half a second, in which xarray imports Dask. Do that while a job runs."""
    import xarray

    xarray.DataArray(np.zeros(1))


def _open_output(path: str | os.PathLike, name: str, coords: Mapping[Hashable, Any]) -> "xarray.DataArray":
    numbers = {str(key): one for key, one in coords.items() if one.dtype.kind in "fiu"}
    undecoded = dict.fromkeys([name, *numbers], False)
    packed = {key: False for key, one in numbers.items() if one.attrs.keys() & set(PACKING)}
    dataset = _read_back.open_dataset(_outputs.absolute(path), decode_times=undecoded, decode_timedelta=undecoded,
                                      mask_and_scale=packed or True)
    # The attribute `coordinates` cannot list a name that has a space.
    array = dataset.set_coords([str(key) for key in coords if str(key) in dataset.data_vars])[name]
    # A file has no place for a time zone or an interval, and does not say which of the two kinds of date it was given.
    own = {str(key): one.variable for key, one in coords.items() if str(key) in array.coords and (
        not isinstance(one.dtype, np.dtype) or one.dtype == object != array[str(key)].dtype)}
    if own:
        array = array.assign_coords(own)
    return as_dask(array)


def as_dask(array: "xarray.DataArray") -> "xarray.DataArray":
    """An output as an array of Dask, if that is installed, so that arithmetic on it loads nothing."""
    if not array.dims or not importlib.util.find_spec("dask"):
        return array
    from dask.array.core import normalize_chunks

    # The file's own chunks may be so small and many that Dask would spend its time on their tasks.
    stored = array.encoding.get("preferred_chunks") or {}
    chunks = normalize_chunks("auto", array.shape, dtype=array.dtype,
                              previous_chunks=tuple(stored.get(dim, length) for dim, length in array.sizes.items()))
    return array.copy(deep=False, data=array.variable.chunk(dict(zip(array.dims, chunks))).data)
