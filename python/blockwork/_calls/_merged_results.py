"""The steps that merge the blocks' results of `apply`, and that write them or bring them to the script."""

import dataclasses
import functools
from collections.abc import Callable, Hashable, Iterable
from typing import Any

import numpy as np

from .._plans._block import Answer, Block
from .._writing._dataset_output import Box, DatasetOutput
from ._combining import Combination
from ._dataset_call import DatasetCall
from ._result_layout import Dims, ResultLayout
from ._returned_block import Returned, Variables


@dataclasses.dataclass
class _State:
    complete: Variables = dataclasses.field(default_factory=dict)  # in this window, and not yet written
    merging: dict[Dims, Returned | None] = dataclasses.field(default_factory=dict)
    # Of the earlier windows, as the digits of a binary counter. That is the tree in which a merge combines blocks,
    # so the length of the windows, which follows the number of machines, changes no bit.
    earlier: dict[Dims, list[Returned | None]] = dataclasses.field(default_factory=dict)
    kept: list[tuple[Box, Dims, Variables]] = dataclasses.field(default_factory=list)


class MergedResults:
    """Call `write` or `keep` inside the job's loop over its windows, if it has any."""

    def __init__(self, call: DatasetCall, layout: ResultLayout, combination: Combination,
                 result_of: Callable[[Box], Returned]) -> None:
        self._call, self._layout, self._combination, self._result_of = call, layout, combination, result_of

    def _own_parts(self, box: Box, variables: Variables) -> Variables:
        """Those that need no merge. The first block that has a coordinate's cells gives them."""
        return {name: variables[name] for name in self._layout.joined + self._layout.passed
                if name in self._layout.joined or all(
                    along.start == 0 for dim, along in box.items() if dim not in variables[name].dims)}

    def write(self, output: DatasetOutput, chunks_of: Callable[[Box, Variables], Iterable[tuple]]) -> None:
        def at_once(state: None, block: Block) -> Iterable[tuple]:
            box = self._call.box_of(block)
            return chunks_of(box, self._own_parts(box, self._result_of(box).variables)) if box else ()

        def after_merges(state: _State, block: Block) -> Iterable[tuple]:
            return chunks_of(box, state.complete) if (box := self._call.box_of(block)) else ()

        if not self._layout.merged:
            return self._call.write(output, at_once)
        self._declare_merges(lambda state, box, lacking, variables: state.complete.update(variables))
        self._call.write(output, after_merges)
        self._call.each(lambda state, block: dataclasses.replace(state, complete={}))

    def keep(self) -> None:
        def keep(state: _State, box: Box, lacking: Dims, variables: Variables) -> None:
            if kept := {name: one for name, one in variables.items() if lacking or name in self._layout.joined}:
                state.kept.append((box, lacking, kept))

        self._declare_merges(keep)

    def _declare_merges(self, take: Callable[[_State, Box, Dims, Variables], None]) -> None:
        """`take` is given what is complete."""
        def evaluate(state: _State | None, block: Block) -> _State:
            state = state or _State()
            if box := self._call.box_of(block):
                if not (result := self._result_of(box)).variables:
                    return dataclasses.replace(state, merging=dict.fromkeys(self._layout.merged, result))
                take(state, box, (), self._own_parts(box, result.variables))
                state.merging = {lacking: self._layout.part(lacking, result) for lacking in self._layout.merged}
            return state

        def finish(state: _State, block: Block) -> _State:
            box = self._call.box_of(block)
            for lacking, part in state.merging.items():
                if box and self._is_first(block, lacking) and (part := self._with_earlier(state, block, lacking, part)):
                    variables = self._combination.finished(part).variables
                    take(state, box, lacking, {name: one for name, one in variables.items()
                                               if name not in self._layout.passed})
            return dataclasses.replace(state, merging={})

        self._call.each(evaluate)
        counts = dict(zip(self._call.divided, self._call.job.grid.blocks))
        for lacking in self._layout.merged:
            order = sorted(reversed(lacking), key=lambda dim: dim == self._call.windows)
            for step, dim in enumerate(order):
                if counts.get(dim, 1) > 1:
                    self._declare_merge(lacking, dim, order[:step])
        if self._layout.merged:
            self._call.each(finish)

    def _is_first(self, block: Block, dims: Dims | list[Hashable]) -> bool:
        return all(position == 0 for dim, position in zip(self._call.divided, block.position) if dim in dims)

    def _declare_merge(self, lacking: Dims, dim: Hashable, merged: list[Hashable]) -> None:
        def value_of(state: _State, block: Block) -> Returned | None:
            return state.merging.get(lacking) if self._is_first(block, merged) else None

        def receive(state: _State, part: Returned | None) -> _State:
            state.merging[lacking] = part
            return state

        self._call.merge_to_first(dim, value_of, functools.partial(self._combination.merge_blocks, dim), receive)

    def _with_earlier(self, state: _State, block: Block, lacking: Dims, part: Returned | None) -> Returned | None:
        """None until the last window, if the windows go along a dimension that is merged."""
        if part is None or self._call.windows not in lacking:
            return part
        is_last, earlier = block.window == self._call.job.grid.window_count - 1, state.earlier.setdefault(lacking, [])
        count = (block.window or 0) + 1
        while earlier and (is_last or count % 2 == 0):
            part, count = self._combination.merge_blocks(self._call.windows, earlier.pop(), part), count // 2
        if is_last:
            return part
        earlier.append(part)
        return None

    def gather(self) -> Answer:
        return self._call.gather(lambda state: state.kept)

    def assembled(self, kept: list[tuple[Box, Dims, Variables]]) -> Any:
        """The whole result, from what `gather` gives."""
        import xarray

        layout, arrays = self._layout, {}
        for lacking in dict.fromkeys(lacking for _, lacking, _ in kept):
            boxes, parts = zip(*((box, dataclasses.replace(layout.trial, variables=variables))
                                 for box, its_lacking, variables in kept if its_lacking == lacking))
            parts = tuple(self._combination.aligned(parts))
            for name, first in parts[0].variables.items():
                if name in layout.constant or not set(first.dims) & set(layout.free):
                    arrays[name] = first
                    continue
                values = [part.variables[name].values for part in parts]
                cells = np.empty([layout.sizes[dim] if dim in layout.free else length
                                  for dim, length in first.sizes.items()], np.result_type(*{v.dtype for v in values}))
                for box, own in zip(boxes, values):
                    cells[tuple(slice(box[dim].start, box[dim].stop) if dim in layout.free else slice(None)
                                for dim in first.dims)] = own
                arrays[name] = xarray.Variable(first.dims, cells, layout.trial.variables[name].attrs)
        return layout.whole(arrays)
