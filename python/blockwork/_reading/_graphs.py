"""Finds the arrays in files and stores that a graph of Dask reads.

`from_array` puts each in a layer of its own, named `original-*`. But `inline_array=True` puts it into each task, and
`dask.optimize` makes one layer of all the graphs that it is given.
"""

import re
from collections.abc import Hashable, Iterable, Iterator
from typing import Any

_READERS = {"zarr", "netCDF4", "h5py", "h5netcdf"}


def given_name(array: Any) -> Hashable:
    """An array's name, or None if xarray has taken that from its graph, where it may be new in every run."""
    layers = getattr(array.__dask_graph__(), "layers", ()) if hasattr(array, "__dask_graph__") else ()
    return None if array.name in layers and re.search(r"-[0-9a-f]{32}$", str(array.name)) else array.name


def unboxed(task: Any) -> Any:
    return task.value if type(task).__name__ == "DataNode" else task


def _inlined_in(task: Any) -> Iterator[Any]:
    kind, own = type(task), type(value := unboxed(task))  # a box may hold any data of the script's, in any amount
    if own.__name__ == "ImplicitToExplicitIndexingAdapter" or (
            own.__module__.partition(".")[0] in _READERS and hasattr(own, "shape")):
        yield value
    elif kind is dict:  # tasks that were fused
        yield from _arrays_in(task.items())
    elif kind is tuple or kind.__name__ == "Task":
        for part in getattr(task, "args", task):
            yield from _inlined_in(part)


def _arrays_in(tasks: Iterable[tuple[Any, Any]]) -> Iterable[Any]:
    return {id(array): array for key, task in tasks for array in (
        [unboxed(task)] if isinstance(key, str) and key.startswith("original-") else _inlined_in(task))}.values()


def arrays_read_for(lazy: Any) -> Iterable[Any]:
    """Only those that its chunks need. It looks at each task."""
    from dask.core import flatten
    from dask.utils import ensure_dict

    needs, needed = lazy.dask.get_all_dependencies(), set()
    waiting = list(flatten(lazy.__dask_keys__()))
    while waiting:
        if (key := waiting.pop()) not in needed:
            needed.add(key)
            waiting += needs.get(key, ())
    return _arrays_in(item for item in ensure_dict(lazy.dask).items() if item[0] in needed)


def arrays_under(lazy: Any) -> Iterable[Any]:
    """Those of all its layers, which is quicker. But a layer of several graphs has other variables' arrays too."""
    found: list[Any] = []
    for name, layer in lazy.dask.layers.items():
        if name.startswith("original-"):
            found += layer.values()
        elif lazy.dask.dependencies.get(name):
            continue
        elif hasattr(layer, "indices"):  # a Blockwise layer, whose tasks need not be made
            found += _inlined_in((layer.task if hasattr(layer, "task") else (), *(one for one, _ in layer.indices)))
        elif merged := _arrays_in(layer.items()):
            if len(merged) > 1 and hasattr(lazy, "__dask_keys__"):
                return arrays_read_for(lazy)
            found += merged
    return found
