"""The library's statistics as steps of an analyst's own plan."""

from collections.abc import Callable
from typing import TYPE_CHECKING, Any

import numpy as np

from .. import _engine
from .._calls._folding import FoldedInputs, Folding
from .._calls._reduction import Part, Reduction, assembled
from .._calls._request import Request
from . import _sources
from ._block import Answer, Merged, NativeMerged
from .._errors import BadInput
from ._grid import Grid

if TYPE_CHECKING:
    import pandas


def _real_numbers(given: Any, argument: str) -> np.ndarray:
    numbers = np.asarray(given)
    if numbers.dtype.kind not in "iuf":
        raise BadInput(f"`{argument}` must be a number or a list of numbers, and not {given!r}")
    return numbers


def _top_cells(raw: bytes, dtype: np.dtype | None) -> "pandas.DataFrame":
    import pandas

    cells = np.frombuffer(raw, [("id", "i8"), ("value", "f8"), ("remainder", "f8")])
    values = cells["value"]
    if dtype is None and cells["remainder"].any():  # the blocks' states held integers that float64 would round
        dtype = np.dtype("u8" if values.min() >= 0 and values.max() >= 2.0 ** 63 else "i8")
    if dtype is not None:
        is_wide = dtype.kind in "iu" and dtype.itemsize == 8
        values = (values.astype(np.longdouble) + cells["remainder"] if is_wide else values).astype(dtype)
    return pandas.DataFrame({"id": cells["id"], "value": values})


def _type_if_known(cells: Any) -> np.dtype | None:
    return _sources.type_of(cells) if hasattr(cells, "shape") else None


class StatisticsSteps:
    """A part of `Job`.

    In each of these, `cells` is a variable, which the step reads itself; or the name of an array in
    the state, with or without its ghosts; or a function that returns one; or None, for the state itself.
    NaN is skipped. Inside `each_window` a step covers the present window, and outside it the whole grid.
    """

    grid: Grid
    _plan: Any
    _open_scopes: list
    _identity: list[str]
    _source: Callable[..., Any]
    _sources: list[Any]
    _callback: Callable[[Callable, int], Callable]

    def quantile(self, cells: Any, q: Any) -> Merged:
        """Finds exact quantiles, as `bw.quantile` does. Later steps read them with `block.get`.

        Args:
            cells: a variable, the name of an array in the state, or a function of the state.
            q: a number from 0 to 1, or a list of them.

        Returns:
            What `block.get` and `Result.get` take, to give a number or an array shaped like `q`.

        Example:
            >>> import blockwork as bw, numpy as np
            >>> job = bw.Job(cells=4, blocks=2, dims=["time"])
            >>> _ = job.load(np.array([1., 2., 4., 9.]))
            >>> median = job.quantile(None, 0.5)
            >>> above = job.gather(lambda cells, block: cells[cells > block.get(median)])
            >>> job.run().get(above)
            array([4., 9.])
        """
        fractions = _real_numbers(q, "q")
        interpolates = fractions.dtype.kind == "f"  # as in NumPy, for which the integers 0 and 1 are the extremes
        self._identity.append(repr(fractions.tolist()))  # They may have been lazy.
        found = _engine.quantile(self._plan, self._in_any_order(cells), fractions.astype(float).ravel().tolist(),
                                 interpolates)
        return NativeMerged(self.grid, found, lambda values: values.reshape(fractions.shape)[()],
                            ("quantile", fractions.shape, interpolates))

    def histogram(self, cells: Any, bins: Any = 10, range: tuple[float, float] | None = None) -> Merged:
        """Counts the values in bins, as `bw.histogram` does.

        Args:
            cells: a variable, the name of an array in the state, or a function of the state.
            bins, range: as for `bw.histogram`.

        Returns:
            What `block.get` and `Result.get` take, to give the counts and the edges.

        Example:
            >>> import blockwork as bw, numpy as np
            >>> job = bw.Job(cells=4, blocks=2, dims=["time"])
            >>> _ = job.load(np.array([1., 2., 4., 9.]))
            >>> counts = job.histogram(np.sqrt, [1, 2, 3])
            >>> job.run().get(counts)
            (array([2, 2]), array([1., 2., 3.]))
        """
        bins = _real_numbers(bins, "bins")
        if bins.ndim > 1 or (bins.ndim == 0 and bins.dtype.kind == "f"):
            raise BadInput("`bins` must be their number, or a list of their edges")
        if bins.ndim == 0 and range is not None:
            try:
                bins = np.histogram_bin_edges(np.empty(0), int(bins), range)
            except (TypeError, ValueError) as error:
                raise BadInput(f"cannot make {bins} bins in the range {range}: {error}") from None
        given = bins.astype(float).tolist() if bins.ndim else int(bins)
        self._identity.append(repr(given))  # They may have been lazy.
        return NativeMerged(self.grid, _engine.histogram(self._plan, self._in_any_order(cells), given), tuple,
                            ("histogram",))

    def top(self, cells: Any, k: int) -> Merged:
        """Finds the `k` largest values, as `bw.top` does.

        Args:
            cells: a variable, the name of an array in the state, or a function of the state.
            k: how many.

        Returns:
            What `block.get` and `Result.get` take, to give a DataFrame of `id` and `value`.

        Example:
            >>> import blockwork as bw, numpy as np
            >>> job = bw.Job(cells=4, blocks=2, dims=["time"])
            >>> _ = job.load(np.array([1., 2., 4., 9.]))
            >>> largest = job.top(None, 1)
            >>> job.run().get(largest)
               id  value
            0   3    9.0
        """
        if isinstance(k, bool) or not isinstance(k, (int, np.integer)) or k < 0:
            raise BadInput(f"`k` must be a whole number, 0 or more, and not {k!r}")
        dtype = _type_if_known(cells)
        return NativeMerged(self.grid, _engine.top(self._plan, self._source(cells), int(k)),
                            lambda raw: _top_cells(raw, dtype), ("top", str(dtype)))

    def reduce(self, cells: Any, how: str, dim: Any = None, by: Any = None,
               receive: Callable[..., Any] | None = None, *, weights: Any = None, q: Any = None) -> Answer | None:
        """Reduces along some dimensions, as `bw.reduce` does, for the script or for the blocks.

        Args:
            cells: a variable, the name of an array in the state, or a function of the state.
            how, dim, by, weights, q: as for `bw.reduce`. If `cells` is no variable, `by` is a DataArray, such as
                `sst.time.dt.month`.
            receive: `receive(state, result)` gets the part of the result that the block's cells bear
                on. It has the grid's axes, where a reduced one has length 1 or holds the groups. A list of
                statistics or quantiles adds an axis in front. It may return a new state.

        Returns:
            Without `receive`, what `Result.get` takes to give a DataArray.

        Example:
            >>> import blockwork as bw, numpy as np
            >>> job = bw.Job(cells=4, blocks=2, dims=["time"])
            >>> _ = job.load(np.array([1., 2., 4., 9.]))
            >>> job.reduce(None, "mean", "time", receive=lambda cells, mean: cells - mean)
            >>> anomaly = job.gather(lambda cells: cells)
            >>> job.run().get(anomaly)
            array([-3., -2.,  0.,  5.])
        """
        names = self.grid._dimensions.names()
        if isinstance(dim, (int, list, tuple)):  # axes may also be given by number
            dim = [names[one] if isinstance(one, int) and 0 <= one < len(names) else one
                   for one in ([dim] if isinstance(dim, int) else dim)]
        sizes: dict[Any, int] = dict(zip(names, self.grid.cells))
        request = Request(how, dim, by, weights, q, sizes, getattr(cells, "coords", {}), cells)
        # A block that receives its part gets it in the order in which it gave its cells.
        unordered_axes = [axis for axis, name in enumerate(names)
                          if by is None and weights is None and (receive is not None or name in request.reduced)]
        source = self._source(cells, unordered_axes=unordered_axes, answers_block=receive is not None)
        inputs = FoldedInputs(self.grid._input)
        reduction = Reduction(request, cells, Folding.of(sizes, request.reduced), inputs)
        self._sources += inputs.variables
        self._identity.append(reduction.identity)
        for other in by, weights:
            self.grid._dimensions.check_labels_at_run(other)
        if receive is None:
            return self._reduce_for_script(source, reduction, request, cells)
        tell = self._callback(receive, 2)

        def receiver(state: Any, part: Part, lent: Any) -> Any:
            returned = tell(lent, state, reduction.array_of(part))
            return state if returned is None else returned

        _engine.reduce_to_blocks(self._plan, source, reduction.engine, receiver, True)
        return None

    def _in_any_order(self, cells: Any) -> Any:
        return self._source(cells, unordered_axes=range(len(self.grid.cells)))

    def _reduce_for_script(self, source: Any, reduction: Reduction, request: Request, cells: Any) -> Answer:
        import xarray

        if self._open_scopes:
            raise BadInput("inside a loop or a condition, give reduce a `receive` that keeps or uses the result")
        parts, dtype, name = _engine.ReducedParts(self._plan), _type_if_known(cells), getattr(cells, "name", None)
        parts.add(self._plan, source, reduction.engine)
        parts.gather(self._plan)
        return Answer(self.grid, lambda result: xarray.DataArray(
            assembled(parts, result, [(reduction, dtype)])[0], request.coords, list(reduction.sizes), name))
