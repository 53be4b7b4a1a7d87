"""Joins an earlier output of `compute` with what is to follow it."""

import concurrent.futures
import os
from collections.abc import Hashable
from typing import Any

import numpy as np

from .._errors import BadInput
from .._writing import _encoding, _outputs, _read_back
from .._writing._output_version import version_of
from ._dataset_call import as_dask


def earlier_output(path: Any, dataset: Any, dim: Hashable) -> Any:
    """Lazily; or None if there is none yet. Its variables are decoded as those of `dataset` are.

    Raises BadInput unless the two differ only along `dim`.
    """
    if dim not in dataset.sizes:
        raise BadInput(f"`append_dim` names {dim!r}, which is no dimension of the field; choose from: "
                       f"{', '.join(map(str, dataset.sizes))}")
    path = _outputs.absolute(path).rstrip("/")
    if not (version_of(f"{path}/zarr.json" if path.endswith(".zarr") else path) if "://" in path
            else os.path.exists(path)):
        return None
    numbers = {str(name): False for name, one in dataset.variables.items() if one.dtype.kind in "biufc"}
    packed = {str(name): False for name, one in dataset.variables.items() if one.attrs.keys() & set(_encoding.KEYS)}
    earlier = _read_back.open_dataset(path, decode_times=numbers or True, decode_timedelta=numbers or True,
                                      mask_and_scale=packed or True)
    _refuse_other_layout(earlier, dataset, dim, path)
    return earlier


def _refuse_other_layout(earlier: Any, later: Any, dim: Hashable, path: str) -> None:
    def refuse(why: str) -> BadInput:
        return BadInput(f"cannot append to {path}: {why}")

    if odd := earlier.variables.keys() ^ later.variables.keys():
        raise refuse(f"only one of it and the new field has {min(map(str, odd))}")
    for name, new in later.variables.items():
        old, new = earlier.variables[name].to_base_variable(), new.to_base_variable()
        if set(old.dims) != set(new.dims) or {**old.sizes, dim: 0} != {**new.sizes, dim: 0}:
            raise refuse(f"its {name} has the sizes {dict(old.sizes)}, and the new one {dict(new.sizes)}")
        for key in ("units", "calendar", *_encoding.KEYS[1:]):
            if str(old.attrs.get(key)) != str(new.attrs.get(key)):
                raise refuse(f"its {name} has the {key} {old.attrs.get(key)}, and the new one {new.attrs.get(key)}")
        if dim not in new.dims and not old.transpose(*new.dims).compute(scheduler="synchronous").equals(
                new.compute(scheduler="synchronous")):
            raise refuse(f"its {name}, which lacks {dim}, differs from the new one")


def _is_stored_as(new: Any, old: Any) -> Any:
    """Lazily, whether the cells are the same but for the rounding of the output's encoding."""
    stored = np.dtype(old.encoding.get("dtype", old.dtype)) if old.dtype.kind == "f" else old.dtype
    step = abs(old.encoding.get("scale_factor", 1))
    old, new = (one if one.chunks else as_dask(one.to_base_variable()) for one in (old, new))
    if old.dtype.kind == "f" and stored.kind != "f":
        is_close = abs(old - new) <= step / 2 + 2 * np.finfo(old.dtype).eps * abs(old)
    else:
        is_close = old == (new.astype(stored) if stored.kind == "f" else new)
    return (is_close | (old.isnull() & new.isnull())).all()


def holds_already(earlier: Any, later: Any, dim: Hashable, path: Any) -> bool:
    """As it does when a script is resumed. Raises BadInput if it has only some of the labels, or other values there."""
    if dim not in later.indexes or not (is_there := later.indexes[dim].isin(earlier.indexes[dim])).any():
        return False
    part = earlier.isel({dim: earlier.indexes[dim].isin(later.indexes[dim])})
    # The pool's threads must have ended before the workers of a later job are forked.
    with concurrent.futures.ThreadPoolExecutor() as pool:
        if part.indexes[dim].equals(later.indexes[dim]) and all(
                _is_stored_as(new, part.variables[name]).compute(scheduler="threads", pool=pool)
                for name, new in later.variables.items() if dim in new.dims):
            return True
    raise BadInput(f"cannot append to {os.fspath(path)}: it has the {dim} {later.indexes[dim][is_there][0]} already, "
                   "but not all of the new values; select only what is new")


def joined(earlier: Any, later: Any, dim: Hashable) -> Any:
    import xarray

    chunks = chunks_of(earlier)  # a block then computes only its own chunks of Dask
    earlier, later = (part.assign({name: one.variable.chunk({own: chunks.get(own, -1) for own in one.dims})
                                   for name, one in part.data_vars.items()
                                   if one.chunks is None and one.dtype.kind in "biufc"}) for part in (earlier, later))
    variables = {}
    for name, new in later.variables.items():
        old = earlier.variables[name].to_base_variable()
        variables[name] = new if dim not in new.dims else xarray.Variable(
            old.dims, xarray.Variable.concat([old, new.to_base_variable().transpose(*old.dims)], dim).data, new.attrs)
    return xarray.Dataset({name: variables[name] for name in later.data_vars},
                          {name: variables[name] for name in later.coords}, later.attrs)


def chunks_of(earlier: Any) -> dict[Hashable, int]:
    by_size = sorted(earlier.data_vars.values(), key=lambda one: (one.size, str(one.name)))
    return {dim: length for one in by_size for dim, length in one.encoding.get("preferred_chunks", {}).items()}


def encoding_of(earlier: Any) -> dict[Hashable, dict[str, Any]]:
    """Of the variables that are floats when they are read. One of integers takes a type that holds both parts."""
    return {name: {key: one.encoding[key] for key in _encoding.KEYS
                   if key in one.encoding and (key == "dtype" or not np.isnan(one.encoding[key]))}
            for name, one in earlier.data_vars.items() if one.dtype.kind == "f"}
