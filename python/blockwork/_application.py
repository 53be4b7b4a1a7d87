"""The job behind `apply` and `map_overlap`: a trial in the script, and then the function on every block."""

import contextlib
import dataclasses
import math
import os
import warnings
from collections.abc import Callable, Hashable, Mapping
from typing import Any

import numpy as np

from . import _engine, _even_blocks, _input, _options, _outputs
from ._block import Block
from ._dataset_output import DatasetOutput, as_given
from ._depth_check import DepthCheck, ignoring_failures
from ._errors import BadInput, describe
from ._even_blocks import Lengths, divide_up
from ._library import LibraryCall, as_dask
from ._merged_results import MergedResults
from ._operands import LONE, Box, Cutout, Operands
from ._result_layout import ResultLayout, Returned, Variables, without_halo

_SAMPLE_LENGTH = 8
_SAMPLE_CELLS = 1 << 17
_SAMPLE_INFLATED_CELLS = 1 << 22
_MIN_LINE_LENGTH, _MAX_LINE_LENGTH = 128, 1 << 14


@dataclasses.dataclass
class Application:
    """Raises BadInput for a mistake in the arguments, which are those of `apply`.

    Attributes:
        call: gives the function copies of the arrays in a box, halo included.
        max_block_cells: unless memory allows fewer.
        coords: for the result, besides those that the function returns.
    """

    name: str
    func: Callable
    call: Callable[[Mapping[Any, np.ndarray], Box], Returned]
    operands: Operands
    max_block_cells: int
    depth: Any
    periodic: Any
    output: str | os.PathLike | None
    blocks: Mapping[str, int] | None
    options: Mapping[str, Any]
    whole: Any = ()
    combine: Any = None
    chunks: Any = None
    coords: Mapping[Hashable, Any] = dataclasses.field(default_factory=dict)

    def __post_init__(self) -> None:
        self._fields = fields = self.operands.fields
        self._run_options = _options.run_options(self.options)
        if self.output is not None:
            fields.check_output(self.output)
        self.whole = _input.names_in(self.whole)
        counts = _input.counts_by_name(self.blocks or {}, "blocks", fields.dims, 1)
        for argument, dims in dict(whole=self.whole, periodic=self.periodic, blocks=self.blocks).items():
            for dim in _input.names_in(dims):
                if dim not in self.operands.sizes:
                    fields.axis(dim, argument)  # which refuses it
        self._set_halos()
        for dim, length in fields.sizes.items():
            if (count := counts.get(str(dim), 1)) > (1 if dim in self.whole else length):
                raise BadInput(f"{dim} is named in `whole`, so `blocks` cannot divide it" if dim in self.whole else
                               f"{dim} has {length} cells, which is too few for {count} blocks")
        self._counts = {dim: counts.get(str(dim), 1) for dim in fields.dims} if counts else None
        self._free = [dim for dim, length in fields.sizes.items()
                      if dim not in self.whole and (self._counts[dim] if self._counts else length) > 1]
        self._input_chunks = _even_blocks.chunk_lengths(fields)
        self._lengths = self._choose_lengths()

    def _set_halos(self) -> None:
        fields = self._fields
        depth = self.depth if isinstance(self.depth, Mapping) else {
            dim: self.depth for dim in fields.dims if dim not in self.whole}
        fields.check_names(depth=depth)
        _input.counts_by_name(depth, "depth", fields.dims, 0)
        self.operands.depth = {dim: int(width) for dim, width in depth.items() if width > 0}
        self.operands.periodic = [dim for dim in self.operands.depth if dim in _input.names_in(self.periodic)]

    def _choose_lengths(self) -> Lengths:
        sizes = self._fields.sizes
        units = sizes | dict.fromkeys(self._free, 1) | _even_blocks.exact_chunks(
            self.chunks, {dim: sizes[dim] for dim in self._free})
        if self._counts:
            return {dim: min(divide_up(divide_up(length, self._counts[dim]), units[dim]) * units[dim], length)
                    for dim, length in sizes.items()}
        return _even_blocks.choose_lengths(self._fields, self._input_chunks, units, self.operands.depth,
                                           self.max_block_cells, self._run_options)

    def _returned(self, cutout: Cutout, box: Box) -> Returned:
        wide = self.operands.with_halo(box)
        returned = self.call(self.operands.copies(cutout, wide), wide)
        returned.variables = without_halo(returned.variables, wide, box, self._free)
        return returned

    def _evaluate(self, cutout: Cutout, box: Box) -> Variables:
        return self._layout.checked(self._returned(cutout, box).variables, cutout, box)

    def _evaluate_to_keep(self, cutout: Cutout, box: Box) -> Variables:
        return _kept(self._evaluate(cutout, box))

    # The trial

    def _try(self) -> None:
        """On a small sample; or on a real block, if the function fails on that. It may need a certain size, say."""
        with warnings.catch_warnings(action="ignore"):  # of empty slices and the like, which only a sample has
            try:
                returned = self._returned(*(sample := self._small_sample()))
            except Exception:
                returned = self._try_a_block(sample := self._middle_block())
        returned.variables = _kept(returned.variables)
        # The blocks cannot write a lone number. A result without free dimensions is no larger than a block's.
        data = [one for name, one in returned.variables.items() if name not in returned.coords]
        is_small = not self.chunks and not any(set(one.dims) & set(self._free) for one in data)
        has_number = any(one.ndim == 0 for one in data) and (self.combine is not None or not self._free)
        self._is_gathered = self.output is None or is_small or has_number
        if not self._is_gathered:
            self._derive_labels(returned)
        self._layout = ResultLayout(returned, *sample, self.operands, self._free, self.combine, self._is_gathered)
        self._check = DepthCheck(self._evaluate_to_keep, self._layout, self._free, self.combine in ("min", "max"))
        self._refuse_if_at_fault(*sample, returned.variables)
        for dim in self._free:
            if (self._check.fails_on_line(*line, dim, self._lengths[dim]) if (line := self._line_along(dim, *sample))
                    else self._fails_years_apart(dim, *sample)):
                raise self._depends_on_blocks(dim)

    def _fails_years_apart(self, dim: Hashable, sample: Cutout, sample_box: Box) -> bool:
        """A line of whole maps would cost too much, but two that have the same date show a climatology too."""
        box = {**sample_box, dim: sample_box[dim][:2]}
        if dim not in self.operands.depth:
            with ignoring_failures(), self.operands.with_anniversary(dim, box[dim][1]):
                return self._check.dimension_at_fault(sample, box, self._evaluate_to_keep(sample, box)) == dim
        return False

    def _derive_labels(self, trial: Returned) -> None:
        """Blocks cannot write text, such as each day's season. A sample that spans its dimension gives all of it."""
        for name in [name for name in trial.variables if name in trial.coords]:
            variable, dims = trial.variables[name], trial.variables[name].dims
            if (variable.dtype.kind in "biufcmM" or len(dims) != 1 or dims[0] not in self._free
                    or getattr(self.operands.variable_named(name)[1], "dims", None) == dims):
                continue
            whole_cells = math.prod(size for dim, size in self._fields.sizes.items() if dim not in self._free)
            if whole_cells * self._fields.sizes[dims[0]] <= _SAMPLE_INFLATED_CELLS:
                with ignoring_failures():  # the output refuses it
                    self.operands.derived[name] = self._returned(*self._small_sample(dims[0])).variables[name]

    def _try_a_block(self, sample: tuple[Cutout, Box]) -> Returned:
        try:
            return self._returned(*sample)
        except BadInput:
            raise
        except Exception as error:
            raise BadInput(f"the function of {self.name} failed in a trial on one block: "
                           f"{describe(error, error.__traceback__)}") from error

    def _middle_block(self) -> tuple[Cutout, Box]:
        box = {dim: range(size)[first:first + self._lengths[dim]] for dim, size in self._fields.sizes.items()
               for first in [(size - 1) // 2 // self._lengths[dim] * self._lengths[dim]]}
        return self.operands.read(self.operands.with_halo(box)), box

    def _small_sample(self, spanned: Hashable | None = None) -> tuple[Cutout, Box]:
        """A few places' time series lie in every map, so a sample repeats the values of a few chunks."""
        sizes, chunks = self._fields.sizes, self._input_chunks
        free = [dim for dim in self._free if dim != spanned]
        lengths = sizes | {dim: min(sizes[dim], _SAMPLE_LENGTH) for dim in free}
        while math.prod(lengths.values()) > _SAMPLE_CELLS and (long := [dim for dim in free if lengths[dim] > 2]):
            longest = max(long, key=lengths.__getitem__)
            lengths[longest] = divide_up(lengths[longest], 2)
        box = {dim: range(first := (sizes[dim] - length) // 2, first + length) for dim, length in lengths.items()}
        wide = self.operands.with_halo(box)
        counts = {dim: divide_up(len(along), chunks[dim]) for dim, along in wide.items()}
        limit = max(_SAMPLE_INFLATED_CELLS, 4 * math.prod(map(len, wide.values())))
        while self._free and max(counts.values()) > 3 and math.prod([*counts.values(), *chunks.values()]) > limit:
            most = max(counts, key=counts.__getitem__)
            counts[most] = divide_up(counts[most], 2)
        read = {dim: along[(len(along) - length) // 2:][:length] for dim, along in wide.items()
                for length in [min(counts[dim] * chunks[dim], len(along))]}
        arrays = {}
        for key, source in self.operands.sources.items():
            is_repeated = set(source.dims) & set(self._free)
            arrays[key] = self.operands.read_one(key, read if is_repeated else wide)
            for axis, dim in enumerate(source.dims if is_repeated else ()):
                if dim in read and read[dim] != wide[dim]:
                    arrays[key] = arrays[key].take(np.arange(len(wide[dim])), axis, mode="wrap")
        return Cutout(wide, arrays), box

    def _line_along(self, dim: Hashable, sample: Cutout, sample_box: Box) -> tuple[Cutout, Box] | None:
        """A sample that is longer than a block, or whole, if cheap. A large field's values come from `sample`."""
        size, random = self._fields.sizes[dim], np.random.default_rng(0)
        box = {other: along[:1] if other in self._free else along for other, along in sample_box.items()}
        across_cells = math.prod(len(along) for other, along in self.operands.with_halo(box).items() if other != dim)
        length = min(size, _MAX_LINE_LENGTH, _SAMPLE_CELLS // across_cells)
        if length <= self._lengths[dim] < size or length < min(size, _MIN_LINE_LENGTH):
            return None
        box[dim] = range(first := (size - length) // 2, first + length)
        wide = self.operands.with_halo(box)
        arrays = self.operands.copies(sample, {**wide, dim: sample.box[dim]})
        for key, source in self.operands.sources.items():
            if dim not in source.dims:
                continue
            if math.prod(source.shape) <= _SAMPLE_INFLATED_CELLS and source.ndim < max(len(box), 3):
                arrays[key] = self.operands.read_one(key, wide)  # such as positions, which must stay in order
            else:
                arrays[key] = arrays[key].take(random.integers(len(sample.box[dim]), size=len(wide[dim])),
                                               source.dims.index(dim))
        for key, array in arrays.items():
            if array.dtype.kind == "f" and np.isnan(array).all():  # land would show nothing
                arrays[key] = random.uniform(1, 2, array.shape).astype(array.dtype)
        return Cutout(wide, arrays), box

    def _refuse_if_at_fault(self, cutout: Cutout, box: Box, result: Variables) -> None:
        if (dim := self._check.dimension_at_fault(cutout, box, result)) is not None:
            raise self._depends_on_blocks(dim)

    def _depends_on_blocks(self, dim: Hashable) -> BadInput:
        is_merged = self.combine and any(dim in lacking for lacking in self._layout.merged)
        keep = f"whole={dim!r}" if self.name == "apply" else f"`blocks` that leave {dim} whole"
        return BadInput(
            f"`combine` does not make the result of a block from those of its parts along {dim}, so the answer depends "
            f"on the blocks: give {keep}. For a mean, combine a sum and a count" if is_merged else
            f"the function of {self.name} looks further along {dim} than its depth of "
            f"{self.operands.depth.get(dim, 0)}, so the result depends on the blocks: raise `depth`, or give {keep}")

    # The job

    def _results_of(self, block: Block, box: Box) -> Variables:
        """Three blocks are checked as the sample was. Since all those may be land, each worker also checks its own
        blocks until one that varies has passed."""
        cutout = self.operands.read(self.operands.with_halo(box))
        result = self._evaluate(cutout, box)
        grid = self._call.job.grid
        is_sampled = block.window == (grid.window_count - 1) // 2 and block.id in [
            grid.block_count * n // 4 for n in (1, 2, 3)]
        if math.prod(grid.blocks) * grid.window_count == 1 and self._check.has_met_values:
            return result
        if not (is_sampled or self._run_options.check or self._check.wants(result)):
            return result
        result = _kept(result)
        thin = [dim for dim in self._free if len(box[dim]) == 1]
        if thin and not (self._cuts_across_chunks and self._check.has_met_values):
            wider = {dim: range(max(along.start - 1, 0), min(along.stop + 1, self._fields.sizes[dim]))
                     if dim in thin else along for dim, along in box.items()}
            cutout = self.operands.read(self.operands.with_halo(wider))
            try:
                box, checked = wider, self._evaluate_to_keep(cutout, wider)
            except Exception:  # on a shape that the job never gives it
                return result
            self._refuse_if_at_fault(cutout, box, checked)
        else:
            self._refuse_if_at_fault(cutout, box, result)
        return result

    def _declare_job(self) -> None:
        sizes, layout = self._fields.sizes, self._layout
        counts = {dim: divide_up(sizes[dim], length) for dim, length in self._lengths.items()}
        lacking = [dim for dim in sizes if counts[dim] > 1 and any(dim in dims for dims in layout.merged)]
        # Results are merged in the C order of the blocks, and the windows' dimension is merged last.
        windows = _even_blocks.dimension_of_windows(
            counts, set(sizes) - set(self.operands.periodic) - set(lacking[1:] if callable(self.combine) else ()))
        grid = _even_blocks.grid_of(sizes, self._lengths, self.operands.periodic, windows, windows in lacking,
                                    self._run_options)
        self._cuts_across_chunks = _even_blocks.cuts_across_chunks(
            self._fields, self._input_chunks, [dim for dim in sizes if counts[dim] == 1])
        self._call = LibraryCall(self.name, self._fields, windows=windows, options=self.options, grid=grid)
        job, frames = self._call.job, self.operands.frames
        if windows in lacking and not self.operands.depth and all(
                self._lengths[dim] >= min(length, sizes[dim]) for dim, length in self._input_chunks.items()):
            job.placement_hints(stripe=1)  # so that all workers share a short last window; the blocks share no chunks
        job._sources += [one for one in self.operands.sources.values() if not any(one is it for it in job._sources)]
        job._variables.check(self.func, lambda: frames, *([self.combine] if callable(self.combine) else []))
        job.record_settings(func=self.func, depth=self.depth, periodic=self.periodic, whole=self.whole,
                            combine=self.combine)

    def run(self, **settings: Any) -> Any:
        """`settings` are the call's other arguments that decide its answer."""
        self._try()
        self._declare_job()
        self._call.job.record_settings(**settings)
        identity = (self.operands.depth, self.operands.periodic, self._free, settings, self.chunks,
                    None if callable(self.combine) else self.combine, self.operands.identity())
        results = MergedResults(self._call.job, self._layout, self._results_of)
        with self._call.job.each_window() if self._call.job.grid.windows else contextlib.nullcontext():
            file = None if self._is_gathered else self._declare_output(results)
            if file is None:
                results.keep()
        if file is None:
            return self._run_and_gather(results, identity)
        opened = self._call.run_and_open(file, self.output, None, identity, **as_given(
            {self._name_in_file(name): one for name, one in self._layout.trial.variables.items()}))
        arrays = {name: opened.variables[self._name_in_file(name)].copy(deep=False)
                  for name in filter(self._layout.is_written_by_blocks, self._layout.trial.variables)}
        for name, variable in arrays.items():
            variable.attrs = self._layout.trial.variables[name].attrs
        return self._layout.whole(arrays).assign_coords(self.coords)

    def _name_in_file(self, name: Hashable) -> str:
        trial, taken = self._layout.trial, {*self._layout.trial.coords, *self._layout.sizes, *self.coords}
        if name != LONE:
            return str(name)
        if "result" in taken and (trial.name is None or trial.name in taken):
            raise BadInput("the output's variable is named result, and so is a coordinate or a dimension: rename that")
        return "result" if trial.name is None or trial.name in taken else str(trial.name)

    def _declare_output(self, results: MergedResults) -> Any:
        layout, variables = self._layout, self._layout.trial.variables
        written = list(filter(layout.is_written_by_blocks, variables))
        output = DatasetOutput(
            self.output, self._call.job.grid, layout.sizes,
            {dim: length for dim, length in self._lengths.items() if length < self._fields.sizes[dim]},
            {self._name_in_file(name): variables[name] for name in written},
            {**self.coords, **{name: layout.given(name) for name in variables if name not in written}},
            {*map(str, layout.trial.coords), *self.coords}, layout.trial.attrs,
            _even_blocks.exact_chunks(self.chunks, layout.sizes, self._fields.sizes))
        names = {name: self._name_in_file(name) for name in written}

        def chunks_of(box: Box, complete: Variables) -> list[tuple]:
            own = {dim: box[dim] for dim in self._free}
            return [chunk for name in written if name in complete
                    for chunk in output.chunks_of(names[name], own, np.asarray(complete[name].values))]

        results.write(output.file, chunks_of)
        return output.file

    def _run_and_gather(self, results: MergedResults, identity: Any) -> Any:
        layout, job = self._layout, self._call.job
        size_bytes = sum(math.prod(layout.sizes[dim] for dim in one.dims) * one.dtype.itemsize
                         for name, one in layout.trial.variables.items() if name not in layout.passed)
        if size_bytes > (memory_bytes := self._run_options.resources()[2]) // 2:
            raise BadInput(f"the result has {size_bytes >> 20} MB, too much to load with {memory_bytes >> 20} MB of "
                           "memory: give `output`" + (", and leave out its variables without dimensions" * bool(
                               self.output)))
        chunks = _even_blocks.exact_chunks(self.chunks, layout.sizes, self._fields.sizes)
        answer = results.gather()
        if self.output is None:
            whole = results.assembled(self._call.run(identity).get(answer))
            return whole.chunk(chunks) if chunks else whole
        job._declare_provenance()
        file = _engine.WholeFile(_outputs.absolute(self.output), job._plan)

        def write(result: Any) -> None:  # on only one of the machines that run the script
            whole = results.assembled(result.get(answer)).assign_coords(self.coords)
            if LONE in layout.trial.variables:
                whole = whole.rename(self._name_in_file(LONE))
            _outputs.write_from_memory(whole, file, self.output)

        whole = results.assembled(self._call.run(identity, finish=write).get(answer)).assign_coords(self.coords)
        return as_dask(whole)


def _kept(variables: Variables) -> Variables:
    """Copies, since the function may return the same buffer each time."""
    return {name: variable.compute().copy() for name, variable in variables.items()}
