import concurrent.futures
import contextlib
import itertools
import operator
import os
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence
from typing import Any, Literal, TypeVar

import numpy as np

from .. import _engine
from .._fingerprint import _arguments, _closed, _identity, _orders
from .._launching import _node, _notebook, _options, _recipes
from .._reading import _input
from .._workers import _forking, _pickling, _state
from .._writing._outputs import Table
from . import _carrying, _fields, _fold_swap, _ghosts, _merging, _sources
from ._algorithm_steps import AlgorithmSteps
from .._fingerprint._arguments import describes_its_steps
from ._block import Answer, Carried, Merged, Outbox, PlanContext, RoutedOutbox, takes_block, with_block
from .._reading._adjacency import Adjacency
from .._fingerprint._code import hash_of_extensions, is_analysts_code
from .._fingerprint._digest import Digest, as_input, digest_of
from .._reading._dimensions import joined_lessons, names_of
from .._errors import BadInput, warn
from ._grid import Grid, Neighbors, Windows, neighbors_named
from .._reading._job_input import JobInput, LastCheck
from .._reading._north_fold import Words
from .._reading._tiles import Tiles
from ._output_steps import OutputSteps
from .._workers._random import Generators, may_draw
from ._result import Result, printable
from ._returned import check_nothing_is_lost, is_busy, new_or
from ._sliding_steps import SlidingSteps
from ._steps import StatisticsSteps
from .._fingerprint._variables import Variables

T = TypeVar("T")
Callback = TypeVar("Callback", bound=Callable[..., Any])
_KEEP_THE_STATE = {"add_to_fingerprint", "carry", "every", "merge", "order", "repeat", "repeat_while",
                   "swap_ghosts", "update", "when"}


@describes_its_steps
class Job(StatisticsSteps, OutputSteps, AlgorithmSteps, SlidingSteps):
    """A plan over blocks that each hold a state: declare the steps in order, then call `run`.

    The arguments are those of `Grid`. States, messages and merged values are anything picklable.

    Callbacks run later, in worker processes forked by `run`, and may run again after a failure.
    So they are deterministic, change only their own block's state, and take anything else from
    variables that are set before `run`. Each may take a `Block` as one more, last, argument.
    """

    @_recipes.remade
    def __init__(self, cells: int | Sequence[int] | Mapping[Any, int] = (),
                 blocks: int | Sequence[int] = (),
                 ghost: int | Sequence[int] = (), periodic: Sequence[bool] | str | Iterable[str] = (),
                 boundaries: Sequence[Sequence[int]] = (), dims: Sequence[Hashable] = (),
                 windows: Windows | None = None, tiles: Tiles | None = None) -> None:
        self.grid = Grid(cells, blocks, ghost, periodic, boundaries, dims, windows, tiles)
        self._plan = _engine.Job(self.grid._decomposition)
        self._variables = Variables(self.grid)
        self._history = _recipes.History()
        self._generators = Generators()
        self._calls: list[tuple] = []  # of its steps, with their arguments
        self._identity: list[str] = []  # what steps derive from the cells and coordinates of their arguments
        self._loaded: list[Any] = []  # the array that `load` was given, if any
        self._settings: dict[str, str] = {}
        self._other_inputs: list[Any] = []  # arrays that are read, besides those below
        self._left_out: set[str] = set()  # the variables that the fingerprint does not cover
        self._options: dict[str, Any] = {}  # the defaults of `run`
        self._inputs: Sequence[Any] = []  # those that are re-readable
        self._is_rereadable = False
        self._is_self_contained = False
        self._sources: list[Any] = []  # the variables that the library's steps read themselves
        self._field_paths: set[str] = set()
        self._meanwhile: Callable[[], Any] | None = None  # runs on a thread while the workers do
        self._useful_processes: int | None = None  # set if it is a call of the library
        self._open_scopes: list[tuple[str, int]] = []  # the loops and conditions, with their counts or periods
        self._updated: list[Merged] = []
        self._unused_scopes = 0
        self._compares_dimensions = False
        self._scans_windows = False
        self._after_scan = []
        self._last_check = LastCheck()

    @classmethod
    def like(cls, source: Any, blocks: Mapping[str, int] | None = None,
             ghost: int | Mapping[str, int] = 0, periodic: str | Iterable[str] = (),
             windows: str | Windows | None = None, **options: Any) -> "Job":
        """A job on the grid of a variable, with its dimensions.

            job = bw.Job.like(sst, ghost={"lat": 2, "lon": 2}, periodic="lon")

        Args:
            source: a variable from `bw.open` or of xarray; or a dataset, for its largest variable.
            blocks: how many along some dimensions; the others get one. By default the blocks follow
                the chunks, the number of workers and their memory.
            ghost: the width of the ghost layer along some dimensions, or one for all.
            periodic: the dimensions that wrap around.
            windows: a dimension to go along in windows, which are sized to fit the memory; see
                `each_window`. Or `Windows` of a given size, as `slide` needs: `bw.Windows("time")`.
            options: run options, such as `machines=3`. They bear on the choice of blocks, and are
                the defaults of `run`.
        """
        reader, variable = _input.Input(), _input.template_of(source)
        size = None
        if isinstance(windows, Windows):
            axis, size = windows.axis, windows.blocks
            windows = str(names_of(variable)[axis] if isinstance(axis, int) else axis)
        grid = _input.grid_like(dict(zip(names_of(variable), variable.shape)), reader.chunk_boundaries(variable),
                                blocks, ghost, periodic, windows, _options.run_options(options))
        if size is not None:
            grid["windows"] = size
        job = cls._with_reader(reader, grid, windows, options)
        adjacency = Adjacency([variable])
        adjacency.refuse_overlap(_input.periodic_names(periodic))
        adjacency.refuse_holes_among_ghosts(dict(zip(grid["dims"], grid["ghost"])))
        job.grid._dimensions.template = variable
        return job

    @classmethod
    def _with_reader(cls, reader: _input.Input, grid: dict[str, Any], windows: Hashable | None,
                     options: dict[str, Any]) -> "Job":
        grid["windows"] = None if windows is None else Windows(windows, grid["windows"])
        job = cls(**grid)
        job.grid._input, job._options = reader, options
        return job

    def order(self, blocks: Sequence[int] | Literal["morton"]) -> None:
        """The order in which merges see the blocks: a permutation of their ids. C by default."""
        morton = isinstance(blocks, str) and blocks == "morton"
        ids: Any = self.grid._decomposition.morton_order() if morton else blocks
        self._plan.order([operator.index(block) for block in ids])

    def placement_hints(self, weights: Iterable[float] = (), stripe: int = 0, group: int = 0) -> None:
        """For placement: the relative cost of each block, and the length of the ranges that go to workers in turn.

        Each run of `group` blocks, such as those of one snapshot, is kept on one machine as far as that can be.
        """
        self._plan.placement_hints([float(weight) for weight in weights], stripe, group)

    def block_memory(self, nbytes: int) -> None:
        """Declares the most memory that one block takes: its state and its callbacks' arrays.

        Then run() refuses a --memory that has no room for it, and says how much is needed.
        """
        self._plan.block_memory(operator.index(nbytes))

    def name_steps(self, name: str) -> None:
        """Names the steps that are declared from here on, for `blockwork report`, until the next call.

        Without a name, or after an empty one, a step is known by the name of its function.
        """
        self._plan.name_steps(name)

    def __repr__(self) -> str:
        return _notebook.listing("blockwork.Job", self._summary())

    def _repr_html_(self) -> str:
        return _notebook.table("blockwork.Job", self._summary())

    def _summary(self) -> list[tuple[str, Any]]:
        grid = self.grid
        names = grid._dimensions.declared or [f"axis {axis}" for axis in range(len(grid.cells))]
        rows = [(str(name), f"{cells:,} cells" + (f" in {blocks:,} blocks" if blocks > 1 else "")
                 + (f", with a ghost layer of {ghost}" if ghost else ""))
                for name, cells, blocks, ghost in zip(names, grid.cells, grid.blocks, grid.ghost)]
        if grid.windows:
            rows.append(("windows", grid.window_count))
        steps = [name for name, _ in itertools.groupby(self._plan.step_names()) if name != "condition"]
        return [*rows, ("steps", ", ".join(steps) or "none yet")]

    def add_to_fingerprint(self, text: str) -> None:
        """Adds to the fingerprint, which covers the script, its arguments, the plan and the variables
        that callbacks use already.

        Machines and resumes that differ in it are refused.
        """

    def name(self, name: str | int) -> None:
        """Tells this job from all others that the script may make, in any run, as in `job.name(f"member {n}")`.

        A resume finds saved work by the name, and then compares the fingerprint. Without a name, a job that is not
        closed needs `--same-jobs`. `run` raises BadInput if the script has used the name already.
        """
        self._plan.name(_arguments.as_name(name).encode(errors="backslashreplace").decode())

    def self_contained(self) -> None:
        """Gives the author's word that the fingerprint and the declared input cover all that decides the answer.

        That is so if callbacks take nothing from elsewhere, such as a file that is not named in `rereadable`, a
        variable of the environment, another program or a setting inside a package; or if all such things are passed to
        `add_to_fingerprint`. The job then resumes without `--unchanged`, and takes on new machines.
        """
        self._is_self_contained = True

    def leave_out_of_fingerprint(self, *names: str) -> None:
        """Names variables that callbacks use, but that differ from one machine or run to the next and
        do not bear on the answer, such as the path of a scratch folder. It also takes the paths of scratch arrays."""
        self._left_out.update(names)

    def load(self, source: Any, rereadable: Any = None) -> Any:
        """Gives each block its first state.

        Args:
            source: `make(block)`, which returns the state. Or an array of the whole grid, such as
                a lazily opened xarray variable: then the state is `block.read(source)`.
            rereadable: declares that `make` gives the same state again, so that the input is never
                copied to another machine. True; or the paths or arrays that it reads,
                which are then checked to be unchanged. An array as `source` is re-readable.
        """
        if callable(source):
            make = self._callback(source, 0)
        elif not hasattr(source, "shape"):
            raise BadInput(f"load takes a function or one array, not a {type(source).__name__}; "
                           "pick a variable, or call block.read for each in a function")
        else:
            make = with_block(lambda block: block.read(source), self.grid, 0)
            rereadable = source if rereadable is None else rereadable
            self._other_inputs.append(source)
            self._loaded.append(source)
        if rereadable is None or isinstance(rereadable, bool):
            self._inputs, is_rereadable = [], bool(rereadable)
        else:
            several = isinstance(rereadable, (list, tuple))
            self._inputs, is_rereadable = rereadable if several else [rereadable], True
        _input.files_to_watch(self._inputs)  # refuses what is neither a path nor an array
        for variable in self._inputs if callable(source) else [source, *self._inputs]:
            self.grid._dimensions.declare(variable)

        def loaded(lent: Any) -> Any:
            """A state that is a view of the script's own array would change the input of a replay."""
            return _pickling.as_if_restored(make(lent))

        self._plan.load(loaded, is_rereadable)
        self._is_rereadable = is_rereadable
        return source

    def each(self, work: Callback) -> Callback:
        """`work(state)` changes the state in place and returns None, or returns a new state."""
        call = self._callback(work, 1)
        self._plan.each(lambda state, lent: new_or(state, call(lent, state)))
        return work

    def read(self, work: Callback) -> Callback:
        """As `each`, for a step that reads input, as a job with windows does in every window.

        Its time counts as reading. Name the input in `load(..., rereadable=)`.
        """
        call = self._callback(work, 1)
        self._plan.read(lambda state, lent: new_or(state, call(lent, state)))
        return work

    def _state_as_loaded(self) -> list[Any]:
        """The array that `load` was given, unless a step may have changed the state since."""
        return self._loaded * ([name for name, _ in self._calls if name not in _KEEP_THE_STATE] == ["load"])

    def swap_ghosts(self, *fields: _fields.Field, neighbors: Neighbors = "all", fold: Words = None,
                    like: Any = None) -> None:
        """One round that fills the ghost cells of arrays, in place, from the blocks that own them.

        Each field is the name of an attribute or key of the state, or a function that finds the
        array in it. With none, the state is the array. Its shape starts with `block.ghost_shape`.
        Ghost cells outside the grid are left as they are, and with "faces" so are the corners.

        If x is periodic, and the job's variable has 2-D coordinates that show a north fold, one more round fills the
        ghosts beyond that. `fold` is as for `bw.map_overlap`. Only the state that `load` made can do without it.
        If the job has variables on different points, as on a C-grid, `like` is one on the points of these arrays.
        """
        if not any(self.grid.ghost):
            raise BadInput("the grid has no ghost cells to swap: give bw.Job(..., ghost=1)")
        finders = list(map(self._finder, fields))
        arrays_of = _ghosts.ghost_arrays(finders, self.grid)
        loaded = [] if fields else self._state_as_loaded()
        adjacency = self._adjacency(next(iter(loaded), None) if like is None
                                    else _fold_swap.checked_like(self.grid, like))
        across = _fold_swap.needed(self.grid, adjacency, fields, fold, loaded)
        self._plan.swap_ghosts(arrays_of, neighbors_named(neighbors))
        if across:
            self._identity.append(repr(across))
            _fold_swap.FoldSwap(self.grid, across, neighbors == "all", arrays_of).declare(self._plan)

    def exchange(self, links: _engine.Links, send: Callable[..., None],
                 receive: Callable[..., Any]) -> None:
        """One round: `send(state, outbox)`, and then `receive(state, inbox)`.

        The inbox is a list of (sender, message), by rising sender and then in the order of sending.
        `receive` may return a new state, as in `each`.
        """
        self._plan.exchange(links, self._sender(send, Outbox, check_nothing_is_lost),
                            self._receiver(receive))

    def exchange_until_quiet(self, links: _engine.Links, send: Callable[..., bool | None],
                             receive: Callable[..., Any]) -> None:
        """Exchanges until no block is busy and no message is sent.

        Every block's `send` is called in the first round. After that it is called only if the block
        has just received something, or if its last `send` returned True, for "still busy". This is
        a loop, so `block.iteration` counts its exchanges.
        """
        sender = self._sender(send, Outbox, is_busy)
        self._plan.exchange_until_quiet(links, sender, self._receiver(receive))

    def redistribute(self, send: Callable[..., None], receive: Callable[..., Any],
                     ways: int = 8) -> None:
        """An exchange in which any block may send to any other: `send(state, outbox)`.

        Messages are routed, so that in each round a block writes to fewer than `ways` others.
        """
        self._plan.redistribute(self._sender(send, RoutedOutbox, check_nothing_is_lost),
                                self._receiver(receive), ways)

    def merge(self, value_of: Callable[..., T], combine: Callable[[T, T], T], *,
              schedule: Sequence[int] = ()) -> Merged[T]:
        """Combines `value_of(state)` of every block, once each and in the declared order.

        `combine(earlier, later)` is associative and returns the result. Its arguments are its own,
        so it may build the result in one of them. `min` and `max` skip NaN, unless all values are NaN.
        `schedule` overrides --schedule for this merge.
        """
        valuer = _merging.tagging(self._callback(value_of, 1))
        return Merged(self.grid, self._plan.merge(valuer, self._combiner(combine), _merging.hints(schedule)))

    def carry(self, value: Merged[T]) -> Carried[T]:
        """A variable of the plan, which begins with the value that `value` has here. See `update`."""
        _carrying.check_value(self.grid, value)
        self._variables.check(value)  # This step reads it, as a callback would.
        carried = Carried(value, self._plan.new_value())
        self._plan.update(carried._index, value._index)
        return carried

    def update(self, carried: Carried[T], value: Merged[T]) -> None:
        """From here on, `carried` has the value that `value` has here, as after an assignment in a serial program.

        So a loop can carry a value from one iteration to the next. It takes no round.

        Example:
            >>> import blockwork as bw, operator
            >>> job = bw.Job(blocks=4)
            >>> _ = job.load(lambda block: 1)
            >>> total = job.carry(job.merge(lambda x: x, operator.add))
            >>> with job.repeat(2):
            ...     _ = job.each(lambda x, block: block.get(total))
            ...     job.update(total, job.merge(lambda x: x, operator.add))
            >>> job.run().get(total)
            64
        """
        _carrying.check_update(self.grid, carried, value)
        self._variables.check(value)  # This step reads it, as a callback would.
        self._updated.append(carried)
        self._plan.update(carried._index, value._index)

    def merge_along(self, axes: int | Hashable | Sequence[int | Hashable],
                    value_of: Callable[..., T], combine: Callable[[T, T], T],
                    receive: Callable[..., Any], *, to: Literal["all", "first"] = "all",
                    ways: int = 8) -> None:
        """A merge for each group of blocks that differ only in their position along `axes`.

        With `axes="time"`, a group is the blocks that cover one place at all times. Each group
        merges by itself, as in `merge`, and then `receive(state, result)` is called for all its
        blocks, or only for its first. `receive` may return a new state. `ways` is a power of two:
        how many values are combined in one place in each round. It changes no bit of the result.
        """
        if to not in ("all", "first"):
            raise BadInput(f"`to` must be 'all' or 'first', not {to!r}")
        valuer, tell = _merging.tagging(self._callback(value_of, 1)), self._callback(receive, 2)
        self._plan.merge_along(
            self.grid.axis_numbers(axes), valuer, self._combiner(combine),
            lambda state, result, lent: new_or(state, tell(lent, state, result.value)), to == "all", ways)

    def scan(self, value_of: Callable[..., T], initial: T, combine: Callable[[T, T], T],
             receive: Callable[..., Any], *, schedule: Sequence[int] = ()) -> Merged[T]:
        """A merge that also calls `receive(state, before)`: to number things across blocks, say.

        `before` is `initial` and the values of all earlier blocks, combined. The merge's own result
        leaves out `initial`. `receive` may return a new state.
        """
        valuer, tell = _merging.tagging(self._callback(value_of, 1)), self._callback(receive, 2)
        return Merged(self.grid, self._plan.scan(
            valuer, _pickling.Tagged(initial, 0, 0), self._combiner(combine),
            lambda state, before, lent: new_or(state, tell(lent, state, before.value)),
            _merging.hints(schedule)))

    def merge_arrays(self, shape: int | Sequence[int], dtype: Any, value_of: Callable[..., Any],
                     combine: Callable[[np.ndarray, np.ndarray], np.ndarray],
                     finish: Callable[[np.ndarray], Any] = np.asarray, *,
                     schedule: Sequence[int] = (), split: bool | None = None) -> Merged:
        """A merge of large arrays, such as maps or histograms, which goes radix-k where that pays.

        `value_of(state)` has the given shape. `combine` works element by element, as `np.add` does,
        since it is given flat slices. Masked elements count as NaN. The result is
        `finish(merged array)`. `split` forces radix-k on or off. A `combine` that can reach a shared
        generator is given whole arrays, since slices depend on the machines.
        """
        self._variables.check(finish)
        elements = _merging.Elements(shape, dtype)
        hints = _merging.hints(schedule, split)
        if self._may_draw(combine) or (self._open_scopes and self._may_draw(finish)):
            whole = self._merge_whole_arrays(elements, value_of, combine, hints)
            call = self._generators.seeded(lambda lent: finish(elements.whole(whole(lent, 0, elements.count))))
            return Merged(self.grid, self._plan.merge(lambda state, lent: call(lent) if lent.id() == 0 else None,
                                                      lambda earlier, later: earlier, _merging.hints(())))
        # The engine does not tell `finish` which iteration it is in.
        end = (self._generators.forbidden_to if self._open_scopes else self._generators.seeded_once)(finish)
        return Merged(self.grid, self._merge_arrays(
            elements, value_of, combine, lambda memory: end(elements.whole(memory)), False, hints))

    def scatter_arrays(self, shape: int | Sequence[int], dtype: Any, value_of: Callable[..., Any],
                       combine: Callable[[np.ndarray, np.ndarray], np.ndarray],
                       keep: Callable[..., Any], *, schedule: Sequence[int] = (),
                       split: bool | None = None) -> None:
        """As `merge_arrays`, but the flattened result is left spread evenly over the blocks.

        `keep(state, first, share)` gets a block's share and the index of its first element.
        """
        elements, call = _merging.Elements(shape, dtype), self._callback(keep, 3)

        def keep_slice(state: Any, first: int, memory: bytearray, lent: Any) -> Any:
            return new_or(state, call(lent, state, first, elements.flat(memory)))

        hints = _merging.hints(schedule, split)
        if not self._may_draw(combine):
            self._merge_arrays(elements, value_of, combine, keep_slice, True, hints)
            return
        whole = self._merge_whole_arrays(elements, value_of, combine, hints)
        zeros = _merging.Elements(elements.count, "u1")  # scattered only to tell each block its share
        self._plan.merge_arrays(
            zeros.count, 1, zeros.flat, lambda state, lent: np.zeros(zeros.count, "u1"), zeros.combiner(np.maximum),
            lambda state, first, share, lent: keep_slice(state, first, whole(lent, first, len(share)), lent),
            True, _merging.hints(()))

    def gather(self, list_of: Callable[..., Any]) -> Answer:
        """Joins `list_of(state)` of every block, in the declared order, for the script to read.

        It is much quicker than a merge for a long list. A job may have several, and wherever they are
        declared they run after its last step.

        Args:
            list_of: returns a list, a NumPy array, a DataFrame, or None. All blocks give the same kind.

        Returns:
            What `Result.get` takes. That gives one list, array (joined along its first axis) or
            DataFrame; an empty list if every block gave None. Masks are kept, and so is the index, unless that of
            every part is the default one, an unnamed RangeIndex from 0.

        Example:
            >>> import blockwork as bw, numpy as np
            >>> job = bw.Job(cells=4, blocks=2, dims=["time"])
            >>> _ = job.load(np.array([1., 2., 4., 9.]))
            >>> even = job.gather(lambda cells: cells[cells % 2 == 0])
            >>> job.run().get(even)
            array([2., 4.])
        """
        if self._open_scopes:
            raise BadInput("gather runs once, after the last step: declare it outside loops and conditions, or "
                           "write each iteration's rows with write_table")
        call = self._callback(list_of, 1)
        index = self._plan.gather(lambda state, lent: _merging.checked_list(call(lent, state)),
                                  takes_block(list_of, 1))
        return Answer(self.grid, lambda result: _merging.joined_lists(result.gathered(index)))

    def repeat(self, count: int) -> contextlib.AbstractContextManager[None]:
        """`with job.repeat(count):` runs the steps declared inside it `count` times."""
        count = operator.index(count)
        return self._scope(("repeat", count), lambda: self._plan.open_repeat(count), self._plan.close_repeat)

    def each_window(self) -> contextlib.AbstractContextManager[None]:
        """`with job.each_window():` runs the steps inside it for each window of the grid, in order.

        There `block.bounds` and `block.read` are those of the present window, and may be empty in
        the last. A block keeps its state from one window to the next, and should keep little, since
        that is where `--commit auto` saves it and where blocks are moved.
        """
        return self._scope(("each_window", 0), self._plan.open_windows, self._plan.close_repeat)

    def repeat_while(self,
                     again: Callable[[PlanContext], Any]) -> contextlib.AbstractContextManager[None]:
        """Runs the steps declared inside it once, and then for as long as `again(now)` is true.

        `with job.repeat_while(lambda now: now.get(change) > 0.01):` may name a merge, here
        `change`, that is declared inside it. As with `when`, one block asks for all, so `again`
        may also look at a clock.
        """
        holds = self._condition(again)
        return self._scope(("repeat_while", 0), self._plan.open_loop, lambda scope: self._plan.close_loop(scope, holds))

    def when(self, holds: Callable[[PlanContext], Any]) -> contextlib.AbstractContextManager[None]:
        """`with job.when(holds):` runs the steps declared inside it only if `holds(now)`.

        A condition has one value for the whole job: it is evaluated where the first block is, and
        the answer is broadcast, which takes a round. After a failure it may be evaluated again.
        """
        condition = self._condition(holds)
        return self._scope(("when", 0), lambda: self._plan.open_when(condition), self._plan.close_when)

    def every(self, period: int) -> contextlib.AbstractContextManager[None]:
        """Inside a loop, `with job.every(10):` runs its steps in iterations 9, 19 and so on.

        They also run in the last iteration of a `repeat`. Unlike `when`, it takes no round.
        """
        period = operator.index(period)
        return self._scope(("every", period), lambda: self._plan.open_every(period), self._plan.close_when)

    def run(self, finish: Callable[[Result], None] | None = None, **options: Any) -> Result:
        """Runs the job, and returns only a complete answer; otherwise BadInput or JobFailed.

        Args:
            finish: may write output files and add notes before --json prints the outcome.
            options: run options, such as `machines=3` or `schedule=(4, 4)`. Those on a script's
                command line take precedence.

        On separate machines, it returns on one, and the script ends here on the others. But if the
        script goes on to another job, or that machine dies, it returns on others too, without
        calling `finish`; see "Several jobs in one program" in docs/cluster.md.
        """
        if self._open_scopes:
            raise BadInput("call run() after the `with` statements, once all steps are declared")
        if self._unused_scopes > 0:
            raise BadInput("loops and conditions need `with`, as in `with job.repeat(3):`")
        _carrying.refuse_copies(self._variables, self._updated)
        self.grid._dimensions.check_labels()
        run_options = _options.run_options(self._options | options)
        if _engine.is_for_pool(run_options):
            from .._launching import _pool_jobs  # cloudpickle is imported only when it is needed

            return _pool_jobs.run(self, finish, self._options | options, run_options)
        for table in self._history.arguments_of_type(Table):
            table._rows_from_pool = None
        _node.claim()
        run_options.finish_may_change_outputs = finish is not None
        return self._run_here(run_options, finish)

    def _run_here(self, run_options: Any, finish: Callable[[Result], None] | None) -> Result:
        inputs = list({id(one): one for one in [*self._inputs, *self._sources]}.values())
        named = self._variables.values()
        reachable = self._variables.reachable()
        digest, values, untimed = self._digest(inputs, named, self._is_rereadable)
        job_input = JobInput(self.grid, inputs, reachable, self._loaded, digest, self._left_out, self._is_rereadable)
        rereadable, stamps = job_input.rereadable, job_input.stamps
        loose_values = self._loose_digest(inputs, named, digest, rereadable.paths())
        is_closed = self._is_closed(inputs, digest)
        of_own_code = any(map(is_analysts_code, digest.code)) and hash_of_extensions()
        seed, orders = self._orders(digest, bool(of_own_code))
        if self._useful_processes is not None and (name := _arguments.name_of_next_job()):
            self.name(name)
        self._generators.find(reachable, self.grid.block_count)  # which draws from them
        if not loose_values and not self._is_rereadable and any(stamps):
            loose_values = (values,)  # without the files' versions, so that the engine can tell a restored one
        times = [numbers[1::3] for numbers in stamps], untimed and untimed.times()
        if self._is_rereadable:  # the engine then compares times and versions, and can tell a restored file
            stamps = [[numbers[0::3] for numbers in stamps], untimed and untimed.places_in(rereadable.paths())]
        self._declare_provenance(digest.arrays)
        live = _forking.live_objects(self._variables.functions(), [*inputs, *named], [*digest.arrays, *digest.others])
        self._compare_dimensions_in_last_step(reachable)
        with job_input:
            self._last_check.declare(self._plan, self.grid, job_input)
            self._plan.reader_memory(job_input.reader_bytes)
            # Separate machines must agree on the seed. On one host, only a resume compares it.
            rest = (_identity.hash_of_code(), job_input.identity, self._identity, _node.options() and seed, of_own_code)
            orders |= {_orders.SEED: seed} if seed and not _node.options() else {}
            identity = repr((values, stamps, rest))
            loose = loose_values and _engine.LooseIdentity(repr((loose_values, rest)), rereadable)
            return self._launch(run_options, identity, loose, times, rereadable, is_closed, job_input, live, finish,
                                orders)

    def _orders(self, digest: Digest, has_own_code: bool) -> tuple[str, dict[str, str]]:
        """The seed of the hashes, and the orders of sets, as far as callbacks may see them. A pool has seen to both."""
        has_callbacks = any(map(callable, self._variables.callbacks))
        if _identity.start_of_client is not None or not (has_own_code or has_callbacks):
            return "", {}
        sets = _orders.sets_among(digest.values_met())
        if _node.shared_name():
            _orders.refuse_addresses(sets)
        may_make_sets = has_own_code or not _closed.has_only_known_code(digest)
        return _orders.seed() if may_make_sets else "", _orders.digests(sets, digest_of)

    def _is_closed(self, inputs: list[Any], digest: Digest) -> bool:
        """Whether the fingerprint covers all that decides the answer, by proof or on the author's word."""
        if self._is_self_contained and _identity.start_of_client is not None:
            return True  # All machines of a pool have their variables from the same bytes, and nothing is resumed.
        if digest.uncompared:
            if self._is_self_contained:
                warn("the job is said to be self-contained, but its fingerprint cannot cover "
                     f"{', '.join(digest.uncompared)}, so a resume will need --unchanged. If the fingerprint covers "
                     "what that comes from, name the variable in job.leave_out_of_fingerprint")
            return False
        return self._is_self_contained or (not any(map(callable, self._variables.callbacks)) and _closed.are_covered(
            [*inputs, *self._loaded], self.grid._input.files, digest))

    def _digest(self, inputs: list[Any], named: Iterable[Any], is_untimed: bool,
                twins: _identity.Twins | None = None) -> tuple[Digest, str, _identity.UntimedFiles | None]:
        untimed, twins = _identity.UntimedFiles() if is_untimed else None, twins or _identity.Twins()
        with _identity.times_left_to(untimed), _identity.ranking(twins):
            self.grid._input.prepare(inputs, [*named, *self._loaded], digest := Digest(self._left_out))
            values = digest.of([as_input(one) for one in [*self._inputs, *self._sources, *self._loaded]
                                if not isinstance(one, (str, os.PathLike))],
                               self._variables.callbacks, self._calls, self.grid._dimensions.declared)
        if twins.find():
            return self._digest(inputs, named, is_untimed, twins)
        return self._digest(inputs, named, False, twins) if untimed and not untimed.are_told_apart() else (
            digest, values, untimed)

    def _loose_digest(self, inputs: list[Any], named: Iterable[Any], digest: Digest, paths: list[str]) -> Any:
        """None unless the job depends on an output of an earlier one. See `_identity.loosely`."""
        numbers = _engine.numbers_of_earlier_outputs(paths)
        if not any(numbers) and not digest.holds_loose_result:
            return None
        with _identity.loosely(set(numbers) - {0}):
            _, values, untimed = self._digest(inputs, named, True)
        return values, numbers, untimed and untimed.places_in(paths)

    def _compare_dimensions_in_last_step(self, reachable: list[Any]) -> None:
        """Each worker learns the order of the axes, and of their coordinates, from the first variable that it reads."""
        dimensions = self.grid._dimensions
        if not self._compares_dimensions and dimensions.workers_may_disagree(reachable):
            dimensions.learn_beforehand(self._reachable_after_scan())
            self._compares_dimensions = True
            if self._plan.slides():  # it has no last step
                return self._compare_dimensions_in_scan()
            self._plan.name_steps("check dimensions")
            self._plan.merge(lambda state, lent: dimensions.lessons(), joined_lessons, _merging.hints(()))

    def _launch(self, run_options: Any, identity: str, loose: Any, times: Any, rereadable: Any,
                is_closed: bool, job_input: JobInput, live: list[Any],
                finish: Callable[[Result], None] | None, orders: dict[str, str]) -> Result:
        results = []
        of_result = repr((identity, times))  # the engine does not compare this job's input for a later one
        if self._useful_processes is not None:
            run_options.is_library_call, run_options.useful_processes = True, self._useful_processes

        def result_from(raw: Any) -> Result:
            return Result(self.grid, raw, of_result, loose.fingerprint if loose else b"")

        def deliver(raw: Any) -> dict[str, Any]:
            job_input.check_remote()
            results.append(result := result_from(raw))
            if finish is not None:
                finish(result)
            _forking.flush_streams()
            return {name: printable(note) for name, note in result.notes.items()}

        def start_worker(threads: int) -> None:
            _forking.start_worker(threads, live)
            job_input.start_worker()
            _state.save_with_states(self.grid._dimensions.axis_of)

        _forking.flush_streams()
        # A check forks several times. And a machine without the result exits inside `run`, which destroys the
        # globals of a library that is still being imported.
        meanwhile = None if run_options.check or _node.shared_name() else self._meanwhile
        with (_notebook.ProgressBar() as bar, concurrent.futures.ThreadPoolExecutor(1) as background):
            raw = self._plan.run(run_options, identity, rereadable, is_closed, start_worker, deliver,
                                 lambda: meanwhile and background.submit(meanwhile),
                                 bar.show if _notebook.is_in_notebook() else None, loose, orders)
        if self._useful_processes is not None:
            _arguments.note_finished_job()
        # What `finish` was given here may have been declared void meanwhile, and computed again.
        if results and results[-1]._result.has_values_of(raw):
            return results[-1]
        job_input.check_remote()
        return result_from(raw)

    def _source(self, cells: Any, note_type: Callable[[np.dtype], None] = lambda dtype: None,
                unordered_axes: Sequence[int] = (), answers_block: bool = False) -> Any:
        """The engine's Source for a step of the library: a variable, or an array in the state."""
        if hasattr(cells, "shape"):
            return _engine.Source(self._field(cells))
        if not (cells is None or isinstance(cells, str) or callable(cells)):
            raise BadInput("a step takes its cells from a variable, from the name of an array in the state or from a "
                           f"function of the state, and not from a {type(cells).__name__}")
        return _sources.in_state(self._finder(cells), self.grid, note_type, unordered_axes, answers_block)

    def _finder(self, field: _fields.Field | None) -> Callable[[Any, Any], Any]:
        """Takes the engine's block and a state, and gives the array that `field` names: the state itself, for None."""
        if callable(field):
            return self._seeded(field, 1)
        self._variables.check(field)
        return lambda lent, state: state if field is None else _fields.find(field, state)

    def _field(self, variable: Any) -> Any:
        """The engine's Input, from which C++ reads any box of a variable, broadcast to the grid."""
        self._sources.append(variable)
        return _sources.input_of(variable, self.grid)

    def _callback(self, callback: Callable, others: int) -> Callable:
        """As `_seeded`, for the function after which the next step is named."""
        if getattr(callback, "__name__", "").isidentifier() and getattr(callback, "__globals__", {}).get(
                "__name__", "").partition(".")[0] != "blockwork":
            self._plan.name_next_step(callback.__name__)
        return self._seeded(callback, others)

    def _seeded(self, callback: Callable, others: int) -> Callable:
        """Every function of the analyst's that runs for a block is called through this; see `with_block`."""
        self._variables.check(callback)
        return self._generators.seeded(with_block(callback, self.grid, others))

    def _combiner(self, combine: Callable) -> Callable:
        self._variables.check(combine)
        return self._generators.seeded_combine(_merging.checked(combine))

    def _sender(self, send: Callable, box: type[RoutedOutbox],
                interpret: Callable[[Any, Any], Any]) -> Callable:
        call = self._callback(send, 2)

        def sender(state: Any, lent_box: Any, lent: Any) -> Any:
            return interpret(call(lent, state, box(lent_box)), state)

        return sender

    def _receiver(self, receive: Callable) -> Callable:
        call = self._callback(receive, 2)

        def receiver(state: Any, messages: list, lent: Any) -> Any:
            inbox = [(sender, _pickling.unpack(parts)) for sender, parts in messages]
            return new_or(state, call(lent, state, inbox))

        return receiver

    def _receiver_of_value(self, receive: Callable) -> Callable:
        call = self._callback(receive, 2)
        return lambda state, value, lent: new_or(state, call(lent, state, value))

    def _merge_arrays(self, elements: _merging.Elements, value_of: Callable, combine: Callable,
                      end: Callable, spread: bool, hints: Any) -> int:
        call = self._callback(value_of, 1)
        self._variables.check(combine)
        return self._plan.merge_arrays(
            elements.count, elements.dtype.itemsize, elements.flat,
            lambda state, lent: elements.checked(call(lent, state)),
            elements.combiner(self._generators.forbidden_to(combine)), end, spread, hints)

    def _may_draw(self, function: Callable) -> bool:
        own = Variables(self.grid)
        own.check(function)
        return may_draw(own.reachable())

    def _merge_whole_arrays(self, elements: _merging.Elements, value_of: Callable, combine: Callable,
                            hints: Any) -> Callable[[Any, int, int], bytearray]:
        """By an ordinary merge, whose `combine` is seeded. Returns how a block reads some elements of the result."""
        call = self._callback(value_of, 1)
        self._variables.check(combine)

        def flat(lent: Any, state: Any) -> np.ndarray:
            return elements.flat(bytearray(elements.checked(call(lent, state)).tobytes()))

        merged = Merged(self.grid, self._plan.merge(
            _merging.tagging(flat), self._generators.seeded_combine(elements.combiner(combine)), hints))
        return lambda lent, first, count: bytearray(
            merged._value(self.grid, lent, False)[first:first + count].tobytes())

    def _condition(self, holds: Callable[[PlanContext], Any]) -> Callable[[Any], bool]:
        self._variables.check(holds)
        return self._generators.seeded(lambda lent: bool(holds(PlanContext(self.grid, lent))))

    def _scope(self, kind: tuple[str, int], begin: Callable[[], int],
               close: Callable[[int], None]) -> contextlib.AbstractContextManager[None]:
        self._unused_scopes += 1
        return self._enter(kind, begin, close)

    @contextlib.contextmanager
    def _enter(self, kind: tuple[str, int], begin: Callable[[], int], close: Callable[[int], None]) -> Iterator[None]:
        self._unused_scopes -= 1
        may_be_named = not _arguments.is_in_library_call() and any(
            isinstance(step.returned, (Merged, dict, list, tuple)) for step in self._history.steps)
        handles = _carrying.Handles(self.grid, self._variables, kind[0], self._open_scopes, may_be_named)
        scope = begin()
        self._open_scopes.append(kind)
        yield  # after an exception the scope stays open, and so the half-made plan cannot run
        handles.check_unchanged()
        close(scope)
        self._open_scopes.pop()
