"""Hashes all that a job's callbacks and lazy inputs can reach, for its fingerprint.

Every machine and every resume builds these objects anew, so the hash must depend on their values, and
on nothing else: not on addresses, the order of a set, or the random names in a graph of Dask. That rules
out pickle and `dask.tokenize`. Of an object that is not known to be a value, such as a logger or a
lock, only the type counts.
"""

import contextlib
import datetime
import dis
import enum
import functools
import hashlib
import itertools
import os
import random
import re
import sys
import sysconfig
import time
from collections.abc import Container, Iterable, Iterator, Mapping
from types import BuiltinFunctionType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any

import numpy as np

from . import _identity
from ._datasets import Dataset, Variable
from ._errors import BadInput
from ._model_grids import CurvilinearGrid, ModelGrid
from ._random import seeded_state
from ._stamps import is_remote, name_if_remote

_ATOMS = {type(None), type(...), bool, int, float, complex, range}
# The objects of these packages are values, which their pickles describe.
_PACKAGES_OF_VALUES = {"argparse", "array", "builtins", "cftime", "collections", "dask", "datetime", "decimal",
                       "fractions", "functools", "numpy", "operator", "pandas", "pathlib", "re", "scipy", "shapely",
                       "toolz", "types", "xarray"}
_NAMESPACES = {"argparse", "types"}  # of those, the ones whose attributes are the analyst's
# What Dask's layers and tasks compute. Their other attributes are names and caches.
_PARTS_OF_DASK = {"Blockwise": ("task", "indices", "output_indices", "new_axes", "concatenate", "numblocks", "io_deps"),
                  "GraphNode": ("func", "args", "kwargs", "target", "value"), "TaskRef": ("key",)}
# What lists the variables of a Dataset, in their order.
_LISTINGS = {"data_vars", "items", "keys", "to_array", "to_dataarray", "to_dataframe", "to_stacked_array", "variables"}
_GENERATORS = {"numpy.BitGenerator", "numpy.Generator", "numpy.RandomState", "numpy.SeedSequence", "random.Random"}
_RANDOM_NAME = re.compile(r"[0-9a-f]{8}(-?[0-9a-f]{4}){3}-?[0-9a-f]{12}")


def _instructions(code: CodeType) -> Iterator[dis.Instruction]:
    yield from dis.get_instructions(code)
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from _instructions(inner)


def names_in_code(code: CodeType) -> set[str]:
    """Of the globals, attributes and modules that it uses."""
    return {step.argval for step in _instructions(code) if step.opcode in dis.hasname}


@functools.lru_cache(maxsize=1024)
def _uses(code: CodeType) -> dict[str, list[str]]:
    """For each use of a variable, what is done with it: "[] .get" for `a[i].get`, "[]=" for `a[i] = b`, "in" or
    "for". The steps of one expression are those that begin where the variable does."""
    signs = {"BINARY_SUBSCR": "[]", "BINARY_SLICE": "[]", "STORE_SUBSCR": "[]=", "STORE_SLICE": "[]="}
    found: dict[str, list[str]] = {}
    steps = list(_instructions(code))
    chains: dict[Any, list[str]] = {}
    for step in steps:
        sign = f".{step.argval}" if step.opname in ("LOAD_ATTR", "LOAD_METHOD") else signs.get(step.opname)
        if sign or (step.opname == "BINARY_OP" and (sign := "[]") == step.argrepr):
            chains.setdefault((step.positions.lineno, step.positions.col_offset), []).append(sign)
    for step, following in zip(steps, steps[1:]):
        if step.opname.startswith(("LOAD_GLOBAL", "LOAD_DEREF", "LOAD_FAST")) and isinstance(step.argval, str):
            chain = " ".join(chains.get((step.positions.lineno, step.positions.col_offset), ()))
            found.setdefault(step.argval, []).append(
                chain or {"CONTAINS_OP": "in", "GET_ITER": "for"}.get(following.opname, ""))
    return found


def _texts_in_code(code: CodeType) -> set[str]:
    return {step.argval for step in _instructions(code) if step.opname == "LOAD_CONST" and type(step.argval) is str}


def variables_of(function: Any) -> Iterator[tuple[str, Any, Any]]:
    """Those from outside that it names: each one's name, what holds it, and its present value."""
    for name in (step.argval for step in _instructions(function.__code__) if step.opname == "LOAD_GLOBAL"):
        yield name, function.__globals__, function.__globals__.get(name, function.__builtins__.get(name))
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or ()):
        with contextlib.suppress(ValueError):  # not set yet
            yield name, cell, cell.cell_contents


def cells_of(source: Any) -> Any:
    """The array beneath an xarray variable, without loading it. Any other source is its own."""
    return getattr(getattr(source, "variable", source), "_data", source) if _package(source) == "xarray" else source


def as_input(source: Any) -> Any:
    """What counts of a source that a job declares. Nothing loops over it, and Zarr may list its arrays in any order."""
    return Digest._parts_of_xarray(source, is_ordered=False) if hasattr(type(source), "data_vars") else cells_of(source)


def _package(value: Any) -> str:
    return str(type(value).__module__).partition(".")[0].lstrip("_")


@functools.cache
def _is_analysts(module: str) -> bool:
    """As opposed to an installed library, whose globals are caches and settings of the machine."""
    file = getattr(sys.modules.get(module), "__dict__", {}).get("__file__")
    own_package = (getattr(sys.modules["__main__"], "__package__", None) or "").partition(".")[0]
    if module == "__main__" or module not in sys.modules or module.partition(".")[0] == own_package:
        return True
    return isinstance(file, str) and module.partition(".")[0] != __package__ and not (
        file.startswith(sysconfig.get_path("stdlib") + os.sep) or re.search("/(site|dist)-packages/", file))


def _start_times(variables: Mapping[str, Any], names: set[str]) -> set[str]:
    """Those of a function's variables that were read, in this process, from a clock that it calls too.

    They differ in every run, as in `time.time() - started`. No setting looks like one by chance.
    """
    def calls(clock: Any, *owners: Any) -> bool:
        return any(value is clock or (clock.__name__ in names and any(value is owner for owner in owners))
                   for value in variables.values())

    def is_reading(value: Any, now: float) -> bool:
        return type(value) is float and 0 <= now - value <= _identity.age_of_process_seconds()

    found = {name for clock in (time.time, time.monotonic, time.perf_counter) if calls(clock, time)
             for name, value in variables.items()
             if is_reading(value, clock()) and (clock is time.time or value != round(value, 2))}
    if calls(datetime.datetime.now, datetime, datetime.datetime):
        found |= {name for name, value in variables.items()
                  if type(value) is datetime.datetime and is_reading(value.timestamp(), time.time())}
    return found


@functools.cache
def _kinds(kind: type) -> frozenset[str]:
    """The classes from which it derives, such as "xarray.Variable"."""
    return frozenset(f"{str(base.__module__).partition('.')[0]}.{base.__name__}" for base in kind.__mro__)


def _any_array_in(file: Any) -> Any:
    """Of netCDF4 or h5py, by which the file is watched. None if it has none, or is closed."""
    if _package(file) == "h5py":
        return file.visititems(lambda _, one: one if hasattr(one, "shape") else None) if file else None
    arrays = [*file.variables.values(), *map(_any_array_in, file.groups.values())] if file.isopen() else []
    return next((one for one in arrays if one is not None), None)


def _place_to_write(value: Any) -> str | None:
    """The path of a memory map, or of a local Zarr array or group, if it is open for writing."""
    if isinstance(value, np.ndarray):
        is_shared = value.flags.writeable and getattr(value, "mode", None) != "c"
        return min(_identity.paths_of(value), default=None) if is_shared else None
    root = getattr(value.store, "root", None) if _kinds(type(value)) & {"zarr.Array", "zarr.Group"} else None
    return os.path.abspath(os.path.join(root, value.path)) if root and not value.read_only else None


def _effect(use: str, is_group: bool) -> str:
    """Whether a use of an array "reads" its cells, "writes" them, or does both, as `a[i] += b` does."""
    use = use.removeprefix("[] ") if is_group else use
    if re.match(r"\.(chunks|dtype|flush|ndim|shape|shards|size)\b", use):
        return ""
    if re.fullmatch(r"(\.(blocks|oindex|vindex) )?\[\]=|\.set_\w+_selection", use):
        return "writes"
    return "reads, writes" if "[]=" in use and ".attrs" not in use else "reads"


def _only_looks_up(dataset: Any, uses: list[str], code: CodeType) -> bool:
    """Whether a function only takes variables from a Dataset by their names, and so cannot see their order."""
    names = {"[]", ".attrs", ".dims", ".sizes", *(f".{name}" for name in dataset.variables)}
    return all(use == "in" or names & set(use.split()) for use in uses) and not _LISTINGS & names_in_code(code)


class _Lookup(dict):
    """A dict whose order no function can see. It may have been built from a set, in another order on each machine."""


class Digest:
    """Hashes values, and collects the arrays in files and stores that it meets on the way.

    Attributes:
        arrays: those of `bw.open`, Zarr, netCDF4, h5py and xarray's backends, and mapped ones. Their files count
            by name, size and time, and not by folder, since each machine may have a copy.
        others: the objects of which only the type counts.
        left_out: the names of variables to pass over.
    """

    def __init__(self, left_out: Container[str] = ()) -> None:
        self.arrays: list[Any] = []
        self.others: list[Any] = []
        self.left_out = left_out
        self._written: dict[str, str] = {}  # for each path that a function assigns to, the variable's name
        self._filled: list[Any] = []  # the memory maps that count by their cells
        self._known: dict[int, tuple[Any, str]] = {}  # holds each value, so that its id is not reused
        self._assumed: dict[int, Any] = {}  # those that it has not met yet
        self._lookups: dict[int, tuple[dict, _Lookup]] = {}  # one for each dict, which may hold the function
        self._layers: Mapping[str, Any] = {}  # of the graph that is being hashed

    def assume(self, value: Any, fingerprint: int) -> None:
        self._known[id(value)] = value, str(fingerprint)
        self._assumed[id(value)] = value

    def of(self, *values: Any) -> str:
        limit = sys.getrecursionlimit()
        sys.setrecursionlimit(limit + 100_000)  # a graph is as deep as the loop that built it was long
        try:
            digest = self._hash(values)
            self._refuse_updates_in_place()
            return digest
        except RecursionError:
            raise BadInput("a variable that a callback uses is nested too deeply for the job's fingerprint: make it "
                           "inside the callback, or name it in job.leave_out_of_fingerprint") from None
        finally:
            sys.setrecursionlimit(limit)

    def _refuse_updates_in_place(self) -> None:
        """The job's own writes could not be told from a change to its input, and a replay would apply them twice."""
        for array in [*self.arrays, *self._filled] if self._written else ():
            if isinstance(array, (Variable, Dataset)):
                continue
            for read, (written, name) in itertools.product(_identity.paths_of(array), self._written.items()):
                if (read := os.path.abspath(read)) == written or (
                        _place_to_write(array) and read.startswith(written + os.sep)):
                    raise BadInput(
                        f"the job both reads and assigns to `{name}` ({read}), but after a failure a callback runs "
                        "again, and would read what it had written. Write to another array, in a variable of its "
                        f'own, or use write_field. If no cell is read after it is written, call '
                        f'job.leave_out_of_fingerprint("{name}")')

    def _hash(self, value: Any) -> str:
        kind = type(value)
        if kind in _ATOMS:
            return repr(value) if kind is not int else hex(value)
        if kind is str and not self._layers:
            return repr(value)
        if kind is str:
            return self._hash(self._layers[value]) if value in self._layers else repr(_RANDOM_NAME.sub("", value))
        if kind is tuple and self._layers:  # not remembered: a key of Dask hashes differently within its own layer
            return self._joined("tuple", value)
        if id(value) in self._assumed:
            self.arrays += [leaf.get_array() if type(leaf).__name__ == "ZarrArrayWrapper" else leaf
                            for *_, leaf in _identity.stacks_under(self._assumed.pop(id(value)))]
        if id(value) not in self._known:
            self._known[id(value)] = value, "itself"
            self._known[id(value)] = value, self._joined(kind.__name__, self._parts(value))
        return self._known[id(value)][1]

    def _joined(self, name: str, parts: Iterable[Any]) -> str:
        text = ",".join([name, *[self._hash(part) for part in parts]])
        return hashlib.blake2b(text.encode(errors="replace"), digest_size=12).hexdigest()

    def _unordered(self, values: Iterable[Any]) -> list[bytes]:
        return [",".join(sorted([self._hash(value) for value in values])).encode(errors="replace")]

    def _parts(self, value: Any) -> Iterable[Any]:
        """What decides a value, besides its type."""
        kind = type(value)
        if kind is list or kind is tuple:
            return value
        if kind is bytes:
            return [int.from_bytes(hashlib.blake2b(value, digest_size=12).digest())]
        if kind is dict:
            return [part for item in value.items() for part in item]
        if kind in (set, frozenset, _Lookup):
            return self._unordered(value.items() if isinstance(value, dict) else value)
        if kind is slice:
            return value.start, value.stop, value.step
        if issubclass(kind, (np.ndarray, np.generic)):
            return self._parts_of_array(value)
        if issubclass(kind, (type, CodeType, FunctionType, MethodType, BuiltinFunctionType, ModuleType, np.ufunc)):
            return self._parts_of_code(value)
        if issubclass(kind, enum.Enum):
            return [value.name, value.value]
        if _package(value) == "dask" and (parts := self._parts_of_dask(value)) is not None:
            return parts
        return self._parts_of_object(value)

    def _parts_of_array(self, array: Any) -> Iterable[Any]:
        if isinstance(array, np.ma.MaskedArray):
            return [np.ma.getmask(array), array.compressed(), array.shape]
        about = [str(array.dtype), array.shape]
        # A mapped file may be larger than memory. But the time of one that the script has filled says nothing.
        if (paths := _identity.paths_of(array)) and not (array.flags.writeable and (
                not _place_to_write(array) or _identity.is_recent(min(paths)))):
            self.arrays.append(array)
            owner = array
            while isinstance(owner.base, np.ndarray):
                owner = owner.base
            return [*about, array.strides, array.ctypes.data - owner.ctypes.data, getattr(owner, "offset", 0),
                    _identity.origin_of(array)]
        self._filled += [array] if paths else []
        if array.dtype.names:  # the bytes between fields are not set
            return [*about, *(array[name] for name in array.dtype.names)]
        if array.dtype.hasobject or array.dtype.char in "gG" or array.nbytes == 0:  # nor are all of a long double's
            return [*about, np.asarray(array).astype(complex) if array.dtype.char in "gG" else array.tolist()]
        array = np.asarray(array)
        without_repeats = tuple(slice(None) if stride else slice(1) for stride in array.strides)
        return [*about, _identity.checksum(np.asarray(array[without_repeats]))]

    def _parts_of_code(self, value: Any) -> Iterable[Any]:
        if isinstance(value, CodeType):
            return [value.co_code, value.co_consts, value.co_names]
        if isinstance(value, MethodType):
            return [value.__func__, value.__self__]
        if isinstance(value, BuiltinFunctionType):
            return [value.__qualname__, value.__self__]
        if isinstance(value, FunctionType):
            return self._parts_of_function(value)
        if value is random:
            return [random.seed.__self__]
        if isinstance(value, type) and _is_analysts(value.__module__):
            return [value.__bases__, {name: one for name, one in vars(value).items()
                                      if name not in self.left_out and (name[:2] != "__" or callable(one))}]
        return [value.__name__]

    def _parts_of_function(self, function: FunctionType) -> Iterable[Any]:
        is_analysts, names = _is_analysts(function.__globals__.get("__name__", "")), names_in_code(function.__code__)
        variables = {name: value for name, holder, value in variables_of(function)
                     if is_analysts or holder is not function.__globals__}
        if is_analysts:
            variables |= {f"import {step.argval}": sys.modules[step.argval] for step in _instructions(function.__code__)
                          if step.opname == "IMPORT_NAME" and step.argval in sys.modules and _is_analysts(step.argval)}
            variables |= {f"own.{name}": value for name, value in vars(function).items()}
        for name, value in list(variables.items()):
            if isinstance(value, ModuleType) and _is_analysts(value.__name__):  # as in `settings.threshold`
                used = (names | _texts_in_code(function.__code__)) & vars(value).keys()
                variables |= {f"{name}.{inner}": vars(value)[inner] for inner in used}
        if is_analysts:  # SciPy and others draw from NumPy's global generator unseen
            variables["np.random"] = np.random.rand.__self__
        starts = _start_times(variables, names)
        kept = {name: value for name, value in variables.items()
                if name.rpartition(".")[2] not in self.left_out and name not in self.left_out and name not in starts}
        if is_analysts:
            kept = self._as_used(kept, function.__code__)
        return [function.__qualname__, function.__code__, function.__defaults__, function.__kwdefaults__,
                sorted(kept.items())]

    def _as_used(self, variables: dict[str, Any], code: CodeType) -> dict[str, Any]:
        """What counts of a variable can depend on what the function does with it."""
        used = dict(variables)
        for name, value in variables.items():
            uses = _uses(code).get(name, [""])
            if type(value) is dict and all(re.match(r"\[\]|\.get\b|in$", use) for use in uses):
                used[name] = self._lookups.setdefault(id(value), (value, _Lookup(value)))[1]
            elif "xarray.Dataset" in _kinds(type(value)) and _only_looks_up(value, uses, code):
                used[name] = self._parts_of_xarray(value, is_ordered=False)
            elif place := _place_to_write(value):
                effects = " ".join(_effect(use, "zarr.Group" in _kinds(type(value))) for use in uses)
                if "writes" in effects:
                    self._written[place] = name
                if "reads" not in effects:  # then it is no input
                    self.others.append(value)
                    used[name] = getattr(value, "shape", None), str(getattr(value, "dtype", ""))
        return used

    def _parts_of_dask(self, value: Any) -> Iterable[Any] | None:
        """The name of a layer stands for the layer, so that it counts by what it computes."""
        kinds = _kinds(type(value))
        if "dask.Array" in kinds:
            outer, self._layers = self._layers, value.dask.layers
            top = self._hash(value.name)
            self._layers = outer
            return [top, value.chunks, str(value.dtype)]
        for kind, names in _PARTS_OF_DASK.items():
            if f"dask.{kind}" in kinds:
                return [_Lookup(value.numblocks) if name == "numblocks" else getattr(value, name, None)
                        for name in names]
        return self._unordered(value.items()) if "dask.Layer" in kinds else None

    def _parts_of_object(self, value: Any) -> Iterable[Any]:
        kinds = _kinds(type(value))
        if kinds & {"xarray.DataArray", "xarray.Dataset", "xarray.Variable"}:
            return self._parts_of_xarray(value)
        if "xarray.ZarrArrayWrapper" in kinds:
            return [value.get_array()]
        if kinds & {"xarray.BackendArray", "zarr.Array", "netCDF4.Variable", "h5py.Dataset"}:
            self.arrays.append(value)
            names = [getattr(value, name, None) for name in ("variable_name", "name")]
            is_in_memory = "zarr.MemoryStore" in _kinds(type(getattr(value, "store", None)))
            origin = np.asarray(value[...]) if is_in_memory else _identity.origin_of(value)
            return [names, value.shape, str(value.dtype), origin, name_if_remote(value)]
        if kinds & {"netCDF4.Dataset", "h5py.Group"}:
            self.others.append(value)
            return [_any_array_in(value)]
        if "configparser.RawConfigParser" in kinds:
            return [{name: dict(value.items(name, raw=True)) for name in value}]
        if isinstance(value, (CurvilinearGrid, ModelGrid)):
            return value._made_from
        if "distributed.Future" in kinds:
            raise BadInput("the job uses an array that was persisted on a cluster of Dask, or another Future, which "
                           "its workers cannot reach: use the array from before .persist(), or .compute() it, or "
                           "write it to Zarr and open that")
        if "zarr.Group" in kinds and not is_remote(value.store):
            return sorted(value.members())
        if isinstance(value, (Variable, Dataset)):
            self.arrays.append(value)
            if isinstance(value, Dataset):
                return _identity.origin(value._files())
            return [value.name, value.shape, str(value.dtype), value._selections, _identity.origin(value._raw.files())]
        if kinds & _GENERATORS:
            return [seeded_state(value)]
        if "scipy.cKDTree" in kinds:  # its pickle holds addresses
            return [value.data, value.boxsize]
        if isinstance(value, (property, staticmethod, classmethod)):
            return [value.fget if isinstance(value, property) else value.__func__]
        if not _is_analysts(type(value).__module__) and "__wrapped__" in getattr(value, "__dict__", ()):
            return [value.__wrapped__]  # as by Numba or functools.cache
        is_value = _package(value) in _PACKAGES_OF_VALUES and not kinds & {
            "dask.SerializableLock", "xarray.SerializableLock"}
        if is_value or _is_analysts(type(value).__module__):
            return self._parts_of_pickle(value)
        self.others.append(value)
        return []

    @staticmethod
    def _parts_of_xarray(value: Any, is_ordered: bool = True) -> Iterable[Any]:
        """Attributes of text, but for the units, are left out, since they often say when and where it was made."""
        numbers = _Lookup((name, one) for name, one in value.attrs.items()
                          if name == "units" or isinstance(one, (int, float, np.number, np.ndarray)))
        if hasattr(type(value), "data_vars"):
            return [_Lookup(value.variables), list(value.data_vars) if is_ordered else None, numbers]
        coords = _Lookup(value.coords.variables) if hasattr(type(value), "coords") else None
        return [value.dims, cells_of(value), coords, getattr(value, "name", None), numbers]

    @staticmethod
    def _parts_of_pickle(value: Any) -> Iterable[Any]:
        try:
            recipe = value.__reduce_ex__(4)
        except Exception:  # it cannot be pickled, which its class may say with any exception
            return [getattr(value, "__dict__", None), getattr(value, "pattern", None)]
        if isinstance(recipe, str):
            return [recipe]
        make, arguments, state, items, pairs = [*recipe, None, None, None][:5]
        if type(state) is dict and not _is_analysts(type(value).__module__) and _package(value) not in _NAMESPACES:
            state = _Lookup(state)
        return [make, arguments, state, list(items or ()), dict(pairs or ())]


def digest_of(value: Any) -> str:
    return Digest().of(value)
