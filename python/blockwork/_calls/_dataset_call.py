"""What `compute` and `apply` share: fields of any dimensions, and a job whose blocks are all of one shape."""

import contextlib
import importlib.util
import math
import os
from collections.abc import Callable, Container, Hashable, Iterable, Mapping, Sequence
from typing import Any

import numpy as np

from .. import _engine
from .._errors import BadInput, JobFailed
from .._fingerprint._digest import Lookup, digest_of, without_remarks
from .._plans import _fields, _merging, _sources
from .._plans._block import Answer, Block, with_block
from .._reading import _input, _maps, _threads
from .._writing import _outputs, _read_back
from .._writing._dataset_output import Box, DatasetOutput
from . import _matching
from ._library import LibraryCall
from ._long_records import MIN_WINDOWS, cuts_of


def is_real(variable: Any) -> bool:
    return isinstance(variable.dtype, np.dtype) and variable.dtype.kind in "biuf"


def is_large_coordinate(variable: Any) -> bool:
    """Such a one is read and written by the blocks. The script holds the others."""
    return variable.ndim > 1 and is_real(variable)


def slices_in(outer: Box, inner: Box, dims: Sequence[Hashable]) -> tuple[slice, ...]:
    """Picks `inner` out of an array that covers `outer`, and is whole along any other dimension."""
    return tuple(slice(inner[dim].start - outer[dim].start, inner[dim].stop - outer[dim].start) if dim in inner
                 else slice(None) for dim in dims)


def identity_of(variables: Mapping[Hashable, Any]) -> str:
    """Of variables that are in memory, for the fingerprint."""
    return digest_of(Lookup((name, (one.dims, np.asarray(one.values), without_remarks(one.attrs)))
                            for name, one in variables.items()))


def in_memory(dataset: Any, reader: _input.Input) -> Any:
    """Computes the small variables that the script holds. The job is refused if their files change meanwhile."""
    lazy = [one.data for one in dataset.variables.values() if one.chunks is not None]
    with reader.files.reading(lazy), _threads.pool_for(*lazy) as pool:
        return dataset.compute(scheduler="threads", pool=pool)


class UnbroadcastFields(_matching.Fields):
    """Fields that match, but keep their own dimensions, as u and v do on a C-grid. Blocks may divide only `dims`.

    Those are the ones that the call has `named`, and those of the largest field that has them; unless the fields make
    an outer product, as two coordinates do.
    """

    def __init__(self, fields: Mapping[str, Any], may_be_product: bool = False,
                 named: Container[Hashable] = ()) -> None:
        self._fields, self.surplus = _matching._named(fields), []
        sizes = self._matched_sizes()
        largest = max(self.values(), key=lambda one: (sum(dim in named for dim in one.dims), math.prod(one.shape),
                                                      len(one.dims))).dims
        is_product = may_be_product and all(len(one.dims) <= 1 for one in self.values())
        self.dims = tuple(dict.fromkeys([*largest, *(dim for dim in sizes if is_product or dim in named)]))
        self.sizes = {dim: sizes[dim] for dim in self.dims}
        self.shape = tuple(self.sizes.values())
        if not self.dims or 0 in self.shape:
            raise BadInput(f"{next(iter(self))} has no cells to divide into blocks: its sizes are {self.sizes}")
        _maps.refuse_other_cells(self)
        self._check_order_in_files(fields)
        self.reader = _input.Input()

    def in_memory(self, dataset: Any) -> Any:
        return in_memory(dataset, self.reader)

    def read(self, source: Any, ranges: Sequence[range]) -> np.ndarray:
        """In the type that the source declares. The result may be a view that must not be changed."""
        cells = self.reader.read_box(source, [one.start for one in ranges], [one.stop for one in ranges])
        if cells.shape != tuple(map(len, ranges)):
            raise BadInput("Dask computes a field in other shapes than it has declared: correct its `chunks`")
        if not is_real(source) or cells.dtype == (dtype := _sources.type_of(source)):
            return cells
        return _fields.exactly(_fields.rounded(cells, dtype) if dtype.kind == "f" else cells, dtype)


def _as_dask(variable: Any) -> Any:
    from dask.array.core import normalize_chunks

    # The file's own chunks may be so small and many that Dask would spend its time on their tasks.
    stored = variable.encoding.get("preferred_chunks") or {}
    chunks = normalize_chunks("auto", variable.shape, dtype=variable.dtype,
                              previous_chunks=tuple(stored.get(dim, length) for dim, length in variable.sizes.items()))
    return variable.chunk(dict(zip(variable.dims, chunks))).data


def as_dask(result: Any) -> Any:
    """An object of xarray with arrays of Dask, if that is installed, so that arithmetic on it loads nothing."""
    if hasattr(result, "data_vars"):
        return result.assign({name: as_dask(one.variable) for name, one in result.data_vars.items()})
    is_numbers = result.dims and result.dtype.kind in "biufcmM" and 0 not in result.shape
    if not is_numbers or not importlib.util.find_spec("dask"):
        return result
    return result.copy(deep=False, data=_as_dask(getattr(result, "variable", result)))


def check_fits_in_script(size_bytes: int, run_options: Any, remedy: str = "give `output`") -> None:
    if size_bytes > (memory_bytes := _engine.resources(run_options)[2]) // 2:
        raise BadInput(f"the result has {size_bytes >> 20} MB, too much to load with {memory_bytes >> 20} MB of "
                       f"memory: {remedy}")


class DatasetCall(LibraryCall):
    """Its blocks read `sources` themselves, and the job's grid has only the dimensions that they divide.

    Its steps take the library's own functions, which the fingerprint covers by the arguments of the call. Unlike those
    of `Job`, they therefore leave the job closed. If the blocks `only_write` their own results, a long row of them
    slides, so that no worker waits for another: see journal/tasks.md.
    """

    def __init__(self, name: str, fields: _matching.Fields, sources: Iterable[Any], windows: Hashable | None,
                 grid: dict[str, Any], options: Mapping[str, Any], only_write: bool = False) -> None:
        self._cuts = None
        if only_write and grid["dims"] == [windows] and grid["blocks"][0] >= MIN_WINDOWS:
            chunks = fields.chunk_boundaries()
            self._cuts, grid = cuts_of(grid, 0, chunks[fields.axis(windows)] if chunks else ()), grid | {"windows": 1}
        super().__init__(name, fields, windows=windows, options=options, grid=grid, broadcasts=False)
        self.job._sources += sources
        self.divided: list[Hashable] = list(grid.get("dims", ()))
        self.windows = windows

    def box_of(self, block: Block) -> Box | None:
        """None for a block of the last window that has no cells."""
        box = {dim: range(length) for dim, length in self.fields.sizes.items()} | {
            dim: range(along.start, along.stop) for dim, along in zip(self.divided, block.bounds)}
        return box if all(box.values()) else None

    def each_window(self) -> contextlib.AbstractContextManager:
        if self._cuts is not None:
            return self.job.slide(self._cuts)
        return contextlib.nullcontext() if self.windows is None else self.job.each_window()

    def _seeded(self, work: Callable[[Any, Block], Any]) -> Callable:
        return self.job._generators.seeded(with_block(work, self.job.grid, 1))

    def each(self, new_state: Callable[[Any, Block], Any]) -> None:
        call = self._seeded(new_state)
        self.job._plan.each(lambda state, lent: call(lent, state))

    def merge_to_first(self, dim: Hashable, value_of: Callable[[Any, Block], Any], combine: Callable[[Any, Any], Any],
                       new_state: Callable[[Any, Any], Any]) -> None:
        self.job._plan.merge_along([self.divided.index(dim)], _merging.tagging(self._seeded(value_of)),
                                   self.job._generators.seeded_combine(_merging.checked(combine)),
                                   lambda state, result, lent: new_state(state, result.value), False, 8)

    def gather(self, list_of: Callable[[Any], list]) -> Answer:
        index = self.job._plan.gather(lambda state, lent: _merging.checked_list(list_of(state)), False)
        return Answer(self.job.grid, lambda result: _merging.joined_lists(result.gathered(index)))

    def write(self, output: DatasetOutput, chunks_of: Callable[[Any, Block], Iterable[tuple]]) -> None:
        call = self._seeded(chunks_of)
        self.job._plan.write_chunks(output.file, lambda state, lent: call(lent, state))

    def run_and_read_back(self, output: DatasetOutput, path: str | os.PathLike, *derived: str) -> dict[Hashable, Any]:
        """Runs the job, and returns the variables that its blocks have written, lazily."""
        self.run(*derived)
        self._refuse_if_replaced(output.file, path)
        opened = _read_back.open_dataset(_outputs.absolute(path), **output.decoding())
        self._refuse_if_replaced(output.file, path)
        variables = {name: as_dask(opened.variables[str(name)]) for name in output.samples}
        for name, variable in variables.items():
            variable.attrs = output.samples[name].attrs
            variable.encoding.pop("dtype", None)
        return variables

    def run_and_write(self, whole_of: Callable[[Any], Any], path: str | os.PathLike, *derived: str,
                      encoding: Mapping[Hashable, Any] = {}, replaced_stamp: str | None = None) -> Any:
        """For a small result, which one of the machines that run the script makes of the job's, and writes.
        An append gives the stamp of the record that it has read."""
        self.job._declare_provenance()
        file = _engine.WholeFile(_outputs.absolute(path), self.job._plan)  # which replaces only what is there now
        if replaced_stamp is not None and replaced_stamp != _engine.stamp_of_earlier_output(
                _outputs.absolute(path).rstrip("/")):
            raise JobFailed(f"cannot append to {os.fspath(path)}: another job or program has changed it; try again")
        return self.run(*derived,
                        finish=lambda result: _outputs.write_from_memory(whole_of(result), file, path, encoding))
