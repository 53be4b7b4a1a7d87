"""Evaluates a lazy DataArray or Dataset, and writes it in the chunks that are asked for."""

import concurrent.futures
import contextlib
import itertools
import os
import shutil
from collections.abc import Hashable, Mapping
from pathlib import Path
from typing import Any

import numpy as np

from . import _engine, _node, _outputs
from ._block import Block
from ._compute_blocks import ComputeBlocks, named_chunks
from ._dataset_output import DatasetOutput, as_given
from ._errors import BadInput, warn
from ._lazy import sharing_reads
from ._library import LibraryCall, as_dask
from ._matching import MAX_DIMS, Fields
from ._operands import Box, is_large_coordinate, slices_in


def compute(lazy: Any, output: str | os.PathLike | None = None, chunks: Mapping[Hashable, int] | None = None,
            **options: Any) -> Any:
    """Evaluates a lazy DataArray or Dataset, as its `.compute()` or `.to_zarr()` would. This is also how to rechunk.

    The job reads its input once, also if several variables share it. A reduction that the blocks would share, such
    as the mean in `sst - sst.mean("time")`, is computed by the script beforehand, which is one more reading. For a
    large input, compute that with `reduce`.

    Args:
        lazy: a DataArray or a Dataset, as it was opened or after any arithmetic.
        output: a .zarr or .nc path. Without one, the result must fit in the script's memory.
        chunks: exact lengths of the output's chunks, with -1 for all of a dimension. As in xarray, the other
            dimensions keep their chunks of Dask, or are whole; unless a chunk would then be too large for `memory`.
        options: run options, such as `machines=3` or `memory="4G"`.

    Returns:
        The same DataArray or Dataset, in memory; or with an `output`, lazily from there.

    Example:
        >>> import blockwork as bw, xarray as xr
        >>> sst = xr.DataArray([[20., 22., 27.], [21., 30., 25.]], dims=("time", "lon")).chunk(time=1)
        >>> bw.compute(sst + 273.15, "kelvin.zarr", chunks={"time": -1, "lon": 2}).encoding["chunks"]
        (2, 2)
    """
    import xarray

    if not isinstance(lazy, (xarray.DataArray, xarray.Dataset)):
        raise BadInput(f"compute takes a DataArray or a Dataset of xarray, and not a {type(lazy).__name__}")
    named = named_chunks(chunks, dict(lazy.sizes))
    if named and output is None:
        raise BadInput("`chunks` are those of a file: give an `output` too")
    if isinstance(lazy, xarray.Dataset):
        return _Computation(lazy, named, options).run(output)
    taken = {*lazy.coords, *lazy.dims}
    name = next(name for name in itertools.chain([lazy.name], (f"result{'_' * n}" for n in itertools.count()))
                if name is not None and name not in taken)
    result = _Computation(lazy.to_dataset(name=name), named, options).run(output)[name]
    result.name = lazy.name
    return result


def _is_for_blocks(variable: Any, is_coordinate: bool) -> bool:
    """The script computes the others: small coordinates, single numbers and texts."""
    if is_coordinate or not isinstance(variable.dtype, np.dtype):
        return is_large_coordinate(variable) and variable.size > 0
    return variable.ndim > 0 and variable.size > 0 and variable.dtype.kind in "biufcmM"


def _as_array(variable: Any) -> Any:
    """Without coordinates, and as lazy as it was."""
    import xarray

    return xarray.Dataset({"cells": variable})["cells"]


def _fields_of(variables: list[Any]) -> Fields:
    """The grid is that of the first. A field holds real numbers, so one of those stands in for any other."""
    import xarray

    main = variables[0] if variables else xarray.Variable("cell", [False])
    if main.dtype.kind not in "biuf":
        main = main.isnull() if main.chunks else xarray.Variable(main.dims, np.broadcast_to(False, main.shape))
    longest = sorted(main.dims, key=main.sizes.get, reverse=True)[:MAX_DIMS]
    real = [main, *(one for one in variables[1:] if one.dtype.kind in "biuf")]
    return Fields({f"variable {number}": _as_array(one) for number, one in enumerate(real, 1)},
                  [dim for dim in main.dims if dim in longest])


class _Computation:
    def __init__(self, dataset: Any, named: dict[Hashable, int], options: Mapping[str, Any]) -> None:
        self._dataset, self._named, self._options = dataset, named, options
        own = [name for name, one in dataset.variables.items() if _is_for_blocks(one, name in dataset.coords)]
        self._variables = {name: dataset.variables[name]
                           for name in sorted(own, key=lambda name: -dataset.variables[name].size)}
        self._fields = _fields_of(list(self._variables.values()))
        self._fields.reader.look_at(list(self._variables.values()))
        self._blocks = ComputeBlocks(list(self._variables.values()) or [one.variable for one in self._fields.values()],
                                     self._fields, named, options)

    def run(self, output: str | os.PathLike | None) -> Any:
        if output is not None:
            self._fields.check_output(output)
        if self._blocks.repeats > 1:
            if "://" not in os.fspath(output) and not _node.is_separate_machine():
                return self._through_a_copy(Path(_outputs.absolute(output)))
            warn(f"each of Dask's chunks will be computed {self._blocks.repeats} times, since the output's chunks cut "
                 "across them. It is quicker to compute into an output without `chunks`, and then to rechunk that")
        # The pool's threads must have ended before the workers are forked.
        with concurrent.futures.ThreadPoolExecutor() as pool:
            self._frame = self._dataset.drop_vars(list(self._variables)).compute(scheduler="threads", pool=pool)
        windows, grid = self._blocks.grid()
        self._call = LibraryCall("compute", self._fields, windows=windows, options=self._blocks.options, grid=grid)
        job, frame = self._call.job, self._frame
        job._sources[:] = map(_as_array, self._variables.values())  # also those that are no field of the grid
        job._other_inputs.append(self._dataset)
        job._variables.check(lambda: frame)
        job.record_settings(chunks=self._named)
        self._identity = list(self._variables), self._blocks.chunks
        self._each_window = job.each_window if job.grid.windows else contextlib.nullcontext
        if output is None:
            return self._gather()
        return self._write(output) if self._variables else self._write_frame(output)

    def _through_a_copy(self, output: Path) -> Any:
        """The copy's name is the same in every run, and it stays after a failure, so that the script can be resumed."""
        copy = output.with_name(f".{output.name}.before-rechunking.zarr")
        options = {name: value for name, value in self._options.items() if name not in ("dir", "json")}
        result = _Computation(_Computation(self._dataset, {}, options).run(copy), self._blocks.chunks, self._options)
        result._blocks.repeats = 1  # with versions of xarray that the engine does not read for, it is no better
        written = result.run(output)
        shutil.rmtree(copy, ignore_errors=True)
        return written

    def _evaluate(self, block: Block) -> dict[Hashable, tuple[Box, np.ndarray]]:
        """A slab of each variable at a time, so that only the results take the size of a block."""
        boxes = {name: box for name, one in self._variables.items() if (box := self._blocks.box_of(one, block.bounds))}
        cells: dict[Hashable, np.ndarray] = {}
        for slabs in itertools.zip_longest(*map(self._blocks.slabs_of, boxes.values())):
            with sharing_reads() if len(boxes) > 1 else contextlib.nullcontext():
                for (name, box), slab in zip(boxes.items(), slabs):
                    if slab is None:
                        continue
                    part = self._fields.reader.read_box(self._variables[name], [along.start for along in slab.values()],
                                                        [along.stop for along in slab.values()])
                    if part.shape != tuple(map(len, slab.values())):
                        raise BadInput(f"Dask computes {name} in other shapes than it has declared")
                    if slab == box:
                        cells[name] = part
                        continue
                    if name not in cells:
                        cells[name] = np.empty(list(map(len, box.values())), part.dtype)
                    np.copyto(cells[name][slices_in(box, slab, list(box))], part, casting="safe")
        return {name: (box, cells[name]) for name, box in boxes.items()}

    def _with(self, variables: Mapping[Hashable, Any]) -> Any:
        """The whole result, in the order of the input."""
        coords = {name: one for name, one in variables.items() if name in self._dataset.coords}
        whole = self._frame.assign_coords(coords).assign({name: variables[name] for name in variables.keys() - coords})
        return type(whole)({name: whole.variables[name] for name in self._dataset.data_vars}, whole.coords, whole.attrs)

    def _gather(self) -> Any:
        size_bytes, job = sum(one.nbytes for one in self._variables.values()), self._call.job
        if size_bytes > (memory_bytes := self._blocks.run_options.resources()[2]) // 2:
            raise BadInput(f"the result has {size_bytes >> 20} MB, too much to load with {memory_bytes >> 20} MB of "
                           "memory: give `output`")
        with self._each_window():
            job.read(lambda kept, block: [*(kept or []), *((name, box, np.array(cells)) for name, (box, cells)
                                                           in self._evaluate(block).items())])
        answer = job.gather(lambda kept: kept)
        parts, variables = self._call.run(self._identity).get(answer), {}
        for name, variable in self._variables.items():
            own = [(box, cells) for owner, box, cells in parts if owner == name]
            whole = np.empty(variable.shape, np.result_type(*{cells.dtype for _, cells in own}))
            for box, cells in own:
                whole[tuple(slice(along.start, along.stop) for along in box.values())] = cells
            variables[name] = variable.copy(deep=False, data=whole)
        return self._with(variables)

    def _write(self, path: str | os.PathLike) -> Any:
        job, dataset = self._call.job, self._dataset
        divided = {dim: length for dim, length in self._blocks.lengths.items() if length < dataset.sizes[dim]}
        output = DatasetOutput(path, job.grid, dict(dataset.sizes), divided, self._variables, self._frame.variables,
                               set(dataset.coords), dataset.attrs, self._blocks.chunks, keeps_packing=True)
        call = job._callback(lambda state, block: itertools.chain.from_iterable(
            [output.chunks_of(name, *part) for name, part in self._evaluate(block).items()]), 1)
        with self._each_window():
            job._plan.write_chunks(output.file, lambda state, lent: call(lent, state))
        opened = self._call.run_and_open(output.file, path, None, self._identity, **as_given(self._variables))
        variables = {name: as_dask(opened[str(name)]).variable if name in dataset.coords
                     else opened.variables[str(name)] for name in self._variables}
        for name, variable in variables.items():
            variable.attrs = self._variables[name].attrs
        return self._with(variables)

    def _write_frame(self, path: str | os.PathLike) -> Any:
        """Nothing is left for the blocks, but a job still decides which machine writes."""
        job = self._call.job
        job.each(lambda state: None)
        job._declare_provenance()
        file = _engine.WholeFile(_outputs.absolute(path), job._plan)
        self._call.run(self._identity, finish=lambda result: _outputs.write_from_memory(self._frame, file, path))
        return self._frame
