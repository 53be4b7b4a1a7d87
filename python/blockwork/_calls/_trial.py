"""Tries the function of `apply` in the script, to learn what it returns. Every block is then compared with that."""

import contextlib
import itertools
import math
import warnings
from collections.abc import Callable, Hashable, Iterator, Sequence

import numpy as np

from .._errors import BadInput, describe
from .._writing._dataset_output import Box, divide_up
from ._division import Division
from ._operands import Cutout, Operands
from ._returned_block import Returned, has_empty_bins, without_halo

_SAMPLE_LENGTH = 8
_SAMPLE_CELLS = 1 << 17
_SAMPLE_INFLATED_CELLS = 1 << 21
_LINE_LENGTHS = 30, 120, 500
_MAX_LINE_CELLS = 1 << 20


class BlockFunction:
    """The analyst's function, as it is called for a box."""

    def __init__(self, func: Callable, operands: Operands, division: Division) -> None:
        self.func, self.operands, self.division = func, operands, division

    def __call__(self, cutout: Cutout, box: Box, labels: str = "continued") -> Returned:
        """The function gets copies, with the halo. That is cut off its result. `labels` is as for `Operands`."""
        wide = self.operands.with_halo(box)
        returned = Returned.of(self.func(*self.operands.labelled(self.operands.copies(cutout, wide), wide, labels)))
        # Copies, since the function may return the same buffer each time.
        returned.variables = {
            name: one if name in returned.coords and one.chunks is None else one.compute(scheduler="synchronous").copy()
            for name, one in without_halo(returned.variables, wide, box, self.division.free).items()}
        return returned


class Trial:
    """On a small sample; or on a real block, if the function fails on that. It may need a certain size, say.

    Attributes:
        returned: what the function has made of `box`, whose cells are in `cutout`.
        lengths: those of the job's blocks.
    """

    def __init__(self, function: BlockFunction, is_combined: bool) -> None:
        self._function, self._operands, self._division = function, function.operands, function.division
        self._sizes = self._operands.fields.sizes
        with warnings.catch_warnings(action="ignore"):  # of empty slices and the like, which only a sample has
            if is_combined and self._division.undecided:
                self._free_what_the_result_lacks()
            self.lengths = self._division.lengths()
            try:
                self.cutout, self.box = self._small_sample(self._division.free)
                self.returned = function(self.cutout, self.box)
            except Exception:
                self.returned = self._try_a_block()

    def _free_what_the_result_lacks(self) -> None:
        """A function may need all of the dimensions that it keeps, so it is given more of them if it fails."""
        division = self._division
        for cut in [division.undecided, *([dim] for dim in division.undecided)]:
            whole_cells = math.prod(size for dim, size in self._sizes.items() if dim not in [*division.free, *cut])
            with contextlib.suppress(Exception):
                if whole_cells <= 16 * _SAMPLE_INFLATED_CELLS:
                    data = self._function(*self._small_sample([*division.free, *cut])).data().values()
                    return division.add_free(dim for dim in cut if not any(dim in one.dims for one in data))

    def _try_a_block(self) -> Returned:
        """The one in the middle, unless that has nothing to put into the function's bins."""
        for self.box in self._blocks_from_the_middle():
            self.cutout = self._operands.read(self._operands.with_halo(self.box))
            try:
                return self._function(self.cutout, self.box)
            except BadInput:
                raise
            except Exception as error:
                if not has_empty_bins(failure := error):
                    break
        raise BadInput("the function of apply failed in a trial on one block: "
                       f"{describe(failure, failure.__traceback__)}") from failure

    def derive_labels(self) -> None:
        """Blocks cannot write text, such as each day's season. A sample that spans its dimension gives all of it."""
        free = self._division.free
        whole_cells = math.prod(size for dim, size in self._sizes.items() if dim not in free)
        for name, variable in self.returned.variables.items():
            dims = variable.dims
            if (name not in self.returned.coords or variable.dtype.kind in "biufcmM" or len(dims) != 1
                    or dims[0] not in free or getattr(self._operands.variable_named(name)[1], "dims", None) == dims):
                continue
            if whole_cells * self._sizes[dims[0]] <= 16 * _SAMPLE_INFLATED_CELLS:
                with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):  # the output refuses it
                    sample = self._small_sample([dim for dim in free if dim != dims[0]])
                    self._operands.derived[name] = self._function(*sample).variables[name]

    def lines_along(self, dim: Hashable) -> Iterator[tuple[Cutout, Box]]:
        """Ever longer and thinner samples. Their values are drawn from the first, or made up if that is land."""
        operands, size, random = self._operands, self._sizes[dim], np.random.default_rng(0)
        for length in sorted({min(length, size) for length in _LINE_LENGTHS if size > _SAMPLE_LENGTH}):
            box = {**self.box, dim: range(length)}
            if math.prod(map(len, box.values())) > _SAMPLE_CELLS:
                box |= {other: box[other][:1] for other in self._division.free if other != dim}
            if math.prod(map(len, (wide := operands.with_halo(box)).values())) > _MAX_LINE_CELLS:
                return
            arrays = operands.copies(self.cutout, {**wide, dim: self.cutout.box[dim]})
            positions = random.integers(len(self.cutout.box[dim]), size=len(wide[dim]))
            for key, source in operands.sources.items():
                if dim in source.dims:
                    arrays[key] = arrays[key].take(positions, source.dims.index(dim))
                if arrays[key].dtype.kind == "f" and np.isnan(arrays[key]).all():
                    arrays[key] = random.uniform(1, 2, arrays[key].shape).astype(arrays[key].dtype)
            yield Cutout(wide, arrays), box

    def _blocks_from_the_middle(self) -> Iterator[Box]:
        def along(size: int, length: int) -> list[range]:
            blocks = [range(size)[first:first + length] for first in range(0, size, length)]
            return blocks[(middle := (size - 1) // 2 // length):] + blocks[:middle]

        for ranges in itertools.product(*(along(size, self.lengths[dim]) for dim, size in self._sizes.items())):
            yield dict(zip(self._sizes, ranges))

    def _small_sample(self, cut: Sequence[Hashable]) -> tuple[Cutout, Box]:
        """A few places' time series lie in every map, so a sample repeats the values of a few chunks."""
        sizes, chunks, operands = self._sizes, self._division.input_chunks, self._operands
        lengths = sizes | {dim: min(sizes[dim], _SAMPLE_LENGTH) for dim in cut}
        while math.prod(lengths.values()) > _SAMPLE_CELLS and (long := [dim for dim in cut if lengths[dim] > 2]):
            longest = max(long, key=lengths.__getitem__)
            lengths[longest] = divide_up(lengths[longest], 2)
        box = {dim: range(first := (sizes[dim] - length) // 2, first + length) for dim, length in lengths.items()}
        wide = operands.with_halo(box)
        counts = {dim: divide_up(len(along), chunks[dim]) for dim, along in wide.items()}
        limit = max(_SAMPLE_INFLATED_CELLS, 4 * math.prod(map(len, wide.values())))
        while cut and max(counts.values()) > 3 and math.prod([*counts.values(), *chunks.values()]) > limit:
            most = max(counts, key=counts.__getitem__)
            counts[most] = divide_up(counts[most], 2)
        read = {dim: along[(len(along) - length) // 2:][:length] for dim, along in wide.items()
                for length in [min(counts[dim] * chunks[dim], len(along))]}
        arrays = {}
        for key, source in operands.sources.items():
            is_repeated = set(source.dims) & set(cut)
            arrays[key] = operands.read_one(key, read if is_repeated else wide)
            for axis, dim in enumerate(source.dims if is_repeated else ()):
                if dim in read and read[dim] != wide[dim]:
                    arrays[key] = arrays[key].take(np.arange(len(wide[dim])), axis, mode="wrap")
        return Cutout(wide, arrays), box
