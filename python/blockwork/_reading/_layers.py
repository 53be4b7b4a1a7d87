"""Says what a layer of Dask does, by the functions of its tasks. Its name proves nothing, since `map_blocks` takes that
from any function. The translator then checks the arguments."""

import enum
import functools
import operator
import weakref
from collections.abc import Callable, Iterable, Mapping
from typing import Any, NamedTuple

import numpy as np

_ARITIES: dict[Any, int] = {np.where: 3, np.clip: 3, operator.abs: 1, operator.invert: 1, operator.neg: 1} | {
    getattr(operator, name): 2
    for name in "add and_ eq floordiv ge gt le lt mod mul ne or_ pow sub truediv xor".split()}


class Kind(enum.Enum):
    UNKNOWN = enum.auto()
    READING = enum.auto()  # the chunks of the array that `from_array` was given
    ELEMENTWISE = enum.auto()
    TRANSPOSING = enum.auto()
    SLICING = enum.auto()
    REARRANGING = enum.auto()  # picking, joining and rechunking, which may slice too
    BROADCASTING = enum.auto()
    RESHAPING = enum.auto()
    AVERAGING = enum.auto()  # the last step of a mean


class Call(NamedTuple):
    function: Any  # None if the task only passes on the result of another, whose key is then the argument
    args: tuple[Any, ...]
    kwargs: Mapping[str, Any]


def call_in(task: Any) -> Call:
    """Dask writes a task as an object or as a tuple."""
    if type(task) is tuple and task and callable(task[0]):
        return Call(task[0], task[1:], {})
    if type(task).__module__ != "dask._task_spec":
        return Call(None, (task,), {})
    if hasattr(task, "func"):
        return Call(task.func, task.args, task.kwargs)
    return Call(None, (task.value if hasattr(task, "value") else getattr(task, "target", task.key),), {})


def _arity(function: Any) -> int | None:
    """None unless it works cell by cell. One more argument would be the array to write into."""
    if isinstance(function, np.ufunc):
        is_plain = function.nout == 1 and function.signature is None and not function.__name__.endswith("(vectorized)")
        return function.nin if is_plain else None
    return next((arity for known, arity in _ARITIES.items() if function is known), None)


def elementwise_function(layer: Any) -> Callable | None:
    """That of a layer which works cell by cell."""
    from dask.array import chunk, core

    function, args, kwargs = call_in(getattr(layer, "task", None))
    if function is None or layer.new_axes:
        return None
    if function is chunk.astype or (function is getattr(core, "_enforce_dtype", None)
                                    and _arity(kwargs["enforce_dtype_function"]) == len(args)):
        return functools.partial(function, **kwargs)
    return function if _arity(function) == len(args) and not kwargs else None


@functools.cache
def functions() -> dict[str, Any]:
    """Those that Dask's own operations put into graphs, as far as this version has them."""
    import dask.array
    from dask.utils import M

    homes = {"chunk": ["getitem"], "_shuffle": ["_getitem", "concatenate_arrays"], "reductions": ["mean_agg"],
             "core": ["concatenate3", "concatenate_shaped", "getter", "getter_inline", "getter_nofancy"]}
    return {name: getattr(getattr(dask.array, home, None), name, object())
            for home, names in homes.items() for name in names} | {"reshape": M.reshape}


def _kind_of_blockwise(layer: Any) -> Kind:
    function = call_in(layer.task).function
    if any(function is functions()[name] for name in ("getter", "getter_inline", "getter_nofancy")):
        return Kind.READING
    if function is np.transpose:
        return Kind.TRANSPOSING
    return Kind.ELEMENTWISE if elementwise_function(layer) else Kind.UNKNOWN


def _kind_of_tasks(layer: Any) -> Kind:
    known = functions()
    used = {id(one.func if type(one) is functools.partial and one.func is known["mean_agg"] else one)
            for one, _, _ in map(call_in, layer.values())}
    slicing = [known["getitem"], operator.getitem]
    rearranging = [None, *slicing, *map(known.get, ["_getitem", "concatenate3", "concatenate_arrays",
                                                    "concatenate_shaped"])]
    allowed = {Kind.SLICING: slicing, Kind.REARRANGING: rearranging, Kind.BROADCASTING: [np.broadcast_to],
               Kind.RESHAPING: [known["reshape"]], Kind.AVERAGING: [known["mean_agg"]]}
    return next((kind for kind, own in allowed.items() if used <= set(map(id, own))), Kind.UNKNOWN)


_kinds: dict[int, Kind] = {}  # by the ids of layers, since each block may ask about the same graph


def kind_of(graph: Any, name: Any) -> Kind:
    """A layer that needs no other is unknown."""
    from dask.blockwise import Blockwise
    from dask.highlevelgraph import MaterializedLayer

    layer = graph.layers[name]
    if not graph.dependencies[name]:
        return Kind.UNKNOWN
    if type(layer) is Blockwise and hasattr(layer, "task"):
        return _kind_of_blockwise(layer)
    if type(layer) is not MaterializedLayer:
        return Kind.UNKNOWN
    if id(layer) not in _kinds:
        _kinds[id(layer)] = _kind_of_tasks(layer)
        weakref.finalize(layer, functools.partial(_kinds.pop, id(layer), None))
    return _kinds[id(layer)]


def _reorders(index: Any) -> bool:
    return type(index) is np.ndarray or (type(index) is slice and (index.step or 1) < 0)


def _picks(layer: Any) -> bool:
    takes = functions()["_getitem"], functions()["concatenate_arrays"]
    return any(any(function is one for one in takes) or any(
        type(index) is tuple and any(map(_reorders, index)) for index in args)
        for function, args, _ in map(call_in, layer.values()))


def has_permutation(graph: Any, without: Iterable[Any] = ()) -> bool:
    """Whether a layer takes all the cells beneath it in another order: by a list of positions, as `sortby` does,
    backwards, or by joining slices, as `roll` does. A graph does not show whether the labels have moved too.

    The layers of the graphs in `without` do not count.
    """
    def shape_of(name: Any) -> Any:
        return (graph.layers[name].collection_annotations or {}).get("shape")

    def joins_slices(name: Any) -> bool:
        parts = graph.dependencies[name]
        wholes = {whole for part in parts for whole in graph.dependencies[part]}
        return len(parts) > 1 and list(map(shape_of, wholes)) == [shape_of(name)]

    return any(kind_of(graph, name) in (Kind.SLICING, Kind.REARRANGING) and (joins_slices(name) or (
        shape_of(name) in map(shape_of, graph.dependencies[name]) and _picks(graph.layers[name])))
        for name in graph.layers.keys() - {name for one in without for name in one.layers})
