"""Decides whether the fingerprint covers all that decides the cells of a job's input. See docs/resuming.md.

That is so if they are in memory, or come through the engine's reader and then only through the operations of NumPy,
xarray and Dask. Any other function may look things up that no fingerprint sees. The answer is no unless it is proved.
"""

import os
import sys
from collections.abc import Iterable
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any

import numpy as np

from .._reading import _graphs, _opaque
from .._reading._coarsened import Coarsened
from .._reading._datasets import Variable
from ._digest import Digest, cells_of
from ._identity import stacks_under
from .._reading._lazy import NOT_RECOGNISED, Expression, Indexed, Picked, View
from .._reading._xarray import Files

# The packages from which xarray and Dask build their own operations, and those of the types of plain arguments.
_PACKAGES = {
    "blockwork", "bottleneck", "builtins", "cftime", "collections", "copy", "copyreg", "cytoolz", "dask", "datetime",
    "dateutil", "decimal", "flox", "fractions", "functools", "itertools", "math", "numbagg", "numpy", "operator",
    "opt_einsum", "pandas", "pathlib", "pyarrow", "pytz", "scipy", "toolz", "xarray", "zoneinfo"}


def _is_known(code: Any) -> bool:
    if isinstance(code, np.ufunc):  # one that Numba or `np.frompyfunc` has made names no module
        return any(getattr(sys.modules.get(name), code.__name__, None) is code for name in ("numpy", "scipy.special"))
    if isinstance(code, FunctionType):  # `functools.wraps` may have given it another `__module__`
        module = code.__globals__.get("__name__")
    else:
        module = code.__name__ if isinstance(code, ModuleType) else code.__module__ or "builtins"
    return str(module).partition(".")[0].lstrip("_") in _PACKAGES


def _is_known_callable(one: Any) -> bool:
    """For what is no function to Python, such as a routine of f2py, ctypes or Cython. Those of f2py name no module."""
    return type(one).__name__ != "fortran" and str(
        getattr(one, "__module__", None) or type(one).__module__).partition(".")[0].lstrip("_") in _PACKAGES


def has_only_known_code(digest: Digest) -> bool:
    """The digest has also met the function beneath each method and each code object."""
    return not digest.uncompared and all(map(_is_known_callable, filter(callable, digest.others))) and all(
        isinstance(code, (CodeType, MethodType)) or _is_known(code) for code in digest.code)


def _is_in_memory(array: Any) -> bool:
    *_, leaf = next(stacks_under(array))
    return isinstance(leaf, np.ndarray) or type(leaf).__module__.startswith("pandas.")  # as beneath a coordinate


def _is_read_by_engine(opened: Any, files: Files) -> bool:
    try:
        files._view_of_stack(opened)
    except NOT_RECOGNISED:
        return False
    return True


def _functions_of(translated: Any) -> list[Any]:
    if isinstance(translated, Expression):
        return [node.function if isinstance(node, Expression) else _functions_of(node) for node in translated.nodes()]
    if isinstance(translated, (Coarsened, Picked)):
        return _functions_of(translated.view if isinstance(translated, Picked) else translated.array)
    return list(translated.decoders) if isinstance(translated, View) else []


def is_covered(source: Any, files: Files) -> bool:
    if isinstance(source, (Variable, str, os.PathLike)):  # only a callback could read a declared path
        return True
    if _opaque.is_dask_array(cells := cells_of(source)) and _opaque.has_opaque_source(cells):
        return False
    if isinstance(translated := files.view_of(source), (Coarsened, Expression, Indexed, Picked, View)):
        (digest := Digest()).of(_functions_of(translated))  # the job's own digest has not looked inside
        return has_only_known_code(digest)
    if not hasattr(cells, "dask"):
        return translated is not None or _is_in_memory(cells)
    return translated is not None and all(
        _is_in_memory(one) or _is_read_by_engine(one, files) for one in _graphs.arrays_under(cells))


def are_covered(sources: Iterable[Any], files: Files, digest: Digest) -> bool:
    """`digest` has hashed the sources, and the arguments of the job's steps."""
    return has_only_known_code(digest) and all(is_covered(source, files) for source in sources)
