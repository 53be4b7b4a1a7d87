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
import os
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
from ._stamps import is_remote, name_if_remote

_ATOMS = {type(None), type(...), bool, int, float, complex, range}
# The objects of these packages are values, which their pickles describe.
_PACKAGES_OF_VALUES = {"argparse", "array", "builtins", "cftime", "collections", "dask", "datetime", "decimal",
                       "fractions", "functools", "numpy", "operator", "pandas", "pathlib", "re", "scipy", "shapely",
                       "toolz", "types", "xarray"}
# What Dask's layers and tasks compute. Their other attributes are names and caches.
_PARTS_OF_DASK = {"Blockwise": ("task", "indices", "output_indices", "new_axes", "concatenate", "numblocks", "io_deps"),
                  "GraphNode": ("func", "args", "kwargs", "target", "value"), "TaskRef": ("key",)}
_RANDOM_NAME = re.compile(r"[0-9a-f]{8}(-?[0-9a-f]{4}){3}-?[0-9a-f]{12}")


def _instructions(code: CodeType) -> Iterator[dis.Instruction]:
    yield from dis.get_instructions(code)
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from _instructions(inner)


def names_in_code(code: CodeType) -> set[str]:
    """Of the globals, attributes and modules that it uses."""
    return {step.argval for step in _instructions(code) if step.opcode in dis.hasname}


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


def _age_of_process_seconds() -> float:
    with open("/proc/self/stat", "rb") as stat:
        start_ticks = int(stat.read().rpartition(b")")[2].split()[19])
    return time.clock_gettime(time.CLOCK_BOOTTIME) - start_ticks / os.sysconf("SC_CLK_TCK")


def _start_times(variables: Mapping[str, Any], names: set[str]) -> set[str]:
    """Those of a function's variables that were read, in this process, from a clock that it calls too.

    They differ in every run, as in `time.time() - started`. No setting looks like one by chance.
    """
    def calls(clock: Any, *owners: Any) -> bool:
        return any(value is clock or (clock.__name__ in names and any(value is owner for owner in owners))
                   for value in variables.values())

    def is_reading(value: Any, now: float) -> bool:
        return type(value) is float and 0 <= now - value <= _age_of_process_seconds()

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
        self._known: dict[int, tuple[Any, str]] = {}  # holds each value, so that its id is not reused
        self._assumed: dict[int, Any] = {}  # those that it has not met yet
        self._layers: Mapping[str, Any] = {}  # of the graph that is being hashed

    def assume(self, value: Any, fingerprint: int) -> None:
        self._known[id(value)] = value, str(fingerprint)
        self._assumed[id(value)] = value

    def of(self, *values: Any) -> str:
        limit = sys.getrecursionlimit()
        sys.setrecursionlimit(limit + 100_000)  # a graph is as deep as the loop that built it was long
        try:
            return self._hash(values)
        except RecursionError:
            raise BadInput("a variable that a callback uses is nested too deeply for the job's fingerprint: make it "
                           "inside the callback, or name it in job.leave_out_of_fingerprint") from None
        finally:
            sys.setrecursionlimit(limit)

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
        if kind is dict or kind is set or kind is frozenset:
            return self._unordered(value.items() if kind is dict else value)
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
        if _identity.paths_of(array):  # it is mapped, and may be larger than memory
            self.arrays.append(array)
            owner = array
            while isinstance(owner.base, np.ndarray):
                owner = owner.base
            return [*about, array.strides, array.ctypes.data - owner.ctypes.data, getattr(owner, "offset", 0),
                    _identity.origin_of(array)]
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
        starts = _start_times(variables, names)
        kept = {name: value for name, value in variables.items()
                if name.rpartition(".")[2] not in self.left_out and name not in starts}
        return [function.__qualname__, function.__code__, function.__defaults__, function.__kwdefaults__,
                sorted(kept.items())]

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
                return [getattr(value, name, None) for name in names]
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
            return [names, value.shape, str(value.dtype), _identity.origin_of(value), name_if_remote(value)]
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
        if "numpy.Generator" in kinds:  # a seed that the system drew has 128 bits, and differs between machines
            seed = getattr(value.bit_generator.seed_seq, "entropy", None)
            return [seed] if isinstance(seed, int) and seed < 2**64 else []
        if "scipy.cKDTree" in kinds:  # its pickle holds addresses
            return [value.data, value.boxsize]
        if isinstance(value, (property, staticmethod, classmethod)):
            return [value.fget if isinstance(value, property) else value.__func__]
        if not _is_analysts(type(value).__module__) and "__wrapped__" in getattr(value, "__dict__", ()):
            return [value.__wrapped__]  # as by Numba or functools.cache
        is_value = _package(value) in _PACKAGES_OF_VALUES and not kinds & {
            "numpy.RandomState", "numpy.BitGenerator", "numpy.SeedSequence", "dask.SerializableLock",
            "xarray.SerializableLock"}
        if is_value or _is_analysts(type(value).__module__):
            return self._parts_of_pickle(value)
        self.others.append(value)
        return []

    @staticmethod
    def _parts_of_xarray(value: Any) -> Iterable[Any]:
        """Attributes of text, but for the units, are left out, since they often say when and where it was made."""
        numbers = {name: one for name, one in value.attrs.items()
                   if name == "units" or isinstance(one, (int, float, np.number, np.ndarray))}
        if hasattr(type(value), "data_vars"):
            return [dict(value.variables), numbers]
        return [value.dims, cells_of(value), dict(value.coords.variables) if hasattr(type(value), "coords") else None,
                getattr(value, "name", None), numbers]

    @staticmethod
    def _parts_of_pickle(value: Any) -> Iterable[Any]:
        try:
            recipe = value.__reduce_ex__(4)
        except Exception:  # it cannot be pickled, which its class may say with any exception
            return [getattr(value, "__dict__", None), getattr(value, "pattern", None)]
        if isinstance(recipe, str):
            return [recipe]
        make, arguments, state, items, pairs = [*recipe, None, None, None][:5]
        return [make, arguments, state, list(items or ()), dict(pairs or ())]


def digest_of(value: Any) -> str:
    return Digest().of(value)
