"""The steps of a job whose windows are dealt out to whichever workers are idle."""

import contextlib
import operator
from collections.abc import Callable, Iterable
from typing import Any, TypeVar

from .._fingerprint._variables import Variables
from .._reading._dimensions import joined_lessons
from .._workers import _pickling
from .._writing import _outputs
from . import _merging
from ._block import Merged
from .._errors import BadInput
from ._grid import Grid
from ._returned import new_or

T = TypeVar("T")
Callback = TypeVar("Callback", bound=Callable[..., Any])


class SlidingSteps:
    """A part of `Job`."""

    grid: Grid
    _plan: Any
    _open_scopes: list
    _scans_windows: bool
    _after_scan: list[Callable]  # the callbacks that run once a window's carry is known
    _scope: Callable[..., contextlib.AbstractContextManager[None]]
    _seeded: Callable[[Callable, int], Callable]
    _combiner: Callable[[Callable], Callable]

    def slide(self, cuts: Iterable[int] = (), windows_at_once: int = 0,
              machines_per_window: int = 1) -> contextlib.AbstractContextManager[None]:
        """`with job.slide():` deals the grid's windows out to idle workers, and runs the steps inside it for each.

        Each window is loaded afresh, goes through those steps by itself, and is forgotten. So no state lasts from one
        window to the next, and a merge covers the blocks of one window and is not in the `Result`. The job has no
        other steps, except that `join_windows` may follow. Its input is re-readable, and its windows lie along the
        slowest axis that is divided. The arguments affect only speed and memory.

        Args:
            cuts: the windows at which a machine's share best begins, rising, as where the input's chunks do.
            windows_at_once: the most windows whose blocks fit on one machine. By default, one for each worker.
            machines_per_window: the fewest machines that together have room for the blocks of one window.

        Example:
            >>> import blockwork as bw, numpy as np, operator
            >>> job = bw.Job(cells=6, blocks=3, dims=["time"], windows=bw.Windows("time"))
            >>> _ = job.load(np.array([1., 2., 4., 9., 3., 5.]))
            >>> with job.slide():
            ...     _ = job.each(lambda cells: cells[cells > 2])
            >>> job.join_windows(len, lambda counts: sum(counts))
            >>> warm = job.scan_windows(lambda count: count, 0, operator.add)
            >>> job.run().get(warm)
            4
        """
        counts = operator.index(windows_at_once), operator.index(machines_per_window)
        if not (0 <= counts[0] < 2**32 and 1 <= counts[1] < 2**32):
            raise BadInput("`windows_at_once` must be 0 or more, and `machines_per_window` 1 or more")
        windows = [operator.index(cut) for cut in cuts]
        return self._scope(("slide", 0), lambda: self._plan.open_slide(windows, *counts),
                           lambda scope: self._plan.close_slide())

    def join_windows(self, kept_of: Callable[..., Any], join: Callable[..., Any],
                     seam_of: Callable[..., Any] | None = None) -> None:
        """After `slide`: makes one picklable value of each window, for `scan_windows` and `write_windows`.

        Args:
            kept_of: `kept_of(state)` is what a block gives to its window after the last step.
            join: `join(kept)` is given a list of those, in the declared order, and returns the joined window. If it
                takes the block, that is the window's first.
            seam_of: `seam_of(state)` is what the next window needs to know of a block. The call is then
                `join(kept, seam, earlier)`, with the seams of this window and of the one before. For the first
                window, `earlier` is empty.
        """
        if self._open_scopes or not self._plan.slides():
            raise BadInput("declare join_windows after the end of `with job.slide():`")

        def of_state(function: Callable[..., Any]) -> Callable[[Any, Any], Any]:
            call = self._seeded(function, 1)
            return lambda state, lent: call(lent, state)

        joined = self._seeded(join, 1 if seam_of is None else 3)
        self._plan.join_windows(None if seam_of is None else of_state(seam_of), of_state(kept_of),
                                lambda *lists_and_lent: joined(lists_and_lent[-1], *lists_and_lent[:-1]))

    def scan_windows(self, value_of: Callable[..., T], initial: T, combine: Callable[[T, T], T],
                     receive: Callable[..., Any] | None = None) -> Merged[T]:
        """After `join_windows`: carries a value from the first window to the last. A job has one such scan.

        Args:
            value_of: `value_of(joined)` is a window's own value.
            initial: the value before the first window.
            combine: as for `merge`. Values are combined from left to right.
            receive: `receive(joined, before)` gets `initial` and the values of all earlier windows, combined. It may
                return a new joined window.

        Returns:
            What `Result.get` takes, to give `initial` combined with the values of all windows.
        """
        self._check_joined("scan_windows")
        valuer = _merging.tagging(self._seeded(value_of, 1))
        tell = None if receive is None else self._seeded(receive, 2)
        self._scans_windows = True
        self._after_scan += [] if receive is None else [receive]
        return Merged(self.grid, self._plan.scan_windows(
            valuer, _pickling.Tagged(initial, 0, 0), self._combiner(combine),
            None if tell is None else lambda joined, before, lent: new_or(joined, tell(lent, joined, before.value))))

    def write_windows(self, table: _outputs.Table, rows_of: Callback) -> Callback:
        """After `join_windows`: adds `rows_of(joined)` of every window, in their order, to a table.

        The rows are as for `write_table`. If this follows `scan_windows`, it sees what that has left in the window.
        """
        self._check_joined("write_windows")
        call = self._seeded(rows_of, 1)
        self._after_scan.append(rows_of)
        self._plan.write_windows(table._file, lambda joined, lent: table._arrays(call(lent, joined)))
        return rows_of

    def _reachable_after_scan(self) -> list[Any]:
        """What a worker learned from these would come too late for the scan to compare it."""
        variables = Variables(self.grid)
        variables.callbacks += self._after_scan
        return variables.reachable()

    def _compare_dimensions_in_scan(self) -> None:
        self._plan.scan_lessons(self._scans_windows, self.grid._dimensions.lessons, joined_lessons, _pickling.Taught)

    def _check_joined(self, step: str) -> None:
        if not self._plan.has_joined_windows():
            raise BadInput(f"{step} takes joined windows: declare join_windows first")
