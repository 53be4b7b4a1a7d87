"""What a job reads: how it is cut into blocks, how a block gets its part, and what is watched."""

import itertools
import math
import operator
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np

from . import _engine, _fields, _identity
from ._datasets import Dataset, Variable
from ._dimensions import names_of
from ._errors import BadInput
from ._xarray import Files


def _flattened(values: Iterable[Any]) -> Iterable[Any]:
    """With the members of small containers, in which a script may keep its variables."""
    for value in values:
        members = value.values() if type(value) is dict else value
        yield from members if type(value) in (dict, list, tuple) and len(value) <= 100 else [value]


def files_to_watch(declared: Sequence[Any], without: Iterable[str] = ()) -> list[str]:
    """Those of the re-readable input that the engine does not read itself."""
    return _identity.input_files([one for one in declared if not isinstance(one, (Variable, Dataset))],
                                 without)


class Input:
    """Reads for the blocks of one grid."""

    def __init__(self) -> None:
        self._files = Files()

    def prepare(self, declared: Sequence[Any], named: Iterable[Any]) -> Any:
        """Before a run: `declared` is its re-readable input, and `named` all that its callbacks name.

        Returns the engine's Rereadable.
        """
        self._files.add([*declared, *_flattened(named)])
        stored = {path: variable for source in declared
                  for path, variable in self._files.stored_under(source).items()}
        own = [source._raw for source in declared if isinstance(source, (Variable, Dataset))]
        paths = files_to_watch(declared, without=stored)
        return _engine.Rereadable(
            paths, [raw.rereadable() for raw in [*own, *(stored[path] for path in sorted(stored))]])

    def chunk_boundaries(self, variable: Any) -> list[list[int]]:
        """Nothing if it can be cut anywhere at no cost."""
        self._files.add([variable])
        view = self._files.view_of(variable)
        if stored := variable._raw if isinstance(variable, Variable) else getattr(view, "stored", None):
            axes = range(len(variable.shape)) if stored.is_compressed() else []
            return [stored.chunk_boundaries(axis) for axis in axes]
        chunks = getattr(variable, "chunks", None) or ()  # Dask gives all lengths, and Zarr one
        return [list(itertools.accumulate(along[:-1])) if isinstance(along, tuple)
                else list(range(along, length, along)) for along, length in zip(chunks, variable.shape)]

    def read(self, source: Any, order: list[int], bounds: Sequence[slice], ghost: Sequence[int],
             fill: Any) -> np.ndarray:
        """The cells within `bounds`, with the axes of `source` in `order`, inside a layer of `fill`."""
        extra = [source.shape[axis] for axis in order[len(bounds):]]
        lower = [along.start for along in bounds] + [0] * len(extra)
        upper = [along.stop for along in bounds] + extra
        widths = [*ghost, *[0] * len(extra)]

        def padded(dtype: np.dtype) -> np.ndarray:
            if not _fields.can_hold(dtype, np.asarray(fill)):
                name = "NaN" if np.isnan(fill).any() else fill
                raise ValueError(f"an array of {dtype} cannot hold {name}: give another fill")
            shape = [end - start + 2 * width for start, end, width in zip(lower, upper, widths)]
            native = dtype.newbyteorder("=")
            return np.full(shape, fill, native) if any(widths) else np.empty(shape, native)

        if isinstance(source, Variable):
            array = padded(source.dtype)
            source._transposed(order)._read_into(array, list(map(operator.sub, lower, widths)), lower, upper)
            return array
        if (view := self._files.view_of(source)) and all(map(operator.lt, lower, upper)):
            own = view.transpose(order).read(lower, upper)
        else:
            along = dict(zip(order, bounds))
            index = tuple(along.get(position, slice(None)) for position in range(len(order)))
            own = _fields.unmasked(source[index]).transpose(order)
        array = padded(own.dtype)
        array[tuple(slice(width, -width or None) for width in ghost)] = own
        return array


def _template(source: Any) -> Any:
    """Of a dataset, the first of its largest variables."""
    if isinstance(source, Dataset):
        return source[max(source, key=lambda name: math.prod(source._raw.shape_in_first_file(name)))]
    if hasattr(source, "data_vars") and len(source.data_vars) > 0:
        return max(source.data_vars.values(), key=lambda variable: math.prod(variable.shape))
    return source


def grid_like(reader: Input, source: Any, blocks: Mapping[str, int] | None,
              ghost: int | Mapping[str, int], periodic: str | Iterable[str],
              windows: str | None, run_options: Any) -> dict[str, Any]:
    """The arguments of `Grid` for `Job.like`, except that "windows" is the number of blocks in one."""
    variable = _template(source)
    if not hasattr(variable, "shape") or not (dims := names_of(variable)):
        raise BadInput("Job.like takes a variable or a dataset with named dimensions; for other "
                       "arrays, call bw.Job(cells=array.shape, blocks=...)")
    if not isinstance(blocks or {}, Mapping):
        raise BadInput(f"give blocks by the names of dimensions, as in {{{dims[0]!r}: 16}}")

    def by_name(counts: Mapping[Any, int]) -> dict[str, int]:
        return {str(name): operator.index(count) for name, count in counts.items()}

    chosen = _engine.grid_like(
        list(map(str, dims)), variable.shape, [] if blocks else reader.chunk_boundaries(variable),
        run_options, by_name(blocks or {}),
        by_name(ghost if isinstance(ghost, Mapping) else dict.fromkeys(dims, ghost)),
        [periodic] if isinstance(periodic, str) else list(map(str, periodic)), windows or "")
    return dict(zip(["blocks", "ghost", "periodic", "boundaries", "windows"], chosen),
                cells=variable.shape, dims=dims)
