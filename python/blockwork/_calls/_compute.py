"""Evaluates a lazy DataArray or Dataset, and writes it in the chunks that are asked for."""

import contextlib
import itertools
import os
from collections.abc import Hashable, Iterator, Mapping
from typing import Any

from .. import _engine
from .._errors import BadInput, JobFailed
from .._fingerprint._arguments import library_call
from .._launching import _options
from .._reading._graphs import given_name
from .._writing import _encoding, _outputs
from . import _appending
from ._computation import Computation
from ._compute_blocks import named_chunks
from ._matching import Fields, refuse_unmasked_land
from ._standing_in import stand_in

_CHUNK_KEYS = "chunks", "chunksizes"
_COMPRESSION_KEYS = "zlib", "complevel", "shuffle"  # every output is compressed anyway


@library_call
def compute(lazy: Any, output: str | os.PathLike | None = None, chunks: Mapping[Hashable, int] | None = None, *,
            append_dim: Hashable | None = None, encoding: Mapping[Hashable, Any] | None = None, **options: Any) -> Any:
    """Evaluates a lazy DataArray or Dataset, as its `.compute()` or `.to_zarr()` would. This is also how to rechunk.

    The job reads its input once, also if several variables share it. A reduction that the blocks would share, such
    as the mean in `sst - sst.mean("time")`, is computed by the script beforehand, which is one more reading. For a
    large input, compute that with `reduce`.

    Args:
        lazy: a DataArray or a Dataset, as it was opened or after any arithmetic.
        output: a .zarr or .nc path. Without one, the result must fit in the script's memory.
        chunks: exact lengths of the output's chunks, with -1 for all of a dimension. As in xarray, the other
            dimensions keep their chunks of Dask, or are whole; unless a chunk would then be too large for `memory`.
        append_dim: the dimension along which `lazy` follows what an earlier call wrote to `output`. The output keeps
            its chunks and its encoding. It is written anew, so that it changes completely or not at all. The dimension
            needs a coordinate, by which an append that has been made already is known. That is refused, unless
            `exist_ok=True` says that the script reads the record only through what its appends return, or after the
            last of them.
        encoding: for each variable's name, some of `dtype`, `scale_factor`, `add_offset`, `_FillValue` and `chunks`,
            as in xarray; and for dates, `units` and `calendar`. A DataArray needs no name here.
            Every output is compressed, so `zlib`, `complevel` and `shuffle` change nothing.
        options: run options, such as `machines=3` or `memory="4G"`.

    Returns:
        The same DataArray or Dataset, in memory; or with an `output`, all that it holds up to the end of this
        field, lazily.

    Example:
        >>> import blockwork as bw, xarray as xr
        >>> sst = xr.DataArray([[20., 22., 27.], [21., 30., 25.]], dims=("time", "lon")).chunk(time=1)
        >>> bw.compute(sst + 273.15, "kelvin.zarr", chunks={"time": -1, "lon": 2}).encoding["chunks"]
        (2, 2)
    """
    import xarray

    if not isinstance(lazy, (xarray.DataArray, xarray.Dataset)):
        raise BadInput(f"compute takes a DataArray or a Dataset of xarray, and not a {type(lazy).__name__}")
    for argument, value in dict(chunks=chunks, append_dim=append_dim, encoding=encoding).items():
        if value and output is None:
            raise BadInput(f"`{argument}` describes a file: give an `output` too")
    if not isinstance(encoding := encoding or {}, Mapping):
        raise BadInput(f"`encoding` must be a dict, as in {{'sst': {{'dtype': 'float32'}}}}, and not {encoding!r}")
    if isinstance(lazy, xarray.Dataset):
        return _compute_dataset(lazy, output, chunks, append_dim, encoding, options)
    taken = {*lazy.coords, *lazy.dims}
    name = next(name for name in itertools.chain([given_name(lazy)], (f"result{'_' * n}" for n in itertools.count()))
                if name is not None and name not in taken)
    if not all(isinstance(one, Mapping) for one in encoding.values()):
        encoding = {name: encoding}
    result = _compute_dataset(lazy.to_dataset(name=name), output, chunks, append_dim, encoding, options)[name]
    result.name = lazy.name
    return result


@contextlib.contextmanager
def _leaving_if_overtaken() -> Iterator[None]:
    """A machine that stalls while it opens the output may find that the others have replaced it."""
    try:
        yield
    except (BadInput, JobFailed):
        _engine.leave_if_overtaken()
        raise


@_leaving_if_overtaken()
def _compute_dataset(dataset: Any, output: Any, chunks: Any, append_dim: Hashable | None,
                     encoding: Mapping[Hashable, Any], options: Mapping[str, Any]) -> Any:
    for name, variable in dataset.data_vars.variables.items():
        refuse_unmasked_land(variable, f"the variable {name}" if len(dataset) > 1 else "the field")
    named = named_chunks(chunks, dict(dataset.sizes))
    encoding = _checked_encoding(encoding, dataset, named)
    fixed_types = sorted(str(name) for name, given in encoding.items() if given.get("dtype") is not None)
    if append_dim is None:
        return Computation(dataset, named, encoding, options, fixed_types=fixed_types).run(output)
    Fields.check_output(output)
    record = _outputs.absolute(output).rstrip("/")
    succession = _appending.succession_of(output, dataset, append_dim)
    append = _appending.Append(output, dataset, append_dim, encoding) if succession.stamp else None
    if not append:
        return Computation(dataset, named, encoding, options, succession, fixed_types).run(output)
    if append.end_in_record is None:
        joined, encodings = append.joined()
        named = named_chunks(chunks or append.chunks(), dict(joined.sizes))
        return append.result(Computation(joined, named, encodings, options, succession, append.fixed_types).run(output))
    _engine.refuse_existing_part(os.fsencode(record), _options.run_options(options), _appending.topic_of(output),
                                 succession.part)
    stand_in(os.fsencode(record), options)
    return append.result()


def _checked_encoding(encoding: Mapping[Hashable, Any], dataset: Any,
                      named: dict[Hashable, int]) -> dict[Hashable, dict[str, Any]]:
    """What it says about values. What it says about chunks is added to `named`."""
    checked = {}
    for name, given in encoding.items():
        if name not in dataset.variables or not isinstance(given, Mapping):
            raise BadInput(f"`encoding` takes a dict for each of some variables, and not {given!r} for {name!r}; "
                           f"choose from: {', '.join(map(str, dataset.variables))}")
        variable = dataset.variables[name]
        of_dates = ("units", "calendar") if variable.dtype.kind in "MmO" else ()
        if unknown := given.keys() - {*_encoding.KEYS, *of_dates, *_CHUNK_KEYS, *_COMPRESSION_KEYS}:
            raise BadInput(f"the encoding of {name} cannot have {min(unknown)!r}; choose from: "
                           f"{', '.join([*_encoding.KEYS, *of_dates, 'chunks'])}")
        for lengths in (given[key] for key in _CHUNK_KEYS if given.get(key) and name not in dataset.coords):
            if not isinstance(lengths, (list, tuple)) or len(lengths) != variable.ndim:
                raise BadInput(f"the chunks of {name} need a length for each of {variable.dims}, and not {lengths!r}")
            for dim, length in named_chunks(dict(zip(variable.dims, lengths)), dict(dataset.sizes)).items():
                if named.setdefault(dim, length) != length:
                    raise BadInput(f"chunks along {dim} cannot have both {named[dim]} and {length} cells: give one")
        if of_values := {key: given[key] for key in (*_encoding.KEYS, *of_dates) if key in given}:
            checked[name] = of_values
    return checked
