"""A client runs the code that it has loaded, whatever has become of the files since. A pool loads the files.

So the client notes which version of each file has its code, and a machine loads no other. Python does not remember
what it has read, so a file that is newer than the client is compared with the functions that the client has.
"""

import functools
import gc
import importlib.machinery
import inspect
import os
import re
import sys
from collections.abc import Iterator
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any

from .._errors import BadInput
from .._fingerprint import _code
from .._reading._age import is_old, version
from ._held_files import mappings

_first_seen: dict[str, tuple[Any, str]] = {}  # each module's `__spec__`, which a reload renews, and its file's hash


@functools.lru_cache(maxsize=10_000)
def _hash_of(path: str, version: Any) -> str:
    return _code.hash_of_files([Path(path)])


def _meaning(code: Any) -> Any:
    """Without the numbers of its lines."""
    if not isinstance(code, CodeType):
        return code if isinstance(code, frozenset) else repr(code)
    return code.co_code, code.co_names, tuple(map(_meaning, code.co_consts))


def _within(code: CodeType) -> Iterator[CodeType]:
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield inner
            yield from _within(inner)


def _functions_of(module: ModuleType) -> Iterator[FunctionType]:
    """Also those in its classes, properties and decorators."""
    found = [one for name, one in list(vars(module).items()) if name != "__builtins__"]
    seen = set(map(id, found))
    for value in found:  # which grows
        if type(value) is FunctionType and value.__globals__ is vars(module):
            yield value
        if issubclass(type(value), type):
            inner = list(vars(value).values()) if vars(value).get("__module__") == module.__name__ else []
        elif issubclass(type(value), (property, staticmethod, classmethod)):
            inner = gc.get_referents(value)
        else:
            inner = [inspect.getattr_static(value, name, None) for name in ("__wrapped__", "func")]
        found += [one for one in inner if id(one) not in seen]
        seen.update(map(id, inner))


def _has_code_of_its_file(module: ModuleType, path: str) -> bool:
    spec, contents = module.__spec__, _hash_of(path, version(path))
    if spec is None or not isinstance(spec.loader, importlib.machinery.SourceFileLoader):
        return True
    if (first := _first_seen.get(spec.name)) and first[0] is spec:
        return first[1] == contents
    if not is_old(path):
        try:
            whole = spec.loader.get_code(spec.loader.name)
        except (SyntaxError, ValueError):
            return False
        stored = {(code.co_qualname, _meaning(code)) for code in (_within(whole) if whole else ())}
        names = {name for name, _ in stored}  # A reload leaves a function in place that the file no longer has.
        if any(code.co_filename == path and code.co_qualname in names and (code.co_qualname, _meaning(code))
               not in stored for code in (one.__code__ for one in _functions_of(module))):
            return False
    _first_seen[spec.name] = spec, contents
    return True


def _version_loaded(module: ModuleType, path: str) -> Any:
    """None if the file no longer has the module's code."""
    try:
        before = version(path)
        return before if _has_code_of_its_file(module, path) else None
    except OSError:
        return None


def _version_of_library(path: str) -> tuple[int, ...]:
    return *version(path), os.stat(path).st_ino


def _is_same_library(loaded: Any, found: Any) -> bool:
    """A new hard link changes a file's ctime. No other file can get the inode of one that the client has mapped."""
    return loaded == found or bool(loaded and found and loaded[:2] == found[:2] and (
        loaded[2] == found[2] or loaded[3] == found[3]))


def _libraries() -> dict[str, Any]:
    """The version of each compiled library that is loaded, but for the system's. None if it has been replaced."""
    found: dict[str, Any] = {}
    for name in {name for _, _, name in mappings() if re.search(r"\.so[.\d]*( \(deleted\))?$", name)}:
        path = name.removesuffix(" (deleted)")
        if not path.startswith(("/lib", "/usr/lib")) and found.get(path, True):
            found[path] = _version_of_library(path) if name == path and os.path.exists(path) else None
    return found


class LoadedCode:
    """The analyst's modules, the packages that were installed after the client began, and all compiled libraries."""

    def __init__(self) -> None:
        self._libraries = _libraries()
        self._modules: dict[str, tuple[str, Any]] = {}

        @functools.cache
        def may_have_changed(top: str) -> bool:
            file = getattr(sys.modules.get(top), "__dict__", {}).get("__file__")
            return top not in ("__main__", "__mp_main__", "blockwork") and (_code.is_analysts(top) or (
                isinstance(file, str) and _code.installed_package(file) is not None and not is_old(file)))

        for name, module in list(sys.modules.items()):
            path = vars(module).get("__file__") if type(module) is ModuleType else None
            if not isinstance(path, str) or not may_have_changed(name.partition(".")[0]):
                continue
            if path.endswith(".so"):
                self._modules[name] = path, self._libraries.get(os.path.realpath(path))
            elif os.path.exists(path):  # One that is gone cannot be loaded, and one in an archive has no version.
                self._modules[name] = path, _version_loaded(module, path)

    def check(self) -> None:
        """On a machine, once it has loaded the job. A module that the job does not use may differ."""
        for path, loaded in _libraries().items():
            if not _is_same_library(self._libraries.get(path, loaded), loaded):
                raise _changed(path)
        for name in self._modules.keys() & sys.modules.keys():
            self.find_spec(name)
        sys.meta_path.insert(0, self)

    def find_spec(self, name: str, path: Any = None, target: Any = None) -> None:
        """Python asks this before a callback imports a module."""
        file, loaded = self._modules.get(name, ("", None))
        if os.path.exists(file) and not (
                _is_same_library(loaded, _version_of_library(file)) if file[-3:] == ".so" else version(file) == loaded):
            raise _changed(file)


def _changed(path: str) -> BadInput:
    is_reloadable = path.endswith(".py") and not _code.installed_package(path)
    return BadInput(f"{path} has changed since this process loaded it, and a pool's machines would run the new code: "
                    f"{'reload that module' if is_reloadable else 'start this process again'}")
