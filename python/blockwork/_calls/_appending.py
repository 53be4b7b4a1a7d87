"""Joins an earlier output of `compute` with what is to follow it."""

import concurrent.futures
import functools
import hashlib
import os
from collections.abc import Hashable, Mapping
from typing import Any, NamedTuple, cast

import numpy as np

from .. import _engine
from .._errors import BadInput
from .._writing import _encoding, _outputs, _read_back
from .._writing._dataset_output import encoded
from ._dataset_call import as_dask, identity_of

_UNDECODED = *_encoding.KEYS[1:], "missing_value", "_Unsigned"  # a field that has such an attribute is as it is stored


class Succession(NamedTuple):
    """As bw::detail::Succession. The job fails rather than replace any other output than the one that it has read."""

    stamp: str  # empty if there was none
    note: str


def succession_of(path: Any, dataset: Any, dim: Hashable) -> Succession:
    """Raises BadInput for another program's file, and if a job has died with the earlier output set aside."""
    if dim not in dataset.sizes:
        raise BadInput(f"`append_dim` names {dim!r}, which is no dimension of the field; choose from: "
                       f"{', '.join(map(str, dataset.sizes))}")
    labels = dataset.variables[_name_of_labels(dataset, dim)]
    stamp = _engine.stamp_of_earlier_output(_outputs.absolute(path).rstrip("/"))
    return Succession(stamp, hashlib.sha256((stamp + identity_of({dim: labels})).encode()).hexdigest()[:32])


def _kind_of(variable: Any) -> str:
    """NumPy would join two kinds as objects, which could only be written as text."""
    if variable.dtype == object and variable.size and (
            calendar := getattr(variable[(0,) * variable.ndim].values.item(), "calendar", None)):
        return f"dates of cftime's {calendar} calendar"
    kinds = {"M": "dates of NumPy", "m": "durations", **dict.fromkeys("biufc", "numbers")}
    return kinds.get(variable.dtype.kind, "text")


def _name_of_labels(dataset: Any, dim: Hashable) -> Hashable:
    """Only they can tell a script that is run again from one that has more of the same values to append."""
    names = [name for name, one in dataset.coords.variables.items()
             if one.dims == (dim,) and (name == dim or _kind_of(one).startswith("dates"))]
    if not names:
        raise BadInput(f"{dim} has no coordinate, so a script that is resumed would append the same cells twice: give "
                       f"it one, as with .assign_coords({dim}=...)")
    return dim if dim in names else min(names, key=str)


def with_stored_labels(dataset: Any, encoding: Mapping[Hashable, Any]) -> Any:
    """With the small coordinates as they will be read back, since their encoding may round them."""
    import xarray

    given = {name: one for name, one in dataset.coords.variables.items() if name in encoding and one.ndim < 2}
    stored = xarray.Dataset({name: encoded(name, one, encoding[name]) for name, one in given.items()})
    read = xarray.decode_cf(stored, **_decoding_like(dataset)).variables
    return dataset.assign_coords({name: (one.dims, read[name].values, one.attrs) for name, one in given.items()})


def _decoding_like(dataset: Any) -> dict[str, Any]:
    from xarray.coders import CFDatetimeCoder

    variables = {str(name): one for name, one in dataset.variables.items()}
    numbers: dict[str, Any] = {name: False for name, one in variables.items() if one.dtype.kind in "biufc"}
    dates = {name: CFDatetimeCoder(use_cftime=True) if one.dtype == object else CFDatetimeCoder(
        time_unit=getattr(one.dtype, "unit", None) or cast(Any, np.datetime_data(one.dtype)[0]))
        for name, one in variables.items() if _kind_of(one).startswith("dates")}
    packed = {name: False for name, one in variables.items() if one.attrs.keys() & set(_UNDECODED)}
    return dict(decode_times=numbers | dates or True, decode_timedelta=numbers or True, mask_and_scale=packed or True)


def earlier_output(path: Any, dataset: Any, dim: Hashable) -> Any:
    """Lazily, and decoded as `dataset` is. Raises BadInput unless the two differ only along `dim`."""
    earlier = _read_back.open_dataset(path := _outputs.absolute(path), **_decoding_like(dataset))
    _refuse_other_layout(earlier, dataset, dim, path)
    return earlier


def unpacked_exactly(earlier: Any, later: Any, path: Any) -> Any:
    """xarray may read packed integers as float32, and int64 with a fill value as float64. Both round them."""
    stored = functools.cache(lambda: _read_back.open_dataset(
        _outputs.absolute(path), **_decoding_like(later) | {"mask_and_scale": False}).variables)
    for name, one in list(earlier.data_vars.items()):
        is_scaled = (packing := one.encoding).keys() & {"scale_factor", "add_offset"}
        if is_scaled and one.dtype == np.float32:
            cells = as_dask(stored()[name]).astype(float)
            cells = cells.where(cells != packing.get("_FillValue", np.nan))
            cells = cells * float(packing.get("scale_factor", 1)) + float(packing.get("add_offset", 0))
        elif not is_scaled and one.dtype != later[name].dtype == packing.get("dtype") in ("i8", "u8"):
            cells = as_dask(stored()[name])
        else:
            if not is_scaled and packing.get("dtype") in ("i8", "u8") and np.result_type(
                    one.dtype, later[name].dtype).kind in "fc":
                _refuse_large_integers(stored()[name], name, path)
            continue
        earlier = earlier.assign({name: (one.dims, cells.data, one.attrs, packing)})
    return earlier


def _refuse_large_integers(stored: Any, name: Hashable, path: Any) -> None:
    """They are about to pass through float64."""
    cells = as_dask(stored)
    is_large = ((cells > 2**53) | (cells < -2**53)) & (cells != stored.attrs.get("_FillValue", 0))
    with concurrent.futures.ThreadPoolExecutor() as pool:
        if is_large.any().compute(scheduler="threads", pool=pool):
            raise BadInput(f"cannot append to {os.fspath(path)}: its {name} has integers that a part of another type "
                           f"would round; convert the new one with .astype({stored.dtype.name!r})")


def _refuse_other_layout(earlier: Any, later: Any, dim: Hashable, path: str) -> None:
    def refuse(why: str) -> BadInput:
        return BadInput(f"cannot append to {path}: {why}")

    if odd := earlier.variables.keys() ^ later.variables.keys():
        raise refuse(f"only one of it and the new field has {min(map(str, odd))}")
    for name, new in later.variables.items():
        old, new = earlier.variables[name].to_base_variable(), new.to_base_variable()
        if set(old.dims) != set(new.dims) or {**old.sizes, dim: 0} != {**new.sizes, dim: 0}:
            raise refuse(f"its {name} has the sizes {dict(old.sizes)}, and the new one {dict(new.sizes)}")
        if _kind_of(old) != _kind_of(new):
            raise refuse(f"its {name} holds {_kind_of(old)}, and the new one {_kind_of(new)}")
        for key in ("units", "calendar", *_UNDECODED):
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
    old_labels, labels = (one.variables[_name_of_labels(later, dim)].to_index() for one in (earlier, later))
    if not (is_there := labels.isin(old_labels)).any():
        return False
    part = earlier.isel({dim: (is_given := old_labels.isin(labels))})
    # The pool's threads must have ended before the workers of a later job are forked.
    with concurrent.futures.ThreadPoolExecutor() as pool:
        if old_labels[is_given].equals(labels) and all(
                _is_stored_as(new, part.variables[name]).compute(scheduler="threads", pool=pool)
                for name, new in later.variables.items() if dim in new.dims):
            return True
    raise BadInput(f"cannot append to {os.fspath(path)}: it has the {dim} {labels[is_there][0]} already, "
                   "but not all of the new values; select only what is new")


def up_to_end_of(part: Any, record: Any, dim: Hashable) -> Any:
    """The record as it was when that part had just been appended, so that a script's second run is like its first."""
    all_labels, labels = (one.variables[_name_of_labels(part, dim)].to_index() for one in (record, part))
    return record.isel({dim: slice(np.flatnonzero(all_labels.isin(labels))[-1] + 1)})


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


def encoding_of(earlier: Any, given: Mapping[Hashable, Any], path: Any) -> dict[Hashable, dict[str, Any]]:
    """The earlier one of the variables that are floats when they are read. One of integers takes a type that holds both
    parts. Raises BadInput if `given` would store the earlier values in another way, and so round them."""
    for name, own in given.items():
        old = earlier.variables[name]
        for key in own.keys() & set(_encoding.KEYS) if old.dtype.kind in "biuf" else ():
            ours, theirs = own[key], old.encoding.get(key)
            if ours is not None and theirs != ours and ours == ours:  # a fill value of NaN changes nothing
                raise BadInput(f"cannot append to {os.fspath(path)}: its {name} has the {key} {theirs}, and `encoding` "
                               f"gives {ours}; leave that out")
    return dict(given) | {name: {key: one.encoding[key] for key in _encoding.KEYS
                                 if key in one.encoding and (key == "dtype" or not np.isnan(one.encoding[key]))}
                          for name, one in earlier.data_vars.items() if one.dtype.kind == "f"}
