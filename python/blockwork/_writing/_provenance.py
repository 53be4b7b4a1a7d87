"""What an output records of how it was made. All of it is the same on every machine of a job."""

import os
import sys
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np

from .._fingerprint import _identity
from .._launching import _options
from .._reading import _input, _places
from .._reading._datasets import Dataset, Variable


def command() -> list[str]:
    """Without the run options. A notebook has no command."""
    script = [os.path.basename(sys.argv[0]), *_options.arguments()] if _options._is_script() else []
    return ["python", *script]


def as_text(value: Any) -> str:
    """Short, and without the addresses that `repr` may give."""
    if isinstance(value, Mapping):
        return "{" + ", ".join(f"{name}: {as_text(item)}" for name, item in value.items()) + "}"
    if isinstance(value, (list, tuple, set, frozenset)):
        items = list(map(as_text, value))
        return "[" + ", ".join(items if isinstance(value, (list, tuple)) else sorted(items)) + "]"
    if value is None or isinstance(value, (str, int, float, np.generic, os.PathLike)):
        return str(value)
    if isinstance(value, np.ndarray) and value.size <= 100:
        return as_text(value.tolist())
    name = getattr(value, "__qualname__", None) or getattr(value, "name", None)
    return name if isinstance(name, str) else type(value).__name__


def _is_array(value: Any) -> bool:
    """Judged by its type, since asking an unknown object for an attribute may do anything."""
    package = type(value).__module__.partition(".")[0]
    if type(value).__module__ == "dask.delayed":  # It seems to have every attribute.
        return False
    return isinstance(value, (Variable, Dataset, np.ndarray)) or (
        package in ("xarray", "dask", "zarr", "netCDF4") and (hasattr(value, "data_vars") or hasattr(value, "shape")))


def input_paths(declared: Iterable[Any], others: Iterable[Any]) -> list[str]:
    """The files behind the declared inputs, and behind whichever of the others are arrays."""
    paths: list[str] = []
    declared, others = list(declared), list(_input._flattened(others))
    for source in {id(one): one for one in [*declared, *filter(_is_array, others)]}.values():
        is_ours = isinstance(source, (Variable, Dataset))
        paths += source._raw.rereadable().paths() if is_ours else sorted(_identity.paths_of(source))
        if isinstance(url := source.encoding.get("source") if hasattr(source, "variable") else None, str):
            paths += [url] if "://" in url else []
    paths += sorted({place for source in [*declared, *others] for place in _places.places_of(source)})
    return [path if "://" in path else os.path.abspath(path) for path in paths]
