"""xarray joins files whatever their units, and keeps those of the first. So the census compares the files itself.

It looks at the stored variables beneath a lazy one, whatever the script has done to it since. Nothing shows whether a
computation was a conversion, so the analyst has to say that.
"""

import contextlib
import functools
import types
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

from .. import _engine
from .._errors import BadInput
from .._fingerprint._identity import paths_of_leaf, stacks_under
from .._reading import _datasets, _graphs
from .._reading._xarray import name_of, path_of


class _Stored(NamedTuple):
    path: str
    name: str
    units: str


_AreSame = Callable[[str, str], bool]


def _leaves(lazy: Any) -> dict[int, Any]:
    return {id(leaf): leaf for *_, leaf in stacks_under(lazy)}


def _as_its_library_reads_it(leaf: Any) -> tuple[str, Any]:
    """The name and the units of an array that xarray, Zarr, netCDF4 or h5py has opened."""
    array = leaf.get_array() if hasattr(leaf, "get_array") else leaf
    units = array.attrs.get("units", "") if hasattr(array, "attrs") else getattr(array, "units", "")
    name = getattr(leaf, "variable_name", None) or getattr(array, "name", "")
    return str(name).rpartition("/")[2], units.decode(errors="replace") if isinstance(units, bytes) else units


def _stored_under(lazy: Any) -> dict[int, _Stored]:
    """Those that have units, by the id of the opened array. The engine reads many headers faster than xarray does."""
    if len(leaves := _leaves(lazy)) < 2:
        return {}
    paths = sorted({path for leaf in leaves.values() if hasattr(leaf, "variable_name") and (path := path_of(leaf))})
    numbers: dict[str | None, int] = {}
    with contextlib.suppress(BadInput):  # Only xarray can read them.
        if paths:
            files = _datasets.Dataset(_datasets.Names(paths))
            numbers = {path: number for number, path in enumerate(files.paths)}
    found = {}
    for key, leaf in leaves.items():
        if not (path := name_of(leaf) or next(paths_of_leaf(leaf), None)):
            continue
        described = None
        if (number := numbers.get(path_of(leaf))) is not None:
            with contextlib.suppress(BadInput):  # The engine does not read its type.
                described = leaf.variable_name, files.in_file(leaf.variable_name, number).attrs.get("units", "")
        name, units = described or _as_its_library_reads_it(leaf)
        if units := str(units).strip():
            found[key] = _Stored(path, name, units)
    return found


def _joined_parts(lazy: Any) -> Iterator[list[Iterable[int]]]:
    """For each join in a graph of Dask, the opened arrays beneath each of its parts."""
    graph = lazy.dask
    for name in (name for name in graph.layers if name.startswith(("concatenate-", "stack-"))):
        yield [_leaves(types.SimpleNamespace(dask=graph.cull_layers([part]))) for part in graph.dependencies[name]]


def _contradiction(lazy: Any, stored: dict[int, _Stored], are_same: _AreSame) -> list[_Stored]:
    """Two that are one quantity in different units, or none.

    They are one quantity if they have one name. Under other names they are if the script has joined them, and each
    part of the join has a unit that the other lacks.
    """
    def lacking(ours: list[_Stored], theirs: list[_Stored]) -> list[_Stored]:
        return [one for one in ours if not any(are_same(one.units, other.units) for other in theirs)]

    first: dict[str, _Stored] = {}
    for one in sorted(stored.values()):
        if not are_same(first.setdefault(one.name, one).units, one.units):
            return [first[one.name], one]
    for parts in _joined_parts(lazy) if lacking(list(first.values()), list(first.values())[:1]) else ():
        members = sorted(sorted(stored[key] for key in part if key in stored) for part in parts)
        kinds = list({frozenset(one.units for one in part): part for part in members}.values())
        for ours, theirs in ((ours, theirs) for at, ours in enumerate(kinds) for theirs in kinds[:at]):
            if (only_ours := lacking(ours, theirs)) and (only_theirs := lacking(theirs, ours)):
                return [only_theirs[0], only_ours[0]]
    return []


def _in_words(first: _Stored, second: _Stored) -> str:
    where = second.path if first.name == second.name else f"{second.name} of {second.path}"
    return f"{first.name} has other units in {first.path} than in {where}: {first.units!r} against {second.units!r}"


def refuse_mixed_velocity(field: Any) -> None:
    """Or a height. Files count even if none of their cells is selected, since the field has the first one's units."""
    lazy, parsed = field.variable._data, functools.cache(_engine.parse_unit)
    stored = {key: one for key, one in _stored_under(lazy).items() if parsed(one.units)}
    if pair := _contradiction(lazy, stored, lambda ours, theirs: parsed(ours).scale == parsed(theirs).scale):
        raise BadInput(f"{_in_words(*pair)}. Convert one of the files; or if you have converted it in the script, call "
                       ".load() first")


def refuse_mixed_measure(field: Any) -> None:
    """Only the files from which it takes cells count."""
    lazy, are_same = field.variable._data, functools.cache(_engine.same_units)
    if not _contradiction(lazy, stored := _stored_under(lazy), are_same):
        return
    read = {key for opened in _graphs.arrays_read_for(lazy) for key in _leaves(opened)}
    if pair := _contradiction(lazy, {key: stored[key] for key in stored.keys() & read}, are_same):
        raise BadInput(f"{_in_words(*pair)}. Convert one of the files. Or if the script has converted the values, or "
                       f"both mean the same, state the unit of the result, as in measure={{{field.name!r}: "
                       f"{pair[0].units!r}}}")
