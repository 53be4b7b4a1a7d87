"""What a job reads: how it is divided into blocks, and how a block gets its part."""

import itertools
import math
import operator
from collections.abc import Hashable, Iterable, Mapping, Sequence
from typing import Any

import numpy as np

from .. import _engine
from .._fingerprint import _identity
from .._plans import _fields
from . import _opaque
from ._dask import ComputedByDask, repeatable
from ._datasets import Dataset, Variable
from .._fingerprint._digest import Digest, cells_of, digest_of
from ._dimensions import names_of
from .._errors import BadInput
from ._lazy import Corner, LazyArray, View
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
        self.files = Files()
        self.together: list[Any] = []  # the variables that blocks will give to `compute_together`
        self._is_opaque: dict[str, bool] = {}  # by the names of Dask's arrays; see `_opaque`
        self._computed: dict[str, tuple[Any, LazyArray]] = {}  # likewise the small ones, with their chunks in memory
        self._originals: list[Any] = []  # of those
        self._of_tasks: Any = None  # the files that were declared for the large ones, before any task had run
        self._is_worker = False

    def prepare(self, declared: Sequence[Any], named: Iterable[Any], digest: Digest) -> None:
        """Before a run: `declared` is its re-readable input, and `named` all that its callbacks name.

        `digest` is told of the translations, which are quicker to hash than a graph.
        """
        self.files.add(sources := [*declared, *_flattened(named)])
        for source in sources:
            if type(source).__module__.startswith("xarray."):
                for variable in source.data_vars.values() if hasattr(type(source), "data_vars") else [source]:
                    if (known := self._fingerprint_of(variable)) is not None:
                        digest.assume(cells_of(variable), known)

    def _fingerprint_of(self, variable: Any) -> int | None:
        view = None if self._has_opaque_source(cells_of(variable)) else self.files.view_of(variable)
        return view.fingerprint() if view else None

    def _has_opaque_source(self, cells: Any) -> bool:
        """Not if a callback has made the array, which is then no different from any other read of its own."""
        if not _opaque.is_dask_array(cells):
            return False
        if cells.name not in self._is_opaque and not self._is_worker:
            self._is_opaque[cells.name] = _opaque.has_opaque_source(cells)
        return self._is_opaque.get(cells.name, False)

    def _is_computed_once(self, cells: Any) -> bool:
        return self._has_opaque_source(cells) and _opaque.is_small(cells)

    def _compute_once(self, arrays: Iterable[Any]) -> None:
        fellows = filter(self._is_computed_once, map(cells_of, self.together))
        if new := {cells.name: cells for cells in [*arrays, *fellows] if cells.name not in self._computed}:
            for cells in new.values():
                self.files.refuse_if_misread(cells)
            with self.files.reading(list(new.values())):
                in_memory = _opaque.computed(*map(repeatable, new.values()))
            self._computed |= {name: (cells, ComputedByDask(cells)) for name, cells in zip(new, in_memory)}

    def settle(self, arrays: Iterable[Any], paths: Sequence[str]) -> list[Any]:
        """Computes the small ones of Dask's `arrays` that have opaque sources. A large one needs some declared `paths`,
        and then it returns the engine's Rereadable for those."""
        opaque = list(filter(self._has_opaque_source, arrays))
        for cells in itertools.filterfalse(_opaque.is_small, opaque):
            if not paths:
                raise _opaque.too_large(cells)
            if self._of_tasks is None:
                self._of_tasks = _engine.Rereadable.as_of_now([path for path in paths if not _identity.is_url(path)])
            self.files.translation_of(cells)  # which computes its means once, and not in every worker
        self._originals = list(filter(_opaque.is_small, opaque))
        self._compute_once(self._originals)
        self.files.share_tasks(one for one in self.together if not self._is_computed_once(cells_of(one)))
        return [] if self._of_tasks is None else [self._of_tasks]

    def digests_of_computed(self) -> list[str]:
        """In the order in which the job names them, since Dask's names may be random."""
        return [digest_of(list(self._computed[cells.name][0].dask.values())) for cells in self._originals]

    def runs_tasks(self, cells: Any) -> bool:
        """Whether workers may run the tasks of an array of Dask."""
        return cells.name not in self._computed and not self.files.is_translated(cells)

    def start_worker(self) -> None:
        """A callback may slice an array or call `.values`, and must get the cells that were computed once."""
        self._is_worker = True
        for cells in self._originals:
            cells.dask = self._computed[cells.name][0].dask

    def _view_of(self, source: Any) -> LazyArray | None:
        if not self._has_opaque_source(cells := cells_of(source)):
            return self.files.view_of(source)
        if _opaque.is_small(cells):
            self._compute_once([cells])
            return self._computed[cells.name][1]
        return None if self._of_tasks is None else self.files.view_of(source)

    def chunk_boundaries(self, variable: Any) -> list[list[int]]:
        """Nothing if it can be divided anywhere at no cost."""
        self.files.inspect([variable])
        view = None if self._has_opaque_source(cells_of(variable)) else self.files.view_of(variable)
        if view := View(variable._raw, ()) if isinstance(variable, Variable) else view:
            return view.chunk_boundaries()[:len(variable.shape)]
        chunks = getattr(variable, "chunks", None) or ()  # Dask gives all lengths, and Zarr one
        return [list(itertools.accumulate(along[:-1])) if isinstance(along, tuple)
                else list(range(along, length, along)) for along, length in zip(chunks, variable.shape)]

    def computes_whole_chunks(self, variable: Any) -> bool:
        """Whether Dask is left to compute it, so that each block pays for all of each chunk that it touches."""
        if self._has_opaque_source(cells := cells_of(variable)):
            return not _opaque.is_small(cells)
        view = self.files.view_of(variable)
        return view.computes_whole_chunks if view else variable.chunks is not None

    def compute_together(self, boxes: Iterable[tuple[Any, Sequence[range]]]) -> None:
        """Before these boxes of several variables are read, runs each task that they share once."""
        ComputedByDask.compute(
            (view, [along.start for along in box], [along.stop for along in box]) for source, box in boxes
            if all(box) and isinstance(view := self._view_of(source), ComputedByDask))

    def read_box(self, source: Any, lower: Corner, upper: Corner) -> np.ndarray:
        """In the order of the source's own axes. The result may be a view that must not be changed."""
        if (view := self._view_of(source)) and all(map(operator.lt, lower, upper)):
            return view.read(lower, upper)
        self.files.refuse_if_misread(source)
        # An xarray variable is quicker to index without its coordinates.
        return _fields.unmasked(repeatable(getattr(source, "variable", source)[tuple(map(slice, lower, upper))]))

    def prefetch(self, source: Any, lower: Corner, upper: Corner) -> None:
        if isinstance(source, Variable) and source.dims:
            source._raw.prefetch(lower, upper)
        elif view := self._view_of(source):
            view.prefetch(lower, upper)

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
        own = self.read_box(source, *([corner[order.index(axis)] for axis in range(len(order))]
                                      for corner in (lower, upper))).transpose(order)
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


def template_of(source: Any) -> Any:
    """The variable whose grid `Job.like` takes."""
    variable = _template(source)
    if not hasattr(variable, "shape") or not names_of(variable):
        raise BadInput("Job.like takes a variable or a dataset with named dimensions; for other "
                       "arrays, call bw.Job(cells=array.shape, blocks=...)")
    return variable


def counts_by_name(counts: Any, what: str, dims: Sequence[Hashable], least: int) -> dict[str, int]:
    """Checks an argument such as `blocks={"time": 16}`."""
    if not isinstance(counts, Mapping):
        raise BadInput(f"give {what} by the names of dimensions, as in {{{dims[0]!r}: 2}}, and not as {counts!r}")
    for name, count in counts.items():
        if isinstance(count, bool) or not isinstance(count, (int, np.integer)) or count < least:
            raise BadInput(f"{what} along {name} must be a whole number, {least} or more, and not {count!r}")
    return {str(name): int(count) for name, count in counts.items()}


def names_in(dims: Hashable | Iterable[Hashable] | None) -> list[Hashable]:
    """Of an argument that is one dimension's name, or several."""
    if isinstance(dims, (set, frozenset)):  # Its own order would make another job in each run.
        return sorted(dims, key=str)
    is_several = isinstance(dims, Iterable) and not isinstance(dims, str)
    return list(dims) if is_several else [] if dims is None else [dims]


def is_flag(value: Any) -> bool:
    return isinstance(value, (int, np.integer, np.bool_)) and value in (0, 1)


def periodic_names(periodic: Any) -> list[Hashable]:
    """Of an argument that is one dimension's name, several, or a mapping of names to flags."""
    if not isinstance(periodic, Mapping):
        return names_in(periodic)
    if not all(map(is_flag, periodic.values())):
        raise BadInput(f"`periodic` takes the names of the dimensions that wrap around, and not {periodic!r}")
    return [name for name, wraps in periodic.items() if wraps]


def grid_like(sizes: Mapping[Hashable, int], chunk_boundaries: list[list[int]],
              blocks: Mapping[str, int] | None, ghost: int | Mapping[str, int],
              periodic: str | Iterable[str], windows: Hashable | None, run_options: Any,
              max_worker_bytes: int = 0, whole: Iterable[Hashable] = ()) -> dict[str, Any]:
    """The arguments of `Grid` for `Job.like`, except that "windows" is the number of blocks in one.

    With `max_worker_bytes`, the blocks and windows are as small as if a worker had no more memory.
    The dimensions in `whole` are not divided.
    """
    dims = list(sizes)
    counts = counts_by_name(blocks or {}, "blocks", dims, 1)
    for name, length in sizes.items():
        if counts.get(str(name), 0) > length:
            raise BadInput(f"{name} has {length} cells, which is too few for {counts[str(name)]} blocks")
    chosen = _engine.grid_like(
        list(map(str, dims)), list(sizes.values()), [] if counts else chunk_boundaries, run_options, counts,
        counts_by_name(ghost if isinstance(ghost, Mapping) else dict.fromkeys(dims, ghost), "ghost", dims, 0),
        list(map(str, periodic_names(periodic))), "" if windows is None else str(windows), max_worker_bytes,
        list(map(str, whole)))
    return dict(zip(["blocks", "ghost", "periodic", "boundaries", "windows"], chosen),
                cells=list(sizes.values()), dims=dims)
