"""What a value in one of the analyst's modules consists of, for an exact comparison between two processes.

Unlike the fingerprint of a job, this passes over nothing that the analyst's code can have stored, and raises if it
cannot see into something. What a package keeps in its own variables is left to the word `self_contained`.
"""

import contextvars
import copyreg
import dataclasses
import enum
import functools
import gc
import inspect
import io
import logging
import sys
import threading
import weakref
from collections.abc import Iterable, Iterator
from types import (BuiltinFunctionType, CellType, CodeType, FunctionType, GetSetDescriptorType, MappingProxyType,
                   MemberDescriptorType, MethodType, ModuleType)
from typing import Any

from .._fingerprint._code import is_analysts, variables_of
from .._fingerprint._digest import Digest, _kinds, _may_be_in_any_order, is_gone
from ._held_files import refuse_if_replaced

# Python itself keeps these in a module or a class, as it runs.
_KEPT_BY_PYTHON = {"__builtins__", "__cached__", "__file__", "__loader__", "__path__", "__slotnames__", "__spec__",
                   "__warningregistry__", "_abc_impl", "_value2member_map_"}
_WITHOUT_VALUE = type(threading.Lock()), type(threading.RLock()), GetSetDescriptorType, MemberDescriptorType
_KINDS_WITHOUT_VALUE = {"builtins.PyCapsule", "functools._lru_list_elem", "matplotlib.CallbackRegistry"}
# The pickles of these hold addresses, or random names, or cannot be made. The fingerprint knows what decides them.
_KNOWN_TO_DIGEST = {"blockwork.Dataset", "blockwork.Variable", "h5py.Dataset", "h5py.Group", "numba.StencilFunc",
                    "numpy.NpzFile", "scipy.cKDTree", "scipy.UnivariateSpline", "zarr.Array", "zarr.Group"}


def is_written_by_analyst(module: Any) -> bool:
    """As opposed to an installed module, or a compiled one."""
    return type(module) is str and is_analysts(module) and not str(
        getattr(sys.modules.get(module), "__dict__", {}).get("__file__")).endswith(".so")


def variables_in(holder: Any) -> dict[str, Any]:
    """Those of a module or a class. Merely asking for its annotations gives it an empty dict of them."""
    return {name: one for name, one in list(vars(holder).items())
            if name not in _KEPT_BY_PYTHON and (name != "__annotations__" or one)}


def dispatches(value: Any) -> bool:
    """Whether `functools.singledispatch` has made it."""
    return inspect.isfunction(value) and value.__code__.co_qualname == "singledispatch.<locals>.wrapper"


def is_cache(value: Any) -> bool:
    return type(value).__name__ == "_lru_cache_wrapper"


def digest_of_all(value: Any) -> str:
    digest = Digest()
    found = digest.of(value)
    if digest.uncompared:
        raise TypeError(f"{next(iter(digest.uncompared))} cannot be compared")
    for array in digest.arrays:
        refuse_if_replaced(array)
    return found


def _items(mapping: Any) -> list[Any]:
    return [part for item in list(mapping.items()) for part in item]


def _attributes(value: Any) -> Any:
    """Also those in slots."""
    return getattr(object, "__getstate__")(value)


def _parts_of_function(function: FunctionType) -> list[Any]:
    """Its globals are compared under their own names, unless they belong to no module."""
    if dispatches(function):
        return [getattr(function, "registry")]
    module = function.__globals__.get("__name__")
    is_loose = getattr(sys.modules.get(str(module)), "__dict__", None) is not function.__globals__
    loose = [one for _, holder, one in variables_of(function) if holder is function.__globals__] if is_loose else []
    return [module, function.__qualname__, function.__code__, function.__defaults__, function.__closure__, *loose,
            *_items(function.__kwdefaults__ or {}), *_items(vars(function))]


def _parts_of_code(value: Any) -> list[Any] | None:
    if (kind := type(value)) is FunctionType:
        return _parts_of_function(value)
    if kind is CodeType:
        return [value.co_code, value.co_consts, value.co_names]
    if kind is MethodType:
        return [value.__func__, value.__self__]
    if kind is BuiltinFunctionType:
        return [value.__qualname__, value.__self__]
    if kind is functools.partial:
        return [value.func, value.args, value.keywords, *_items(vars(value))]
    if kind is property:
        return [value.fget, value.fset, value.fdel]
    if kind in (staticmethod, classmethod):
        return [value.__func__]
    if kind is CellType or is_cache(value):
        return gc.get_referents(value)  # Only the collector shows the entries of a cache.
    if issubclass(kind, ModuleType):
        return [value.__name__, *([] if sys.modules.get(value.__name__) is value else _items(variables_in(value)))]
    if not issubclass(kind, type):
        return None
    if not is_written_by_analyst(value.__module__):
        return [str(value.__module__), value.__qualname__]
    members = variables_in(value)
    if dataclasses.is_dataclass(value):  # Its text is made from the defaults, and may show their addresses.
        members.pop("__doc__", None)
    return [value.__qualname__, value.__bases__, *_items(members)]


def _parts_of_xarray(value: Any, kinds: frozenset[str]) -> list[Any]:
    """An accessor of the analyst's stays with the object once it has been used, and may have state."""
    accessors = {name: one for name, one in getattr(value, "_cache", {}).items() if is_analysts(type(one).__module__)}
    if "xarray.DataArray" in kinds:
        own = [value.name, value.variable]
    else:
        names = sorted(value.data_vars, key=str) if _may_be_in_any_order(value) else list(value.data_vars)
        own = [names, *(value.variables[name] for name in names), value.attrs, value.encoding]
    coords = {name: value.coords.variables[name] for name in sorted(value.coords, key=str)}
    return [*own, *_items(coords), sorted(value.xindexes, key=str), *_items(accessors)]


def _parts_of_library(value: Any, kinds: frozenset[str]) -> list[Any] | None:
    """Of the objects whose pickle cannot be made, or shows more or less than their state. None for any other."""
    if "numpy.MaskedArray" in kinds:
        return [value.data, value._mask, str(value.fill_value), value.hardmask]
    if "numba.ClassType" in kinds:  # Its name holds its address.
        return [value.class_name, str(value.struct), value.jit_methods, value.jit_props, value.jit_static_methods]
    if "zarr.BaseCodec" in kinds:  # It keeps the compressor that it makes on its first use.
        return [value.to_dict()]
    if "pandas.NDArrayBacked" in kinds:
        return [value.dtype, value._ndarray, getattr(value, "_freq", None)]
    if "netCDF4.Dataset" in kinds:
        return [value.variables, value.groups] if value.isopen() else []
    if "netCDF4.Variable" in kinds:
        return [digest_of_all(value), value.mask, value.scale, value.always_mask, value.chartostring]
    if "_ctypes.CFuncPtr" in kinds:
        return [value.__name__, value.restype, value.argtypes, value.errcheck]
    if "ctypes.CDLL" in kinds:  # It remembers each function that it was asked for.
        return [value._name, *(one for name, one in sorted(vars(value).items()) if name[0] != "_" and (
            one.argtypes or one.errcheck or one.restype is not value._func_restype_))]
    return [digest_of_all(value)] if kinds & _KNOWN_TO_DIGEST or "dask.Array" in kinds else None


def _parts_of_handle(value: Any, kinds: frozenset[str]) -> list[Any] | None:
    """As `_parts_of_library`, and also of the locks, streams and the like that Python itself has."""
    if isinstance(value, _WITHOUT_VALUE) or kinds & _KINDS_WITHOUT_VALUE:
        return []
    if isinstance(value, (logging.Logger, logging.Handler)):
        return [value.name]
    for name in "stdin", "stdout", "stderr":
        if value is getattr(sys, name) or value is getattr(sys, f"__{name}__"):
            return [name]
    if isinstance(value, io.IOBase) and value.closed:  # as a `with` statement leaves it
        return [str(getattr(value, "name", ""))]
    if isinstance(value, threading.local) or "builtins.fortran" in kinds:
        return _items(vars(value))
    if isinstance(value, contextvars.ContextVar):
        return [value.get(None), value.get(...)]
    if isinstance(value, weakref.ref):
        return [value()]
    return _parts_of_library(value, kinds)


def _parts_of_pickle(value: Any) -> list[Any]:
    reduce = copyreg.dispatch_table.get(type(value))
    recipe = reduce(value) if reduce else value.__reduce_ex__(4)
    if isinstance(recipe, str):
        return [recipe]
    return [*recipe[:3], *(list(one) if isinstance(one, Iterator) else one for one in recipe[3:])]


def parts_of(value: Any) -> Iterable[Any]:
    """For all but numbers, texts, sets, arrays and compiled functions."""
    kind: Any = type(value)
    if kind in (list, tuple):
        return value
    if kind in (dict, MappingProxyType, weakref.WeakKeyDictionary, weakref.WeakValueDictionary):
        return _items(value)
    if (parts := _parts_of_code(value)) is not None:
        return parts
    if is_gone(value):
        return []
    if isinstance(value, enum.Enum):  # A flag remembers its inverse.
        return _items({name: one for name, one in vars(value).items() if name != "_inverted_"})
    bases = [base for base in kind.__mro__[:-1] if base.__module__ not in ("abc", "typing")]
    if all(is_written_by_analyst(base.__module__) for base in bases):
        return [_attributes(value)]  # Its own pickle may leave something out.
    own = [_attributes(value)] if is_written_by_analyst(kind.__module__) and hasattr(value, "__dict__") else []
    if (kinds := _kinds(kind)) & {"xarray.DataArray", "xarray.Dataset"}:
        return _parts_of_xarray(value, kinds)
    if "pandas.NDFrame" in kinds:  # Its pickle leaves out the attributes that were added.
        own = _items({name: one for name, one in vars(value).items() if name not in value._internal_names_set})
    parts = _parts_of_handle(value, kinds)
    return [*own, *(_parts_of_pickle(value) if parts is None else parts)]


class Names:
    """Finds the objects that are known by a name, and are either a package's or compared under that name."""

    def __init__(self) -> None:
        self._in_module = functools.cache(lambda module: {id(one): name for name, one in sorted(
            getattr(sys.modules.get(module), "__dict__", {}).items(), reverse=True)})

    def of(self, value: Any) -> str | None:
        kind: Any = type(value)
        if callable(value) and kind is not MethodType:
            module, name = getattr(value, "__module__", None), getattr(value, "__name__", None)
            if type(module) is type(name) is str and getattr(sys.modules.get(module), "__dict__", {}).get(
                    name) is value and (not is_written_by_analyst(module) or (
                        module != "__main__" and (issubclass(kind, type) or is_cache(value)))):
                return None if kind.__name__ == "fortran" else f"{module}.{name}"
        module = str(kind.__module__)
        while module and module != "builtins" and not is_analysts(module):  # as for `os.environ` or `numba.float64`
            if name := self._in_module(module).get(id(value)):
                return f"{module}.{name}"
            module = module.rpartition(".")[0]
        return None
