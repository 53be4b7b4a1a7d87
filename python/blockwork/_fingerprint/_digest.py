"""Hashes all that a job's callbacks and lazy inputs can reach, for its fingerprint.

Every machine and every resume builds these objects anew, so the hash must depend on their values, and
on nothing else: not on addresses, the order of a set, or the random names in a graph of Dask. That rules
out `pickle.dumps` and `dask.tokenize`. Every object counts by its contents, unless it is known to hold no value,
as a logger or a lock does. One whose contents cannot be seen is named, and keeps its job from being closed.

This is a guard against mistakes, and no proof: code can depend on anything. See docs/resuming.md, and add no cases.
"""

import contextlib
import contextvars
import dataclasses
import datetime
import enum
import functools
import gc
import hashlib
import io
import itertools
import os
import random
import re
import sys
import threading
import time
import weakref
from collections.abc import Container, Iterable, Iterator, Mapping, MappingView
from pathlib import Path
from types import BuiltinFunctionType, CodeType, FunctionType, MappingProxyType, MethodType, ModuleType
from typing import Any

import numpy as np

from .. import _engine
from . import _code, _identity, _seeds
from ._code import is_analysts, names_in_code, variables_of
from .._reading._datasets import Dataset, Variable
from .._errors import BadInput
from .._reading._model_grids import CurvilinearGrid, ModelGrid
from .._reading._stamps import is_remote, name_if_remote

_ATOMS = {type(None), type(...), bool, int, float, complex, range}
# These classes are means of doing something, like those of _code.PACKAGES_OF_MEANS.
_MEANS = {
    "_abc._abc_data", "_weakrefset.WeakSet", "dask.SerializableLock", "matplotlib.CallbackRegistry",
    "matplotlib.FigureCanvasBase", "os._Environ", "weakref.WeakKeyDictionary", "weakref.WeakValueDictionary",
    "weakref.finalize", "xarray.CombinedLock", "xarray.SerializableLock", "zarr.Store", "zarr.StorePath"}
# These hold a result or say where input is, but each machine may have its own.
_MEANS_WITH_CONTENTS = {
    "concurrent.Future", "fsspec.FSMap", "fsspec.OpenFile", "multiprocessing.ShareableList",
    "multiprocessing.SharedMemory", "requests.Response", "subprocess.CompletedProcess", "zarr.FsspecStore",
    "zarr.LocalStore", "zarr.MemoryStore"}
_REPORTERS = ("logging.", "tqdm.")  # not even the analyst's subclass of one decides an answer
_CLOCKS = time.time, time.monotonic, time.perf_counter
_NAMESPACES = {"argparse", "types"}  # the packages in whose objects the attributes are the analyst's
_COMPILED_FUNCTIONS = {"builtins.fortran", "nanobind.nb_func", "_ctypes.CFuncPtr"}  # their libraries count
# What Dask's layers and tasks compute. Their other attributes are names and caches.
_PARTS_OF_DASK = {"Blockwise": ("task", "indices", "output_indices", "new_axes", "concatenate", "numblocks", "io_deps"),
                  "GraphNode": ("func", "args", "kwargs", "target", "value"), "TaskRef": ("key",)}
# What lists the variables of a Dataset, in their order.
_LISTINGS = {"data_vars", "items", "keys", "to_array", "to_dataarray", "to_dataframe", "to_stacked_array", "variables"}
_GENERATORS = {"numpy.BitGenerator", "numpy.Generator", "numpy.RandomState", "numpy.SeedSequence", "random.Random"}
_DRAWS = re.compile(r"\.random \.(?!default_rng|[A-Z])|\.rvs\b")  # from NumPy's global generator
_RANDOM_NAME = re.compile(r"[0-9a-f]{8}(-?[0-9a-f]{4}){3}-?[0-9a-f]{12}")
# The names and texts of attributes that say when and where an array was made.
_NAME_OF_REMARK = re.compile(r"history|creat|modif|process|generat|host|machine|user|author|uuid|tracking|command|"
                             r"source|file|path|^date$|stamp", re.I)
_TEXT_OF_REMARK = re.compile(r"\d\d:\d\d|^/")
_ORDER_OF_STORE = "the order of the variables, which Zarr lists by chance,"
_MAX_HASHED_FILE_BYTES = 64 << 20


def is_gone(value: Any) -> bool:
    """Whether it stands for an object that has been collected or a file that has been closed, and fails at any use."""
    try:
        if type(value) in weakref.ProxyTypes:
            return value.__class__ is None  # which raises if it is dead
        if "netCDF4.Variable" in _kinds(type(value)):
            return not value.group().isopen()
    except ReferenceError:
        return True
    return "h5py.HLObject" in _kinds(type(value)) and not value


def cells_of(source: Any) -> Any:
    """The array beneath an xarray variable, without loading it. Any other source is its own."""
    return getattr(getattr(source, "variable", source), "_data", source) if _package(source) == "xarray" else source


def as_input(source: Any) -> Any:
    """What counts of a source that a job declares. Nothing loops over it, and Zarr may list its arrays in any order."""
    if hasattr(type(source), "data_vars"):
        return Lookup((name, cells_of(one)) for name, one in source.variables.items())
    return cells_of(source)


def _package(value: Any) -> str:
    return str(type(value).__module__).partition(".")[0].lstrip("_")


def _is_remark(name: Any, value: Any) -> bool:
    is_dated = isinstance(value, (datetime.date, np.datetime64))
    return name != "units" and (is_dated or isinstance(value, str)) and bool(
        is_dated or _NAME_OF_REMARK.search(str(name)) or _TEXT_OF_REMARK.search(value))


def without_remarks(attrs: Mapping[Any, Any]) -> "Lookup":
    return Lookup((name, value) for name, value in attrs.items() if not _is_remark(name, value))


def _without_outcome(value: Any) -> Any:
    """A census's catalog, and whatever pandas derives from it, says in its `attrs` how that run went."""
    if _package(value) != "pandas" or not {"eddies", "blocks_moved"} <= set(getattr(value, "_attrs", None) or ()):
        return value
    of_run = {"blocks_moved", "commits", "input", "merges", "read_seconds", "recoveries", "schedules", "seconds",
              "spilled_bytes"}
    table = value.copy(deep=False)
    table.attrs = {name: one for name, one in value.attrs.items() if name not in of_run}
    return table


def labels_of(source: Any) -> Any:
    """All that counts of an array or a Dataset but its cells."""
    if hasattr(type(source), "data_vars"):
        return Lookup((name, labels_of(one)) for name, one in source.data_vars.items()), without_remarks(source.attrs)
    if _package(source) != "xarray":
        return getattr(source, "shape", None)
    indexes = Lookup((name, source.coords.variables[name]) for name in getattr(source, "xindexes", ()))
    return _name_of(source), source.dims, source.shape, indexes, without_remarks(source.attrs)


def _name_of(array: Any) -> str:
    """xarray names an array after the graph of Dask that it is made from."""
    return _RANDOM_NAME.sub("", str(getattr(array, "name", None)))


def _is_reading(value: Any, clock: Any) -> bool:
    """Whether this process may have read it from that clock. No setting looks like one by chance."""
    return type(value) is float and 0 <= clock() - value <= _identity.age_of_process_seconds() and (
        clock is time.time or value != round(value, 2))


def _is_start_time(value: Any) -> bool:
    if type(value) is datetime.datetime and value.year > 1970:
        return _is_reading(value.timestamp(), time.time)
    return any(_is_reading(value, clock) for clock in _CLOCKS)


def _start_times(variables: Mapping[str, Any], names: set[str]) -> set[str]:
    """Those of a function's variables that were read, in this process, from a clock that it calls too.

    They differ in every run, as in `time.time() - started`.
    """
    def calls(clock: Any, *owners: Any) -> bool:
        return any(value is clock or (clock.__name__ in names and any(value is owner for owner in owners))
                   for value in variables.values())

    found = {name for clock in _CLOCKS if calls(clock, time)
             for name, value in variables.items() if _is_reading(value, clock)}
    if calls(datetime.datetime.now, datetime, datetime.datetime):
        found |= {name for name, value in variables.items()
                  if type(value) is datetime.datetime and _is_start_time(value)}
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


def place_to_write(value: Any) -> str | None:
    """The path of a memory map, or of a local Zarr array or group, if it is open for writing."""
    if isinstance(value, np.ndarray):
        is_shared = value.flags.writeable and getattr(value, "mode", None) != "c"
        return min(_identity.paths_of(value), default=None) if is_shared else None
    root = getattr(value.store, "root", None) if _kinds(type(value)) & {"zarr.Array", "zarr.Group"} else None
    return os.path.abspath(os.path.join(root, value.path)) if root and not value.read_only else None


def _effect(use: str, is_group: bool) -> str:
    """Whether a use of an array "reads" its cells, "writes" them, or does both, as `a[i] += b` does."""
    use = use.removeprefix("[] ") if is_group else use
    if re.match(r"len$|\.(chunks|dtype|filename|fill_value|flush|itemsize|name|nbytes|ndim|path|shape|shards|size)\b",
                use):
        return ""
    if re.fullmatch(r"(\.(blocks|oindex|vindex) )?(\[\] )*\[\]=|\.set_\w+_selection", use):
        return "writes"
    if use.startswith(".attrs") and not is_group:
        return "writes" if re.search(r"\[\]=|\.(put|update)\b", use) else "attributes"
    return "reads, writes" if re.search(r"\[\]\+?=", use) and ".attrs" not in use else "reads"


def _only_looks_up(dataset: Any, uses: list[str], code: CodeType) -> bool:
    """Whether a function only takes variables from a Dataset by their names, and so cannot see their order."""
    names = {"[]", ".attrs", ".dims", ".sizes", *(f".{name}" for name in dataset.variables)}
    return all(use == "in" or names & set(use.split()) for use in uses) and not _LISTINGS & names_in_code(code)


def _held_by(value: Any) -> Any:
    """Libraries keep caches in these two, but the analyst keeps settings."""
    if issubclass(type(value), threading.local):
        return type(value), Lookup(vars(value))
    if type(value) is contextvars.ContextVar:
        with contextlib.suppress(LookupError):
            return [value.get()]
    return value


def _functions_in(compiled: Any) -> list[Any]:
    """Those of Python that it calls, if it is from `np.frompyfunc` or `ctypes.CFUNCTYPE`."""
    return [one for one in gc.get_referents(compiled) if callable(one) and not isinstance(one, type)]


def _is_setting(value: Any, depth: int) -> bool:
    """Whether it is a number, a text, or a plain table of them."""
    if type(value) in (dict, list, tuple) and depth > 0:
        members = [*value, *value.values()] if type(value) is dict else value
        return all(one is None or _is_setting(one, depth - 1) for one in members)
    return type(value) in (bool, int, float, str)


def _texts_in(value: Any) -> list[str]:
    """Those by which a function might take an attribute."""
    members = [*value, *value.values()] if isinstance(value, dict) else value
    return [one for one in (members if isinstance(value, (dict, list, set, tuple)) else [value]) if type(one) is str]


def _modules_passed_on(variables: Mapping[str, Any], code: CodeType) -> set[int]:
    """The ids of those that a function may use otherwise than by taking a member, as in `settings.limit`."""
    found = {id(value) for name, value in variables.items() if name.startswith(("import ", "own."))}
    for name, uses in _code.uses_in_code(code).items():
        for use in uses:
            value = variables.get(name)
            for sign in use.split():
                if isinstance(value, ModuleType):
                    value = vars(value).get(sign.removeprefix("."), value)
            found.add(id(value))
    return found


def _layers_of(graph: Any) -> Mapping[str, Any]:
    """Dask's `einsum`, as beneath xarray's `weighted` and `dot`, takes its letters and the order of its sums from
    sets. So what it was asked for stands in for the layers that it made."""
    layers = dict(graph.layers)
    for last in [name for name in layers if name.startswith("sum-aggregate-")]:
        name = last
        while name.startswith("sum-") and len(graph.dependencies[name]) == 1 and (
                name == last or not name.startswith("sum-aggregate-")):
            [name] = graph.dependencies[name]
        asked = getattr(getattr(graph.layers.get(name), "task", None), "kwargs", {})
        if name.startswith("chunk_einsum-") and asked.get("ncontract_inds"):
            letters = [asked["subscripts"].index(letter) if letter.isalpha() else letter
                       for letter in asked["subscripts"]]
            operands = [operand for operand, _ in graph.layers[name].indices]
            layers[last] = ["einsum", operands, Lookup(asked, subscripts=letters)]
    return layers


def _may_be_in_any_order(dataset: Any) -> bool:
    """Zarr lists the arrays of a store as their documents arrive, unless its metadata are consolidated."""
    def is_consolidated(store: str) -> bool:
        with contextlib.suppress(OSError), open(f"{store}/zarr.json", "rb") as document:
            return re.search(rb'"consolidated_metadata":\s*{', document.read()) is not None
        return os.path.exists(f"{store}/.zmetadata")

    stores = {os.path.dirname(next(_identity.paths_of_leaf(leaf), "")) for one in dataset.variables.values()
              for *_, leaf in _identity.stacks_under(one._data) if type(leaf).__name__ == "ZarrArrayWrapper"}
    if not stores and any("chunks" in one.encoding for one in dataset.variables.values()):  # it was loaded from one
        stores = {str(dataset.encoding.get("source"))}
    return not all(map(is_consolidated, stores))


class Lookup(dict):
    """A dict whose order no function can see. It may have been built from a set, in another order on each machine."""


@dataclasses.dataclass
class _Named:
    """A variable of the analyst's, so that a message can say where an object was met."""

    name: str
    value: Any


class Digest:
    """Hashes values, and collects the arrays in files and stores that it meets on the way.

    Attributes:
        arrays: those of `bw.open`, Zarr, netCDF4, h5py and xarray's backends, and mapped ones. Their files count
            by name, size and time, and not by folder, since each machine may have a copy.
        others: the objects of libraries, some of which may not work in a worker.
        code: every function and class that it has met.
        uncompared: names the objects whose contents cannot be seen.
        left_out: the names of variables to pass over.
    """

    def __init__(self, left_out: Container[str] = ()) -> None:
        self.arrays: list[Any] = []
        self.others: list[Any] = []
        self.code: list[Any] = []
        self.uncompared: dict[str, None] = {}
        self.left_out = left_out
        self._variable = ""  # the analyst's, in which the walk is
        self._words: set[str] = set()  # the names and texts that the analyst's code has at hand
        self._holders: dict[int, tuple[str, Mapping[str, Any]]] = {}  # their entries count if that code may name them
        self.holds_loose_result = False  # of a job that has a loose identity
        self._taken: set[tuple[int, str]] = set()  # of those entries
        self._written: dict[str, str] = {}  # for each path that a function assigns to, the variable's name
        self._filled: list[Any] = []  # the memory maps that count by their cells
        self._known: dict[int, tuple[Any, str]] = {}  # holds each value, so that its id is not reused
        self._assumed: dict[int, Any] = {}  # those that it has not met yet
        self._lookups: dict[int, tuple[dict, Lookup]] = {}  # one for each dict, which may hold the function
        self._layers: Mapping[str, Any] = {}  # of the graph that is being hashed

    def assume(self, value: Any, fingerprint: int) -> None:
        self._known[id(value)] = value, str(fingerprint)
        self._assumed[id(value)] = value

    def words(self) -> set[str]:
        """The names and texts in the analyst's code that it has met."""
        return {word for word in self._words if word not in self.left_out}

    def values_met(self) -> list[Any]:
        return [value for value, _ in self._known.values()]

    def of(self, *values: Any) -> str:
        limit = sys.getrecursionlimit()
        sys.setrecursionlimit(limit + 100_000)  # a graph is as deep as the loop that built it was long
        try:
            digest = self._hash(values)
            while entries := self._entries_at_hand():
                digest = self._joined(digest, self._unordered(entries))
            self._refuse_updates_in_place()
            return digest
        except RecursionError:
            raise BadInput("a variable that a callback uses is nested too deeply for the job's fingerprint: make it "
                           "inside the callback, or name it in job.leave_out_of_fingerprint") from None
        finally:
            sys.setrecursionlimit(limit)

    def _entries_at_hand(self) -> list[Any]:
        """A module may be passed to a function that takes `.limit` from it, or `getattr(module, name)`."""
        entries = []
        for owner, holder in list(self._holders.values()):
            takes_all = owner and self._words & {"vars", "__dict__", "dir"}
            for name in sorted(holder.keys() if takes_all else holder.keys() & self._words, key=str):
                if (id(holder), name) not in self._taken and name not in self.left_out and str(name)[:2] != "__":
                    self._taken.add((id(holder), name))
                    entries.append(_Named(f"{owner}.{name}", holder[name]))
        return entries

    def _refuse_updates_in_place(self) -> None:
        """The job's own writes could not be told from a change to its input, and a replay would apply them twice."""
        for array in [*self.arrays, *self._filled] if self._written else ():
            if isinstance(array, (Variable, Dataset)):
                continue
            for read, (written, name) in itertools.product(_identity.paths_of(array), self._written.items()):
                if (read := os.path.abspath(read)) == written or (
                        place_to_write(array) and read.startswith(written + os.sep)):
                    raise BadInput(
                        f"the job both reads and assigns to `{name}` ({read}), but after a failure a callback runs "
                        "again, and would read what it had written. Write to another array, in a variable of its "
                        f'own, or use write_field. If no cell is read after it is written, call '
                        f'job.leave_out_of_fingerprint("{name}")')

    def _hash(self, value: Any) -> str:
        kind = type(value)
        if kind in _ATOMS:
            return repr(value) if kind is not int else hex(value)
        if kind is _Named:
            self._words.update(_texts_in(value.value))
            outer, self._variable = self._variable, value.name
            digest, self._variable = self._joined(value.name, [_held_by(value.value)]), outer
            return digest
        if kind is str and not self._layers:
            return repr(value)
        if kind is str:
            return self._hash(self._layers[value]) if value in self._layers else repr(_RANDOM_NAME.sub("", value))
        if kind is tuple and self._layers:  # not remembered: a key of Dask hashes differently within its own layer
            return self._joined("tuple", value)
        if id(value) in self._assumed:
            self.arrays += [leaf.get_array() if type(leaf).__name__ == "ZarrArrayWrapper" else leaf
                            for *_, leaf in _identity.stacks_under(self._assumed.pop(id(value)))]
        if is_gone(value):
            return kind.__name__
        if id(value) not in self._known:
            self._known[id(value)] = value, "itself"
            name = kind.__name__ + _code.version_of(kind.__module__)
            self._known[id(value)] = value, self._joined(name, self._parts(value))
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
        if kind in (set, frozenset, Lookup):
            return self._unordered(value.items() if isinstance(value, dict) else value)
        if kind is MappingProxyType:
            return [dict(value)]
        if issubclass(kind, MappingView):
            return list(value)
        if kind is memoryview:
            return [np.asarray(value)]
        if kind is slice:
            return value.start, value.stop, value.step
        if issubclass(kind, (np.ndarray, np.generic)):
            return self._parts_of_array(value)
        if issubclass(kind, (type, CodeType, FunctionType, MethodType, BuiltinFunctionType, ModuleType, np.ufunc)):
            self.code.append(value)
            return self._parts_of_code(value)
        if issubclass(kind, enum.Enum):
            return [value.name, value.value]
        if _package(value) == "dask" and (parts := self._parts_of_dask(value)) is not None:
            return parts
        return self._parts_of_object(value)

    def _parts_of_array(self, array: Any) -> Iterable[Any]:
        if isinstance(array, np.ma.MaskedArray):
            cells = np.asarray(array.filled()) if array.dtype.names else array.compressed()  # which fails on records
            return [np.ma.getmask(array), cells, array.shape, None if array is np.ma.masked else array.fill_value]
        if isinstance(array, np.str_):  # which is no path
            self._words.add(str(array))
            return [str(array)]
        about = [str(array.dtype), array.shape]
        if not isinstance(array, (np.memmap, np.generic)) and _package(array) != "numpy":  # as with a unit
            about += [type(array), Lookup(getattr(array, "__dict__", {}))]
        # A mapped file may be larger than memory. But the time of one that the script has filled says nothing.
        if (paths := _identity.paths_of(array)) and not (array.flags.writeable and (
                not place_to_write(array) or _identity.is_recent(min(paths)))):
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
            return [value.__qualname__, value.__self__, _code.version_of(value.__module__)]
        if isinstance(value, FunctionType):
            return self._parts_of_function(value)
        if isinstance(value, np.ufunc) and value.__name__.endswith(" (vectorized)"):
            return [value.nin, value.nout, value.identity, _functions_in(value)]
        if value is random:
            return [random.seed.__self__]
        if isinstance(value, type) and is_analysts(value.__module__):
            return [value.__bases__, [_Named(name, one) for name, one in vars(value).items()
                                      if name not in self.left_out and not name.startswith("__annotate") and (
                                          name[:2] != "__" or callable(one))]]
        if isinstance(value, ModuleType) and is_analysts(value.__name__):
            self._holders[id(vars(value))] = value.__name__, vars(value)
        module = value.__name__ if isinstance(value, ModuleType) else getattr(value, "__module__", "")
        return [value.__name__, _code.version_of(module)]

    def _parts_of_function(self, function: FunctionType) -> Iterable[Any]:
        module, code = function.__globals__.get("__name__", ""), function.__code__
        about = [function.__qualname__, code, function.__defaults__, function.__kwdefaults__, _code.version_of(module)]
        if not is_analysts(module):
            return [*about, Lookup((name, value) for name, holder, value in variables_of(function)
                                   if holder is not function.__globals__ and name not in self.left_out)]
        variables = self._variables_of_analysts(function)
        starts = _start_times(variables, names_in_code(code))
        kept = {name: value for name, value in variables.items()
                if name.rpartition(".")[2] not in self.left_out and name not in self.left_out and name not in starts}
        return [*about, [_Named(*item) for item in sorted(self._as_used(kept, code).items())]]

    def _variables_of_analysts(self, function: FunctionType) -> dict[str, Any]:
        code = function.__code__
        words = names_in_code(code) | _code.texts_in_code(code)
        variables = {name: value for name, _, value in variables_of(function)}
        if any(value is eval or value is exec or value is globals for value in variables.values()):
            self._holders[id(function.__globals__)] = "globals()", function.__globals__
            texts = [*words, *(one for one in variables.values() if type(one) is str)]
            words |= set(re.findall(r"\w+", " ".join(texts)))
        self._words |= {*words, *_texts_in(function.__defaults__), *_texts_in(function.__kwdefaults__)}
        for name in _code.imports_of(function):
            is_loaded = name in sys.modules and is_analysts(name)
            variables[f"import {name}"] = sys.modules[name] if is_loaded else _code.version_of_unloaded(name)
        variables |= {f"own.{name}": value for name, value in vars(function).items()}
        modules = {id(value): (name, value) for name, value in variables.items() if isinstance(value, ModuleType)}
        for name, module in (waiting := list(modules.values())):  # as in `model.settings.threshold`
            for inner, value in self._members(module, words):
                variables[f"{name}.{inner}"] = value
                if isinstance(value, ModuleType) and id(value) not in modules:
                    waiting.append(modules.setdefault(id(value), (f"{name}.{inner}", value)))
        if _DRAWS.search(" ".join(use for uses in _code.uses_in_code(code).values() for use in uses)):
            variables["np.random"] = np.random.rand.__self__
        passed_on = _modules_passed_on(variables, code)
        return {name: value.__name__ if isinstance(value, ModuleType) and is_analysts(value.__name__) and (
            id(value) not in passed_on) else value for name, value in variables.items()}

    def _members(self, module: ModuleType, words: set[str]) -> Iterator[tuple[str, Any]]:
        """Those that a function names. Of an installed package only plain settings count, since the rest is code."""
        members, is_own = vars(module), is_analysts(module.__name__)
        for name in sorted(words & members.keys()) if is_own or _code.version_of(module.__name__) else ():
            self._taken.add((id(members), name))
            is_librarys = name[:1] == "_" or module.__name__.endswith(f".{name}")  # as in `dask.config.config`
            if name[:2] != "__" and (is_own or _is_setting(members[name], depth=0 if is_librarys else 3)):
                yield name, Lookup(members[name]) if not is_own and type(members[name]) is dict else members[name]

    def _as_used(self, variables: dict[str, Any], code: CodeType) -> dict[str, Any]:
        """What counts of a variable can depend on what the function does with it."""
        used = dict(variables)
        for name, value in variables.items():
            uses = _code.uses_in_code(code).get(name, [""])
            if type(value) is dict and all(re.match(r"\[\]|\.get\b|in$", use) for use in uses):
                used[name] = self._lookups.setdefault(id(value), (value, Lookup(value)))[1]
            elif "xarray.Dataset" in _kinds(type(value)) and _only_looks_up(value, uses, code):
                used[name] = self._parts_of_xarray(value, is_ordered=False)
            elif place := place_to_write(value):
                used[name] = self._as_read(name, value, place, code)
        return used

    def _as_read(self, name: str, array: Any, place: str, code: CodeType) -> Any:
        """An array or a group that is open for writing is input only as far as a function reads it."""
        is_group = "zarr.Group" in _kinds(type(array))
        uses = _code.uses_in_code(code).get(name, [""])
        effects = [_effect(use, is_group) for use in uses]
        parts = [(key, effect) for key, effect in zip(_code.leading_keys(code, name), effects)
                 if effect not in ("", "attributes")]
        self.others.append(array)
        if is_group and parts and all(type(key) is str for key, _ in parts):
            self._written |= {os.path.join(place, key): name for key, effect in parts if "writes" in effect}
            return [array.get(key) for key, effect in parts if "reads" in effect]
        if any("writes" in effect for effect in effects):
            self._written[place] = name
        if any("reads" in effect for effect in effects):
            return array
        attrs = Lookup(getattr(array, "attrs", {})) if "attributes" in effects else None
        return getattr(array, "shape", None), str(getattr(array, "dtype", "")), getattr(array, "fill_value", 0), attrs

    def _parts_of_dask(self, value: Any) -> Iterable[Any] | None:
        """The name of a layer stands for the layer, so that it counts by what it computes."""
        kinds = _kinds(type(value))
        if "dask.Array" in kinds:
            outer, self._layers = self._layers, _layers_of(value.dask)
            top = self._hash(value.name)
            self._layers = outer
            return [top, value.chunks, str(value.dtype)]
        if "dask.Delayed" in kinds and value.key in getattr(value.dask, "layers", ()):
            outer, self._layers = self._layers, _layers_of(value.dask)
            top = self._hash(value.key)
            self._layers = outer
            return [top]
        for kind, names in _PARTS_OF_DASK.items():
            if f"dask.{kind}" in kinds:
                return [Lookup(value.numblocks) if name == "numblocks" else getattr(value, name, None)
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
            names.append(value.group().path if "netCDF4.Variable" in kinds else getattr(
                getattr(value, "datastore", None), "_group", None))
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
                return value._origin()
            origin = _identity.origin(value._raw.files(), value._raw.name())
            return [value.name, value.shape, str(value.dtype), value._selections, origin]
        if kinds & _GENERATORS:
            return self._parts_of_generator(value)
        if "scipy.cKDTree" in kinds:  # its pickle holds addresses
            return [value.data, value.boxsize]
        if "scipy.UnivariateSpline" in kinds:  # and this one's a workspace that is not all set
            return [value.get_knots(), value.get_coeffs(), value.ext]
        if "numba.StencilFunc" in kinds:  # and this one's the whole compiler
            return [value.kernel_ir.func_id.func, value.mode, Lookup(value.options)]
        if isinstance(value, (property, staticmethod, classmethod)):
            return [value.fget, value.fset, value.fdel] if isinstance(value, property) else [value.__func__]
        if not is_analysts(type(value).__module__) and "__wrapped__" in getattr(value, "__dict__", ()) and (
                not isinstance(value, functools.partial)):
            return self._parts_of_wrapper(value, kinds)
        if _package(value) == "blockwork" or "blockwork.Job" in kinds:
            return self._parts_of_our_own(value)
        if not is_analysts(type(value).__module__):
            self.others.append(value)
        return self._parts_of_any(value, kinds)

    def _parts_of_wrapper(self, wrapper: Any, kinds: frozenset[str]) -> Iterable[Any]:
        """As made by Numba or `functools.cache`. A cached result may have come from anything."""
        if "functools._lru_cache_wrapper" in kinds and is_analysts(str(getattr(wrapper, "__module__", ""))) and (
                wrapper.cache_info().currsize):
            self._cannot_compare("the cached results")
        return [wrapper.__wrapped__, Lookup((name, one) for name, one in vars(wrapper).items() if name[0] != "_" and (
            _is_setting(one, depth=3) or isinstance(one, (np.ndarray, np.generic))) and not _is_start_time(one))]

    def _parts_of_any(self, value: Any, kinds: frozenset[str]) -> Iterable[Any]:
        if kinds & _MEANS_WITH_CONTENTS or "zarr.Group" in kinds:
            return self._cannot_see_into(value)
        if "multiprocessing.SynchronizedBase" not in kinds and (
                kinds & _MEANS or {kind.partition(".")[0].lstrip("_") for kind in kinds} & _code.PACKAGES_OF_MEANS):
            may_hold_values = is_analysts(type(value).__module__) and not any(
                kind.startswith(_REPORTERS) for kind in kinds)
            return self._cannot_see_into(value) if may_hold_values else []
        if "_ctypes.CFuncPtr" in kinds and not hasattr(value, "__name__"):
            return _functions_in(value)
        if kinds & _COMPILED_FUNCTIONS or "ctypes.CDLL" in kinds:
            return [getattr(value, "__name__", None) if callable(value) else None]
        if "multiprocessing.SynchronizedBase" in kinds:
            return [value.get_obj()]
        if "zipfile.ZipFile" in kinds:  # as beneath np.load
            return [(entry.filename, entry.CRC, entry.file_size) for entry in value.filelist]
        if "numpy.NpzFile" in kinds:
            return [value.zip]
        if isinstance(value, io.IOBase) and not isinstance(value, (io.BytesIO, io.StringIO)):
            return self._parts_of_file(value)
        if isinstance(value, weakref.ref):
            return [value()]
        return self._parts_of_pickle(value)

    def _cannot_see_into(self, value: Any) -> Iterable[Any]:
        return self._cannot_compare(f"a {_package(value)}.{type(value).__name__}".replace("builtins.", ""))

    def _cannot_compare(self, what: str) -> Iterable[Any]:
        self.uncompared[f"{what} in `{self._variable}`" if self._variable else what] = None
        return []

    def _parts_of_file(self, file: Any) -> Iterable[Any]:
        """One that can only be written is a log."""
        if file.closed or file is sys.stdin or not file.readable():
            return []
        path = getattr(file, "name", None)
        if file.writable() or not isinstance(path, (str, os.PathLike)) or not os.path.isfile(path):
            return self._cannot_see_into(file)
        about = os.stat(path)
        is_small = about.st_size <= _MAX_HASHED_FILE_BYTES
        return [Path(path).read_bytes()] if is_small else [about.st_size, about.st_mtime_ns]

    def _parts_of_generator(self, generator: Any) -> Iterable[Any]:
        state = _seeds.seeded_state(generator)
        return self._cannot_compare("the seed of a generator") if state is None else [state]

    def _parts_of_our_own(self, value: Any) -> Iterable[Any]:
        """What is part of the job's plan counts there. An earlier job's result counts by all that decided it."""
        kinds = _kinds(type(value))
        if isinstance(value, _engine.Links):
            return [value._fingerprint()]
        if "blockwork.Grid" in kinds:
            return [value.cells, value.blocks, value.ghost, value._periodic_axes, value.windows, value._boundaries,
                    value.tiles]
        if "blockwork.Merged" in kinds:
            return [value._index]
        if "blockwork.Result" in kinds:
            self.holds_loose_result |= bool(value._fingerprint)
            return [value._grid, _identity.is_loose() and value._fingerprint or value._identity]
        if kinds & {"blockwork.Job", "blockwork.Answer"}:
            return [Lookup((name, one) for name, one in vars(value).items() if name[0] != "_")]
        return [value._description] if "blockwork.Table" in kinds else self._parts_of_pickle(value)

    def _parts_of_xarray(self, value: Any, is_ordered: bool = True) -> Iterable[Any]:
        attrs = without_remarks(value.attrs)
        if remarks := {name: one for name, one in value.attrs.items() if name not in attrs}:
            self._holders[id(remarks)] = "", remarks
        if hasattr(type(value), "data_vars"):
            if is_ordered and _may_be_in_any_order(value):
                self._cannot_compare(_ORDER_OF_STORE)
                is_ordered = False
            return [Lookup(value.variables), list(value.data_vars) if is_ordered else None, attrs]
        coords = Lookup(value.coords.variables) if hasattr(type(value), "coords") else None
        return [value.dims, cells_of(value), coords, _name_of(value), attrs]

    def _parts_of_pickle(self, value: Any) -> Iterable[Any]:
        try:
            recipe = _without_outcome(value).__reduce_ex__(4)
        except Exception:  # it cannot be pickled, which its class may say with any exception
            if isinstance(value, re.Pattern):
                return [value.pattern, value.flags]
            if not _is_all_in_its_dict(type(value)):
                return self._cannot_see_into(value)
            return [type(value), Lookup(vars(value))]
        if isinstance(recipe, str):
            return [recipe, _code.version_of(getattr(value, "__module__", ""))]
        make, arguments, state, items, pairs = [*recipe, None, None, None][:5]
        if type(state) is dict and is_analysts(type(value).__module__):
            state = [_Named(name, one) for name, one in state.items() if name not in self.left_out]
        elif type(state) is dict and _package(value) not in _NAMESPACES:
            state = Lookup(state)
            if _package(value) == "matplotlib":
                state.pop("_parents", None)  # by address, the transforms that are made from this one
        return [make, arguments, state, list(items or ()), dict(pairs or ())]


def _is_all_in_its_dict(kind: type) -> bool:
    """As opposed to a class that is written in C, or derives from one."""
    return kind.__dictoffset__ != 0 and kind.__basicsize__ <= Digest.__basicsize__


def digest_of(value: Any) -> str:
    return Digest().of(value)
