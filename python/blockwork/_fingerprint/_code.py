"""Whose a piece of code is, which version of it is installed, and what its functions name."""

import collections
import contextlib
import dis
import functools
import glob
import hashlib
import importlib.machinery
import importlib.util
import inspect
import os
import re
import sys
import sysconfig
from collections.abc import Iterable, Iterator
from pathlib import Path
from types import CodeType, ModuleType
from typing import Any

_STANDARD_LIBRARY = sysconfig.get_path("stdlib") + os.sep, os.path.dirname(os.__file__) + os.sep
_INSTALLED = re.compile(r"(.*/(?:site|dist)-packages)/([^/.]+)")
# A path and its hash, if it has one; but not the installer's remarks, as in `ruamel.yaml-1.dist-info/INSTALLER`.
_RECORDED = re.compile(rb"^((?![^/]*\.dist-info/)(\w+)[/.][^,\n]*(?<!\.pyc),[^,\n]*)", re.M)
# Their objects are means of doing something, and hold no value that decides an answer.
PACKAGES_OF_MEANS = {
    "aiohttp", "asyncio", "botocore", "concurrent", "contextvars", "distributed", "fsspec", "icechunk", "ipykernel",
    "locket", "logging", "multiprocessing", "obstore", "psutil", "queue", "requests", "s3fs", "selectors", "socket",
    "ssl", "subprocess", "tempfile", "thread", "threading", "threadpoolctl", "tqdm", "urllib3"}


def instructions(code: CodeType) -> Iterator[dis.Instruction]:
    yield from dis.get_instructions(code)
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from instructions(inner)


def names_in_code(code: CodeType) -> set[str]:
    """Of the globals, attributes and modules that it uses."""
    return {step.argval for step in instructions(code) if step.opcode in dis.hasname}


def texts_in_code(code: CodeType) -> set[str]:
    constants = [step.argval for step in instructions(code) if step.opname == "LOAD_CONST"]
    return {one for value in constants for one in (value if type(value) is tuple else [value]) if type(one) is str}


@functools.lru_cache(maxsize=1024)
def uses_in_code(code: CodeType) -> dict[str, list[str]]:
    """For each use of a variable, what is done with it: "[] .get" for `a[i].get`, "[]=" for `a[i] = b`, "[] []+="
    for `a[i] += b`, "in", "for" or "len". The steps of one expression are those that begin where the variable does."""
    signs = {"BINARY_SUBSCR": "[]", "BINARY_SLICE": "[]", "STORE_SUBSCR": "[]=", "STORE_SLICE": "[]="}
    found: dict[str, list[str]] = {}
    steps = list(instructions(code))
    chains: dict[Any, list[str]] = {}
    indexed = {step.positions for step in steps if step.opname in ("BINARY_SUBSCR", "BINARY_SLICE") or (
        step.opname == "BINARY_OP" and step.argrepr == "[]")}
    for step in steps:
        sign = f".{step.argval}" if step.opname in ("LOAD_ATTR", "LOAD_METHOD") else signs.get(step.opname)
        if sign == "[]=" and step.positions in indexed:
            sign = "[]+="
        if sign or (step.opname == "BINARY_OP" and (sign := "[]") == step.argrepr):
            chains.setdefault((step.positions.lineno, step.positions.col_offset), []).append(sign)
    for before, step, following in zip(steps, steps[1:], steps[2:]):
        if step.opname.startswith(("LOAD_GLOBAL", "LOAD_DEREF", "LOAD_FAST")) and isinstance(step.argval, str):
            start = step.positions.lineno, step.positions.col_offset
            chain = " ".join(chains.get(start, ()))
            if (before.opname, before.argval) == ("LOAD_GLOBAL", "len") and following.opname in ("PRECALL", "CALL"):
                chain = "len"
            found.setdefault(step.argval, []).append(
                chain or {"CONTAINS_OP": "in", "GET_ITER": "for"}.get(following.opname, ""))
    return found


def leading_keys(code: CodeType, name: str) -> list[Any]:
    """For each use of a variable, in the order of `uses_in_code`: 3 for `a[3]` or `a[3, i]`, "u" for `a["u"]`. None
    unless it is indexed, and first by a constant."""
    steps = [step for step in instructions(code) if step.opname != "EXTENDED_ARG"]
    starts = collections.Counter((step.positions.lineno, step.positions.col_offset) for step in steps
                                 if step.opname != "BUILD_TUPLE")
    keys = []
    for step, following in zip(steps, steps[1:]):
        if step.opname.startswith(("LOAD_GLOBAL", "LOAD_DEREF", "LOAD_FAST")) and step.argval == name:
            at = following.positions.lineno, following.positions.col_offset
            is_whole_index = at == (step.positions.lineno, (step.positions.end_col_offset or 0) + 1) and starts[at] == 1
            key = following.argval if following.opname == "LOAD_CONST" and is_whole_index else None
            keys.append(key[0] if type(key) is tuple and key else key)
    return keys


def variables_of(function: Any) -> Iterator[tuple[str, Any, Any]]:
    """Those from outside that it names: each one's name, what holds it, and its present value."""
    for name in (step.argval for step in instructions(function.__code__) if step.opname == "LOAD_GLOBAL"):
        yield name, function.__globals__, function.__globals__.get(name, function.__builtins__.get(name))
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or ()):
        with contextlib.suppress(ValueError):  # not set yet
            yield name, cell, cell.cell_contents


def imports_of(function: Any) -> Iterator[str]:
    """The modules that it imports when it runs, and the packages around them."""
    steps = [step for step in instructions(function.__code__) if step.opname != "EXTENDED_ARG"]
    package = function.__globals__.get("__package__")
    for level, step in zip(steps, steps[2:]):
        if step.opname == "IMPORT_NAME":
            with contextlib.suppress(ImportError, TypeError):  # it will fail too
                name = importlib.util.resolve_name("." * level.argval + step.argval, package)
                yield from (name.rsplit(".", depth)[0] for depth in range(name.count(".") + 1))
    yield from (given.argval for step, given in zip(steps, steps[1:]) if step.argval in ("import_module", "__import__")
                and given.opname == "LOAD_CONST" and type(given.argval) is str and given.argval[:1].isidentifier())


def installed_package(file: str) -> tuple[str, str] | None:
    """The folder of packages that a file lies in, and the name under which its package is imported."""
    return (found[1], found[2]) if (found := _INSTALLED.match(file)) else None


def is_standard(file: str) -> bool:
    return file.startswith(_STANDARD_LIBRARY) and not installed_package(file)


def _file_of(module: Any) -> str | None:
    """Or the folder, for a package without `__init__.py`. Asking a module for an attribute may import more."""
    members = getattr(module, "__dict__", {})
    file = members.get("__file__")
    if file is None and isinstance(spec := members.get("__spec__"), importlib.machinery.ModuleSpec):
        with contextlib.suppress(KeyError):  # its parent is no longer loaded
            file = next(iter(spec.submodule_search_locations or ()), None)
    return file if isinstance(file, str) else None


def loaded_files(folder: str | None, package: str) -> dict[str, str]:
    """By the module's name, those of `package` and of the packages that may lie in `folder`."""
    @functools.cache
    def is_wanted(top: str) -> bool:
        file = getattr(sys.modules.get(top), "__dict__", {}).get("__file__")
        return top == package or (folder is not None and (not isinstance(file, str) or file.startswith(folder)))

    return {name: file for name in (list(sys.modules) if folder or package else ())
            if is_wanted(name.partition(".")[0]) and (file := _file_of(sys.modules.get(name)))}


@functools.cache
def is_analysts(module: str) -> bool:
    """As opposed to an installed library, whose globals are caches and settings of the machine."""
    file, top = _file_of(sys.modules.get(module)), module.partition(".")[0]
    own_package = (getattr(sys.modules["__main__"], "__package__", None) or "").partition(".")[0]
    if module == "__main__" or top not in sys.modules or top == own_package:
        return True
    if module not in sys.modules:
        return is_analysts(top)
    return file is not None and top != "blockwork" and not (is_standard(file) or installed_package(file))


def is_analysts_code(value: Any) -> bool:
    if inspect.isfunction(value):
        return is_analysts(value.__globals__.get("__name__", ""))
    if inspect.ismodule(value):
        return is_analysts(value.__name__)
    return isinstance(value, type) and is_analysts(str(value.__module__))


def hash_of_files(files: Iterable[Path]) -> str:
    digest = hashlib.sha256()
    for file in filter(os.path.isfile, files):
        digest.update(hashlib.sha256(file.read_bytes()).digest())
    return digest.hexdigest()


def hash_of_extensions() -> str:
    """Of the analyst's compiled modules, wherever they lie. A digest knows their functions only by name."""
    return hash_of_files(
        Path(file) for name, module in sorted(sys.modules.copy().items()) if type(module) is ModuleType
        and str(file := vars(module).get("__file__", "")).endswith(".so") and is_analysts(name))


def _hash_of_sources(place: Path) -> str:
    return hash_of_files(sorted([*place.rglob("*.py"), *place.rglob("*.so")]) if place.is_dir() else [place])


@functools.cache
def _records_in(folder: str) -> dict[str, bytes]:
    """The file RECORD of each distribution."""
    records = {}
    for name in sorted(glob.glob("*.dist-info", root_dir=folder)):
        with contextlib.suppress(OSError), open(f"{folder}/{name}/RECORD", "rb") as record:
            records[name] = b"\n" + record.read()
    return records


def _records_of(folder: str, package: bytes) -> list[tuple[str, list[bytes]]]:
    """The distributions that have installed code or data in it, with their lines of RECORD."""
    return [(name.lower(), lines) for name, text in _records_in(folder).items() if b"\n" + package in text
            and (lines := sorted(line for line, top in _RECORDED.findall(text) if top == package))]


@functools.cache
def version_in(folder: str, package: str) -> str:
    """Covers the hashes that pip has recorded too, since a group's own package often changes under one number."""
    if records := _records_of(folder, os.fsencode(package)):
        return hashlib.sha256(repr(records).encode()).hexdigest()
    return "".join(map(_hash_of_sources, sorted([*Path(folder).glob(package), *Path(folder).glob(f"{package}.*[yo]")])))


def _place_of(package: str) -> str | None:
    """Without importing it."""
    if package in sys.modules:
        return _file_of(sys.modules[package])
    try:
        spec = importlib.util.find_spec(package)
    except (ImportError, ValueError):
        return None
    return spec and (spec.origin if spec.has_location else next(iter(spec.submodule_search_locations or ()), None))


@functools.cache
def version_of(module: Any) -> str:
    """Of the installed package that has a module of this name; else empty. Blockwork counts anyway."""
    package = str(module).partition(".")[0]
    place = package.isidentifier() and package != "blockwork" and _place_of(package)
    return version_in(*found) if place and (found := installed_package(place)) else ""


def version_of_unloaded(module: str) -> str:
    """For a module that only a callback imports. One of the analyst's counts by its sources."""
    place = _place_of(module.partition(".")[0])
    if not place or is_standard(place) or installed_package(place):
        return version_of(module)
    return _hash_of_sources(Path(place.removesuffix("/__init__.py")))
