"""The job of `compute`."""

import contextlib
import itertools
import json
import os
import shutil
from collections.abc import Hashable, Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np

from .._errors import BadInput, warn
from .._launching import _node
from .._plans import _sources
from .._plans._block import Block
from .._reading._lazy import sharing_reads
from .._writing import _outputs
from .._writing._dataset_output import Box, DatasetOutput
from ._appending import Succession, names_for_blocks, topic_of
from ._compute_blocks import ComputeBlocks
from ._dataset_call import DatasetCall, UnbroadcastFields, check_fits_in_script, identity_of, is_real, slices_in
from ._standing_in import name_call


def _fields_of(arrays: Mapping[Hashable, Any]) -> UnbroadcastFields:
    """The grid is that of the first. A field holds real numbers, so one of those stands in for any other."""
    import xarray

    main = next(iter(arrays.values()), xarray.DataArray([False], dims="cell"))
    if not is_real(main):
        main = main.isnull() if main.chunks else xarray.DataArray(np.broadcast_to(False, main.shape), dims=main.dims)
    return UnbroadcastFields({"the field": main})


class Computation:
    """`named` has exact lengths of chunks. With a `succession`, the output may be among the files that are read.
    It records `fixed_types` for a later Append."""

    def __init__(self, dataset: Any, named: dict[Hashable, int], encoding: Mapping[Hashable, Any],
                 options: Mapping[str, Any], succession: Succession | None = None,
                 fixed_types: list[str] | None = None) -> None:
        self._dataset, self._named, self._encoding, self._options = dataset, named, encoding, options
        self._succession, self._original, self._fixed_types = succession, dataset, fixed_types
        own = names_for_blocks(dataset)
        # Zarr may list a store's arrays in another order on each machine.
        self._arrays = {name: dataset[name] for name in sorted(
            own, key=lambda name: (-dataset.variables[name].size, name in dataset.coords, str(name)))}
        self._fields = _fields_of(self._arrays)
        self._fields.reader.files.is_read_once = True
        self._fields.reader.together = list(self._arrays.values())
        self._fields.reader.files.add(self._fields.reader.together)
        self._left_to_dask = {name for name in self._arrays if self._fields.reader.computes_whole_chunks(dataset[name])}
        self._blocks = ComputeBlocks(list(self._arrays.values() or self._fields.values()), self._fields, named, options)

    def run(self, output: str | os.PathLike | None) -> Any:
        if output is not None:
            self._fields.check_output(output)
        if output is not None and self._blocks.repeats > 2:
            if "://" not in os.fspath(output) and _node.shared_name() is None:
                return self._through_a_copy(Path(_outputs.absolute(output)))
            warn(f"each of Dask's chunks will be computed {self._blocks.repeats} times, since the output's chunks cut "
                 "across them. It is quicker to compute into an output without `chunks`, and then to rechunk that")
        self._frame = self._fields.in_memory(self._dataset.drop_vars(list(self._arrays)))
        self._call = DatasetCall("compute", self._fields, self._arrays.values(), *self._blocks.grid(),
                                 self._blocks.options, only_write=output is not None)
        self._call.job._other_inputs.append(self._original)
        if self._succession:
            self._call.job._plan.note_append(topic_of(output), self._succession.part)
            name_call(self._call.job)
        self._call.job.record_settings(chunks=self._named, fixed_types=json.dumps(self._fixed_types))
        self._derived = repr(list(self._arrays)), identity_of(self._frame.variables)
        if output is None:
            return self._gather()
        return self._write(output) if self._arrays else self._write_frame(output)

    def _through_a_copy(self, output: Path) -> Any:
        """The copy's name is the same in every run, and it stays after a failure, so that the script can be resumed."""
        copy = output.with_name(f".{output.name}.before-rechunking.zarr")
        options = {name: value for name, value in self._options.items() if name not in ("dir", "json")}
        second = Computation(Computation(self._dataset, {}, {}, options).run(copy), self._blocks.chunks, self._encoding,
                             self._options, self._succession, self._fixed_types)
        second._blocks.repeats = 1  # with versions of xarray that the engine does not read for, it is no better
        second._original = self._dataset
        written = second.run(output)
        shutil.rmtree(copy, ignore_errors=True)
        return written

    def _evaluate(self, block: Block) -> dict[Hashable, tuple[Box, np.ndarray]]:
        """A slab of each variable at a time, so that only the results take the size of a block."""
        in_grid = self._call.box_of(block)
        boxes = {name: box for name in self._arrays
                 if in_grid and (box := self._blocks.box_of(self._arrays[name], in_grid))}
        cells: dict[Hashable, np.ndarray] = {}
        for slabs in self._blocks.slabs_of(boxes):
            with sharing_reads() if len(boxes) > 1 else contextlib.nullcontext():
                for name, part in self._read(slabs):
                    if (slab := slabs[name]) == (box := boxes[name]):
                        cells[name] = part
                        continue
                    if name not in cells:
                        cells[name] = np.empty(list(map(len, box.values())), part.dtype)
                    np.copyto(cells[name][slices_in(box, slab, list(box))], part, casting="safe")
        return {name: (box, cells[name]) for name, box in boxes.items()}

    def _read(self, slabs: Mapping[Hashable, Box]) -> Iterator[tuple[Hashable, np.ndarray]]:
        """Dask's tasks come last, since each can take its chunk from a slab that has been read for another variable."""
        for is_left_to_dask in False, True:
            boxes = {name: (self._arrays[name], list(slab.values())) for name, slab in slabs.items()
                     if (name in self._left_to_dask) == is_left_to_dask}
            self._fields.reader.compute_together(boxes.values())
            yield from ((name, self._fields.read(*box)) for name, box in boxes.items())

    def _with(self, variables: Mapping[Hashable, Any]) -> Any:
        """The whole result, in the order of the input."""
        coords = {name: one for name, one in variables.items() if name in self._dataset.coords}
        whole = self._frame.assign_coords(coords).assign({name: variables[name] for name in variables.keys() - coords})
        return type(whole)({name: whole.variables[name] for name in self._dataset.data_vars}, whole.coords, whole.attrs)

    def _gather(self) -> Any:
        check_fits_in_script(sum(one.nbytes for one in self._arrays.values()), self._blocks.run_options)
        with self._call.each_window():
            self._call.each(lambda kept, block: [*(kept or []), *(
                (name, box, np.array(cells)) for name, (box, cells) in self._evaluate(block).items())])
        answer = self._call.gather(lambda kept: kept)
        parts, variables = self._call.run(*self._derived).get(answer), {}
        for name, array in self._arrays.items():
            own = [(box, cells) for owner, box, cells in parts if owner == name]
            whole = np.empty(array.shape, np.result_type(*{cells.dtype for _, cells in own}))
            for box, cells in own:
                whole[tuple(slice(along.start, along.stop) for along in box.values())] = cells
            variables[name] = array.variable.copy(deep=False, data=whole)
        return self._with(variables)

    def _write(self, path: str | os.PathLike) -> Any:
        dataset = self._dataset
        divided = {dim: length for dim, length in self._blocks.lengths.items() if length < dataset.sizes[dim]}
        samples = {name: one.variable.copy(deep=False, data=np.broadcast_to(
            np.zeros((), _sources.type_of(one)), one.shape)) for name, one in self._arrays.items()}
        output = DatasetOutput(path, self._call.job.grid, dict(dataset.sizes), divided, samples, self._frame.variables,
                               set(dataset.coords), dataset.attrs, self._blocks.chunks, self._encoding)
        if self._succession:
            output.file.may_replace_input()
            output.file.succeed(self._succession.stamp, self._succession.note)

        def chunks_of(state: None, block: Block) -> Iterator[tuple]:
            return itertools.chain(*(output.chunks_of(name, *part) for name, part in self._evaluate(block).items()))

        with self._call.each_window():
            self._call.write(output, chunks_of)
        return self._with(self._call.run_and_read_back(output, path, *self._derived))

    def _write_frame(self, path: str | os.PathLike) -> Any:
        """Nothing is left for the blocks, but a job still decides which machine writes."""
        if not self._frame.variables:
            raise BadInput("the Dataset has no variables to write")
        self._call.each(lambda state, block: None)
        self._call.run_and_write(lambda result: self._frame, path, *self._derived, encoding=self._encoding,
                                 replaced_stamp=self._succession.stamp if self._succession else None)
        return self._frame
