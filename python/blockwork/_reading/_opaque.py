"""Arrays of Dask whose cells come from tasks that we cannot see into, such as those of `dask.delayed`.

Nothing says which files such a task reads, and workers would run it many times. So a small array is computed once, in
the script, and a large one needs its files to be declared. See journal/declared-input.md.
"""

import contextlib
import functools
import gc
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np

from . import _graphs, _threads
from .._fingerprint._code import is_analysts, variables_of
from .._errors import BadInput
from ._retries import repeated

MAX_COMPUTED_BYTES = 256 << 20

# The files beneath arrays of these packages are known, and are compared as any input is.
_PACKAGES_OF_ARRAYS = {"blockwork", "dask", "h5py", "netCDF4", "numpy", "xarray", "zarr"}
_MAKERS_OF_NUMPY = [np.empty, np.empty_like, np.eye, np.full, np.full_like, np.ones, np.ones_like, np.zeros,
                    np.zeros_like]


def is_dask_array(value: Any) -> bool:
    return type(value).__module__ == "dask.array.core" and type(value).__name__ == "Array"


def _package(value: Any) -> str:
    return str(type(value).__module__).partition(".")[0]


def _reads_nothing(function: Any) -> bool:
    if isinstance(function, np.ufunc):
        return not function.__name__.endswith("(vectorized)")  # which is how `np.frompyfunc` names its own
    module = str(getattr(function, "__module__", ""))
    if isinstance(function, type):  # such as a type of cells, or of a random generator
        return module.startswith("numpy.random") or issubclass(function, (np.generic, int, float, tuple, list, dict))
    return any(function is one for one in _MAKERS_OF_NUMPY) or module == "_operator" or (
        module.startswith("dask.") and module != "dask.array.image")


def _is_plain(part: Any) -> bool:
    """Whether a task, or a part of one, has only known arrays and functions that are known to open no file."""
    part = _graphs.unboxed(part)
    if type(part) in (dict, list, tuple):
        return all(map(_is_plain, part.values() if type(part) is dict else part))
    if isinstance(part, functools.partial):
        return _is_plain((part.func, part.args, part.keywords))
    if _package(part) == "dask" and hasattr(part, "func") and hasattr(part, "args"):
        return _is_plain((part.func, part.args, getattr(part, "kwargs", {})))
    if callable(part):
        return _reads_nothing(part)
    return not hasattr(part, "shape") or _package(part) in _PACKAGES_OF_ARRAYS


def _sources_in(graph: Any, name: Any) -> Iterator[Any]:
    """The tasks of a layer that need no others, and those of `dask.delayed`, whose keys name no chunk."""
    from dask.core import keys_in_tasks

    layer, is_first = graph.layers[name], not graph.dependencies[name]
    if hasattr(layer, "indices"):  # a Blockwise layer, whose tasks are all alike
        if is_first:
            yield layer.task if hasattr(layer, "task") else layer.dsk, [one for one, _ in layer.indices]
    elif is_first:
        yield from (task for key, task in layer.items() if type(key) is str or not keys_in_tasks(layer, [task]))
    elif layer.is_materialized() and name in layer:
        yield layer[name]


def has_opaque_source(array: Any) -> bool:
    return not all(_is_plain(task) for name in array.dask.layers for task in _sources_in(array.dask, name))


def is_small(array: Any) -> bool:
    return bool(array.nbytes <= MAX_COMPUTED_BYTES)


def too_large(array: Any) -> BadInput:
    return BadInput(f"an array of Dask with shape {array.shape} gets its cells from tasks, as with dask.delayed, and "
                    f"is too large to be computed before the job (over {MAX_COMPUTED_BYTES >> 20} MB). Name the files "
                    'or folders that its tasks read, as in rereadable=["data/"], so that a change to them is noticed')


def computed(*arrays: Any) -> list[Any]:
    """The same arrays, with their chunks in memory. Each task runs once, even if several of them need it."""
    import dask.threaded
    from dask.core import flatten
    from dask.highlevelgraph import HighLevelGraph

    def in_memory(array: Any, keys: list[Any], chunks: Iterable[Any]) -> Any:
        # A task may return a view of a file, or an array that is still lazy.
        own = {key: chunk.copy() if np.ma.isMaskedArray(chunk) else np.array(chunk) for key, chunk in zip(keys, chunks)}
        return type(array)(HighLevelGraph.from_collections(array.name, own), array.name, array.chunks, meta=array._meta)

    keys = [list(flatten(array.__dask_keys__())) for array in arrays]
    graph = HighLevelGraph.merge(*(array.dask for array in arrays))
    with _threads.pool_for(*arrays) as pool:
        chunks = repeated(functools.partial(dask.threaded.get, graph, keys, pool=pool))
    return list(map(in_memory, arrays, keys, chunks))


def held_by_tasks(arrays: Iterable[Any], without: Iterable[Any] = ()) -> list[np.ndarray]:
    """The writable arrays in memory that the tasks of these arrays can reach, other than through `without`."""
    waiting = list({id(layer): layer for array in arrays for layer in array.dask.layers.values()}.values())
    seen, found = {id(one): one for one in [*waiting, *without]}, []
    while waiting:
        value = waiting.pop()
        if isinstance(value, np.ndarray):
            found += [value] if value.flags.writeable and not isinstance(value, np.memmap) else []
            continue
        if type(value) is type(held_by_tasks):  # a library's globals are its own caches
            is_own = is_analysts(value.__globals__.get("__name__", ""))
            held = [value.__defaults__, value.__kwdefaults__,
                    *(one for _, holder, one in variables_of(value) if is_own or holder is not value.__globals__)]
        else:
            is_passed_over = isinstance(value, (type, type(gc))) or _package(value) in ("logging", "pandas", "zarr")
            held = [] if is_passed_over or _package(value) == "blockwork" else gc.get_referents(value)
        for one in held:
            if type(one) not in (str, int, float) and id(one) not in seen:
                seen[id(one)] = one
                waiting.append(one)
    return found


@contextlib.contextmanager
def read_only(arrays: list[np.ndarray]) -> Iterator[None]:
    for array in arrays:
        array.flags.writeable = False
    try:
        yield
    finally:
        for array in sorted(arrays, key=lambda one: one.base is not None):  # a view cannot precede its owner
            array.flags.writeable = True
