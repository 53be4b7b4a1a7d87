"""Tests whether the function of `map_overlap` or `apply` looks further than its `depth`.

A smaller or larger block with its own halo is as good a block as any, so the function must give it the same values.
Every block tries its rims (see `_rims`), and only if one of those differs, a smaller and a larger block.
Only the whole field could prove that none would differ.
"""

import contextlib
import functools
import inspect
import math
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from .._errors import BadInput
from ._rims import Box, Rims

Read = Callable[[Box], list[np.ndarray]]  # new arrays, with the halo
Evaluate = Callable[[Box, list[np.ndarray]], Any]  # a result, which later calls leave as it is
# The numbers that a box's result has in a part of the box. It is compared with a box that differs along some axes.
ValuesOf = Callable[[Any, Box, Box, Sequence[int]], np.ndarray]

_MAX_ROUNDING = 1e-4  # of the largest value; a running sum in float32 depends that much on where it starts
_ROUNDING_PER_NUDGE = 30
# On doubles, an error passes if it is below this share of the tolerance for float32, or of the result's range, which an
# offset does not widen. The rounding of a function's own weights does not follow its input.
_NEGLIGIBLE = 2.0 ** -16
# Weights in float32 make an error of the offset, too. It passes if it is below these shares of the largest value and of
# the range, and if an input that is all offset has the same error.
_OF_OFFSET, _OF_RANGE = 2.0 ** -22, 2.0 ** -10
_LAST_BITS = {"float32": 2.0 ** -23, "float64": 2.0 ** -40}  # a rim that is this close to its block needs no trial
_MAX_LINE_CELLS = 1 << 21
_MAX_CHEAP_LINE_CELLS = 1 << 16
_MAX_GAP_CELLS = 1 << 22
_LINES_FOR_EACH_WORKER = 3
_MIN_CELLS_OF_A_TURN = 8  # so that some cell is far from the ends
_MAX_TURNS = 16
_MAX_CELLS_OF_A_TURN = 1 << 12  # the function may build a square matrix of that size


def check_takes(name: str, func: Any, count: int, what: str, keywords: Mapping[str, Any] = {}) -> None:
    if not callable(func) or count == 0:
        raise BadInput(f"{name} takes a function, and then one field or more")
    try:
        inspect.signature(func).bind(*range(count), **keywords)
    except ValueError:  # a built-in function
        pass
    except TypeError as error:
        raise BadInput(f"the function of {name} must take {what} for each field, {count} in all: {error}") from None


def check_tolerance(tolerance: Any) -> None:
    if not (isinstance(tolerance, (int, float, np.integer, np.floating)) and tolerance >= 0):
        raise BadInput(f"`tolerance` must be a number in the units of the result, 0 or more, and not {tolerance!r}")


def largest(*arrays: np.ndarray) -> float:
    return max(float(np.abs(array[np.isfinite(array)] * 1.0).max(initial=0)) for array in arrays)


def _range_of(result: np.ndarray, nudged: list[np.ndarray]) -> float:
    """Of the cells that follow the input. A constant for land may lie far from them."""
    follows = (nudged[0] != result) | (nudged[1] != result)
    values = result[np.isfinite(result) & follows]
    values = values if values.size else result[np.isfinite(result)]
    return largest(values - values[:1])


def _widest(cells: np.ndarray) -> np.ndarray:
    return cells.astype(np.result_type(cells.dtype, float))


def _differences(a: np.ndarray, b: np.ndarray, tolerance: float) -> np.ndarray:
    return ~np.isclose(a, b, rtol=0, atol=tolerance, equal_nan=True)


def _nudged(array: np.ndarray, direction: int) -> np.ndarray:
    """By the last bit of a float32. Whole numbers stay, since they may be flags."""
    signs = direction * np.random.default_rng(0).choice([-1, 1], array.shape) * (array != np.rint(array))
    return (array * (1 + signs * 2.0 ** -23)).astype(array.dtype)


def _has_doubles(arrays: list[np.ndarray]) -> bool:
    """Whether a nudge moves one of float64."""
    return any(array.dtype == np.float64 and (abs(array - np.rint(array)) > 0).any() for array in arrays)


def _rounding(nudged: list[np.ndarray], arrays: list[np.ndarray], result: np.ndarray) -> float:
    """By how much rounding may change a result, judged by how it follows the last bits of its input.

    No share of the values would do: density varies by 1e-4 of itself, and a high-pass filter leaves less than that.
    """
    change = largest(*(one - result for one in nudged))
    if change == 0:
        return _MAX_ROUNDING * largest(result)
    return min(_ROUNDING_PER_NUDGE * change, _MAX_ROUNDING * largest(result, *arrays))


def _scaled(array: np.ndarray, direction: int) -> np.ndarray:
    """By a little more than the last bit of a float32, so that all is rounded anew. The cells keep their order."""
    return np.where(array == np.rint(array), array, array * (1 + direction * 1.37 * 2.0 ** -23)).astype(array.dtype)


def _levelled(array: np.ndarray, level: float) -> np.ndarray:
    """Whole numbers and gaps stay."""
    return np.where(abs(array - np.rint(array)) > 0, level, array).astype(array.dtype)


def _level_of(array: np.ndarray) -> float:
    return np.median(array[abs(array - np.rint(array)) > 0])


def within(part: Box, box: Box, halo: Sequence[int]) -> tuple[slice, ...]:
    """Picks a part out of the array of a box."""
    return tuple(slice(own.start - whole.start + width, own.stop - whole.start + width)
                 for own, whole, width in zip(part, box, halo))


def _narrowed(box: Box, axes: Sequence[int]) -> Box:
    return [along[(len(along) + 3) // 4:len(along) - len(along) // 4] if axis in axes and len(along) > 1 else along
            for axis, along in enumerate(box)]


def _turned(box: Box, axis: int) -> Box:
    length = len(box[axis])
    return [*box[:axis], range(length // 2, length // 2 + length), *box[axis + 1:]]


def _far_from_ends(box: Box, axis: int) -> Box:
    """From those of the block, and of the one that is `_turned`."""
    return [*box[:axis], box[axis][3 * len(box[axis]) // 4:][:1], *box[axis + 1:]]


class DepthCheck:
    """The checks of one worker. `named` are the axes whose depth the analyst has stated, and that the result has."""

    def __init__(self, evaluate: Evaluate, values_of: ValuesOf, cells: Sequence[int], periodic: Sequence[int],
                 depths: Sequence[int], named: Sequence[int], tolerance: float) -> None:
        self._evaluate, self._values_of, self._cells, self._periodic = evaluate, values_of, cells, periodic
        self._depths, self._named, self._tolerance = depths, named, tolerance
        self._rims = Rims(cells, periodic, depths, named)
        self.with_rims = self._rims.around
        self._has_long_reach: dict[int, bool] = {}  # by axis
        self._looks_across_gaps: dict[int, bool] = {}  # by axis
        self._lines_left = _LINES_FOR_EACH_WORKER
        self._uses_whole: set[int] = set()  # the periodic axes along which the function is no stencil

    def axis_with_a_broken_seam(self, read: Read, result: Any, box: Box) -> int | None:
        """A periodic axis that the block spans still has two ends. Half a turn moves them, and must change nothing.

        If it also changes cells that are far from all ends, the function uses the whole axis, as a running total does.
        """
        for axis in sorted(set(self._periodic) - self._uses_whole):
            length = self._cells[axis]
            if length > len(box[axis]) or self._rims_agree(read, box, result, axis):
                continue
            if not self._disagree(read, box, result, _turned(box, axis)):
                continue
            if not self._looks_across_the_seam(read, box, axis):
                continue
            if length >= _MIN_CELLS_OF_A_TURN and not self._disagree(
                    read, box, result, _turned(box, axis), _far_from_ends(box, axis)):
                if self._changes_in_made_up_turn(read, box, axis, length) in ("none", "ends"):
                    return axis
            # A stencil may reach around much of a short axis, such as the months of a climatology.
            turns = min(_MAX_TURNS, _MAX_LINE_CELLS // result.size, _MAX_CELLS_OF_A_TURN // length)
            longer = turns // 2 * 2 * length
            if longer > length and self._changes_in_made_up_turn(read, box, axis, longer) == "ends":
                return axis
            self._uses_whole.add(axis)
        return None

    def _looks_across_the_seam(self, read: Read, box: Box, axis: int) -> bool:
        """Further than its depth. A turn also moves the function's own mask, and cuts a gap that lies elsewhere."""
        turned, seam, depth = _turned(box, axis), len(box[axis]), self._depths[axis]
        first, end = turned[axis].start, turned[axis].stop
        sides = ((range(first, seam), range(seam + depth, end + depth)),
                 (range(seam, end), range(first - depth, seam - depth)))
        return any(self._follows(read, turned, axis, *side, limit) for limit in (100, 0) for side in sides)

    def _follows(self, read: Read, box: Box, axis: int, part: range, source: range, limit: float = 100) -> bool:
        """Whether a part of a block changes if the cells at `source` along the axis get random values up to `limit`."""
        twin, shift = list(box), self._depths[axis] - box[axis].start
        changed = (*[slice(None)] * axis, slice(source.start + shift, source.stop + shift))

        def read_either(whole: Box) -> list[np.ndarray]:
            arrays = read(whole)
            for array in arrays if whole is twin else ():
                array[changed] = limit * np.random.default_rng(1).random(array[changed].shape, np.float32)
            return arrays

        with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
            result = self._evaluate(box, read(box))
            return self._disagree(read_either, box, result, twin, [*box[:axis], part, *box[axis + 1:]])
        return False

    def _changes_in_made_up_turn(self, read: Read, box: Box, axis: int, length: int) -> str | None:
        """Which cells half a turn changes in a block of that length. None if the function fails on it."""
        block, both = ([*box[:axis], range(end), *box[axis + 1:]] for end in (length, 2 * length))
        made_up = self._made_up(both, [array.dtype for array in read([along[:1] for along in box])])
        with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
            trial = made_up, block, self._evaluate(block, made_up(block)), _turned(block, axis)
            if self._disagree(*trial, _far_from_ends(block, axis)):
                return "all"
            if not self._depths[axis] and self._follows(made_up, block, axis, range(1), range(length - 1, length)):
                return "all"  # it joins the ends by itself
            return "ends" if self._disagree(*trial) else "none"
        return None

    def axis_with_too_little_depth(self, read: Read, result: Any, box: Box) -> int | None:
        """`result` is what the function has made of the block `box`."""
        divided = [axis for axis in self._named if len(box[axis]) < self._cells[axis]]
        with_gaps = [axis for axis in divided if self._looks_across_gaps.get(axis, True)
                     and self._gap_ends_in(read, box, axis) and self._may_cross_gaps(read, box, divided, axis)]
        suspects = [axis for axis in divided if axis in with_gaps or not self._rims_agree(read, box, result, axis)]
        for resized in _narrowed, self._widened:  # a larger one adds nothing where land lies all around
            if (other := resized(box, suspects)) != box and self._disagree(read, box, result, other):
                return next((axis for axis in suspects[:-1] if self._disagree(read, box, result, resized(box, [axis]))),
                            suspects[-1])
        for axis in with_gaps:
            if self._crosses_a_gap(read, box, divided, axis):
                return axis
        lines = self._lines(read, box, divided)
        return next((axis for axis, line in lines if self._reaches_far(read, line, axis, box)), None)

    def _rims_agree(self, read: Read, box: Box, result: Any, axis: int) -> bool:
        """Not if the function fails on them. It may need all of the other axes, so a strip is only the first try."""
        def agrees(rim: Box) -> bool:
            return self._disagree(read, box, result, rim, is_rim=True) is False

        return all(((strip := self._rims.strip_of(rim, box, axis)) != rim and agrees(strip)) or agrees(rim)
                   for rim in self._rims.along(box, axis))

    def _gap_ends_in(self, read: Read, box: Box, axis: int) -> bool:
        """Whether its first, middle and last layers have different gaps. Land makes the same ones at all times."""
        def has_values(cell: int) -> list[np.ndarray]:
            layer = [*box[:axis], range(cell, cell + 1), *box[axis + 1:]]
            return [np.isfinite(array[within(layer, layer, self._depths)]) for array in read(layer)]

        along = self._rims.around(box)[axis]
        first, middle, last = map(has_values, (along[0], along[len(along) // 2], along[-1]))
        if len(along) < 3:  # too thin to tell
            return not all(layer.all() for layer in first + last)
        return not all(map(np.array_equal, first + first, middle + last))

    def _widened(self, box: Box, axes: Sequence[int]) -> Box:
        """By an odd number of cells, for a function that takes them in pairs."""
        wider = list(box)
        for axis in axes:
            more = max(self._depths[axis], len(box[axis]) // 8) | 1
            first, end = box[axis].start - more, box[axis].stop + more
            wraps = axis in self._periodic
            wider[axis] = range(first, end) if wraps else range(max(first, 0), min(end, self._cells[axis]))
        return wider

    def _may_cross_gaps(self, read: Read, box: Box, divided: Sequence[int], axis: int) -> bool:
        """Whether it looks to the far side of a made-up gap, as an interpolation does. Real gaps may be short."""
        if axis not in self._looks_across_gaps:
            half = self._depths[axis] + 1
            line = [range(4 * half + 4) if i == axis else along[:1] if i in divided else along
                    for i, along in enumerate(box)]
            middle = len(line[axis]) // 2
            made_up = self._made_up(line, [array.dtype for array in read([along[:1] for along in box])],
                                    gap=(*[slice(None)] * axis, slice(middle - 1, middle + 2 * half - 1)))
            halves = [*line[:axis], line[axis][:middle], *line[axis + 1:]]
            self._looks_across_gaps[axis] = bool(self._reaches_far(made_up, line, axis, halves))
        return self._looks_across_gaps[axis]

    def _crosses_a_gap(self, read: Read, box: Box, divided: Sequence[int], axis: int) -> bool:
        """Whether values depend on the far side of a gap that begins in the block, or next to it, and leaves it."""
        def has_values(part: Box) -> np.ndarray:
            return functools.reduce(np.logical_and, map(np.isfinite, read(part)))[within(part, part, self._depths)]

        def moved(part: Box, along: range) -> Box:
            return [*part[:axis], along, *part[axis + 1:]]

        wide, length = self._widened(box, [axis]), self._cells[axis]
        first, end = wide[axis].start, wide[axis].stop
        limits = (end - length, first + length) if axis in self._periodic else (0, length)
        seen = has_values(wide)
        for edge in 0, -1:
            # The lines of cells whose gap has not ended yet, as far as `far` goes.
            is_open = ~seen.take([edge], axis) & seen.any(axis, keepdims=True)
            far = wide
            while is_open.any() and (far[axis].stop < limits[1] if edge else far[axis].start > limits[0]):
                cells = np.argwhere(is_open)
                if is_open.size * len(far[axis]) > _MAX_GAP_CELLS:
                    cells = cells[:1]
                kept = tuple(slice(cells[:, i].min(), cells[:, i].max() + 1) if i in divided and i != axis
                             else slice(None) for i in range(len(box)))
                far, is_open = [along[part] for along, part in zip(far, kept)], is_open[kept]
                if is_open.size * len(far[axis]) > _MAX_GAP_CELLS:
                    break
                near = far[axis]
                more = (range(near.stop, min(near.stop + len(near), limits[1])) if edge
                        else range(max(near.start - len(near), limits[0]), near.start))
                far = moved(far, range(min(near.start, more.start), max(near.stop, more.stop)))
                ends_here = is_open & has_values(moved(far, more)).any(axis, keepdims=True)
                is_open = is_open & ~ends_here
                if ends_here.any() and self._reaches_far(read, far, axis, wide):
                    return True
        return False

    def _lines(self, read: Read, box: Box, divided: Sequence[int]) -> Iterator[tuple[int, Box]]:
        """Long, thin blocks through a cell of this one, for a reach beyond any halo, such as a lag of a year.

        They may lie in thousands of chunks, so they are read only if made-up values have shown such a reach.
        """
        def line(axis: int, cell: Sequence[int]) -> Box:
            thin = [range(cell[i], cell[i] + 1) if i in divided else along for i, along in enumerate(box)]
            across = math.prod(len(along) + 2 * self._depths[i] for i, along in enumerate(thin) if i != axis)
            length = max(min(self._cells[axis], _MAX_LINE_CELLS // across), 1)
            first = min(max(cell[axis] - length // 2, 0), self._cells[axis] - length)
            return [*thin[:axis], range(first, first + length), *thin[axis + 1:]]

        for axis in set(divided) - self._has_long_reach.keys():
            dtypes = [array.dtype for array in read([along[:1] for along in box])]
            trial = line(axis, [along.start for along in box])
            # Each worker does this, and the line of a small field may be all of it.
            is_dear = math.prod(map(len, trial)) > max(math.prod(self._cells) // 16, _MAX_CHEAP_LINE_CELLS)
            outcomes = (self._reaches_far(self._made_up(one, dtypes), one, axis, box)
                        for one in ([self._rims.strip_of(trial, box, axis), trial] if is_dear else [trial]))
            self._has_long_reach[axis] = len(trial[axis]) > len(box[axis]) and next(
                (outcome for outcome in outcomes if outcome is not None), False)
        if self._lines_left > 0 and (axes := [axis for axis in divided if self._has_long_reach[axis]]):
            has_values = functools.reduce(np.logical_and, map(np.isfinite, read(box)))[within(box, box, self._depths)]
            if has_values.any():
                self._lines_left -= 1
                cell = [along[at] for along, at in zip(box, np.unravel_index(has_values.argmax(), has_values.shape))]
                yield from ((axis, line(axis, cell)) for axis in axes)

    def _made_up(self, line: Box, dtypes: Sequence[np.dtype], gap: tuple[slice, ...] | None = None) -> Read:
        shape = [len(along) + 2 * width for along, width in zip(line, self._depths)]
        generator = np.random.default_rng(0)
        made_up = [(100 * generator.random(shape, np.float32)).astype(dtype) for dtype in dtypes]
        for array in made_up:
            if gap is not None and array.dtype.kind == "f":
                array[gap] = np.nan

        def read(part: Box) -> list[np.ndarray]:
            with_halo = [range(along.start, along.stop + 2 * width) for along, width in zip(part, self._depths)]
            return [array[within(with_halo, line, [0] * len(line))].copy() for array in made_up]

        return read

    def _reaches_far(self, read: Read, line: Box, axis: int, box: Box) -> bool | None:
        """Whether its ends, as long as the block `box`, get other values by themselves. None if the function fails."""
        with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
            result = self._evaluate(line, read(line))
            return any(self._disagree(read, line, result, [*line[:axis], end, *line[axis + 1:]])
                       for end in (line[axis][:len(box[axis])], line[axis][-len(box[axis]):]))
        return None

    def _disagree(self, read: Read, box: Box, result: Any, other_box: Box, part: Box | None = None,
                  is_rim: bool = False) -> bool | None:
        """Whether the function gives another block other values in the cells that both have, or in a part of those.

        None if it fails on that block. For a rim, the rounding is judged without computing `box` again.
        """
        shared = part or [range(max(a.start, b.start), min(a.stop, b.stop)) for a, b in zip(box, other_box)]
        axes = [axis for axis, along in enumerate(box) if not along == other_box[axis] == shared[axis]]

        def cut(own_result: Any, whole: Box) -> np.ndarray:
            return _widest(self._values_of(own_result, whole, shared, axes))

        def compute(whole: Box, nudge: int = 0, move: Callable = _nudged) -> np.ndarray:
            arrays = [move(array, nudge) if nudge and array.dtype.kind == "f" else array for array in read(whole)]
            return cut(self._evaluate(whole, arrays), whole)

        def rounding_of_doubles(whole: Box, cells: np.ndarray) -> float:
            """The function may still round to float32. That shows in how unevenly it follows its input."""
            up, down = compute(whole, 1, _scaled), compute(whole, -1, _scaled)
            return _ROUNDING_PER_NUDGE * largest(up + down - 2 * cells, 2.0 ** -52 * cells)

        def error_of_offset(limit: float) -> np.ndarray | float:
            """By how much the two blocks differ on a level input, where that is below `limit`."""
            with contextlib.suppress(Exception):  # it may divide by the input's variance
                levels = [_level_of(array) if array.dtype == np.float64 else None for array in read(box)]
                one, another = (cut(self._evaluate(whole, [array if level is None else _levelled(array, level)
                                                           for array, level in zip(read(whole), levels)]), whole)
                                for whole in (box, other_box))
                return np.where(abs(one - another) <= limit, one - another, 0)
            return 0

        # A function that fails on a shape which the job never gives it has done nothing wrong.
        with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
            own = self._values_of(result, box, shared, axes)
            theirs = self._values_of(self._evaluate(other_box, read(other_box)), other_box, shared, axes)
            if own.tobytes() == theirs.tobytes():
                return False
            ours, other = _widest(own), _widest(theirs)
            last_bits = _LAST_BITS.get(own.dtype.name, 0) if is_rim else 0
            if not (matters := ~np.isclose(ours, other, last_bits, self._tolerance, equal_nan=True)).any():
                return False
            trials = [(whole, cells, [compute(whole, 1), compute(whole, -1)])
                      for whole, cells in ((box, ours), (other_box, other))[is_rim:]]
            tolerance = max(_rounding(nudged, read(whole), cells) for whole, cells, nudged in trials)
            finer = tolerance
            least = _NEGLIGIBLE * max(tolerance, _range_of(*trials[0][1:]))
            if _differences(ours, other, least).any() and _has_doubles(read(trials[0][0])):
                finer = min(max(least, *(rounding_of_doubles(whole, cells) for whole, cells, _ in trials)), tolerance)
            differs = matters & _differences(ours, other, finer)
            if finer < tolerance and differs.any():
                limit = min(_OF_OFFSET * largest(ours), _OF_RANGE * _range_of(*trials[0][1:]))
                differs &= _differences(ours, other + error_of_offset(limit), finer)
            for _, cells, nudged in trials:  # a threshold makes a whole step of a rounding error
                differs &= ~(_differences(cells, nudged[0], tolerance) | _differences(cells, nudged[1], tolerance))
            return bool(differs.any() and not _differences(other, compute(other_box), finer).any())  # not if random
        return None
