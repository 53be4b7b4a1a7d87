"""The job of `apply`."""

import itertools
import math
import os
from collections.abc import Callable, Hashable
from typing import Any

import numpy as np

from .._errors import BadInput
from .._writing._dataset_output import Box, DatasetOutput, divide_up
from . import _even_blocks
from ._block_checks import BlockChecks
from ._combining import Combination
from ._dataset_call import DatasetCall, as_dask, check_fits_in_script, identity_of
from ._division import Division
from ._merged_results import MergedResults
from ._operands import LONE, Operands
from ._result_layout import ResultLayout
from ._returned_block import Variables
from ._trial import BlockFunction, Trial


class Application:
    """Tries the function, and raises BadInput if that shows a mistake."""

    def __init__(self, func: Callable, operands: Operands, division: Division, combine: Any, tolerance: float,
                 output: str | os.PathLike | None) -> None:
        self._func, self._operands, self._division = func, operands, division
        self._combine, self._output = combine, output
        function = BlockFunction(func, operands, division)
        trial = Trial(function, combine is not None)
        division.check_periodic()
        self._lengths = trial.lengths
        # The blocks cannot write a lone number. A result without free dimensions is no larger than a block's.
        data = trial.returned.data().values()
        is_small = not division.chunks and not any(set(one.dims) & set(division.free) for one in data)
        has_number = any(one.ndim == 0 for one in data) and (combine is not None or not division.free)
        self._is_gathered = output is None or is_small or has_number
        if not self._is_gathered:
            trial.derive_labels()
        self._layout = ResultLayout(trial.returned, trial.cutout, trial.box, operands, division.free, combine,
                                    self._is_gathered)
        self._chunks = _even_blocks.exact_chunks(division.chunks, self._layout.sizes, operands.fields.sizes)
        self._combination = Combination(self._layout, operands, combine)
        self._checks = BlockChecks(function, self._layout, self._combination, self._lengths, tolerance)
        self._checks.check_trial(trial)

    def _declare_job(self) -> DatasetCall:
        fields, division, periodic = self._operands.fields, self._division, self._operands.periodic
        counts = {dim: divide_up(fields.sizes[dim], length) for dim, length in self._lengths.items()}
        lacking = [dim for dim in counts if counts[dim] > 1 and any(dim in dims for dims in self._layout.merged)]
        # Results are merged in the C order of the blocks, and the windows' dimension is merged last.
        windows = _even_blocks.dimension_of_windows(
            counts, set(counts) - set(periodic) - set(lacking[1:] if callable(self._combine) else ()))
        grid = _even_blocks.grid_of(fields.sizes, self._lengths, windows, windows in lacking, division.run_options)
        call = DatasetCall("apply", fields, self._operands.sources.values(), windows, grid, division.options,
                           only_write=not self._is_gathered and not self._layout.merged)
        if windows in lacking and not self._operands.depth and all(
                self._lengths[dim] >= min(length, fields.sizes[dim]) for dim, length in division.input_chunks.items()):
            call.job.placement_hints(stripe=1)  # so that all workers share a short last window; blocks share no chunks
        call.job._variables.check(self._func, *filter(callable, [self._combine]))
        return call

    def run(self, **settings: Any) -> Any:
        """`settings` are what an output records about the call."""
        self._call = call = self._declare_job()
        call.job.record_settings(**settings)
        derived = repr(self._division.free), self._operands.identity(), identity_of(
            {name: self._layout.given(name) for name in self._layout.constant if name in self._layout.trial.coords})
        results = MergedResults(call, self._layout, self._combination, self._checks.checked_result)
        if self._output is None or self._is_gathered:
            return self._run_and_gather(results, derived)
        with call.each_window():
            output = self._declare_output(self._output, results)
        written = call.run_and_read_back(output, self._output, *derived)
        return self._layout.whole({name: written[self._name_in_file(name)]
                                   for name in filter(self._layout.is_written_by_blocks, self._layout.trial.variables)})

    def _name_in_file(self, name: Hashable) -> str:
        trial, taken = self._layout.trial, {*self._layout.trial.coords, *self._layout.sizes}
        if name != LONE:
            return str(name)
        if "result" in taken and (trial.name is None or trial.name in taken):
            raise BadInput("the output's variable is named result, and so is a coordinate or a dimension: rename that")
        return "result" if trial.name is None or trial.name in taken else str(trial.name)

    def _declare_output(self, path: str | os.PathLike, results: MergedResults) -> DatasetOutput:
        layout, variables = self._layout, self._layout.trial.variables
        names = {name: self._name_in_file(name)
                 for name in sorted(filter(layout.is_written_by_blocks, variables), key=str)}
        output = DatasetOutput(
            path, self._call.job.grid, layout.sizes,
            {dim: length for dim, length in self._lengths.items() if length < self._operands.sizes[dim]},
            {in_file: variables[name] for name, in_file in names.items()},
            {name: layout.given(name) for name in variables if name not in names},
            set(map(str, layout.trial.coords)), layout.trial.attrs, self._chunks)

        def chunks_of(box: Box, complete: Variables) -> Any:
            own = {dim: box[dim] for dim in self._division.free}
            return itertools.chain(*(output.chunks_of(names[name], own, np.asarray(complete[name].values))
                                     for name in names if name in complete))

        results.write(output, chunks_of)
        return output

    def _run_and_gather(self, results: MergedResults, derived: tuple[str, ...]) -> Any:
        layout, call = self._layout, self._call
        check_fits_in_script(
            sum(math.prod(layout.sizes[dim] for dim in one.dims) * getattr(one.dtype, "itemsize", 8)
                for name, one in layout.trial.variables.items() if name not in layout.passed),
            self._division.run_options,
            "give `output`" if self._output is None else "leave out its variables without dimensions")
        with call.each_window():
            results.keep()
        answer = results.gather()
        if self._output is None:
            whole = results.assembled(call.run(*derived).get(answer))
            return whole.chunk(self._chunks) if self._chunks else whole

        def as_in_file(result: Any) -> Any:
            whole = results.assembled(result.get(answer))
            return whole.rename(self._name_in_file(LONE)) if LONE in layout.trial.variables else whole

        return as_dask(results.assembled(call.run_and_write(as_in_file, self._output, *derived).get(answer)))
